package winnow.lab.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.rows;
import static winnow.lab.kafka.KafkaTest.await;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.ProcessCluster;

class UncleanElectionsTest {
  /**
   * The topic "back" goes to a stale replica and back to the first. The topic "idle" is cut twice,
   * and gets no message in between.
   */
  @Test
  void aSecondElectionSkipsNoMessage(@TempDir Path folder) throws Exception {
    try (Broker broker = new Broker(folder.resolve("kafka"));
        ProcessCluster cluster = ProcessCluster.start(folder.resolve("cluster"), 1);
        Connection db = cluster.connect(0)) {
      broker.createTopic("back", 1);
      broker.createTopic("idle", 1);
      byte[] stale = send(broker, "back", 0, 5);
      byte[] first = send(broker, "back", 5, 10);
      byte[] shortest = send(broker, "idle", 0, 3);
      byte[] shorter = send(broker, "idle", 3, 6);
      send(broker, "idle", 6, 9);
      String idle = subscribe(broker, db, "idle");
      await(() -> broker.committed(idle), 9L);

      broker.elect(Map.of("back", stale, "idle", shorter));
      send(broker, "back", 105, 108);
      String back = subscribe(broker, db, "back");
      await(() -> broker.committed(back), 8L);
      await(() -> broker.committed(idle), 6L);

      // Unseen by the node, each log grows past the offset that it has reached.
      cluster.pause(0);
      try {
        broker.elect(Map.of("back", first, "idle", shortest));
        send(broker, "back", 210, 211);
        send(broker, "idle", 203, 210);
      } finally {
        cluster.resume(0);
      }
      await(() -> broker.committed(back), 11L);
      await(() -> broker.committed(idle), 10L);

      execute(db, "SET winnow.fresh = on");
      List<String> ofBack = rows(db, "SELECT string_agg(id::text, ' ' ORDER BY id) FROM back");
      List<String> ofIdle = rows(db, "SELECT string_agg(id::text, ' ' ORDER BY id) FROM idle");
      assertSoftly(
          each -> {
            each.assertThat(ofBack).containsExactly("0 1 2 3 4 5 6 7 8 9 105 106 107 210");
            each.assertThat(ofIdle)
                .containsExactly("0 1 2 3 4 5 6 7 8 203 204 205 206 207 208 209");
          });
      assertThat(rows(db, "SELECT kafka_offset FROM back_rejected")).containsExactly("8");
      assertThat(rows(db, "SELECT kafka_offset FROM idle_rejected ORDER BY 1"))
          .containsExactly("6", "9");
    }
  }

  /** Returns the replica that has them. */
  private static byte[] send(Broker broker, String topic, int from, int to) throws Exception {
    try (var producer = broker.producer(Map.of())) {
      for (int id = from; id < to; id++) {
        producer.send(new ProducerRecord<>(topic, "{\"id\":" + id + "}")).get();
      }
    }
    return broker.replica(topic);
  }

  private static String subscribe(Broker broker, Connection db, String topic) throws SQLException {
    execute(db, "CREATE TABLE " + topic + " (id int PRIMARY KEY)");
    execute(
        db,
        "CREATE SUBSCRIPTION %1$s CONNECTION '%2$s' TOPIC '%1$s' INTO %1$s"
            .formatted(topic, broker.plain));
    return rows(db, "SELECT consumer_group FROM sys.subscriptions WHERE name = '" + topic + "'")
        .getFirst();
  }
}
