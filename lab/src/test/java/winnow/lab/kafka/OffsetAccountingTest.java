package winnow.lab.kafka;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.rows;
import static winnow.lab.kafka.KafkaTest.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import kafka.server.KafkaRaftServer;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.KnownBug;
import winnow.lab.cluster.ProcessCluster;

/** Every offset from a subscription's start on is stored or named, and none from before it. */
class OffsetAccountingTest {
  private static final long DAY_MILLIS = 86_400_000;
  private static final long NOW = System.currentTimeMillis();

  private static PortForward toController;
  private static Broker broker;
  private static ProcessCluster cluster;
  private static Connection db;

  @BeforeAll
  static void start(@TempDir Path folder) throws Exception {
    int port = ProcessCluster.freePort(3);
    toController = new PortForward(port + 2);
    String advertised =
        "PLAINTEXT://127.0.0.1:%s,CONTROLLER://%s".formatted(port, toController.address());
    broker = new Broker(folder.resolve("kafka"), port, Map.of("advertised.listeners", advertised));
    cluster = ProcessCluster.start(folder.resolve("cluster"), 1);
    db = cluster.connect(0);
    execute(db, "SET winnow.fresh = on");
    // This puts the groups' offsets on broker 1, before there is a second.
    broker.committed("none");
  }

  @AfterEach
  void dropSubscriptions() throws SQLException {
    for (String name : rows(db, "SELECT name FROM sys.subscriptions")) {
      execute(db, "DROP SUBSCRIPTION " + name);
    }
  }

  @AfterAll
  static void stop() throws Exception {
    db.close();
    cluster.close();
    broker.close();
    toController.close();
  }

  @Test
  void aClusterThatWasPutBackReadsAgainWhatItLacks(@TempDir Path dir) throws Exception {
    broker.createTopic("back", 1);
    String ids = "SELECT id FROM back ORDER BY id";
    try (ProcessCluster node = ProcessCluster.start(dir.resolve("cluster"), 1)) {
      Path live = node.folder(0);
      String group;
      try (Connection own = node.connect(0)) {
        execute(own, "CREATE TABLE back (id int PRIMARY KEY)");
        execute(
            own,
            "CREATE SUBSCRIPTION back CONNECTION '%s' TOPIC 'back' INTO back"
                .formatted(broker.plain));
        group = rows(own, "SELECT consumer_group FROM sys.subscriptions").getFirst();
      }
      send("back", NOW, 0);
      await(() -> broker.committed(group), 1L);
      node.killAll();
      ProcessCluster.run(List.of("cp", "-a", live.toString(), dir + "/image"), Map.of());
      node.start(0);
      send("back", NOW, 1);
      await(() -> broker.committed(group), 2L);
      node.killAll();
      Files.move(live, dir.resolve("lost"));
      Files.move(dir.resolve("image"), live);
      send("back", NOW, 2);

      node.start(0);

      try (Connection own = node.connect(0)) {
        await(() -> rows(own, ids).contains("2"), true);
        assertThat(rows(own, ids)).containsExactly("0", "1", "2");
      }
    }
  }

  @Test
  void aTailThatIsLostBeforeTheFirstMessageIsNoticed() throws Exception {
    broker.createTopic("cut", 1);
    send("cut", NOW, 0, 1);
    byte[] shorter = broker.replica("cut");
    send("cut", NOW, 2, 3);
    subscribe("cut", "cut", "start_offset latest, enabled false");
    broker.createTopic("twice", 1);
    send("twice", NOW, 0, 1);
    subscribe("twice", "twice", "start_offset latest, enabled false");
    send("twice", NOW, 2);
    byte[] first = broker.replica("twice");

    broker.elect(Map.of("cut", shorter));
    send("cut", NOW, 10, 11, 12);
    send("twice", NOW, 3);
    execute(db, "ALTER SUBSCRIPTION cut ENABLE; ALTER SUBSCRIPTION twice ENABLE");
    assertThat(idsUpTo("cut", 12)).isEqualTo("10 11 12");
    assertThat(rows(db, "SELECT kafka_offset FROM cut_rejected")).containsExactly("4");
    assertThat(idsUpTo("twice", 3)).isEqualTo("2 3");

    // This leader has nothing of the last one, so all from the start on is read again.
    broker.elect(Map.of("twice", first));
    send("twice", NOW, 20, 21);
    assertThat(idsUpTo("twice", 21)).isEqualTo("2 3 20 21");
  }

  @Test
  void anOpenTransactionMovesNoStart() throws Exception {
    broker.createTopic("open", 1);
    Map<String, String> starts =
        Map.of(
            "by_time", "start_time '" + Instant.ofEpochMilli(NOW) + "'",
            "by_end", "start_offset latest",
            "by_offset", "start_offset 3");
    try (var producer = broker.producer(Map.of("transactional.id", "open"))) {
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>("open", 0, NOW - 1, "", "{\"id\":0}")).get();
      send("open", NOW - 1, 1, 2);
      for (var start : starts.entrySet()) {
        subscribe(start.getKey(), "open", start.getValue());
      }
      producer.send(new ProducerRecord<>("open", 0, NOW, "", "{\"id\":3}")).get();
      producer.abortTransaction();
    }
    send("open", NOW, 4);
    for (String name : starts.keySet()) {
      assertThat(idsUpTo(name, 4)).as(name).isEqualTo("4");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"late_topic", "late_history", "late_partition"})
  void aStartTimeHoldsForHistoryThatComesLater(String name) throws Exception {
    if (!name.equals("late_topic")) {
      broker.createTopic(name, 1);
      send(name, NOW - DAY_MILLIS, 0);
    }
    subscribe(name, name, "enabled false, start_time '" + Instant.ofEpochMilli(NOW) + "'");
    int partition = name.equals("late_partition") ? 1 : 0;
    if (name.equals("late_topic")) {
      broker.createTopic(name, 1);
    } else if (partition > 0) {
      broker.admin().createPartitions(Map.of(name, NewPartitions.increaseTo(2))).all().get();
    }
    send(new ProducerRecord<>(name, partition, NOW - 1, "", "{\"id\":1}"));
    execute(db, "ALTER SUBSCRIPTION " + name + " ENABLE");
    await(() -> broker.committed(group(name)), name.equals("late_topic") ? 1L : 2L);
    disable(name);
    for (int id = 2; id <= 4; id++) {
      send(new ProducerRecord<>(name, partition, id == 3 ? NOW : NOW - 1, "", json(id)));
    }
    execute(db, "ALTER SUBSCRIPTION " + name + " ENABLE");
    assertThat(idsUpTo(name, 4)).isEqualTo("3 4");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCommitFromOutsideMovesNothing(boolean keepsLabel) throws Exception {
    String name = "reset_" + keepsLabel;
    broker.createTopic(name, 1);
    send(name, NOW, 0, 1);
    subscribe(name, name, "start_offset 1");
    String group = group(name);
    await(() -> broker.committed(group), 2L);
    disable(name);
    send(name, NOW, 2, 3);
    var commits = broker.admin().listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata();
    String label = keepsLabel ? commits.get().values().iterator().next().metadata() : "";
    commit(name, 3, label);
    execute(db, "ALTER SUBSCRIPTION " + name + " ENABLE");
    assertThat(idsUpTo(name, 3)).isEqualTo("1 2 3");
  }

  @ParameterizedTest
  @ValueSource(strings = {"unread", "forgotten", "moved"})
  void lateMessagesAreStoredOnceTheOneAtTheStartTimeIsDeleted(String name) throws Exception {
    broker.createTopic(name, 1);
    send(name, NOW - 1, 0);
    send(name, NOW, 1);
    boolean read = !name.equals("unread");
    subscribe(name, name, "enabled %s, start_time '%s'".formatted(read, Instant.ofEpochMilli(NOW)));
    if (read) {
      await(() -> broker.committed(group(name)), 2L);
      disable(name);
      if (name.equals("forgotten")) {
        broker.admin().deleteConsumerGroups(List.of(group(name))).all().get();
      } else {
        commit(name, 4, "");
      }
    }
    send(name, NOW - 1, 2, 3);
    send(name, NOW, 4);
    broker.deleteBefore(name, 2);
    execute(db, "ALTER SUBSCRIPTION " + name + " ENABLE");
    assertThat(idsUpTo(name, 4)).isEqualTo(read ? "1 2 3 4" : "2 3 4");
  }

  /** One that no broker answered has no stored start, like a subscription of 0.3.0. */
  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void anUnlabelledCommitShowsAGapBeforeALateStartAndSkipsNothing(int offset) throws Exception {
    String name = "unlabelled_" + offset;
    broker.createTopic(name, 1);
    send(name, NOW, 0, 1, 2, 3, 4);
    int port = ProcessCluster.freePort(1);
    subscribe(name, "127.0.0.1:" + port, name, "enabled false");
    commit(name, offset, "");
    broker.deleteBefore(name, 3);
    try (var _ = new PortForward(port, Utils.getPort(broker.plain))) {
      execute(db, "ALTER SUBSCRIPTION " + name + " ENABLE");
      assertThat(idsUpTo(name, 4)).isEqualTo("3 4");
    }
    assertThat(rows(db, "SELECT error FROM " + name + "_rejected"))
        .isEqualTo(
            offset == 1
                ? List.of("Kafka deleted the messages at offsets 1 to 2 before they were read")
                : List.of());
  }

  @Test
  void aRemadeTopicIsReadWhileAnUnrelatedBrokerIsUnreachable(@TempDir Path folder)
      throws Exception {
    int port = ProcessCluster.freePort(5);
    String unreachable = "127.0.0.1:" + (port + 4);
    Map<String, String> withRights =
        Map.of(
            "authorizer.class.name", "org.apache.kafka.metadata.authorizer.StandardAuthorizer",
            "allow.everyone.if.no.acl.found", "true");
    AclBinding denied = onCluster(AclOperation.DESCRIBE, AclPermissionType.DENY);
    try (Broker own = new Broker(folder.resolve("first"), port, withRights)) {
      own.admin()
          .createAcls(List.of(onCluster(AclOperation.ALL, AclPermissionType.ALLOW), denied))
          .all()
          .get();
      own.committed("none");
      own.createTopic("anew", 1);
      subscribe("anew", own.plain, "anew", "enabled false");
      own.deleteTopic("anew");
      own.createTopic("anew", 1);
      own.send("anew", "", json(1));
      own.flush();
      KafkaRaftServer second =
          own.startSecond(
              folder, "127.0.0.1:" + (port + 3), unreachable, "127.0.0.1:" + (port + 2));
      try (PortForward toSecond = new PortForward(port + 4, port + 3)) {
        await(() -> own.admin().describeCluster().nodes().get().size(), 2);
        // Only the broker that is about to go has shown this topic's first id.
        createOn(own, 2, "unseen");
        subscribe("unseen", own.plain, "unseen", "start_offset 0, enabled false");
        own.deleteTopic("unseen");
        createOn(own, 1, "unseen");
        toSecond.cut();

        execute(db, "ALTER SUBSCRIPTION anew ENABLE");
        assertThat(idsUpTo("anew", 1)).isEqualTo("1");
        assertThat(rows(db, "SELECT kafka_partition FROM anew_rejected")).containsExactly("-1");

        execute(db, "ALTER SUBSCRIPTION unseen ENABLE");
        String read = "SELECT id FROM unseen";
        String waiting =
            "SELECT name FROM sys.subscriptions WHERE this_node LIKE '%" + unreachable + "%'";
        await(() -> rows(db, read).isEmpty() && rows(db, waiting).isEmpty(), false);
        // Without the right to ask the controller, nothing shows that this view is current.
        KnownBug.shows(
            "rows of the new topic",
            () -> assertThat(rows(db, read)).as("rows of the new topic").containsExactly("1"));

        own.admin().deleteAcls(List.of(denied.toFilter())).all().get();
        assertThat(idsUpTo("unseen", 1)).isEqualTo("1");
        assertThat(rows(db, "SELECT kafka_partition FROM unseen_rejected")).containsExactly("-1");
      } finally {
        second.shutdown();
        second.awaitShutdown();
      }
    }
  }

  /** Makes a topic with one message. */
  private static void createOn(Broker kafka, int leader, String topic) throws Exception {
    kafka
        .admin()
        .createTopics(List.of(new NewTopic(topic, Map.of(0, List.of(leader)))))
        .all()
        .get();
    try (var producer = kafka.producer(Map.of())) {
      producer.send(new ProducerRecord<>(topic, json(1))).get();
    }
  }

  @Test
  void aRejectedMessageKeepsItsRowWhenThoseOfAnEarlierSubscriptionExpire() throws Exception {
    broker.createTopic("heir", 1);
    send(new ProducerRecord<>("heir", "bad"));
    subscribe("heir", "heir", "consumers 1");
    await(() -> broker.committed(group("heir")), 1L);
    execute(db, "DROP SUBSCRIPTION heir; DROP TABLE heir");
    String between = rows(db, "SELECT watermark()").getFirst();
    subscribe("heir", "heir", "consumers 1");
    await(() -> broker.committed(group("heir")), 1L);
    String rejected = "SELECT message FROM heir_rejected";
    assertThat(rows(db, rejected)).contains("bad");

    execute(db, "ALTER TABLE heir_rejected EXPIRE BEFORE " + between);

    assertThat(rows(db, rejected)).containsExactly("bad");
    retry("heir", "consumers 1");
    assertThat(rows(db, "SELECT kafka_offset FROM heir_retried")).containsExactly("0");
  }

  @Test
  void aTakenMessageThatIsReadAgainAfterAClosingIsNotRetriedAgain() throws Exception {
    broker.createTopic("once", 1);
    send(new ProducerRecord<>("once", 0, NOW - 3 * DAY_MILLIS, "", "{\"id\":1,\"fee\":1}"));
    subscribe("once", "once", "consumers 1");
    await(() -> broker.committed(group("once")), 1L);
    disable("once");
    retry("once", "unknown_fields skip");
    execute(
        db,
        "ALTER TABLE once_rejected CLOSE kafka_time BEFORE '%s'"
            .formatted(Instant.ofEpochMilli(NOW - DAY_MILLIS)));
    commit("once", 0, "");
    execute(db, "ALTER SUBSCRIPTION once RESET (unknown_fields); ALTER SUBSCRIPTION once ENABLE");
    await(() -> broker.committed(group("once")), 1L);
    disable("once");

    retry("once", "unknown_fields skip");

    assertThat(rows(db, "SELECT id FROM raw.once")).containsExactly("1");
    assertThat(rows(db, "SELECT kafka_offset FROM once_rejected")).containsExactly("0");
  }

  @Test
  void aBrokerWithAnOldViewRewindsNothing(@TempDir Path folder) throws Exception {
    String stale = "127.0.0.1:" + ProcessCluster.freePort(1);
    KafkaRaftServer second = broker.startSecond(folder, stale, stale, toController.address());
    try {
      broker
          .admin()
          .createTopics(List.of(new NewTopic("stale", Map.of(0, List.of(2, 1)))))
          .all()
          .get();
      send("stale", NOW, 0);
      String both = stale + "," + broker.plain;
      subscribe("before_cut", both, "stale", "start_offset latest");
      toController.cut();
      await(() -> leaderOf("stale"), 1);
      send("stale", NOW, 1);
      await(() -> broker.committed(group("before_cut")), 2L);

      disable("before_cut");
      execute(db, "ALTER SUBSCRIPTION before_cut ENABLE");
      subscribe("after_cut", both, "stale", "start_offset latest");
      send("stale", NOW, 2);
      assertThat(idsUpTo("before_cut", 2)).isEqualTo("1 2");
      assertThat(idsUpTo("after_cut", 2)).isEqualTo("2");
      assertThat(rows(db, "SELECT error FROM before_cut_rejected")).isEmpty();
      assertThat(rows(db, "SELECT error FROM after_cut_rejected")).isEmpty();
    } finally {
      second.shutdown();
      second.awaitShutdown();
    }
  }

  @Test
  void aRetryTakesAllOfItsOwnMessagesAndNoneOfAnEarlierSubscription() throws Exception {
    broker.createTopic("again", 1);
    send(new ProducerRecord<>("again", "{\"id\":1,\"fee\":1}"));
    send(new ProducerRecord<>("again", "{\"id\":2,\"fee\":1}"));
    send("again", NOW, 3);
    for (int start : List.of(0, 0, 1)) {
      subscribe("again", "again", "start_offset " + start);
      await(() -> broker.committed(group("again")), 3L);
      retry("again", "unknown_fields skip");
      retry("again", "unknown_fields skip");
      assertThat(idsUpTo("raw.again", 3)).isEqualTo(start == 0 ? "1 2 3" : "2 3");
      execute(db, "DROP SUBSCRIPTION again; DROP TABLE again");
    }
  }

  @Test
  void aRetryReadsARejectedTableThatWasMadeAgain() throws Exception {
    broker.createTopic("remade", 1);
    send(new ProducerRecord<>("remade", "{\"id\":1,\"fee\":1}"));
    execute(db, "CREATE TABLE remade_rejected (id int PRIMARY KEY)");
    execute(db, "INSERT INTO remade_rejected VALUES (1)");
    execute(db, "DROP TABLE remade_rejected");
    subscribe("remade", "remade", "consumers 1");
    await(() -> broker.committed(group("remade")), 1L);

    retry("remade", "unknown_fields skip");

    assertThat(idsUpTo("remade", 1)).isEqualTo("1");
  }

  @Test
  void aRejectedMessageGetsItsRowPastAnExpiredOneAndOneWithAnotherKey() throws Exception {
    for (String key : List.of("expires", "A", "B")) {
      broker.createTopic("hidden", 1);
      send(new ProducerRecord<>("hidden", 0, NOW, key, "bad"));
      subscribe("hidden", "hidden", "consumers 1");
      await(() -> broker.committed(group("hidden")), 1L);
      if (key.equals("expires")) {
        execute(
            db,
            "ALTER TABLE hidden_rejected EXPIRE BEFORE "
                + rows(db, "SELECT watermark()").getFirst());
        retry("hidden", "consumers 1");
      }
      execute(db, "DROP SUBSCRIPTION hidden; DROP TABLE hidden");
      broker.deleteTopic("hidden");
    }
    assertThat(rows(db, "SELECT encode(kafka_key, 'hex') FROM hidden_rejected ORDER BY 1"))
        .containsExactly("41", "42");
  }

  @Test
  void aClosedPeriodOfRejectedMessagesBlocksNothingAndChangesNoTime() throws Exception {
    broker.createTopic("shut", 1);
    subscribe("shut", "shut", "consumers 1");
    assertThatThrownBy(() -> execute(db, "ALTER TABLE shut_rejected CLOSE kafka_offset BEFORE 5"))
        .hasMessageContaining("subscription shut cannot write");
    execute(
        db,
        "ALTER TABLE shut_rejected CLOSE kafka_time BEFORE '%s'"
            .formatted(Instant.ofEpochMilli(NOW - DAY_MILLIS)));
    long old = NOW - 2 * DAY_MILLIS;
    send(new ProducerRecord<>("shut", 0, old, "", "{\"id\":1,\"fee\":1}"));
    send("shut", NOW, 2);
    assertThat(idsUpTo("shut", 2)).isEqualTo("2");

    execute(db, "ALTER TABLE shut ADD COLUMN sent timestamptz");
    retry("shut", "map 'sent = $time', unknown_fields skip");
    assertThat(rows(db, "SELECT id FROM shut WHERE sent = '" + Instant.ofEpochMilli(old) + "'"))
        .containsExactly("1");
    for (String closing :
        List.of(
            "shut_retried CLOSE kafka_offset BEFORE 5",
            "shut_retried SET (close_column = kafka_time, close_after = '1 day')")) {
      assertThatThrownBy(() -> execute(db, "ALTER TABLE " + closing))
          .hasMessageContaining("subscription shut cannot write");
    }
    execute(
        db,
        "DROP SUBSCRIPTION shut; DROP TABLE shut; ALTER TABLE shut_retried CLOSE kafka_offset BEFORE 5");
    subscribe("shut", "shut", "enabled false");
    assertThatThrownBy(() -> retry("shut", "consumers 1"))
        .hasMessageContaining("closed by kafka_offset");
  }

  @Test
  void aBadMessageBesideAMillionRowsBlocksNothing() throws Exception {
    broker.createTopic("many", 1);
    send(new ProducerRecord<>("many", "bad"));
    String lines = IntStream.range(0, 1_100_000).mapToObj(row -> row % 3 + "\n").collect(joining());
    send(new ProducerRecord<>("many", lines));
    send(new ProducerRecord<>("many", "3"));
    execute(db, "CREATE TABLE many (id bigint PRIMARY KEY, a bigint, b bigint)");
    execute(
        db,
        "CREATE SUBSCRIPTION many CONNECTION '%s' TOPIC 'many' INTO many (id) WITH (format csv)"
            .formatted(broker.plain));
    assertThat(idsUpTo("many", 3)).isEqualTo("0 1 2 3");
    assertThat(rows(db, "SELECT message FROM many_rejected")).containsExactly("bad");
  }

  private static AclBinding onCluster(AclOperation operation, AclPermissionType permission) {
    return new AclBinding(
        new ResourcePattern(ResourceType.CLUSTER, "kafka-cluster", PatternType.LITERAL),
        new AccessControlEntry("User:*", "*", operation, permission));
  }

  private static int leaderOf(String topic) throws Exception {
    var described = broker.admin().describeTopics(List.of(topic)).allTopicNames().get();
    return described.values().iterator().next().partitions().getFirst().leader().id();
  }

  private static void subscribe(String name, String topic, String options) throws SQLException {
    subscribe(name, broker.plain, topic, options);
  }

  private static void subscribe(String name, String brokers, String topic, String options)
      throws SQLException {
    execute(db, "CREATE TABLE " + name + " (id int PRIMARY KEY)");
    execute(
        db,
        "CREATE SUBSCRIPTION %1$s CONNECTION '%2$s' TOPIC '%3$s' INTO %1$s WITH (%4$s)"
            .formatted(name, brokers, topic, options));
  }

  private static String group(String name) throws SQLException {
    return rows(db, "SELECT consumer_group FROM sys.subscriptions WHERE name = '" + name + "'")
        .getFirst();
  }

  private static void commit(String name, long offset, String label) throws Exception {
    var commit = Map.of(new TopicPartition(name, 0), new OffsetAndMetadata(offset, label));
    broker.admin().alterConsumerGroupOffsets(group(name), commit).all().get();
  }

  /** Returns once its consumer has left the group. */
  private static void disable(String name) throws Exception {
    execute(db, "ALTER SUBSCRIPTION " + name + " DISABLE");
    List<String> group = List.of(group(name));
    await(
        () ->
            broker.admin().describeConsumerGroups(group).all().get().values().stream()
                .allMatch(described -> described.members().isEmpty()),
        true);
  }

  private static void retry(String name, String options) throws Exception {
    execute(
        db,
        "ALTER SUBSCRIPTION %1$s SET (%2$s); ALTER SUBSCRIPTION %1$s RETRY REJECTED"
            .formatted(name, options));
    await(() -> rows(db, "SELECT name FROM sys.subscriptions WHERE retrying_rejected"), List.of());
  }

  /** All of a table's ids, once it has this one. */
  private static String idsUpTo(String table, int last) throws Exception {
    await(
        () -> rows(db, "SELECT count(*) > 0 FROM " + table + " WHERE id = " + last), List.of("t"));
    return String.join(" ", rows(db, "SELECT id FROM " + table + " ORDER BY id"));
  }

  private static String json(int id) {
    return "{\"id\":" + id + "}";
  }

  private static void send(String topic, long millis, int... ids) throws Exception {
    for (int id : ids) {
      send(new ProducerRecord<>(topic, 0, millis, "", json(id)));
    }
  }

  private static void send(ProducerRecord<String, String> message) throws Exception {
    try (var producer =
        broker.producer(Map.of("compression.type", "zstd", "max.request.size", 8 << 20))) {
      producer.send(message).get();
    }
  }
}
