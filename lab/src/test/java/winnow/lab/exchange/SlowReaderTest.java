package winnow.lab.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.Statement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.Pause;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.cluster.Sql;

class SlowReaderTest {
  private static final int ROWS = 100_000;
  private static final long LONGER_THAN_A_LEASE_MILLIS = 26_000;

  /** A few failures end a query, so a pause must not count as one. */
  @Test
  void aPauseThatOutlastsTheShufflesLeaseIsNoFailure(@TempDir Path dir) throws Exception {
    try (ProcessCluster node =
            ProcessCluster.start(dir, 1, "exchange.minRows=1000", "exec.memoryBytes=8000000");
        Connection connection = node.connect(0);
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE TABLE t (id int PRIMARY KEY, note text)");
      statement.execute(
          "INSERT INTO t SELECT g, repeat('x', 100) || g FROM generate_series(1, %d) g"
              .formatted(ROWS));
      connection.setAutoCommit(false);
      statement.setFetchSize(100);
      int rows = 0;
      try (ResultSet result = statement.executeQuery("SELECT id, note FROM t ORDER BY -id")) {
        while (result.next()) {
          assertThat(result.getInt(1)).isEqualTo(ROWS - rows);
          if (++rows == 1) {
            Pause.millis(LONGER_THAN_A_LEASE_MILLIS);
          }
        }
      }
      assertThat(rows).isEqualTo(ROWS);
      assertThat(
              Sql.number(
                  connection,
                  "SELECT value FROM sys.meters WHERE name = 'winnow.exchange.retries'"))
          .isZero();
    }
  }
}
