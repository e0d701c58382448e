package winnow.lab.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.faults.HalfCut.awaitRows;

import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import kafka.server.KafkaRaftServer;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.Pause;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.cluster.Sql;
import winnow.lab.faults.HalfCut;
import winnow.lab.faults.Rig;

@Timeout(300)
@Tag("alone")
class HalfCutConsumerTest {
  private static final String SYMPTOM = "the wait for a message";

  @Test
  void anotherNodeTakesOverFromAConsumerThatCannotStore(@TempDir Path folder, @TempDir Path kafka)
      throws Exception {
    try (Broker broker = new Broker(kafka.resolve("kafka"));
        Rig rig = HalfCut.fiveNodes(folder)) {
      broker.createTopic("t", 1);
      String consumer;
      try (Connection db = rig.cluster().connect(0)) {
        Sql.execute(db, "CREATE TABLE t (id int PRIMARY KEY)");
        Sql.execute(
            db,
            "CREATE SUBSCRIPTION s CONNECTION '%s' TOPIC 't' INTO t WITH (consumers 1)"
                .formatted(broker.plain));
        consumer = Sql.rows(db, "SELECT nodes FROM sys.subscriptions").getFirst();
        Sql.execute(
            db,
            "CREATE SUBSCRIPTION far CONNECTION '127.0.0.1:%s' TOPIC 't' INTO t WITH (consumers 1)"
                .formatted(ProcessCluster.freePort(1)));
      }
      int bridge = HalfCut.of(rig, consumer).bridge();
      awaitRows(rig, bridge, "INSERT INTO t VALUES (0)", "TABLE t");

      // Several, since another node stands in if the consumer briefly counts as down.
      for (int id = 1; id <= 10; id++) {
        awaitRows(rig, bridge, "SELECT 1 FROM sys.nodes WHERE up AND id = " + consumer);
        broker.send("t", "", "{\"id\":" + id + "}");
        broker.flush();
        requireStored(rig, bridge, id);
      }

      broker.send("t", "", "{\"id\":11,\"fee\":1}");
      broker.flush();
      awaitRows(rig, bridge, "TABLE s_rejected");
      try (Connection db = rig.cluster().connect(bridge)) {
        Sql.execute(db, "ALTER SUBSCRIPTION s SET (unknown_fields skip, enabled false)");
        Sql.execute(db, "ALTER SUBSCRIPTION s RETRY REJECTED");
      }
      requireStored(rig, bridge, 11);

      // So it is with a consumer that reaches no broker.
      awaitRows(
          rig, bridge, "SELECT 1 FROM sys.subscriptions WHERE name = 'far' AND nodes LIKE '%,%,%'");
    }
  }

  /** All nodes share the cut, so the test looks at Kafka's group, and not at the stand-in. */
  @Test
  void aConsumerThatCannotReachALeaderLeavesItsPartitionToAStandIn(@TempDir Path folder)
      throws Exception {
    int port = ProcessCluster.freePort(5);
    try (Broker broker = new Broker(folder.resolve("first"), port, Map.of());
        PortForward toSecond = new PortForward(port + 4, port + 3);
        ProcessCluster cluster = ProcessCluster.start(folder.resolve("nodes"), 2);
        Connection db = cluster.connect(0)) {
      // This makes the first broker the coordinator of all groups.
      broker.committed("none");
      KafkaRaftServer second =
          broker.startSecond(
              folder, "127.0.0.1:" + (port + 3), toSecond.address(), "127.0.0.1:" + (port + 2));
      try {
        while (broker.admin().describeCluster().nodes().get().size() < 2) {
          Pause.millis(100);
        }
        broker.admin().createTopics(List.of(new NewTopic("t", Map.of(0, List.of(2))))).all().get();
        broker.send("t", "", "{\"id\":1}");
        broker.flush();
        Sql.execute(db, "CREATE TABLE t (id int PRIMARY KEY)");
        Sql.execute(
            db,
            "CREATE SUBSCRIPTION s CONNECTION '%s' TOPIC 't' INTO t WITH (consumers 1)"
                .formatted(broker.plain));
        while (Sql.rows(db, "TABLE t").isEmpty()) {
          Pause.millis(100);
        }
        String group = Sql.rows(db, "SELECT consumer_group FROM sys.subscriptions").getFirst();
        assertThat(hasMembers(broker, group)).isTrue();

        toSecond.cut();
        long start = System.nanoTime();
        while (hasMembers(broker, group)) {
          assertThat(Duration.ofNanos(System.nanoTime() - start))
              .isLessThan(Duration.ofSeconds(25));
          Pause.millis(200);
        }
      } finally {
        second.shutdown();
        second.awaitShutdown();
      }
    }
  }

  private static boolean hasMembers(Broker broker, String group) throws Exception {
    var described = broker.admin().describeConsumerGroups(List.of(group)).all().get();
    return described.values().stream().anyMatch(one -> !one.members().isEmpty());
  }

  private static void requireStored(Rig rig, int node, int id) {
    long start = System.nanoTime();
    while (awaitRows(rig, node, "SELECT count(*) FROM t WHERE id = " + id).contains("0")) {
      assertThat(Duration.ofNanos(System.nanoTime() - start))
          .as(SYMPTOM)
          .isLessThan(Duration.ofSeconds(20));
      Pause.millis(200);
    }
  }
}
