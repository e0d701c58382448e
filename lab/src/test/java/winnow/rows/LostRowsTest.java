package winnow.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.Folders;
import winnow.lab.cluster.ProcessCluster;

class LostRowsTest {
  private static final String ALARMS =
      "SELECT count(*) FROM sys.coverage WHERE alarms LIKE '%sound copy%'";

  @Test
  @Timeout(240)
  void anAlarmNamesTheTableWhoseRowsNoHolderHas(@TempDir Path dir) throws Exception {
    try (ProcessCluster cluster = ProcessCluster.start(dir, 3, "extent.rows=1000")) {
      try (Connection db = cluster.connect(0)) {
        execute(db, "CREATE TABLE t (k int PRIMARY KEY)");
        execute(db, "INSERT INTO t SELECT generate_series(1, 1000)");
        await(db, "SELECT count(*) FROM sys.extents WHERE state = 'frozen'", 1);
        await(db, "SELECT missing_copies FROM sys.coverage", 0);
      }
      cluster.killAll();
      for (int node = 0; node < 3; node++) {
        Folders.delete(cluster.folder(node).resolve("segments"));
      }
      cluster.up("768m", List.of("extent.rows=1000"));

      try (Connection db = cluster.connect(0)) {
        await(db, ALARMS, 1);
        assertThat(cluster.winnow("status", "--url=" + cluster.endpoints().url()))
            .contains("sound copy of some rows of t");
        assertThat(number(db, "SELECT value FROM sys.meters WHERE name = 'winnow.alarms'"))
            .isPositive();

        execute(db, "CREATE ROLE guest");
        String url = "jdbc:postgresql://" + cluster.endpoints().hosts().getFirst() + "/winnow";
        try (Connection guest = DriverManager.getConnection(url, "guest", "")) {
          assertThat(rows(guest, "SELECT alarms FROM sys.coverage"))
              .containsExactly("no holder has a sound copy of some rows of a table");
        }

        execute(db, "DROP TABLE t");
        await(db, ALARMS, 0);
      }
    }
  }

  private static void await(Connection db, String query, long expected)
      throws SQLException, InterruptedException {
    for (int tenths = 0; number(db, query) != expected; tenths++) {
      assertThat(tenths).as("waiting for %s", query).isLessThan(600);
      Thread.sleep(100);
    }
  }
}
