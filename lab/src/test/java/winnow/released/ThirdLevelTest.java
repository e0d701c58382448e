package winnow.released;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.released.ReleasedFiles.RELEASED;

import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.cluster.ledger.Release;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.cluster.Sql;

/** At level 3 a node of 0.8.0-SNAPSHOT may still run, so all that it lacks has to wait. */
class ThirdLevelTest {
  private static final String FINALIZE = "ALTER CLUSTER FINALIZE UPGRADE";

  private static final List<String> LATER =
      List.of(
          "CREATE INDEX ON @_fills (note)",
          "ALTER TABLE @_events ALTER COLUMN account TYPE bigint",
          "ALTER TABLE @_fills ALTER COLUMN note SET DEFAULT 'none'",
          "ALTER TABLE kept DROP COLUMN added",
          "ALTER ROLE @_user NOLOGIN",
          "CREATE SINK @_sink FROM @_fills INTO KAFKA CONNECTION '127.0.0.1:0' TOPIC 'fills'"
              + " WITH (enabled false)",
          "CREATE SUBSCRIPTION @_marked CONNECTION '127.0.0.1:0' TOPIC 'fills' INTO @_fills"
              + " WITH (map 'note = $const.kafka', enabled false)");

  @Test
  @Timeout(300)
  void whatIsNewWaitsUntilEveryMemberIsUpgradedOrRetired(@TempDir Path dir) throws Exception {
    ReleasedFiles.unpack(RELEASED.resolve("0.8.0-SNAPSHOT.tar.gz"), dir);
    try (ProcessCluster cluster = ProcessCluster.start(dir, 3);
        Connection connection = cluster.connect(0)) {
      PrefixedSql sql = new PrefixedSql(connection, "log");
      sql.gives("SELECT level FROM sys.coverage", "3");
      sql.gives("SELECT id FROM sys.nodes WHERE phase = 'joining'", "5");
      for (String statement : LATER) {
        sql.refuses(statement, "55000");
      }
      sql.runs("CREATE MATERIALIZED VIEW @_copies AS SELECT copy, count(*) FROM kept GROUP BY 1");
      sql.gives("TABLE @_copies", "1|2500");
      sql.gives("SELECT sum(value) FROM sys.meters WHERE name = 'winnow.order.previews'", "0");

      await(connection, "count(*) = 3 FROM sys.nodes WHERE level = " + Release.OWN.level());
      sql.refuses(FINALIZE, "55000");
      await(connection, "NOT up FROM sys.nodes WHERE id = 5");
      sql.runs("ALTER CLUSTER RETIRE NODE 5");
      sql.runs(FINALIZE);

      await(connection, "count(*) = 3 FROM sys.projections WHERE made AND NOT learnt");
      ReleasedPeriodsTest.check(cluster);
      for (String statement : LATER) {
        sql.runs(statement);
      }
      assertThat(Sql.number(connection, "SELECT level FROM sys.coverage"))
          .isEqualTo(Release.OWN.level());
    }
  }

  private static void await(Connection connection, String condition) throws Exception {
    while (!Sql.rows(connection, "SELECT " + condition).equals(List.of("t"))) {
      Thread.sleep(100);
    }
  }
}
