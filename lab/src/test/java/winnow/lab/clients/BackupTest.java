package winnow.lab.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;
import winnow.base.wire.Envelope;
import winnow.door.backup.BackupCut;
import winnow.lab.cluster.Pause;
import winnow.lab.cluster.ProcessCluster;
import winnow.tools.backup.BackupManifest;
import winnow.tools.cli.Main;

/** The commands backup and restore, against real nodes. */
class BackupTest {
  private static final String EVERY_TYPE =
      """
      CREATE TABLE every (k text PRIMARY KEY, b boolean, i2 smallint, i4 integer, n numeric(9,4),
        wide numeric(38,10), f4 real, f8 double precision, "A text" text, u uuid, d date,
        ts timestamp, tz timestamptz, bin bytea, c char(3), v varchar(3));
      INSERT INTO every (k) VALUES ('\uFEFFa'), ('a'), (''), ('\\N'), ('\\.'), ('a');
      INSERT INTO every VALUES ('all', true, -32768, 2147483647, -0.0001,
        -1234567890123456789012345678.0123456789, 'NaN', 1e-300, E' a,"b"\\t\\\\\\r\\n日本😀',
        'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', '0044-03-15 BC', '1969-12-31 23:59:59.999999',
        '2026-03-08 02:30:00-05', '\\x00ff5c', 'x', 'x ');
      INSERT INTO every (k, "A text") VALUES ('long', repeat('\\', 8000000))""";
  private static final String EVERY_ROW =
      "SELECT k, b, i2, i4, n, wide, f4, f8, md5(\"A text\"), u, d, ts, tz, bin::text, c, v,"
          + " _excluded FROM raw.%s ORDER BY _seq";
  private static final String DIGEST =
      "SELECT count(*), sum(_seq * id), sum(_seq) FILTER (WHERE _excluded), sum(copy), sum(desk)"
          + " FROM raw.trades";
  private static final String REPORT = "SELECT count(*), sum(copy), watermark() FROM trades";

  private static ProcessCluster source;
  private static Connection old;
  private static Path backup;
  private static long early;
  private static long saved;
  private static Instant earlyTime;

  @TempDir Path dir;

  /** Two runs, with a column added, a table dropped and its name used again between them. */
  @BeforeAll
  static void backUp(@TempDir Path data) throws IOException, SQLException {
    source = ProcessCluster.start(data.resolve("cluster"), 1);
    old = source.connect(0);
    backup = data.resolve("backup");
    execute(old, "CREATE TABLE trades (id bigint PRIMARY KEY, copy integer)");
    execute(
        old, "CREATE TABLE remade (id integer PRIMARY KEY); CREATE ROLE auditor IN ROLE reader");
    execute(old, "INSERT INTO trades SELECT g, 1 FROM generate_series(1, 200000) g");
    execute(old, "INSERT INTO remade VALUES (1), (2)");
    execute(old, EVERY_TYPE);
    execute(old, "INSERT INTO trades VALUES (7, 2), (0, 2)");
    early = number(old, "SELECT watermark()");
    assertThat(run(source, "backup", backup)).contains("from watermark 0 to " + early);
    earlyTime = Instant.now();
    Pause.millis(300);
    execute(old, "ALTER TABLE trades ADD COLUMN desk integer; DROP TABLE remade");
    execute(old, "CREATE TABLE remade (id integer PRIMARY KEY); INSERT INTO remade VALUES (3)");
    execute(old, "INSERT INTO trades SELECT g, 3, 9 FROM generate_series(150001, 300000) g");
    execute(old, "CREATE VIEW sevens AS SELECT * FROM trades WHERE id = 7; CREATE ROLE guest");
    execute(old, "GRANT SELECT ON sevens TO guest");
    saved = number(old, "SELECT watermark()");
    assertThat(run(source, "backup", backup)).startsWith("150,001 rows added");
  }

  @AfterAll
  static void stop() {
    source.close();
  }

  @Test
  void anInterruptedRestoreGoesOnAndKeepsEveryNumberWatermarkAndRole() throws Exception {
    try (ProcessCluster fresh = ProcessCluster.start(dir.resolve("fresh"), 3);
        Connection db = fresh.connect(0)) {
      Instant beforeRestore = Instant.now();
      restoreOnePart(db);
      assertThatThrownBy(() -> rows(db, REPORT)).hasMessageContaining("being restored");
      assertThatThrownBy(() -> execute(db, "DROP TABLE every"))
          .hasMessageContaining("being restored");
      assertThatThrownBy(() -> rows(db, "TABLE remade")).hasMessageContaining("being restored");
      assertThat(readiness(db)).isEqualTo(503);
      assertThat(run(fresh, "status")).contains("a backup is being restored");
      fresh.kill(2);

      assertThat(run(fresh, "restore", backup)).contains("trades: 300,001 winners");
      assertThat(run(fresh, "restore", backup)).contains("restored here already");
      assertThat(readiness(db)).isEqualTo(200);
      for (String query :
          List.of(DIGEST, EVERY_ROW.formatted("every"), "SELECT _seq, * FROM remade")) {
        assertThat(rows(db, query)).isEqualTo(rows(old, query));
      }
      for (Object watermark : List.of(1234L, early, saved, earlyTime)) {
        assertThat(asOf(db, watermark, REPORT)).isEqualTo(asOf(old, watermark, REPORT));
      }
      assertThat(rows(db, "SELECT name, rights FROM sys.roles")).contains("auditor|reader");
      try (Connection guest = connect(fresh, "guest")) {
        assertThat(rows(guest, "SELECT id, copy FROM sevens")).containsExactly("7|1");
        assertThatThrownBy(() -> rows(guest, REPORT)).hasMessageContaining("permission denied");
      }
      assertThat(rows(db, "SELECT winners, excluded FROM sys.coverage"))
          .containsExactly("300009|50002");

      long resumed = number(db, "SELECT watermark()");
      assertThat(resumed).isBetween(saved + (1L << 40), 1L << 53);
      for (long unknown : List.of(saved + 1, resumed - 1)) {
        assertThatThrownBy(() -> asOf(db, unknown, REPORT)).hasMessageContaining("gap");
        assertThatThrownBy(() -> rows(db, "SELECT id FROM trades WHERE _seq >= " + unknown))
            .hasMessageContaining("gap");
      }
      assertThatThrownBy(() -> asOf(db, beforeRestore, REPORT))
          .hasMessageContaining("no watermark is known");
      execute(db, "INSERT INTO trades VALUES (8, 4), (-1, 4)");
      assertThat(rows(db, "SELECT id, _seq FROM trades WHERE _seq >= " + saved))
          .containsExactly("-1|" + (resumed + 1));
      assertThat(rows(db, "SELECT _winner_seq FROM excluded.trades WHERE copy = 4"))
          .isEqualTo(rows(old, "SELECT _seq FROM trades WHERE id = 8"));
      assertThat(run(fresh, "verify")).doesNotContain("WRONG").contains("all verdicts agree");
      assertThat(run(fresh, "backup", backup)).contains("another cluster");

      restoreTheRestored(fresh, db, resumed);
    }
  }

  private void restoreTheRestored(ProcessCluster first, Connection db, long resumed)
      throws Exception {
    long startMillis = System.currentTimeMillis();
    assertThat(run(first, "backup", dir.resolve("again"))).contains("rows added");
    try (ProcessCluster second = ProcessCluster.start(dir.resolve("second"), 1);
        Connection again = second.connect(0)) {
      long reachable = resumed + 16_000 * (System.currentTimeMillis() - startMillis);
      assertThat(run(second, "restore", dir.resolve("again"))).contains("is as it was");
      assertThat(rows(again, DIGEST.replace("_seq * id", "_seq")))
          .isEqualTo(rows(db, DIGEST.replace("_seq * id", "_seq")));
      assertThatThrownBy(() -> asOf(again, saved + 1, REPORT)).hasMessageContaining("gap");
      Duration since2025 = Duration.between(Instant.parse("2025-01-01T00:00:00Z"), Instant.now());
      long ofARestoreNow = (1L << 43) + 16_384 * since2025.toMillis();
      assertThat(number(again, "SELECT watermark()"))
          .as("above 16 million rows a second, and below the next restore of the first backup")
          .isBetween(reachable, ofARestoreNow);
    }
  }

  /** What a restore leaves that is killed when one of the later parts has arrived. */
  private static void restoreOnePart(Connection db) throws Exception {
    BackupManifest manifest =
        new Envelope<>("backup", 3, BackupManifest.class)
            .open(Files.readAllBytes(backup.resolve("contents")));
    byte[] cut = BackupCut.FORMAT.seal(manifest.cut());
    var copies = db.unwrap(PGConnection.class).getCopyAPI();
    copies.copyIn("CALL sys.restore_begin(" + cut.length + ")", new ByteArrayInputStream(cut));
    BackupManifest.Part part =
        manifest.parts().stream().filter(p -> p.columns() == 3).findFirst().orElseThrow();
    String name = part.table() + "-" + part.from() + "-" + part.to() + ".part";
    try (InputStream rows = Files.newInputStream(backup.resolve(name))) {
      String call =
          "CALL sys.restore_part('%s', 'trades', 3, %s, %s)"
              .formatted(manifest.cut().name(), part.from(), part.to());
      assertThat(copies.copyIn(call, rows)).isEqualTo(part.rows());
    }
  }

  @Test
  void aLiveClusterTakesSingleTablesDroppedOnesTooAndSaysThatItRenumbers() throws Exception {
    assertThat(run(source, "restore", backup)).contains("cannot keep the backup's _seq");
    assertThat(run(source, "restore", backup, "--table=every")).contains("exists already");
    assertThat(run(source, "restore", backup, "--table=every", "--as=copied"))
        .contains("numbered anew");
    assertThat(rows(old, EVERY_ROW.formatted("copied")))
        .isEqualTo(rows(old, EVERY_ROW.formatted("every")));

    // A view has this name.
    assertThat(run(source, "restore", backup, "--table=trades", "--as=sevens"))
        .contains("winnow: ");
    assertThat(run(source, "restore", backup, "--table=trades", "--as=resumed"))
        .contains("resumed: 300,001 winners");
    assertThat(number(old, "SELECT count(*) FROM raw.resumed WHERE copy = 1")).isEqualTo(200_000);

    String first = droppedTable(backup);
    assertThat(run(source, "restore", backup, "--table=" + first, "--as=found"))
        .contains("found: 2 winners");
    assertThat(rows(old, "SELECT id FROM found ORDER BY id")).containsExactly("1", "2");
  }

  @Test
  void aBackupOf030RestoresAboveItsWatermarksAndSaysWhatItLacks() throws Exception {
    Path released = Files.createDirectory(dir.resolve("released"));
    ProcessCluster.run(
        List.of("tar", "-xzf", "src/test/upgrades/0.3.0-backup.tar.gz", "-C", released.toString()),
        Map.of());
    try (ProcessCluster fresh = ProcessCluster.start(dir.resolve("fresh"), 1);
        Connection db = fresh.connect(0)) {
      assertThat(run(fresh, "restore", released))
          .contains("notes: 1 winners", "numbered anew", "neither the numbers nor the roles");
      assertThat(run(fresh, "restore", released, "--table=" + droppedTable(released), "--as=first"))
          .contains("first: 2 winners");
      assertThat(rows(db, "SELECT k, v, _excluded FROM raw.first ORDER BY _seq"))
          .containsExactly("\uFEFFa|1|f", "a|2|f", "a|3|t");
      assertThatThrownBy(() -> asOf(db, 4, "SELECT * FROM notes")).hasMessageContaining("gap");
    }
  }

  @Test
  void aReaderMayBackUpButNotRestore() throws Exception {
    String host = source.endpoints().hosts().getFirst();
    String url = "--url=postgresql://auditor@" + host + "/winnow";
    assertThat(run(List.of("backup", dir.resolve("own").toString(), url)))
        .contains("Passwords are not saved");
    String guest = url.replace("auditor", "guest");
    assertThat(run(List.of("backup", dir.toString(), guest))).contains("permission denied");
    assertThat(run(List.of("verify", guest))).contains("permission denied");
    try (Connection reader = connect(source, "auditor")) {
      assertThatThrownBy(() -> execute(reader, "CALL sys.restore_skip(1)"))
          .hasMessageContaining("permission denied");
    }
  }

  @Test
  void everyFileIsPrivateAndADamagedOneIsRefused() throws Exception {
    assertThat(mode(backup)).isEqualTo("rwx------");
    assertThat(run(source, "restore", "--check", backup)).contains("is whole");
    try (Stream<Path> files = Files.list(backup)) {
      for (Path file : files.filter(each -> !each.endsWith("lock")).toList()) {
        assertThat(mode(file)).isEqualTo("rw-------");
        byte[] whole = Files.readAllBytes(file);
        byte[] damaged = whole.clone();
        damaged[damaged.length / 2] ^= 1;
        Files.write(file, damaged);
        String said = run(source, "restore", "--check", backup);
        Files.write(file, whole);
        assertThat(said).startsWith("winnow: ");
      }
    }
  }

  private static Connection connect(ProcessCluster cluster, String role) throws SQLException {
    String host = cluster.endpoints().hosts().getFirst();
    return DriverManager.getConnection("jdbc:postgresql://" + host + "/winnow?user=" + role);
  }

  private static int readiness(Connection db) throws SQLException, IOException {
    String address = rows(db, "SELECT http FROM sys.nodes WHERE self").getFirst();
    URI ready = URI.create("http://" + address + "/ready");
    return ((HttpURLConnection) ready.toURL().openConnection()).getResponseCode();
  }

  private static String mode(Path file) throws IOException {
    return PosixFilePermissions.toString(Files.getPosixFilePermissions(file));
  }

  private static String droppedTable(Path folder) {
    return run(source, "restore", "--check", folder)
        .lines()
        .filter(line -> line.endsWith("dropped since"))
        .map(line -> line.strip().split(":", -1)[0])
        .findFirst()
        .orElseThrow();
  }

  private static List<String> asOf(Connection db, Object watermark, String query)
      throws SQLException {
    try {
      execute(db, "SET winnow.as_of = '" + watermark + "'");
      return rows(db, query);
    } finally {
      execute(db, "RESET winnow.as_of");
    }
  }

  private static String run(ProcessCluster cluster, Object... command) {
    List<String> words = new ArrayList<>(Stream.of(command).map(Object::toString).toList());
    words.add("--url=" + cluster.endpoints().url());
    return run(words);
  }

  /** What the command printed; its errors too if it failed. */
  private static String run(List<String> words) {
    StringWriter out = new StringWriter();
    StringWriter errors = new StringWriter();
    int status =
        Main.commandLine()
            .setOut(new PrintWriter(out, true))
            .setErr(new PrintWriter(errors, true))
            .execute(words.toArray(String[]::new));
    return status == 0 ? out.toString() : out.toString() + errors;
  }
}
