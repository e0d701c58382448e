package winnow.lab.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;

import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.Pause;
import winnow.lab.cluster.ProcessCluster;

/** A subscription into a table whose keys have the times of day that 0.6.0 made of Parquet's. */
class OldKeySpellingTest {
  private static final String HALF_PAST_TWO =
      """
      {"schema": {"type": "struct", "fields": [
        {"field": "at", "type": "int32", "name": "org.apache.kafka.connect.data.Time"}]},
       "payload": {"at": 52200000}}
      """;

  @Test
  @Timeout(180)
  void itWaitsUntilTheSpellingIsStated(@TempDir Path nodes, @TempDir Path kafka) throws Exception {
    ProcessCluster.run(
        List.of("tar", "-xzf", "src/test/released/0.6.0.tar.gz", "-C", nodes.toString()), Map.of());
    try (Broker broker = new Broker(kafka.resolve("broker"), ProcessCluster.freePort(3), Map.of());
        ProcessCluster cluster = ProcessCluster.start(nodes, 3);
        Connection db = cluster.connect(0)) {
      execute(db, "CREATE TABLE fixings (at text PRIMARY KEY)");
      execute(db, "INSERT INTO fixings VALUES ('14:30')");
      execute(db, "ALTER CLUSTER FINALIZE UPGRADE");
      broker.createTopic("fixings", 1);
      try (var producer = broker.producer(Map.of())) {
        producer.send(new ProducerRecord<>("fixings", HALF_PAST_TWO)).get();
      }
      execute(
          db,
          "CREATE SUBSCRIPTION feed CONNECTION '%s' TOPIC 'fixings' INTO fixings"
              .formatted(broker.plain));
      while (!anyWaits(cluster)) {
        Pause.millis(100);
      }

      execute(db, "ALTER TABLE fixings SET (time_of_day = short)");
      while (number(db, "SELECT count(*) FROM raw.fixings") < 2) {
        Pause.millis(100);
      }
      assertThat(rows(db, "TABLE fixings")).containsExactly("14:30");
      assertThat(rows(db, "TABLE feed_rejected")).isEmpty();
    }
  }

  private static boolean anyWaits(ProcessCluster cluster) throws Exception {
    for (int node = 0; node < cluster.nodes(); node++) {
      try (Connection db = cluster.connect(node)) {
        if (rows(db, "SELECT this_node FROM sys.subscriptions")
            .toString()
            .contains("time_of_day")) {
          return true;
        }
      }
    }
    return false;
  }
}
