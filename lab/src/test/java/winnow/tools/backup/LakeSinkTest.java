package winnow.tools.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.base.bucket.S3Bucket;
import winnow.lab.cluster.Pause;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.cluster.Sql;
import winnow.node.EmbeddedNode;

/** Sinks into Iceberg tables on a real S3 server, as pyiceberg reads them. */
class LakeSinkTest {
  private static final long YEAR_2100_MILLIS = 4_102_444_800_000L;

  private static Lakes lakes;
  private static S3Server server;
  private static ProcessCluster cluster;

  /** The node through which the test works. */
  private int door;

  @BeforeAll
  static void start(@TempDir Path dir) throws IOException {
    lakes = Lakes.start(dir);
    server = lakes.server();
    cluster = ProcessCluster.start(dir.resolve("cluster"), 3);
  }

  @AfterAll
  static void stop() {
    if (cluster != null) {
      cluster.close();
    }
    if (server != null) {
      server.close();
    }
  }

  @Test
  void eachSnapshotIsThePastAtItsWatermarkThroughFaultsAndChangedColumns() throws Exception {
    run("CREATE TABLE trades (id int PRIMARY KEY, gone text, amount numeric(9,2), n int)");
    run(sink("trades", "trades", ""));
    send(0, "'a', g * 0.01, g");
    awaitCaughtUp("trades");

    String where = "SELECT sql FROM sys.nodes, sys.sinks s WHERE id = node AND s.name = 'trades'";
    int writer = cluster.endpoints().hosts().indexOf(ask(where).getFirst());
    door = (writer + 1) % 3;
    send(1, "'b', NULL, -g");
    cluster.pauseWholly(writer);
    run("ALTER TABLE trades DROP COLUMN gone");
    send(2, "g * 0.01, g");
    awaitCaughtUp("trades");
    cluster.resume(writer);

    run("ALTER TABLE trades ALTER amount TYPE numeric(30,2), ALTER n TYPE bigint, ADD gone text");
    send(3, "g * 1000000000000000000000.01, g * 10000000000, 'anew'");
    awaitCaughtUp("trades");
    cluster.kill(writer);
    run("ALTER TABLE trades RENAME n TO quantity");
    send(4, "1, 2, 'last'");
    awaitCaughtUp("trades");
    cluster.start(writer);

    List<String> snapshots = lakes.read("trades");
    assertThat(snapshots).hasSizeGreaterThan(3);
    for (String snapshot : snapshots) {
      List<String> parts = Splitter.on(';').splitToList(snapshot);
      assertThat(parts.subList(1, parts.size()))
          .containsExactlyInAnyOrderElementsOf(pastRows(parts.getFirst()));
    }
    assertThat(Splitter.on(';').splitToList(snapshots.getLast())).hasSize(1 + 551);
    assertThat(lakes.read("trades", "id = 3", "amount > 450000000000000000000000", "amount < -1"))
        .containsExactly(
            "1 files: 3|0.03|3|",
            "1 files: 450|450000000000000000000004.50|4500000000000|anew",
            "0 files:");
    run("DROP SINK trades");
  }

  @Test
  void theSmallestNodeWritesWideAndHugeRows(@TempDir Path dir) throws Exception {
    try (ProcessCluster small = new ProcessCluster(dir, 1, ProcessCluster.freePort(1), Map.of());
        Connection db = small.up("256m", List.of()).connect(0)) {
      String columns =
          IntStream.range(0, 1500).mapToObj(at -> ", c" + at + " int").collect(joining());
      execute(db, "CREATE TABLE wide (id int PRIMARY KEY" + columns + ")");
      for (int from = 0; from < 6000; from += 200) {
        execute(
            db,
            "INSERT INTO wide (id, c1499) SELECT g, -g FROM generate_series(%d, %1$d + 199) g"
                .formatted(from));
      }
      execute(db, "CREATE TABLE huge (id int PRIMARY KEY, v text)");
      byte[] noise = new byte[3_900_000];
      new SplittableRandom(1).nextBytes(noise);
      String text = HexFormat.of().formatHex(noise);
      for (int id = 0; id < 4; id++) {
        Sql.copy(db, "huge", id + "," + id + text + "\n");
      }

      for (String table : List.of("wide", "huge")) {
        String watermark = rows(db, "SELECT watermark()").getFirst();
        execute(db, lakes.sink(table, table, table, ""));
        await(db, "SELECT position >= " + watermark + " FROM sys.sinks");
        execute(db, "DROP SINK " + table);
      }

      assertThat(lakes.read("wide", "c1499 = -5999", "id = 0").stream().map(LakeSinkTest::rowsOf))
          .containsExactly("5999" + "|".repeat(1500) + "-5999", "0" + "|".repeat(1500) + "0");
      assertThat(lakes.read("huge", "v > '3'").equals(List.of("1 files: 3|3" + text))).isTrue();
    }
  }

  private static String rowsOf(String line) {
    return line.substring(line.indexOf(": ") + 2);
  }

  /** A third of them are resends. */
  private void send(int step, String values) throws SQLException {
    run(
        "INSERT INTO trades SELECT g, %s FROM generate_series(%d, %d) g"
            .formatted(values, 100 * step, 100 * step + 150));
  }

  private List<String> pastRows(String watermark) throws SQLException {
    try (Connection db = cluster.connect(door)) {
      execute(db, "SET winnow.as_of = " + watermark);
      return rows(db, "TABLE trades");
    }
  }

  @Test
  void everyTypeArrivesAndLongTextsKeepSoundBounds() throws Exception {
    run(
        """
        CREATE TABLE every (id smallint PRIMARY KEY, b boolean, n numeric(18,4), f real,
          g double precision, t text, u uuid, d date, ts timestamp, tz timestamptz, bin bytea);
        INSERT INTO every VALUES (1, true, -99999999999999.9999, 'NaN', 1e-300, repeat('é', 5000),
          'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', '2026-01-02', '1969-12-31 23:59:59.999999',
          '2026-03-08 02:30:00-05', '\\x00ff');
        INSERT INTO every (id) VALUES (2)""");
    // Without options of its own, a sink uses those of the storage.
    run(server.setting("backups", ""));
    run("CREATE SINK every FROM every INTO ICEBERG '" + S3Server.url("every") + "'");
    run("ALTER CLUSTER RESET STORAGE");
    awaitCaughtUp("every");
    String full =
        "1 files: 1|True|-99999999999999.9999|nan|1e-300|"
            + "é".repeat(5000)
            + "|a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11|2026-01-02|1969-12-31 23:59:59.999999"
            + "|2026-03-08 07:30:00+00:00|b'\\x00\\xff'";
    assertThat(
            lakes.read(
                "every", "t = '" + "é".repeat(5000) + "'", "f IS NAN", "b IS NULL", "t < 'a'"))
        .containsExactly(full, full, "1 files: 2||||||||||", "0 files:");
    run("DROP SINK every");
  }

  @Test
  void aLaterSinkGoesOnOrStopsButAddsNoRowTwice(@TempDir Path dir) throws Exception {
    run("CREATE TABLE kept (id int PRIMARY KEY); INSERT INTO kept VALUES (1)");
    run(sink("kept", "kept", ", keep_snapshots 1"));
    assertThatThrownBy(() -> run(sink("other", "kept", ""))).hasMessageContaining("that URL");
    awaitCaughtUp("kept");
    run("DROP SINK kept");
    run("INSERT INTO kept VALUES (2)");
    run(sink("kept", "kept", ", start earliest"));
    await("SELECT last_error LIKE '%already%' FROM sys.sinks WHERE name = 'kept'");
    run("DROP SINK kept");
    run(sink("kept", "kept", ", keep_snapshots 1"));
    awaitCaughtUp("kept");
    assertThat(lakes.read("kept")).singleElement().asString().matches("\\d+;1;2");
    assertThat(ask("SELECT * FROM sys.changes").toString()).doesNotContain(S3Server.SECRET_KEY);

    run("ALTER SINK kept DISABLE");
    String position = ask("SELECT position FROM sys.sinks WHERE name = 'kept'").getFirst();
    String backup = dir.resolve("backup").toString();
    cluster.winnow("backup", backup, "--url=" + cluster.endpoints().url());
    run("DROP SINK kept");
    run("INSERT INTO kept VALUES (3)");
    run(lakes.sink("ahead", "kept", "ahead", ""));
    awaitCaughtUp("ahead");
    run("DROP SINK ahead");
    try (EmbeddedNode restored = EmbeddedNode.start(dir.resolve("restored"));
        Connection db = restored.connect(0)) {
      assertThat(cluster.winnow("restore", backup, "--url=" + restored.endpoints().url()))
          .containsPattern("Sinks are not restored.*kept");
      execute(db, lakes.sink("ahead", "kept", "ahead", ", start latest"));
      await(db, "SELECT state = 'stopped' AND last_error LIKE '%backup lacks%' FROM sys.sinks");
      execute(db, "DROP SINK ahead");
      execute(db, "INSERT INTO kept VALUES (2), (3)");
      execute(db, sink("kept", "kept", ""));
      await(db, "SELECT state = 'stopped' AND last_error LIKE '%restore%' FROM sys.sinks");
      execute(db, "DROP SINK kept");
      execute(db, sink("kept", "kept", ", start " + position));
      await(db, "SELECT position >= " + number(db, "SELECT watermark()") + " FROM sys.sinks");
    }
    assertThat(lakes.read("kept").getLast()).matches("\\d+;1;2;3");
  }

  @Test
  void anotherTableCannotInheritTheValuesOfADroppedColumn() throws Exception {
    run("CREATE TABLE former (id int PRIMARY KEY, gone text); INSERT INTO former VALUES (1, 'a')");
    run(sink("former", "former", ""));
    awaitCaughtUp("former");
    run("ALTER TABLE former DROP gone");
    run("INSERT INTO former VALUES (2)");
    awaitCaughtUp("former");
    run("DROP SINK former");

    // The next column of this table would have the id of the dropped one.
    run("CREATE TABLE heir (id int PRIMARY KEY)");
    run(lakes.sink("heir", "heir", "former", ", start latest"));
    await("SELECT last_error LIKE '%has had more%' FROM sys.sinks WHERE name = 'heir'");
    run("DROP SINK heir");
  }

  /** As a writer that wakes finds it: the number that it would give to its commit is taken. */
  @Test
  void aCommitThatAnotherWriterForestallsIsMadeAgain() throws Exception {
    run("CREATE TABLE raced (id int PRIMARY KEY); INSERT INTO raced VALUES (1)");
    run(sink("raced", "raced", ""));
    awaitCaughtUp("raced");
    try (S3Bucket bucket = server.open("raced/metadata")) {
      int last = hint(bucket);
      byte[] same = bucket.read("v" + last + ".metadata.json").join().orElseThrow();
      String next = "v" + (last + 1) + ".metadata.json";
      bucket.putIfAbsent(next, same).join();
      run("INSERT INTO raced VALUES (2)");
      awaitCaughtUp("raced");
      assertThat(bucket.read(next).join().orElseThrow()).isEqualTo(same);
    }
    assertThat(lakes.read("raced").getLast()).matches("\\d+;1;2");
    run("DROP SINK raced");
  }

  @Test
  void aSinkGoesOnFromATimeThatAFastClockHasWritten() throws Exception {
    run("CREATE TABLE early (id int PRIMARY KEY); INSERT INTO early VALUES (1)");
    run(sink("early", "early", ""));
    awaitCaughtUp("early");
    try (S3Bucket bucket = server.open("early/metadata")) {
      int last = hint(bucket);
      ObjectNode ahead;
      // The sink may take a number first, if it moves to another node.
      do {
        ahead = version(bucket, last++).put("last-updated-ms", YEAR_2100_MILLIS);
        bucket.putIfAbsent("v" + last + ".metadata.json", ahead.toString().getBytes(UTF_8)).join();
      } while (!ahead.equals(version(bucket, last)));
      run("INSERT INTO early VALUES (2)");
      awaitCaughtUp("early");

      JsonNode snapshots = version(bucket, hint(bucket)).get("snapshots");
      assertThat(snapshots.get(0)).isEqualTo(ahead.get("snapshots").get(0));
      assertThat(snapshots.get(1).get("timestamp-ms").asLong())
          .isGreaterThanOrEqualTo(YEAR_2100_MILLIS);
    }
    assertThat(lakes.read("early").getLast()).matches("\\d+;1;2");
    run("DROP SINK early");
  }

  @Test
  void aSinkStopsWhileItsTableIsRolledBack() throws Exception {
    run("CREATE TABLE undone (id int PRIMARY KEY); INSERT INTO undone VALUES (1)");
    run(sink("undone", "undone", ""));
    awaitCaughtUp("undone");
    run("INSERT INTO undone VALUES (2)");
    awaitCaughtUp("undone");

    makeCurrent("undone", 0);
    run("INSERT INTO undone VALUES (3)");
    await("SELECT last_error LIKE '%rolled back%' FROM sys.sinks WHERE name = 'undone'");

    makeCurrent("undone", 1);
    run("ALTER SINK undone ENABLE");
    awaitCaughtUp("undone");
    assertThat(lakes.read("undone").getLast()).matches("\\d+;1;2;3");
    run("DROP SINK undone");
  }

  /** As another engine does it, by a further version of the metadata. */
  private static void makeCurrent(String lake, int snapshot) throws IOException {
    try (S3Bucket bucket = server.open(lake + "/metadata")) {
      int last = hint(bucket);
      ObjectNode next;
      do {
        next = version(bucket, last++);
        JsonNode id = next.get("snapshots").get(snapshot).get("snapshot-id");
        next.set("current-snapshot-id", id);
        next.withObject("/refs/main").set("snapshot-id", id);
        next.putArray("snapshot-log");
        bucket.putIfAbsent("v" + last + ".metadata.json", next.toString().getBytes(UTF_8)).join();
      } while (!next.equals(version(bucket, last)));
    }
  }

  private static ObjectNode version(S3Bucket metadata, int number) throws IOException {
    byte[] text = metadata.read("v" + number + ".metadata.json").join().orElseThrow();
    return (ObjectNode) new ObjectMapper().readTree(text);
  }

  private static int hint(S3Bucket metadata) {
    return Integer.parseInt(
        new String(metadata.read("version-hint.text").join().orElseThrow(), UTF_8));
  }

  private static String sink(String name, String table, String more) {
    return lakes.sink(name, table, table, more);
  }

  private void awaitCaughtUp(String sink) throws SQLException {
    String watermark = ask("SELECT watermark()").getFirst();
    await("SELECT position >= " + watermark + " FROM sys.sinks WHERE name = '" + sink + "'");
  }

  private void await(String condition) throws SQLException {
    try (Connection db = cluster.connect(door)) {
      await(db, condition);
    }
  }

  private static void await(Connection db, String condition) throws SQLException {
    for (int tries = 0; !rows(db, condition).equals(List.of("t")); tries++) {
      assertThat(tries).as("%s", rows(db, "TABLE sys.sinks")).isLessThan(600);
      Pause.millis(100);
    }
  }

  private void run(String sql) throws SQLException {
    try (Connection db = cluster.connect(door)) {
      execute(db, sql);
    }
  }

  private List<String> ask(String query) throws SQLException {
    try (Connection db = cluster.connect(door)) {
      execute(db, "SET winnow.fresh = on");
      return rows(db, query);
    }
  }
}
