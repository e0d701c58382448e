package winnow.lab.kafka;

import static com.google.common.collect.MoreCollectors.onlyElement;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;
import static winnow.lab.kafka.KafkaTest.await;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.cluster.ledger.ClosingCommand;
import winnow.door.definition.Subscription;
import winnow.lab.cluster.ProcessCluster;
import winnow.node.EmbeddedNode;

/** Subscriptions that were made at level 1: by 0.6.0, or by 0.7.0 before it was finalized. */
class OldSubscriptionsTest {
  private static final int OFFSET_COLUMN = 2;

  private static Broker broker;
  private static EmbeddedNode shared;

  @BeforeAll
  static void start(@TempDir Path nodes, @TempDir Path kafka) throws Exception {
    broker = new Broker(kafka.resolve("broker"), ProcessCluster.freePort(3), Map.of());
    shared = EmbeddedNode.start(nodes);
  }

  @AfterAll
  static void stop() throws Exception {
    shared.close();
    broker.close();
  }

  @Test
  void aTailThatIsLostBeforeTheFirstFetchIsNoticed() throws Exception {
    try (Connection db = shared.connect(0)) {
      broker.createTopic("cut", 1);
      send("cut", "{\"id\":0}");
      byte[] shorter = broker.replica("cut");
      send("cut", "{\"id\":1}");
      subscribeAsOld(db, "cut", "start_offset latest, enabled false");

      broker.elect(Map.of("cut", shorter));
      send("cut", "{\"id\":10}", "{\"id\":11}");
      execute(db, "ALTER SUBSCRIPTION cut ENABLE");

      assertThat(idsUpTo(db, "cut", 11)).containsExactly("10", "11");
    }
  }

  @Test
  void aStartWithoutAnEpochIsDoubtedOnlyAfterAnElection(@TempDir Path dir) throws Exception {
    try (EmbeddedNode node = EmbeddedNode.start(dir);
        Connection db = node.connect(0)) {
      broker.createTopic("torn", 1);
      broker.createTopic("whole", 1);
      send("torn", "{\"id\":0}");
      byte[] shorter = broker.replica("torn");
      for (String name : List.of("torn", "whole")) {
        send(name, "{\"id\":1}");
        subscribe(db, name, "start_offset latest, enabled false");
      }
      for (Subscription made : Subscription.all(node.ledger().state().catalog())) {
        // As 0.6.0 stored it.
        node.ledger().propose(made.with("start_epochs", null).storeOptions()).get();
      }

      broker.elect(Map.of("torn", shorter));
      for (String name : List.of("torn", "whole")) {
        send(name, "{\"id\":10}", "{\"id\":11}");
        execute(db, "ALTER SUBSCRIPTION " + name + " ENABLE");
        idsUpTo(db, name, 11);
      }

      assertThat(rows(db, "SELECT kafka_offset, error FROM torn_rejected"))
          .singleElement()
          .asString()
          .startsWith("2|")
          .contains("subscribe with an earlier start");
      assertThat(rows(db, "SELECT error FROM whole_rejected")).isEmpty();
      execute(db, "DROP SUBSCRIPTION torn; DROP SUBSCRIPTION whole");
    }
  }

  @Test
  void aRetryTakesNoMessageOfAnEarlierSubscription() throws Exception {
    try (Connection db = shared.connect(0)) {
      succeedOneThatRejected(db, "again");
      retryOnceTold(db, "again", watermark(db), 0);
      assertThat(idsUpTo(db, "again", 2)).containsExactly("2");
      assertThat(rows(db, "SELECT error FROM again_retried")).isEmpty();
    }
  }

  @Test
  void aRetryTakesNoMessageOfADeletedTopic() throws Exception {
    try (Connection db = shared.connect(0)) {
      broker.createTopic("reborn", 1);
      send("reborn", "{\"id\":1,\"fee\":1}");
      subscribeAsOld(db, "reborn", "consumers 1");
      await(() -> number(db, "SELECT count(*) FROM reborn_rejected"), 1L);
      execute(db, "DROP SUBSCRIPTION reborn; DROP TABLE reborn");
      broker.deleteTopic("reborn");
      broker.createTopic("reborn", 1);
      send("reborn", "{\"id\":2}");
      subscribeAsOld(db, "reborn", "consumers 1");
      assertThat(idsUpTo(db, "reborn", 2)).containsExactly("2");

      retryOnceTold(db, "reborn", watermark(db), 0);

      List<String> stored = rows(db, "SELECT id FROM reborn ORDER BY id");
      execute(db, "DROP SUBSCRIPTION reborn");
      assertThat(stored).containsExactly("2");
    }
  }

  @Test
  void aRetryTakesWhatAnEarlierSubscriptionTookToo() throws Exception {
    try (Connection db = shared.connect(0)) {
      broker.createTopic("twice", 1);
      send("twice", "{\"id\":1,\"fee\":1}");
      subscribeAsOld(db, "twice", "consumers 1");
      await(() -> number(db, "SELECT count(*) FROM twice_rejected"), 1L);
      retry(db, "twice");
      execute(db, "DROP SUBSCRIPTION twice; DROP TABLE twice");
      // Under 0.6.0, to read the message again would add no row either.
      subscribeAsOld(db, "twice", "enabled false");

      retryOnceTold(db, "twice", 0, watermark(db));

      assertThat(rows(db, "SELECT id FROM twice")).containsExactly("1");
    }
  }

  @Test
  void aSecondRetryTakesWhatAnEarlierSubscriptionTookToo(@TempDir Path dir) throws Exception {
    try (EmbeddedNode node = EmbeddedNode.start(dir);
        Connection db = node.connect(0)) {
      dropOneThatRetried(db, "redone");
      execute(db, "DROP TABLE redone");
      subscribe(db, "redone", "enabled false");

      retryAfter060(node, db, "redone");
      assertThat(rows(db, "SELECT id FROM raw.redone")).containsExactly("1");
      retry(db, "redone");
      assertThat(rows(db, "SELECT id FROM raw.redone")).containsExactly("1");
      execute(db, "DROP SUBSCRIPTION redone");
    }
  }

  @Test
  void aSecondRetryFillsAnotherTableThatIsOlderThanTheFirst(@TempDir Path dir) throws Exception {
    try (EmbeddedNode node = EmbeddedNode.start(dir);
        Connection db = node.connect(0)) {
      execute(db, "CREATE TABLE older (id int PRIMARY KEY)");
      dropOneThatRetried(db, "moved");
      execute(
          db,
          "CREATE SUBSCRIPTION moved CONNECTION '%s' TOPIC 'moved' INTO older WITH (enabled false)"
              .formatted(broker.plain));

      retryAfter060(node, db, "moved");

      List<String> taken = rows(db, "SELECT id FROM older");
      execute(db, "DROP SUBSCRIPTION moved");
      assertThat(taken).containsExactly("1");
    }
  }

  @Test
  void aRunningSubscriptionWaitsOnlyAtAFieldThatMayHaveBeenRenamed() throws Exception {
    try (Connection db = shared.connect(0)) {
      broker.createTopic("lax", 1);
      execute(db, "CREATE TABLE lax (id int PRIMARY KEY, amount int)");
      createAsOld(db, "lax", "map 'id = ref', consumers 1");
      send("lax", "{\"ref\":1,\"amount\":5,\"memo\":0}", "{\"ref\":\"002\",\"amount\":5}");
      assertThat(idsUpTo(db, "lax", 2)).containsExactly("1", "2");

      send("lax", "{\"ref\":3,\"amt\":5}", "{\"ref\":\"004\",\"amount\":5}", "{\"ref\":5}");
      await(() -> stateOf(db, "lax").contains("say unknown_fields skip"), true);
      String group =
          rows(db, "SELECT consumer_group FROM sys.subscriptions WHERE name = 'lax'").getFirst();
      assertThat(broker.committed(group)).isLessThanOrEqualTo(2);
      assertThat(rows(db, "SELECT id FROM lax ORDER BY id")).containsExactly("1", "2");

      execute(db, "ALTER SUBSCRIPTION lax SET (unknown_fields skip)");

      assertThat(idsUpTo(db, "lax", 5)).containsExactly("1", "2", "3", "4", "5");
      assertThat(rows(db, "SELECT kafka_offset FROM lax_rejected")).isEmpty();
    }
  }

  @Test
  void aRetryTakesItsOwnMessageFromBelowItsStart() throws Exception {
    try (Connection db = shared.connect(0)) {
      broker.createTopic("rewound", 1);
      send("rewound", "{\"id\":1,\"fee\":1}");
      subscribeAsOld(db, "rewound", "start_offset 1, enabled false");
      // All that 0.6.0 wrote after the group's offsets were set back from outside.
      execute(
          db,
          """
          INSERT INTO rewound_rejected (topic, kafka_partition, kafka_offset, kafka_time, error, raw)
          VALUES ('rewound', 0, 0, now(), 'no column fee', convert_to('{"id":1,"fee":1}', 'UTF8'))
          """);

      retry(db, "rewound");

      assertThat(rows(db, "SELECT id FROM rewound")).containsExactly("1");
    }
  }

  @Test
  void aBadMessageFromAClosedPeriodGetsARowAtALaterTime() throws Exception {
    try (Connection db = shared.connect(0)) {
      broker.createTopic("overdue", 1);
      try (var producer = broker.producer(Map.of())) {
        long twoDaysAgo = Instant.now().minus(2, ChronoUnit.DAYS).toEpochMilli();
        producer.send(new ProducerRecord<>("overdue", 0, twoDaysAgo, "", "bad")).get();
      }
      subscribeAsOld(db, "overdue", "enabled false");
      execute(
          db,
          "ALTER TABLE overdue_rejected CLOSE kafka_time BEFORE '%s'"
              .formatted(Instant.now().minus(1, ChronoUnit.DAYS).truncatedTo(ChronoUnit.SECONDS)));
      execute(db, "ALTER SUBSCRIPTION overdue ENABLE");

      String count = "SELECT count(*) FROM overdue_rejected";
      await(() -> number(db, count), 1L);
      assertThat(number(db, count + " WHERE error LIKE 'its time%'")).isOne();
      execute(db, "DROP SUBSCRIPTION overdue");
    }
  }

  @Test
  void aRejectedMessageKeepsItsRowWhenThoseOfAnEarlierSubscriptionExpire() throws Exception {
    try (Connection db = shared.connect(0)) {
      broker.createTopic("heir", 1);
      send("heir", "bad");
      subscribeAsOld(db, "heir", "consumers 1");
      await(() -> number(db, "SELECT count(*) FROM heir_rejected"), 1L);
      execute(db, "DROP SUBSCRIPTION heir; DROP TABLE heir");
      long between = number(db, "SELECT watermark()");
      subscribeAsOld(db, "heir", "consumers 1");
      String group =
          rows(db, "SELECT consumer_group FROM sys.subscriptions WHERE name = 'heir'").getFirst();
      await(() -> broker.committed(group), 1L);

      execute(db, "ALTER TABLE heir_rejected EXPIRE BEFORE " + between);

      assertThat(number(db, "SELECT count(*) FROM heir_rejected")).isOne();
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

  private static String stateOf(Connection db, String name) throws SQLException {
    return rows(db, "SELECT this_node FROM sys.subscriptions WHERE name = '" + name + "'")
        .toString();
  }

  private static void succeedOneThatRejected(Connection db, String name) throws Exception {
    broker.createTopic(name, 1);
    send(name, "{\"id\":1,\"fee\":1}", "{\"id\":2}");
    subscribeAsOld(db, name, "start_offset 0");
    await(() -> number(db, "SELECT count(*) FROM " + name + "_rejected"), 1L);
    execute(db, "DROP SUBSCRIPTION %1$s; DROP TABLE %1$s".formatted(name));
    subscribeAsOld(db, name, "start_offset 1, consumers 1");
  }

  private static void dropOneThatRetried(Connection db, String name) throws Exception {
    broker.createTopic(name, 1);
    send(name, "{\"id\":1,\"fee\":1}");
    subscribe(db, name, "consumers 1");
    await(() -> number(db, "SELECT count(*) FROM " + name + "_rejected"), 1L);
    retry(db, name);
    execute(db, "DROP SUBSCRIPTION " + name);
  }

  /** Retries the node's only subscription, once that is as 0.6.0 stored it after a retry. */
  private static void retryAfter060(EmbeddedNode node, Connection db, String name)
      throws Exception {
    node.ledger().propose(asOld(node, name).with("retry", "1").storeOptions()).get();
    retryOnceTold(db, name, 0, watermark(db));
  }

  /** Retries a subscription that refuses to, until it is told where its own rows begin. */
  private static void retryOnceTold(Connection db, String name, long rejected, long retried)
      throws Exception {
    assertThatThrownBy(() -> retry(db, name)).hasMessageContaining("SET (first_seq N");
    String tell = "ALTER SUBSCRIPTION " + name + " SET (first_seq %d, first_retried_seq %d)";
    assertThatThrownBy(() -> execute(db, tell.formatted(Long.MAX_VALUE, retried)))
        .hasMessageContaining("from 0 to watermark()");
    execute(db, tell.formatted(rejected, retried));
    retry(db, name);
  }

  private static long watermark(Connection db) throws SQLException {
    return number(db, "SELECT watermark()");
  }

  private static void retry(Connection db, String name) throws Exception {
    execute(db, "ALTER SUBSCRIPTION " + name + " SET (unknown_fields skip)");
    execute(db, "ALTER SUBSCRIPTION " + name + " RETRY REJECTED");
    await(() -> number(db, "SELECT count(*) FROM sys.subscriptions WHERE retrying_rejected"), 0L);
  }

  private static void subscribe(Connection db, String name, String options) throws SQLException {
    createTable(db, name);
    create(db, name, options);
  }

  private static void subscribeAsOld(Connection db, String name, String options) throws Exception {
    createTable(db, name);
    createAsOld(db, name, options);
  }

  private static void createTable(Connection db, String name) throws SQLException {
    execute(db, "SET winnow.fresh = on; CREATE TABLE " + name + " (id int PRIMARY KEY)");
  }

  private static void create(Connection db, String name, String options) throws SQLException {
    execute(
        db,
        "CREATE SUBSCRIPTION %1$s CONNECTION '%2$s' TOPIC '%1$s' INTO %1$s WITH (%3$s)"
            .formatted(name, broker.plain, options));
  }

  /** On the shared node. It reads nothing until it is as level 1 stored it. */
  private static void createAsOld(Connection db, String name, String options) throws Exception {
    boolean enabled = !options.contains("enabled false");
    create(db, name, enabled ? options + ", enabled false" : options);
    shared.ledger().propose(asOld(shared, name).storeOptions()).get();
    if (enabled) {
      execute(db, "ALTER SUBSCRIPTION " + name + " ENABLE");
    }
  }

  private static Subscription asOld(EmbeddedNode node, String name) {
    return Subscription.all(node.ledger().state().catalog()).stream()
        .filter(each -> each.name().equals(name))
        .collect(onlyElement())
        .with("first_seq", null)
        .with("strict", null);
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
