package winnow.known;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;

import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.KnownBug;
import winnow.lab.cluster.ProcessCluster;

@Timeout(120)
class UpgradedRowsTest {
  /** Its first statement put 1,200 rows into {@code kept}. */
  private static final String ARCHIVE = "src/test/released/0.3.0.tar.gz";

  @Test
  void noWatermarkSplitsAStatementThatAnEarlyReleaseStored(@TempDir Path dir) throws Exception {
    ProcessCluster.run(List.of("tar", "-xzf", ARCHIVE, "-C", dir.toString()), Map.of());
    try (ProcessCluster cluster = ProcessCluster.start(dir, 3);
        Connection db = cluster.connect(0)) {
      long middle = number(db, "SELECT _seq FROM kept WHERE id = 601");

      KnownBug.shows(
          "600L",
          () -> {
            execute(db, "SET winnow.as_of = " + middle);
            assertThat(number(db, "SELECT count(*) FROM kept")).isIn(0L, 1200L);
          });
    }
  }
}
