package winnow.lab.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.rows;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.ProcessCluster;

class KafkaTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private static Broker broker;
  private static ProcessCluster cluster;
  private static Connection db;

  @BeforeAll
  static void start(@TempDir Path folder) throws Exception {
    broker = new Broker(folder.resolve("kafka"));
    cluster = ProcessCluster.start(folder.resolve("cluster"), 3);
    db = cluster.connect(0);
  }

  @AfterAll
  static void stop() throws SQLException {
    db.close();
    cluster.close();
    broker.close();
  }

  @Test
  void offsetsWaitForTheAcknowledgementAndConsumersOutliveTheirNodes() throws Exception {
    broker.createTopic("trades", 6);
    execute(db, "CREATE TABLE trades (id bigint PRIMARY KEY, amount numeric(18,2))");
    execute(
        db,
        "CREATE SUBSCRIPTION feed CONNECTION '%s' TOPIC 'trades' INTO trades"
            .formatted(broker.plain));
    String group =
        rows(db, "SELECT consumer_group FROM sys.subscriptions WHERE name = 'feed'").getFirst();
    for (int node = 0; node < 3; node++) {
      try (Connection each = cluster.connect(node)) {
        await(
            each,
            "SELECT this_node FROM sys.subscriptions WHERE name = 'feed'",
            "consuming 2 partitions");
      }
    }
    sendTrades(0, 20_000);
    await(() -> broker.committed(group), 20_000L);

    cluster.kill(1, 2);
    sendTrades(10_000, 50_000);
    // Without a majority no listing names the subscription.
    await(
        () -> Files.readString(cluster.dir().resolve("node-0.log")).contains("feed is retrying"),
        true);
    assertThat(broker.committed(group)).isEqualTo(20_000);
    assertThat(rows(db, "SELECT sum(value) > 0 FROM sys.meters WHERE name = 'winnow.kafka.lag'"))
        .containsExactly("t");

    cluster.start(1);
    cluster.start(2);
    await(() -> broker.committed(group), 60_000L);
    await(db, "SELECT count(*), sum(amount) FROM trades", "50000|1249975500.00");
    await(
        db,
        "SELECT value FROM sys.meters WHERE name = 'winnow.kafka.lag' AND tags = 'subscription=feed'",
        "0");
  }

  @Test
  void aBadMessageDoesNotWaitBehindReports(@TempDir Path folder) throws Exception {
    broker.createTopic("busy", 1);
    try (ExecutorService analysts = Executors.newVirtualThreadPerTaskExecutor();
        ProcessCluster small =
            new ProcessCluster(folder, 1, ProcessCluster.freePort(1), Map.of())
                .up("256m", List.of());
        Connection own = small.connect(0)) {
      execute(own, "CREATE TABLE busy (id int PRIMARY KEY)");
      execute(
          own,
          "CREATE SUBSCRIPTION late CONNECTION '%s' TOPIC 'busy' INTO busy WITH (format csv)"
              .formatted(broker.plain));
      execute(
          own,
          """
          INSERT INTO late_rejected (topic, kafka_partition, kafka_offset, kafka_time, error)
          SELECT 'busy', 0, g % 1000, to_timestamp(g), 'old' FROM generate_series(1, 150000) g""");
      for (int report = 0; report < 30; report++) {
        Connection analyst = small.connect(0);
        analysts.submit(
            () ->
                rows(
                    analyst,
                    "SELECT pg_sleep(600 + count(DISTINCT kafka_time)) FROM late_rejected"));
      }
      String queued = "SELECT count(*) > 0 FROM pg_stat_activity WHERE wait_event = 'QueryQueue'";
      await(own, queued, "t");

      broker.send("busy", "", "bad");
      await(own, "SELECT count(*) FROM late_rejected WHERE _seq >= 150000", "1");
      broker.send("busy", "", "1");
      await(own, "TABLE busy", "1");
      assertThat(rows(own, queued)).as("reports still wait").containsExactly("t");
    }
  }

  @Test
  void aBadMessageIsKeptAndBlocksNothing() throws Exception {
    broker.createTopic("notes", 1);
    // The two unterminated quotes would pair up if the messages were read as one text.
    for (String message :
        Arrays.asList(
            "a;1", "b;x", "\"c;3", "d\";4", null, "e;5\nf;6\n", "g;7\nh", "12\" x 14\";8")) {
      broker.send("notes", "", message);
    }
    execute(db, "CREATE TABLE notes (id int PRIMARY KEY, note text)");
    execute(
        db,
        """
        CREATE SUBSCRIPTION lines CONNECTION '%s' TOPIC 'notes' INTO notes (note, id) WITH (format csv,
          delimiter ';', consumers 1, sasl plain, username 'winnow', password '%s', ca_certificate '%s')
        """
            .formatted(broker.secured, Broker.PASSWORD, broker.authority));
    await(db, "SELECT * FROM notes ORDER BY id", "1|a", "4|d\"", "5|e", "6|f", "8|12\" x 14\"");
    await(
        db,
        "SELECT kafka_offset, message FROM lines_rejected ORDER BY 1",
        "1|b;x",
        "2|\"c;3",
        "4|",
        "6|g;7\nh");
    assertThat(rows(db, "SELECT error FROM lines_rejected WHERE kafka_offset = 1").getFirst())
        .contains("column id: \"x\"");

    assertThatThrownBy(() -> execute(db, "DROP TABLE notes"))
        .hasMessageContaining("DROP SUBSCRIPTION");
    assertThat(files().ofLedgerWith(Broker.PASSWORD)).isEmpty();
    await(() -> files().in("kafka-keys").size(), 3);
    execute(db, "DROP SUBSCRIPTION lines; DROP TABLE notes");
    await(() -> files().in("kafka-keys"), List.of());
  }

  @Test
  void aBlankMessageAmongOthersHasItsRow() throws Exception {
    List<String> blanks = List.of(" ", "\n", "\r\n\t", "\u2003", "\n\uFEFF");
    execute(db, "CREATE TABLE gaps (id int PRIMARY KEY, note text)");
    broker.createTopic("gaps", 1);
    // Messages are read 500 at a time, and each such part gets one blank.
    for (int id = 0; id < 500 * blanks.size(); id++) {
      broker.send("gaps", "", id % 500 == 250 ? blanks.get(id / 500) : id + ",x");
    }
    broker.flush();
    execute(
        db,
        "CREATE SUBSCRIPTION gaps CONNECTION '%s' TOPIC 'gaps' INTO gaps WITH (format csv, consumers 1)"
            .formatted(broker.plain));
    String group =
        rows(db, "SELECT consumer_group FROM sys.subscriptions WHERE name = 'gaps'").getFirst();
    await(() -> broker.committed(group), 2500L);
    await(db, "SELECT count(*) FROM gaps", "2495");
    execute(db, "DROP SUBSCRIPTION gaps");
    assertThat(
            rows(
                db,
                "SELECT kafka_offset FROM gaps_rejected WHERE error LIKE '%holds no row' ORDER BY 1"))
        .containsExactly("250", "750", "1250", "1750", "2250");
  }

  @Test
  void aByteOrderMarkIsPartOfAKeyOnlyInQuotes() throws Exception {
    execute(db, "CREATE TABLE marks (id text PRIMARY KEY, n int)");
    broker.createTopic("marks", 1);
    for (String message : List.of("\uFEFFa,1", "a,2", "\"\uFEFFa\",3")) {
      broker.send("marks", "", message);
    }
    broker.flush();
    execute(
        db,
        "CREATE SUBSCRIPTION marks CONNECTION '%s' TOPIC 'marks' INTO marks WITH (format csv, consumers 1)"
            .formatted(broker.plain));
    await(db, "SELECT string_agg(id || n, ' ' ORDER BY n) FROM marks", "a1 \uFEFFa3");
    execute(db, "DROP SUBSCRIPTION marks");
  }

  @Test
  void aLoneBackslashAtTheEndOfAMessageIsItself() throws Exception {
    execute(db, "CREATE TABLE slashes (n int, id text PRIMARY KEY)");
    broker.createTopic("slashes", 1);
    for (String message : List.of("1\ta\\", "2\ta\\\\", "3\tb\n4\tc\\", "5\td")) {
      broker.send("slashes", "", message);
    }
    broker.flush();
    execute(
        db,
        "CREATE SUBSCRIPTION slashes CONNECTION '%s' TOPIC 'slashes' INTO slashes WITH (format csv, quoting backslash, consumers 1)"
            .formatted(broker.plain));
    await(db, "SELECT string_agg(id || n, ' ' ORDER BY n) FROM slashes", "a\\1 b3 c\\4 d5");
    execute(db, "DROP SUBSCRIPTION slashes");
  }

  @Test
  void aMissingTopicShowsInTheStatusAndUnknownOptionsAreRefused() throws Exception {
    execute(db, "CREATE TABLE waiting (id int PRIMARY KEY)");
    String create =
        "CREATE SUBSCRIPTION early CONNECTION '%s' TOPIC 'later' INTO waiting"
            .formatted(broker.plain);
    assertThatThrownBy(() -> execute(db, create + " WITH (\"group.id\" 'x')"))
        .hasMessageContaining("unknown");
    execute(db, create);
    await(
        db,
        "SELECT this_node FROM sys.subscriptions WHERE name = 'early'",
        "retrying: topic later does not exist");
    broker.createTopic("later", 1);
    for (String message : List.of("{\"id\":1", "}", "[{\"id\":2},{\"id\":3}]")) {
      broker.send("later", "", message);
    }
    await(db, "SELECT id FROM waiting ORDER BY id", "2", "3");
    await(db, "SELECT count(*) FROM early_rejected", "2");
    execute(db, "DROP SUBSCRIPTION early");
  }

  @Test
  void messagesThatRetentionDeletedUnreadAreReported() throws Exception {
    broker.createTopic("brief", 1);
    broker.send("brief", "", "{\"id\":0}");
    execute(db, "CREATE TABLE brief (id int PRIMARY KEY)");
    execute(
        db,
        "CREATE SUBSCRIPTION slow CONNECTION '%s' TOPIC 'brief' INTO brief"
            .formatted(broker.plain));
    String group =
        rows(db, "SELECT consumer_group FROM sys.subscriptions WHERE name = 'slow'").getFirst();
    await(() -> broker.committed(group), 1L);
    IntStream.range(0, 3).forEach(cluster::pause);
    // The broker answers a waiting fetch within half a second.
    Thread.sleep(2500);
    IntStream.range(1, 6).forEach(id -> broker.send("brief", "", "{\"id\":" + id + "}"));
    broker.flush();
    broker.deleteBefore("brief", 4);
    IntStream.range(0, 3).forEach(cluster::resume);
    await(() -> broker.committed(group), 6L);
    await(db, "SELECT id FROM brief ORDER BY id", "0", "4", "5");
    assertThat(rows(db, "SELECT kafka_offset, error FROM slow_rejected"))
        .containsExactly("1|Kafka deleted the messages at offsets 1 to 3 before they were read");
    execute(db, "DROP SUBSCRIPTION slow");
  }

  @Test
  void anOutageHidesNeitherRetentionBeforeTheFirstMessageNorATopicMadeAgain() throws Exception {
    broker.createTopic("fresh", 1);
    broker.createTopic("remade", 1);
    send("remade", 0, 12);
    String group = subscribe("remade");
    await(() -> broker.committed(group), 12L);
    subscribe("fresh");
    IntStream.range(0, 3).forEach(cluster::pause);
    try {
      // The broker answers a waiting fetch within half a second.
      Thread.sleep(1000);
      send("fresh", 0, 10);
      broker.deleteBefore("fresh", 6);
      broker.deleteTopic("remade");
      broker.createTopic("remade", 1);
      try (var producer = broker.producer(Map.of())) {
        IntStream.range(100, 120).forEach(id -> producer.send(message("remade", id, "")));
      }
    } finally {
      IntStream.range(0, 3).forEach(cluster::resume);
    }
    await(() -> broker.committed(group), 20L);
    await(db, "SELECT count(*), min(id) FROM fresh", "4|6");
    await(db, "SELECT count(*) FROM remade", "32");
    assertThat(rows(db, "SELECT error FROM fresh_rejected"))
        .singleElement(STRING)
        .startsWith("Kafka deleted the messages at offsets 0 to 5 before they were read");
    assertThat(rows(db, "SELECT error FROM remade_rejected"))
        .singleElement(STRING)
        .contains("made again");
    execute(db, "DROP SUBSCRIPTION fresh; DROP SUBSCRIPTION remade");
  }

  @Test
  void eachLossAndBadMessageHasItsRowAlsoWhereAnEarlierOneHasItsKey() throws Exception {
    execute(db, "CREATE TABLE twice (id int PRIMARY KEY)");
    for (String bad : List.of("first", "second")) {
      broker.createTopic("twice", 1);
      try (Connection block = cluster.connect(0)) {
        // The subscription starts at offset 0, and reads nothing before the commit.
        execute(
            block,
            "BEGIN; CREATE SUBSCRIPTION twice CONNECTION '%s' TOPIC 'twice' INTO twice WITH (consumers 1)"
                .formatted(broker.plain));
        send("twice", 0, 2);
        try (var producer = broker.producer(Map.of())) {
          producer.send(new ProducerRecord<>("twice", 0, 4_000_000L, "", bad)).get();
        }
        broker.deleteBefore("twice", 2);
        execute(block, "COMMIT");
      }
      String group =
          rows(db, "SELECT consumer_group FROM sys.subscriptions WHERE name = 'twice'").getFirst();
      await(() -> broker.committed(group), 3L);
      execute(db, "DROP SUBSCRIPTION twice");
      broker.deleteTopic("twice");
    }
    execute(db, "SET winnow.fresh = on");
    assertThat(
            rows(
                db,
                "SELECT kafka_offset, left(message, 8) FROM twice_rejected ORDER BY 1, kafka_time"))
        .containsExactly("0|consumer", "0|consumer", "2|first", "2|second");
    execute(db, "RESET winnow.fresh");
  }

  @Test
  void abortedMessagesAreNeitherStoredNorMissed() throws Exception {
    broker.createTopic("undone", 1);
    String group = subscribe("undone");
    try (var producer = broker.producer(Map.of("transactional.id", "undone"))) {
      producer.initTransactions();
      for (int id = 0; id < 4; id++) {
        producer.beginTransaction();
        producer.send(message("undone", id, "")).get();
        if (id == 1) {
          producer.commitTransaction();
        } else {
          producer.abortTransaction();
        }
      }
    }
    await(() -> broker.committed(group), 8L);
    await(db, "SELECT id FROM raw.undone", "1");
    assertThat(rows(db, "SELECT error FROM undone_rejected")).isEmpty();
    execute(db, "DROP SUBSCRIPTION undone");
  }

  @Test
  void messagesBehindAnOpenTransactionCountAsLag() throws Exception {
    broker.createTopic("stuck", 1);
    subscribe("stuck");
    String lag =
        "SELECT value FROM sys.meters WHERE name = 'winnow.kafka.lag' AND tags = 'subscription=stuck' AND value > 0";
    String held =
        "SELECT this_node FROM sys.subscriptions WHERE name = 'stuck' AND this_node LIKE '%transaction%'";
    try (var producer =
        broker.producer(Map.of("transactional.id", "stuck", "transaction.timeout.ms", 600_000))) {
      send("stuck", 0, 3);
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(message("stuck", -1, "")).get();
      send("stuck", 3, 53);
      await(() -> onEveryNode(lag), List.of("51"));
      await(
          () -> onEveryNode(held),
          List.of(
              "consuming 1 partitions; an open transaction holds back partition 0 from offset 3"));
      producer.abortTransaction();
    }
    await(db, "SELECT count(*), min(id) FROM stuck", "53|0");
    await(() -> onEveryNode(lag), List.of());
    await(() -> onEveryNode(held), List.of());
    execute(db, "DROP SUBSCRIPTION stuck");
  }

  @Test
  void aCompactedTopicIsRefusedAlsoIfItBecomesOneLater() throws Exception {
    broker.createTopic("turned", 1);
    subscribe("turned");
    broker.setCleanupPolicy("turned", "compact,delete");
    await(
        db,
        "SELECT this_node LIKE '%is compacted%' FROM sys.subscriptions WHERE name = 'turned'",
        "t");
    execute(db, "DROP SUBSCRIPTION turned; DROP TABLE turned");
    assertThatThrownBy(() -> subscribe("turned")).hasMessageContaining("is compacted");
  }

  @Test
  void messagesThatUnpackToMoreThanANodeHasAreReadInPieces() throws Exception {
    broker.createTopic("padded", 1);
    Map<String, Object> packing =
        Map.of(
            "compression.type", "zstd",
            "batch.size", 16 << 20,
            "linger.ms", 200,
            "max.request.size", 200 << 20,
            "buffer.memory", 200 << 20);
    try (var producer = broker.producer(packing)) {
      String padding = " ".repeat(400_000);
      IntStream.range(0, 1500).forEach(id -> producer.send(message("padded", id, padding)));
      producer.send(message("padded", -1, " ".repeat(100 << 20))).get();
      producer.send(message("padded", 1500, "")).get();
    }
    String group = subscribe("padded");
    await(() -> broker.committed(group), 1502L);
    await(db, "SELECT count(*), min(id) FROM raw.padded", "1501|0");
    assertThat(rows(db, "SELECT kafka_offset, error FROM padded_rejected"))
        .singleElement(STRING)
        .startsWith("1500|the message has 104857609 bytes");
    assertThat(rows(db, "SELECT count(*) FROM sys.nodes WHERE up")).containsExactly("3");
    execute(db, "DROP SUBSCRIPTION padded");
  }

  @Test
  void aPortThatSpeaksAnotherProtocolShowsInTheStatus() throws Exception {
    execute(db, "CREATE TABLE astray (id int PRIMARY KEY)");
    execute(
        db,
        "CREATE SUBSCRIPTION astray CONNECTION '%s' TOPIC 'any' INTO astray"
            .formatted(broker.secured));
    await(
        db,
        "SELECT this_node LIKE '%the option tls%' FROM sys.subscriptions WHERE name = 'astray'",
        "t");
    execute(db, "DROP SUBSCRIPTION astray");
  }

  /** Makes a table and a subscription that have the topic's name, and returns the group. */
  private static String subscribe(String topic) throws SQLException {
    execute(db, "CREATE TABLE " + topic + " (id int PRIMARY KEY)");
    execute(
        db,
        "CREATE SUBSCRIPTION %1$s CONNECTION '%2$s' TOPIC '%1$s' INTO %1$s"
            .formatted(topic, broker.plain));
    return rows(db, "SELECT consumer_group FROM sys.subscriptions WHERE name = '" + topic + "'")
        .getFirst();
  }

  private static ProducerRecord<String, String> message(String topic, int id, String padding) {
    return new ProducerRecord<>(topic, "{\"id\":" + id + padding + "}");
  }

  private static void send(String topic, int from, int to) {
    IntStream.range(from, to).forEach(id -> broker.send(topic, "", "{\"id\":" + id + "}"));
    broker.flush();
  }

  private static List<String> onEveryNode(String sql) throws SQLException {
    List<String> all = new ArrayList<>();
    for (int node = 0; node < cluster.nodes(); node++) {
      try (Connection each = cluster.connect(node)) {
        all.addAll(rows(each, sql));
      }
    }
    return all;
  }

  private static NodeFiles files() {
    return new NodeFiles(cluster.dir(), cluster.nodes());
  }

  private static void sendTrades(int from, int to) {
    for (int id = from; id < to; id++) {
      broker.send("trades", "key" + id, "{\"id\":%d,\"amount\":%d.01}".formatted(id, id));
    }
    broker.flush();
  }

  private static void await(Connection connection, String sql, String... expected)
      throws Exception {
    await(() -> rows(connection, sql), List.of(expected));
  }

  static <T> void await(Callable<T> actual, T expected) throws Exception {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    T seen = actual.call();
    while (!expected.equals(seen) && System.nanoTime() < deadline) {
      Thread.sleep(200);
      seen = actual.call();
    }
    assertThat(seen).isEqualTo(expected);
  }
}
