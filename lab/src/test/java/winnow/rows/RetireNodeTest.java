package winnow.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.ProcessCluster;

class RetireNodeTest {
  private static final String LACKING =
      "SELECT value FROM sys.meters WHERE name = 'winnow.repair.lacking'";

  @Test
  @Timeout(180)
  void theOnlyNodeThatHasSomeRowsStaysUntilTheirTableIsDropped(@TempDir Path dir) throws Exception {
    try (ProcessCluster cluster = ProcessCluster.start(dir, 3, "extent.rows=1000");
        Connection db = cluster.connect(0);
        Connection second = cluster.connect(1)) {
      long id;
      try (Connection third = cluster.connect(2)) {
        id = number(third, "SELECT id FROM sys.nodes WHERE self");
      }
      execute(db, "CREATE TABLE t (k int PRIMARY KEY)");
      execute(db, "INSERT INTO t SELECT generate_series(1, 1000)");
      await(db, "SELECT count(*) FROM sys.extents WHERE state = 'frozen'");
      await(second, "SELECT count(*) FROM sys.extents WHERE state = 'frozen'");
      cluster.kill(2);
      for (int node = 0; node < 2; node++) {
        try (Stream<Path> files = Files.list(cluster.folder(node).resolve("segments"))) {
          for (Path file : files.toList()) {
            // A node that has it open could still send it.
            Files.write(file, new byte[(int) Files.size(file)], StandardOpenOption.WRITE);
            Files.delete(file);
          }
        }
      }
      await(db, "SELECT count(*) FROM sys.nodes WHERE NOT up AND id = " + id);
      await(db, LACKING);
      await(second, LACKING);
      String retire = "ALTER CLUSTER RETIRE NODE " + id;

      assertThatThrownBy(() -> execute(db, retire))
          .hasMessageContainingAll("would retire the last", "table \"t\"");

      execute(db, "DROP TABLE t");
      execute(db, retire);
      assertThat(number(db, "SELECT count(*) FROM sys.nodes WHERE phase = 'active'")).isEqualTo(2);
    }
  }

  private static void await(Connection db, String positive)
      throws SQLException, InterruptedException {
    while (number(db, positive) == 0) {
      Thread.sleep(100);
    }
  }
}
