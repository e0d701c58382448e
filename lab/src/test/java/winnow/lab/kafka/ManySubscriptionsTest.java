package winnow.lab.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.Pause;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.cluster.Sql;

/** More subscriptions than a small node has memory for. */
@Timeout(400)
class ManySubscriptionsTest {
  private static final int SUBSCRIPTIONS = 75;
  private static final String WAITING = "this_node LIKE '%no memory for another subscription%'";

  @Test
  void thoseWithoutRoomWaitUntilOthersGo(@TempDir Path folder) throws Exception {
    try (Broker broker = new Broker(folder.resolve("kafka"));
        ProcessCluster cluster =
            new ProcessCluster(folder.resolve("nodes"), 1, ProcessCluster.freePort(1), Map.of());
        Connection db = cluster.up("256m", List.of()).connect(0)) {
      broker.createTopic("t", 1);
      broker.send("t", "", "{\"id\":1}");
      broker.flush();
      Sql.execute(db, "CREATE TABLE t (id int PRIMARY KEY)");
      for (int i = 0; i < SUBSCRIPTIONS; i++) {
        Sql.execute(
            db,
            """
            CREATE SUBSCRIPTION s%d CONNECTION '%s' TOPIC 't' INTO t
              WITH (sasl plain, username 'winnow', password '%s', ca_certificate '%s')"""
                .formatted(i, broker.secured, Broker.PASSWORD, broker.authority));
      }
      while (count(db, WAITING + " OR this_node LIKE 'consuming 1%'") < SUBSCRIPTIONS) {
        Pause.millis(200);
      }
      assertThat(count(db, WAITING)).isBetween(1L, 15L);

      for (String name :
          Sql.rows(
              db,
              "SELECT name FROM sys.subscriptions WHERE this_node LIKE 'consuming 1%' LIMIT 15")) {
        Sql.execute(db, "DROP SUBSCRIPTION " + name);
      }

      while (count(db, "this_node LIKE 'consuming 1%'") < SUBSCRIPTIONS - 15) {
        Pause.millis(200);
      }
    }
  }

  private static long count(Connection db, String condition) throws SQLException {
    return Sql.number(db, "SELECT count(*) FROM sys.subscriptions WHERE " + condition);
  }
}
