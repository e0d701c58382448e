package winnow.lab.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;
import static winnow.lab.kafka.KafkaTest.await;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.KnownBug;
import winnow.cluster.ledger.ClosingCommand;
import winnow.lab.cluster.ProcessCluster;
import winnow.node.EmbeddedNode;

/** Subscriptions from before the upgrade from 0.6.0 was finalized. */
class OldSubscriptionsTest {
  private static final int OFFSET_COLUMN = 2;

  private static Broker broker;
  private static ProcessCluster unfinalized;

  @BeforeAll
  static void start(@TempDir Path nodes, @TempDir Path kafka) throws Exception {
    broker = new Broker(kafka.resolve("broker"), ProcessCluster.freePort(3), Map.of());
    ProcessCluster.run(
        List.of("tar", "-xzf", "src/test/released/0.6.0.tar.gz", "-C", nodes.toString()), Map.of());
    unfinalized = ProcessCluster.start(nodes, 3);
  }

  @AfterAll
  static void stop() throws Exception {
    unfinalized.close();
    broker.close();
  }

  @Test
  void aTailThatIsLostBeforeTheFirstFetchIsNoticed() throws Exception {
    try (Connection db = unfinalized.connect(0)) {
      broker.createTopic("cut", 1);
      send("cut", "{\"id\":0}");
      byte[] shorter = broker.replica("cut");
      send("cut", "{\"id\":1}");
      subscribe(db, "cut", "start_offset latest, enabled false");

      broker.elect(Map.of("cut", shorter));
      send("cut", "{\"id\":10}", "{\"id\":11}");
      execute(db, "ALTER SUBSCRIPTION cut ENABLE");

      List<String> ids = idsUpTo(db, "cut", 11);
      KnownBug.shows("but was: [\"11\"]", () -> assertThat(ids).isEqualTo(List.of("10", "11")));
    }
  }

  @Test
  void aRetryTakesNoMessageOfAnEarlierSubscription() throws Exception {
    try (Connection db = unfinalized.connect(0)) {
      succeedOneThatRejected(db, "again");
      retry(db, "again");
      assertThat(idsUpTo(db, "again", 2)).containsExactly("2");

      // In a new topic, an offset below the start is its own.
      execute(db, "ALTER SUBSCRIPTION again RESET (unknown_fields)");
      broker.deleteTopic("again");
      broker.createTopic("again", 1);
      send("again", "{\"id\":3,\"fee\":1}");
      await(() -> number(db, "SELECT count(raw) FROM again_rejected"), 2L);
      retry(db, "again");
      assertThat(idsUpTo(db, "again", 3)).containsExactly("2", "3");
    }
  }

  @Test
  void aRetryAfterAnExpiryTakesNoMessageOfAnEarlierSubscription() throws Exception {
    try (Connection db = unfinalized.connect(0)) {
      succeedOneThatRejected(db, "expired");
      long first = number(db, "SELECT min(_seq) FROM expired_rejected");
      execute(db, "ALTER TABLE expired_rejected EXPIRE BEFORE " + first);
      retry(db, "expired");

      List<String> ids = idsUpTo(db, "expired", 2);
      KnownBug.shows("but was: [\"1\", \"2\"]", () -> assertThat(ids).isEqualTo(List.of("2")));
    }
  }

  @Test
  void aRejectedMessageKeepsItsRowWhenThoseOfAnEarlierSubscriptionExpire() throws Exception {
    try (Connection db = unfinalized.connect(0)) {
      broker.createTopic("heir", 1);
      send("heir", "bad");
      subscribe(db, "heir", "consumers 1");
      await(() -> number(db, "SELECT count(*) FROM heir_rejected"), 1L);
      execute(db, "DROP SUBSCRIPTION heir; DROP TABLE heir");
      long between = number(db, "SELECT watermark()");
      subscribe(db, "heir", "consumers 1");
      String group =
          rows(db, "SELECT consumer_group FROM sys.subscriptions WHERE name = 'heir'").getFirst();
      await(() -> broker.committed(group), 1L);

      execute(db, "ALTER TABLE heir_rejected EXPIRE BEFORE " + between);

      long named = number(db, "SELECT count(*) FROM heir_rejected");
      KnownBug.shows("rejected rows", () -> assertThat(named).as("rejected rows").isOne());
    }
  }

  @Test
  void aRejectedTableThatWasClosedByOffsetBlocksNothing(@TempDir Path dir) throws Exception {
    try (EmbeddedNode node = EmbeddedNode.start(dir);
        Connection db = node.connect(0)) {
      long sentMillis = System.currentTimeMillis();
      broker.createTopic("shut", 1);
      subscribe(db, "shut", "enabled false");
      long table =
          number(db, "SELECT min(table_id) FROM sys.columns WHERE table_name = 'shut_rejected'");
      // The entry that 0.6.0 made for a statement that is now refused.
      node.ledger().propose(new ClosingCommand.CloseBefore(table, OFFSET_COLUMN, 5)).get();
      try (var producer = broker.producer(Map.of())) {
        for (String message : List.of("{}", "{}", "{}", "{\"id\":9}")) {
          producer.send(new ProducerRecord<>("shut", 0, sentMillis, "", message)).get();
        }
      }
      execute(db, "ALTER SUBSCRIPTION shut ENABLE");

      String group = rows(db, "SELECT consumer_group FROM sys.subscriptions").getFirst();
      await(() -> broker.committed(group), 4L);
      assertThat(rows(db, "SELECT left(error, 25) FROM shut_rejected ORDER BY 1"))
          .containsExactly(
              "its partition 0, offset 0",
              "its partition 0, offset 1",
              "its partition 0, offset 2");

      execute(db, "ALTER SUBSCRIPTION shut SET (enabled false, map 'id = $offset')");
      execute(db, "ALTER SUBSCRIPTION shut RETRY REJECTED");
      await(() -> rows(db, "SELECT id FROM shut ORDER BY id"), List.of("0", "1", "2", "9"));
      execute(db, "DROP SUBSCRIPTION shut");
    }
  }

  private static void succeedOneThatRejected(Connection db, String name) throws Exception {
    broker.createTopic(name, 1);
    send(name, "{\"id\":1,\"fee\":1}", "{\"id\":2}");
    subscribe(db, name, "start_offset 0");
    await(() -> number(db, "SELECT count(*) FROM " + name + "_rejected"), 1L);
    execute(db, "DROP SUBSCRIPTION %1$s; DROP TABLE %1$s".formatted(name));
    subscribe(db, name, "start_offset 1, consumers 1");
  }

  private static void retry(Connection db, String name) throws Exception {
    execute(db, "ALTER SUBSCRIPTION " + name + " SET (unknown_fields skip)");
    execute(db, "ALTER SUBSCRIPTION " + name + " RETRY REJECTED");
    await(() -> number(db, "SELECT count(*) FROM sys.subscriptions WHERE retrying_rejected"), 0L);
  }

  private static void subscribe(Connection db, String name, String options) throws SQLException {
    execute(db, "SET winnow.fresh = on; CREATE TABLE " + name + " (id int PRIMARY KEY)");
    execute(
        db,
        "CREATE SUBSCRIPTION %1$s CONNECTION '%2$s' TOPIC '%1$s' INTO %1$s WITH (%3$s)"
            .formatted(name, broker.plain, options));
  }

  private static List<String> idsUpTo(Connection db, String table, long last) throws Exception {
    await(() -> number(db, "SELECT coalesce(max(id), 0) FROM " + table), last);
    return rows(db, "SELECT id FROM " + table + " ORDER BY id");
  }

  private static void send(String topic, String... messages) throws Exception {
    try (var producer = broker.producer(Map.of())) {
      for (String message : messages) {
        producer.send(new ProducerRecord<>(topic, message)).get();
      }
    }
  }
}
