package winnow.lab.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.DecoderFactory;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.LiveFiles;
import winnow.lab.cluster.Pause;
import winnow.lab.cluster.ProcessCluster;

/** Sinks into a real broker, as a consumer of committed messages sees them. */
class SinkTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final String EVERY_TYPE =
      """
      CREATE TABLE %1$s (venue text, id bigint, b boolean, i integer, amount numeric(18,2),
        wide numeric(38,10), f double precision, u uuid, d date, ts timestamp, tz timestamptz,
        bin bytea, PRIMARY KEY (venue, id));
      INSERT INTO %1$s VALUES ('X"é', 9007199254740993, true, -7, 9999999999999999.99,
        -1234567890123456789012345678.0123456789, 0.1, 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11',
        '2026-01-02', '1969-12-31 23:59:59.999999', '2026-03-08 02:30:00-05', '\\x00ff');
      INSERT INTO %1$s (venue, id) VALUES ('', 1), ('', 1)""";

  private static Broker broker;
  private static ProcessCluster cluster;

  /** The feed leaves this node out, since connecting to a frozen one would never end. */
  private volatile int spared = -1;

  @BeforeAll
  static void start(@TempDir Path folder) throws Exception {
    broker = new Broker(folder.resolve("kafka"));
    cluster = ProcessCluster.start(folder.resolve("cluster"), 3);
  }

  @AfterAll
  static void stop() {
    cluster.close();
    broker.close();
  }

  @Test
  void eachWinnerComesOnceAndInOrderThroughFaults() throws Exception {
    run("CREATE TABLE trades (id bigint PRIMARY KEY, amount numeric(18,2))");
    create("trades", 4, "");
    AtomicBoolean feeding = new AtomicBoolean(true);
    CompletableFuture<Void> feed = CompletableFuture.runAsync(() -> feed(feeding));
    try {
      awaitProgress(0);
      int killed = writer();
      cluster.kill(killed);
      awaitProgress((killed + 1) % 3);
      cluster.start(killed);

      await(this::writer, killed);
      spared = killed;
      awaitProgress(killed);
      cluster.pauseWholly(killed);
      awaitProgress((killed + 1) % 3);
      cluster.resume(killed);

      await(this::writer, killed);
      int leader = index("SELECT sql FROM sys.nodes WHERE leader");
      cluster.kill(leader);
      awaitProgress((leader + 1) % 3);
      cluster.start(leader);

      broker.restart();
      awaitProgress(0);
    } finally {
      feeding.set(false);
      feed.join();
    }
    List<String> seen = new ArrayList<>();
    Map<Integer, Long> lastSeqs = new HashMap<>();
    for (ConsumerRecord<byte[], byte[]> message : drain("trades")) {
      long seq = Long.parseLong(text(message.headers().lastHeader("_seq").value()));
      assertThat(seq).isGreaterThan(lastSeqs.getOrDefault(message.partition(), -1L));
      lastSeqs.put(message.partition(), seq);
      String amount = new ObjectMapper().readTree(message.value()).path("amount").asText();
      seen.add(text(message.key()) + "|" + amount + "|" + seq);
    }
    assertThat(lastSeqs).hasSize(4);
    assertThat(seen.stream().sorted().toList())
        .isEqualTo(ask("SELECT id, amount, _seq FROM trades").stream().sorted().toList());
    assertThat(ask("SELECT count(*) > 0 FROM excluded.trades")).containsExactly("t");
    run("DROP SINK trades");
  }

  private void feed(AtomicBoolean feeding) {
    for (int step = 0; feeding.get(); step++) {
      try (Connection db = cluster.connect(step % 3 == spared ? (step + 1) % 3 : step % 3)) {
        db.setNetworkTimeout(Runnable::run, 1_000);
        execute(
            db,
            "INSERT INTO trades SELECT g, %d.01 FROM generate_series(%d, %d) g"
                .formatted(step, 100L * step, 100L * step + 150));
      } catch (SQLException nodeIsAway) {
        // Whether those rows were stored or not, the table says what the topic must have.
      }
      Pause.millis(30);
    }
  }

  @Test
  void jsonIsExactAndASinkOfTheSameNameGoesOnWhereTheLastWas() throws Exception {
    run(EVERY_TYPE.formatted("plain"));
    create("plain", 1, "");
    assertThat(drain("plain"))
        .map(message -> text(message.key()) + " " + text(message.value()))
        .containsExactly(
            """
            ["X\\"é","9007199254740993"] {"venue":"X\\"é","id":"9007199254740993","b":true,"i":-7,\
            "amount":"9999999999999999.99","wide":"-1234567890123456789012345678.0123456789",\
            "f":"0.1","u":"a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11","d":"2026-01-02",\
            "ts":"1969-12-31 23:59:59.999999","tz":"2026-03-08 07:30:00+00","bin":"\\\\x00ff"}""",
            """
            ["","1"] {"venue":"","id":"1","b":null,"i":null,"amount":null,"wide":null,"f":null,\
            "u":null,"d":null,"ts":null,"tz":null,"bin":null}""");

    run("ALTER SINK plain DISABLE");
    run("INSERT INTO plain (venue, id) VALUES ('late', 2)");
    Pause.millis(1_000);
    assertThat(broker.consume("plain")).hasSize(2);
    assertThat(ask("SELECT state, lag > 0, lag_ms > 0 FROM sys.sinks WHERE name = 'plain'"))
        .containsExactly("disabled|t|t");
    run("ALTER SINK plain ENABLE");
    assertThat(drain("plain")).hasSize(3);

    run("DROP SINK plain");
    run("INSERT INTO plain (venue, id) VALUES ('later', 3)");
    run(
        """
        CREATE SINK plain FROM plain INTO KAFKA CONNECTION '%s' TOPIC 'plain' WITH (compression zstd,
          sasl plain, username 'winnow', password '%s', ca_certificate '%s')"""
            .formatted(broker.secured, Broker.PASSWORD, broker.authority));
    assertThat(drain("plain")).hasSize(4);
    assertThat(LiveFiles.containing(cluster.dir(), Broker.PASSWORD)).isEmpty();
    run("DROP SINK plain");
  }

  @Test
  void avroIsExactFollowsTheColumnsAndWaitsForItsRegistry() throws Exception {
    try (StandInRegistry registry = new StandInRegistry(broker.credentials)) {
      run(EVERY_TYPE.formatted("typed"));
      registry.away = true;
      create(
          "typed",
          1,
          """
          WITH (format avro, registry '%s', registry_username 'winnow', registry_password '%s',
            registry_ca_certificate '%s')"""
              .formatted(registry.url, StandInRegistry.PASSWORD, broker.authority));
      awaitError("typed", "retrying", "the registry");
      registry.away = false;
      drain("typed");
      run("ALTER TABLE typed ADD COLUMN note text");
      run("INSERT INTO typed (venue, id, note) VALUES ('a', 2, 'new')");

      List<GenericRecord> records = new ArrayList<>();
      for (ConsumerRecord<byte[], byte[]> message : drain("typed")) {
        byte[] value = message.value();
        Schema schema =
            new Schema.Parser().parse(registry.posted(ByteBuffer.wrap(value).getInt(1)));
        records.add(
            new GenericDatumReader<GenericRecord>(schema)
                .read(null, DecoderFactory.get().binaryDecoder(value, 5, value.length - 5, null)));
      }
      assertThat(records).hasSize(3);
      GenericRecord full = records.getFirst();
      assertThat(decimal(full, "amount")).isEqualTo("9999999999999999.99");
      assertThat(decimal(full, "wide")).isEqualTo("-1234567890123456789012345678.0123456789");
      assertThat(Stream.of("venue id b i f u d ts tz".split(" ")).map(name -> "" + full.get(name)))
          .containsExactly(
              "X\"é",
              "9007199254740993",
              "true",
              "-7",
              "0.1",
              "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11",
              "20455",
              "-1",
              "1772955000000000");
      assertThat(full.get("bin")).isEqualTo(ByteBuffer.wrap(new byte[] {0, -1}));
      assertThat(records.get(1).get("amount")).isNull();
      assertThat(records.getLast().get("note")).hasToString("new");
      run("DROP SINK typed");
    }
  }

  private static String decimal(GenericRecord record, String name) {
    Schema type = record.getSchema().getField(name).schema().getTypes().getLast();
    BigInteger unscaled = new BigInteger(((ByteBuffer) record.get(name)).array());
    return new BigDecimal(unscaled, (Integer) type.getObjectProp("scale")).toPlainString();
  }

  @Test
  void theVersionsOfARowShareAPartition() throws Exception {
    run(
        "CREATE TABLE events (id int, v int, PRIMARY KEY (id, v)) WITH (version_column = v);"
            + "INSERT INTO events SELECT g % 20, g / 20 FROM generate_series(0, 5999) g");
    create("events", 5, "");
    List<ConsumerRecord<byte[], byte[]>> messages = drain("events");
    assertThat(messages).hasSize(6000);
    assertThat(
            messages.stream().map(m -> text(m.key()).split(",", -1)[0] + m.partition()).distinct())
        .hasSize(20);
    run("DROP SINK events");
  }

  @Test
  void itHoldsBackExpiryForItsTimeAndThenStops() throws Exception {
    run("CREATE TABLE brief (id int PRIMARY KEY)");
    create("brief", 1, "WITH (enabled false, hold_expiry '5 seconds')");
    run("INSERT INTO brief VALUES (1)");
    run("ALTER TABLE brief SET (retention = '1 second')");
    await(() -> ask("SELECT holds_expiry FROM sys.sinks WHERE name = 'brief'"), List.of("t"));
    assertThat(ask("TABLE brief")).containsExactly("1");
    awaitError("brief", "stopped", "have expired before it wrote them");
    assertThat(ask("TABLE brief")).isEmpty();
    assertThat(ask("SELECT alarms FROM sys.coverage").getFirst())
        .contains("sink brief has stopped");
    run("ALTER SINK brief ENABLE");
    awaitError("brief", "stopped", "have expired");
    run("DROP SINK brief");
  }

  @Test
  void oneThatIsMadeAgainGetsTheRowsThatItHeldBack() throws Exception {
    run("CREATE TABLE held (id int PRIMARY KEY)");
    create("held", 1, "WITH (enabled false)");
    run("INSERT INTO held VALUES (1)");
    run("ALTER TABLE held SET (retention = '1 second')");
    await(() -> ask("SELECT holds_expiry FROM sys.sinks WHERE name = 'held'"), List.of("t"));

    assertThatThrownBy(() -> run("DROP SINK held")).hasMessageContaining("RESET (retention)");
    run("ALTER TABLE held RESET (retention)");
    run("DROP SINK held");
    run(sink("held"));

    assertThat(drain("held")).hasSize(1);
    run("DROP SINK held");
  }

  @Test
  void aStatementExpiresOnlyWhatTheSinksHaveWritten() throws Exception {
    run("CREATE TABLE aged (id int PRIMARY KEY); INSERT INTO aged VALUES (1)");
    create("aged", 1, "WITH (enabled false)");
    String expire = "ALTER TABLE aged EXPIRE BEFORE " + freshWatermark();
    assertThatThrownBy(() -> run(expire)).hasMessageContaining("sink \"aged\" has written only");
    run("ALTER SINK aged ENABLE");
    drain("aged");
    run(expire);
    run("INSERT INTO aged VALUES (1), (2)");
    assertThat(drain("aged")).map(message -> text(message.key())).containsExactly("1", "2");
    run("DROP SINK aged");
  }

  /** A position that Kafka has forgotten looks like that of another name. */
  @Test
  void aTopicThatHasHadRowsButHasNoPositionNeedsAStart() throws Exception {
    run("CREATE TABLE twice (id int PRIMARY KEY); INSERT INTO twice VALUES (1)");
    create("twice", 2, "");
    assertThat(drain("twice")).hasSize(1);
    run("DROP SINK twice");

    run(sink("twice").replace("SINK twice", "SINK again"));

    awaitError("again", "stopped", "has no position");
    assertThat(broker.consume("twice")).hasSize(1);
    run("DROP SINK again");
  }

  @Test
  void aSinkOfACopyStopsRatherThanSkipARowThatWasFedToIt() throws Exception {
    run("CREATE TABLE mixed (id int PRIMARY KEY); INSERT INTO mixed VALUES (1)");
    create("mixed", 1, "");
    run("CREATE TABLE heir (id int PRIMARY KEY); INSERT INTO heir VALUES (2)");
    run("BEGIN; ALTER TABLE mixed RENAME TO former; ALTER TABLE heir RENAME TO mixed; COMMIT");
    long swap = freshWatermark();
    awaitError("mixed", "stopped", "no longer named");
    run("DROP SINK mixed");

    run(sink("mixed") + " WITH (start " + swap + ")");

    awaitError("mixed", "stopped", "other rows than copies");
    assertThat(broker.consume("mixed")).hasSize(1);
    run("DROP SINK mixed");
    run(sink("mixed") + " WITH (start earliest)");
    assertThat(drain("mixed")).map(message -> text(message.key())).containsExactly("1", "2");
    assertThatThrownBy(() -> run("INSERT INTO mixed TABLE former")).hasMessageContaining("twice");
    run("DROP SINK mixed");
  }

  @Test
  void afterASwapItWritesTheOldRowsAndStopsAndItsSuccessorGoesOn() throws Exception {
    run("CREATE TABLE swapped (id int PRIMARY KEY); INSERT INTO swapped VALUES (1)");
    create("swapped", 1, "WITH (enabled false)");
    run("CREATE TABLE fresh (PRIMARY KEY (id)) AS TABLE swapped");
    run("BEGIN; ALTER TABLE swapped RENAME TO old; ALTER TABLE fresh RENAME TO swapped; COMMIT");
    String swap = ask("SELECT watermark()").getFirst();
    run("INSERT INTO swapped VALUES (3)");
    assertThatThrownBy(() -> run("DROP TABLE old")).hasMessageContaining("has written only");
    run("ALTER SINK swapped ENABLE");
    awaitError("swapped", "stopped", "no longer named");
    assertThat(ask("SELECT position FROM sys.sinks WHERE name = 'swapped'")).containsExactly(swap);
    run("DROP TABLE old");
    assertThat(broker.consume("swapped")).hasSize(1);

    run("DROP SINK swapped");
    run(sink("swapped"));
    assertThat(drain("swapped")).map(message -> text(message.key())).containsExactly("1", "3");
    run("DROP TABLE swapped");
    awaitError("swapped", "stopped", "dropped");
    run("DROP SINK swapped");
  }

  @Test
  void itStopsIfItsPositionIsMovedOrItsTopicMadeAgain() throws Exception {
    run("CREATE TABLE moved (id int PRIMARY KEY); INSERT INTO moved VALUES (1)");
    create("moved", 1, "");
    drain("moved");
    run("ALTER SINK moved DISABLE");
    Pause.millis(1_000);
    var start = Map.of(new TopicPartition("moved", 0), new OffsetAndMetadata(0));
    broker.admin().alterConsumerGroupOffsets("winnow-sink-moved@moved", start).all().get();
    run("ALTER SINK moved ENABLE");
    awaitError("moved", "stopped", "but was given");
    assertThat(broker.consume("moved")).hasSize(1);

    // A position that Kafka has only forgotten is known from the ledger.
    broker.admin().deleteConsumerGroups(List.of("winnow-sink-moved@moved")).all().get();
    run("INSERT INTO moved VALUES (2)");
    run("ALTER SINK moved ENABLE");
    assertThat(drain("moved")).hasSize(2);

    run("ALTER SINK moved DISABLE");
    broker.deleteTopic("moved");
    run("ALTER SINK moved ENABLE");
    awaitError("moved", "stopped", "made again");
    run("DROP SINK moved");
  }

  @Test
  void aRoleWithoutRightsNeitherSeesNorChangesASink() throws Exception {
    run("CREATE TABLE hidden (id int PRIMARY KEY); CREATE ROLE clerk LOGIN PASSWORD 'x'");
    create("hidden", 1, "");
    String url = "jdbc:postgresql://" + cluster.endpoints().hosts().getFirst() + "/winnow";
    try (Connection clerk = DriverManager.getConnection(url, "clerk", "x")) {
      assertThat(rows(clerk, "TABLE sys.sinks")).isEmpty();
      assertThatThrownBy(() -> execute(clerk, "DROP SINK hidden"))
          .hasMessageContaining("permission denied");
    }
    run("DROP SINK hidden");
  }

  @Test
  void mistakesAreRefusedByName() throws Exception {
    run("CREATE TABLE wrong (\"a b\" int PRIMARY KEY); CREATE VIEW seen AS TABLE wrong");
    Map.of(
            sink("wrong") + " WITH (format csv)",
            "\"format\" is unknown, or has an invalid",
            sink("wrong") + " WITH (format avro)",
            "format avro and registry go together",
            sink("wrong") + " WITH (format avro, registry 'http://127.0.0.1:1')",
            "\"a b\"",
            sink("wrong") + " WITH (hold_expiry 3)",
            "invalid value for hold_expiry",
            sink("wrong") + " WITH (start 999999999999)",
            "above the watermark",
            sink("wrong") + " WITH (password 'a' 'b' c)",
            "syntax error in the options",
            sink("seen"),
            "is a view",
            sink("absent"),
            "does not exist",
            "BEGIN; " + sink("wrong"),
            "inside a transaction block",
            "DROP SINK absent",
            "does not exist")
        .forEach((sql, error) -> assertThatThrownBy(() -> run(sql)).hasMessageContaining(error));
    run("DROP SINK IF EXISTS absent");
  }

  private static String sink(String name) {
    return "CREATE SINK %1$s FROM %1$s INTO KAFKA CONNECTION '%2$s' TOPIC '%1$s'"
        .formatted(name, broker.plain);
  }

  /** The sink and the topic are named as the table is. */
  private static void create(String name, int partitions, String options) throws Exception {
    broker.createTopic(name, partitions);
    run(sink(name) + " " + options);
  }

  private int writer() throws SQLException {
    return index("SELECT sql FROM sys.nodes, sys.sinks s WHERE id = node AND s.name = 'trades'");
  }

  private static int index(String addressQuery) throws SQLException {
    return cluster.endpoints().hosts().indexOf(ask(addressQuery).getFirst());
  }

  /** Waits until the sink has written rows that came after this call. */
  private static void awaitProgress(int node) throws Exception {
    long[] wanted = {-1};
    await(
        () -> {
          try (Connection db = cluster.connect(node)) {
            wanted[0] = wanted[0] < 0 ? number(db, "SELECT watermark()") + 500 : wanted[0];
            return number(db, "SELECT position FROM sys.sinks WHERE name = 'trades'") > wanted[0];
          }
        },
        true);
  }

  private static void awaitError(String sink, String state, String error) throws Exception {
    String query =
        "SELECT state, CASE WHEN last_error LIKE '%%%s%%' THEN '' ELSE last_error END FROM sys.sinks WHERE name = '%s'"
            .formatted(error, sink);
    await(() -> ask(query), List.of(state + "|"));
  }

  /** All that the topic has once the sink has caught up. */
  private static List<ConsumerRecord<byte[], byte[]>> drain(String name) throws Exception {
    String query =
        "SELECT position >= %d, last_error FROM sys.sinks WHERE name = '%s'"
            .formatted(freshWatermark(), name);
    await(() -> ask(query), List.of("t|"));
    return broker.consume(name);
  }

  private static long freshWatermark() throws SQLException {
    return Long.parseLong(ask("SELECT watermark()").getFirst());
  }

  private static void run(String sql) throws SQLException {
    try (Connection db = cluster.connect(0)) {
      execute(db, sql);
    }
  }

  private static List<String> ask(String query) throws SQLException {
    try (Connection db = cluster.connect(0)) {
      execute(db, "SET winnow.fresh = on");
      return rows(db, query);
    }
  }

  private static String text(byte[] bytes) {
    return new String(bytes, UTF_8);
  }

  private static <T> void await(Callable<T> actual, T expected) throws Exception {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (System.nanoTime() < deadline) {
      try {
        if (actual.call().equals(expected)) {
          return;
        }
      } catch (SQLException refusedDuringAFault) {
        // It is asked again.
      }
      Pause.millis(50);
    }
    assertThat(actual.call()).isEqualTo(expected);
  }
}
