package winnow.released;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.ProcessCluster;

@Timeout(120)
class EarlyWatermarksTest {
  /** Its first statement put 1,200 rows into {@code kept}. */
  private static final String ARCHIVE = "src/test/released/0.3.0.tar.gz";

  @Test
  void noWatermarkSplitsAStatementThatAnEarlyReleaseStored(@TempDir Path dir) throws Exception {
    ProcessCluster.run(List.of("tar", "-xzf", ARCHIVE, "-C", dir.toString()), Map.of());
    try (ProcessCluster cluster = ProcessCluster.start(dir, 3);
        Connection db = cluster.connect(0)) {
      long middle = number(db, "SELECT _seq FROM kept WHERE id = 601");
      long upgrade = number(db, "SELECT watermark()");

      for (int added = 0; added < 2; added++) {
        assertThatThrownBy(() -> countAt(db, middle))
            .hasFieldOrPropertyWithValue("SQLState", "22023")
            .hasMessageContainingAll("before release 0.4.0", "Use " + upgrade);
        assertThat(countAt(db, 0)).isZero();
        assertThat(countAt(db, upgrade)).isEqualTo(2500);
        execute(db, "RESET winnow.as_of");
        execute(db, "INSERT INTO kept (venue, id, copy) VALUES ('new', " + added + ", 1)");
        assertThat(countAt(db, number(db, "SELECT watermark()"))).isEqualTo(2501 + added);
      }
    }
  }

  /** Release 0.5.0 made the backup beside feeds. It ends at 3186, where as_of gave 3,176 rows. */
  @Test
  void aBackupsWatermarkIsRefusedIfItsClusterMayHaveLoweredIt(@TempDir Path dir) throws Exception {
    ReleasedFiles.unpack(ReleasedFiles.BACKUPS.resolve("0.5.0-within-a-round.tar.gz"), dir);
    String count = "SELECT count(*) FROM raw.t";
    String backup = dir.resolve("backup").toString();
    for (String life : List.of("restored", "restored-again")) {
      try (ProcessCluster cluster = ProcessCluster.start(dir.resolve(life), 1);
          Connection db = cluster.connect(0)) {
        String url = "--url=" + cluster.endpoints().url();
        cluster.winnow("restore", backup, url);
        execute(db, "SET winnow.as_of = " + number(db, "SELECT watermark()"));
        assertThat(number(db, count)).isEqualTo(3186);
        execute(db, "SET winnow.as_of = 3176");
        assertThat(number(db, count)).isEqualTo(3176);
        execute(db, "SET winnow.as_of = 3186");
        assertThatThrownBy(() -> number(db, count))
            .hasFieldOrPropertyWithValue("SQLState", "22023")
            .hasMessageContainingAll("within a round", "3176");
        cluster.winnow("verify", url);
        backup += "-of-" + life;
        cluster.winnow("backup", backup, url);
      }
    }
  }

  private static long countAt(Connection db, long watermark) throws SQLException {
    execute(db, "SET winnow.as_of = " + watermark);
    return number(db, "SELECT count(*) FROM kept");
  }
}
