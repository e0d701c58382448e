package winnow.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;
import static winnow.tools.backup.S3Server.awaitCheckpoint;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.Pause;
import winnow.lab.cluster.ProcessCluster;
import winnow.node.EmbeddedNode;

/** Rows that are only in a real server's bucket answer as they did on the nodes. */
@Timeout(240)
class ColdRowsTest {
  private static final String TABLE =
      "CREATE TABLE t (id int PRIMARY KEY, account text, note text, amount numeric(18,2))";
  private static final String[] SETTINGS = {
    "storage.checkpointMillis=200",
    "storage.cacheBytes=1000000",
    "extent.rows=20000",
    "store.volumeSegments=2",
    "expiry.graceMillis=0",
    "exchange.minRows=1000"
  };
  private static final List<String> REPORTS =
      List.of(
          "SELECT count(*), sum(amount) FROM t",
          "SELECT count(*), sum(amount) FROM t WHERE account = 'a17'",
          "SELECT account, sum(amount) FROM t GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 3",
          "SELECT sum(amount * _seq), max(note), min(note) FROM raw.t",
          "SELECT count(*) FROM (SELECT note FROM t GROUP BY 1 HAVING count(*) = 1) n",
          "SELECT count(*), max(b.note) FROM t a JOIN t b ON a.id = b.id + 1 WHERE a.account = 'a3'",
          "SELECT id FROM t WHERE note = md5('4711')",
          "SELECT * FROM t WHERE id = 33333",
          "SELECT * FROM t WHERE id IN (1, 25000, 70000) ORDER BY 1",
          "SELECT * FROM t ORDER BY amount, id LIMIT 2",
          "SELECT count(*), count(*) FILTER (WHERE _differs) FROM excluded.t");

  @TempDir Path dir;
  private S3Server server;

  @BeforeEach
  void startServer() throws IOException {
    server = S3Server.start(dir);
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  @Test
  void theyOutlastAStoppedStoreALostNodeAndAMoveAndCanBeBackedUp() throws Exception {
    List<String> expected;
    try (ProcessCluster cluster = ProcessCluster.start(dir.resolve("old"), 3, SETTINGS)) {
      try (Connection db = cluster.connect(0)) {
        fill(db);
        expected = answers(db);
        long localBytes = number(db, "SELECT row_bytes FROM sys.table_sizes");
        execute(db, server.setting("p", ""));
        cool(db);
        assertThat(number(db, "SELECT key_bytes FROM sys.table_sizes")).isLessThan(localBytes / 2);

        server.signal("STOP");
        long began = System.nanoTime();
        assertRefused(db, "SELECT max(note) FROM t", "57P03", "cold rows cannot be read now");
        assertThat(System.nanoTime() - began).isLessThan(15_000_000_000L);
        execute(db, "INSERT INTO t (id) VALUES (5)");
        assertThat(number(db, "SELECT count(*) FROM t")).isEqualTo(101_000);
        assertThat(rows(db, "SELECT alarms, repairing FROM sys.coverage")).containsExactly("|0");
        server.signal("CONT");
        assertThat(answers(db).subList(0, 3)).isEqualTo(expected.subList(0, 3));
        expected = answers(db);

        assertRefused(db, "ALTER CLUSTER RESET STORAGE", "55000", "only in s3://records/p");
        execute(db, server.setting("q", ""));
        awaitCheckpoint(db);
        assertThat(rows(db, "SELECT moving_from FROM sys.storage")).containsExactly("");
        assertRefused(db, server.setting("p", ""), "55000", "only in s3://records/q");
        for (String object : server.objects("p/segments/")) {
          server.request("/" + object, "-XDELETE");
        }
        execute(db, server.setting("q", ""));
      }
      cluster.kill(0);
      try (Connection db = cluster.connect(1)) {
        assertThat(answers(db)).isEqualTo(expected);
      }
    }
    try (EmbeddedNode fresh = EmbeddedNode.start(dir.resolve("new"));
        Connection db = fresh.connect(0)) {
      assertThat(server.restore("q", "--url=" + fresh.endpoints().url()))
          .contains("keep_local is off");
      assertThat(answers(db)).isEqualTo(expected);
    }
  }

  @Test
  void aLostOrDamagedObjectIsNamedAndGivesNoAnswerUntilItIsBackOrExpired() throws Exception {
    try (EmbeddedNode node = EmbeddedNode.start(dir, SETTINGS);
        Connection db = node.connect(0)) {
      fill(db);
      List<String> expected = answers(db);
      assertRefused(db, "ALTER TABLE t SET (keep_local = '1 day')", "55000", "needs a storage");
      execute(db, server.setting("p", ""));
      assertRefused(db, "ALTER TABLE t SET (keep_local = '7')", "22023", "keep_local");
      cool(db);
      String object = server.objects("p/segments/").getFirst();
      Path sound = dir.resolve("sound");
      server.request("/" + object, "-o", sound.toString());
      byte[] bytes = Files.readAllBytes(sound);
      bytes[bytes.length / 2] ^= 1;
      server.request("/" + object, "-T", Files.write(dir.resolve("bad"), bytes).toString());
      String all = "SELECT max(note), max(account), max(amount) FROM t";
      assertRefused(db, all, "XX001", object.substring("p/".length()));
      server.request("/" + object, "-XDELETE");
      assertRefused(db, all, "XX001", object.substring("p/".length()));
      await(() -> rows(db, "SELECT problem FROM sys.storage").getFirst().contains("segments/"));

      server.request("/" + object, "-T", sound.toString());
      assertThat(answers(db)).isEqualTo(expected);
      assertThat(Commands.run(node.endpoints(), "verify")).endsWith("exit 0");
      assertThat(Commands.run(node.endpoints(), "backup", dir.resolve("folder")))
          .endsWith("exit 0");

      execute(db, "ALTER TABLE t EXPIRE BEFORE " + number(db, "SELECT watermark()"));
      await(
          () ->
              node.ledger().state().catalog().objects().lifetimes().values().stream()
                  .anyMatch(one -> one.floor().freed() > 0));
      execute(db, "ALTER CLUSTER RESET STORAGE");
      execute(db, "INSERT INTO t (id) VALUES (7)");
      assertThat(number(db, "SELECT count(*) FROM t")).isZero();
    }
    try (EmbeddedNode fresh = EmbeddedNode.start(dir.resolve("new"));
        Connection db = fresh.connect(0)) {
      assertThat(Commands.run(fresh.endpoints(), "restore", dir.resolve("folder")))
          .endsWith("exit 0");
      assertThat(number(db, "SELECT count(note) FROM t")).isEqualTo(101_000);
    }
  }

  @Test
  void aCopyThatIsSwappedInBringsThemBack() throws Exception {
    String digest = "SELECT count(*), sum(amount * id), max(note) FROM t";
    List<String> expected;
    try (EmbeddedNode node = EmbeddedNode.start(dir, SETTINGS);
        Connection db = node.connect(0)) {
      fill(db);
      expected = rows(db, digest);
      execute(db, server.setting("p", ""));
      cool(db);
      execute(db, "ALTER TABLE t RESET (keep_local); ALTER TABLE t RENAME TO far");
      execute(db, "ALTER TABLE far ADD COLUMN later int");
    }
    try (EmbeddedNode node = EmbeddedNode.start(dir, SETTINGS);
        Connection db = node.connect(0)) {
      assertRefused(db, "ALTER CLUSTER RESET STORAGE", "55000", "\"far\"");
      execute(db, "CREATE TABLE t (PRIMARY KEY (id)) AS SELECT * FROM far");
      execute(db, "DROP TABLE far");
      execute(db, "ALTER CLUSTER RESET STORAGE");
      server.close();
      assertThat(rows(db, digest)).isEqualTo(expected);
    }
  }

  @Test
  void oneWideRowIsFetchedWithoutTheOthersAlsoAfterAMoveUnderAnOddName() throws Exception {
    try (EmbeddedNode node = EmbeddedNode.start(dir, SETTINGS);
        Connection db = node.connect(0)) {
      execute(db, TABLE);
      String note = "(SELECT string_agg(md5(n::text), '') FROM generate_series(1, 10000) n)";
      execute(
          db,
          "INSERT INTO t (id, note) SELECT g, g || %s FROM generate_series(1, 40) g"
              .formatted(note));
      String one = "SELECT md5(note) FROM t WHERE id = 20";
      List<String> expected = rows(db, one);
      execute(db, server.setting("p", "") + "; SET winnow.cache = off");
      cool(db);
      // A checkpoint leaves out what looks like a restore's working table.
      String odd = "restoring_" + "0".repeat(32) + "_" + "0".repeat(16);
      execute(db, "ALTER TABLE t RENAME TO " + odd);
      execute(db, server.setting("q", ""));
      awaitCheckpoint(db);
      assertThat(server.objects("q/segments/")).hasSameSizeAs(server.objects("p/segments/"));
      execute(db, "ALTER TABLE " + odd + " RENAME TO t");
      assertThat(rows(db, one)).isEqualTo(expected);
      assertThat(
              number(db, "SELECT value FROM sys.meters WHERE name = 'winnow.storage.cold.bytes'"))
          .isBetween(100_000L, 3_000_000L);
    }
  }

  @Test
  void aMoveToAnotherStoreUnderTheSameUrlCannotBeTakenBack() throws Exception {
    try (S3Server other = S3Server.start(dir.resolve("other"));
        EmbeddedNode node = EmbeddedNode.start(dir, SETTINGS);
        Connection db = node.connect(0)) {
      execute(db, TABLE + "; INSERT INTO t (id, note) VALUES (1, 'first')");
      execute(db, server.setting("p", ""));
      cool(db);
      await(() -> number(db, "SELECT checkpoint FROM sys.storage") > 30);
      execute(db, other.setting("p", ""));
      awaitCheckpoint(db);
      assertRefused(db, server.setting("p", ""), "55000", "only in s3://records/p");

      // Another name of the same store is taken, unless a checkpoint comes between.
      String renamed = other.setting("p", "").replace("127.0.0.1", "localhost");
      await(() -> catchThrowable(() -> execute(db, renamed)) == null);
      assertThat(rows(db, "SELECT moving_from FROM sys.storage")).containsExactly("");
      server.close();
      assertThat(rows(db, "SELECT note FROM t")).containsExactly("first");
    }
  }

  @Test
  void aMoveCopiesAgainWhatTheNewStoreHasLostSinceAFailedTry() throws Exception {
    try (BrokenDownloads way = new BrokenDownloads(server);
        EmbeddedNode node = EmbeddedNode.start(dir, SETTINGS);
        Connection db = node.connect(0)) {
      execute(db, TABLE + "; INSERT INTO t (id, note) VALUES (1, 'first')");
      execute(db, server.setting("p", ""));
      cool(db);
      way.breaks = call -> call.startsWith("PUT") && call.contains("/q/checkpoints/");
      execute(db, server.setting("q", "").replace(server.endpoint(), way.endpoint()));
      await(() -> way.broken.get() > 0);
      server.request("/" + server.objects("q/segments/").getFirst(), "-XDELETE");
      // The store mends when a try begins, which lists the checkpoints.
      AtomicBoolean isMended = new AtomicBoolean();
      Predicate<String> full = way.breaks;
      way.breaks =
          call -> {
            isMended.compareAndSet(false, call.contains("list-type"));
            return !isMended.get() && full.test(call);
          };

      await(() -> rows(db, "SELECT moving_from FROM sys.storage").equals(List.of("")));
      assertThat(server.objects("q/segments/")).hasSameSizeAs(server.objects("p/segments/"));
      assertThat(rows(db, "SELECT note FROM t")).containsExactly("first");
    }
  }

  @Test
  void newKeysDuringAMoveServeTheOldPrefixToo() throws Exception {
    try (BrokenDownloads way = new BrokenDownloads(server);
        EmbeddedNode node = EmbeddedNode.start(dir, SETTINGS);
        Connection db = node.connect(0)) {
      execute(db, TABLE + "; INSERT INTO t (id, note) VALUES (1, 'first')");
      execute(db, server.setting("p", "").replace(server.endpoint(), way.endpoint()));
      cool(db);
      way.breaks = call -> call.contains("/q/segments/");
      execute(db, server.setting("q", "").replace(server.endpoint(), way.endpoint()));
      server.changeKeys();
      execute(db, server.setting("q", "").replace(server.endpoint(), way.endpoint()));

      assertThat(rows(db, "SELECT moving_from FROM sys.storage")).containsExactly("s3://records/p");
      assertThat(rows(db, "SELECT note FROM t")).containsExactly("first");
      way.breaks = _ -> false;
      awaitCheckpoint(db);
      assertThat(server.objects("q/segments/")).hasSameSizeAs(server.objects("p/segments/"));
    }
  }

  @Test
  void aStoreThatIsSlowIsNotTakenForSilent() throws Exception {
    try (BrokenDownloads way = new BrokenDownloads(server);
        EmbeddedNode node = EmbeddedNode.start(dir, SETTINGS);
        Connection db = node.connect(0)) {
      execute(db, TABLE + "; SET winnow.cache = off");
      execute(
          db, "INSERT INTO t (id, note) SELECT g, md5(g::text) FROM generate_series(1, 9000) g");
      String report = "SELECT max(note) FROM t";
      List<String> expected = rows(db, report);
      execute(db, server.setting("p", "").replace(server.endpoint(), way.endpoint()));
      cool(db);

      way.tricklesUntilNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(7);
      assertThat(rows(db, report)).isEqualTo(expected);
    }
  }

  @Test
  void readersThatWaitForManyPagesFillNoSmallHeap() throws Exception {
    try (BrokenDownloads way = new BrokenDownloads(server);
        ProcessCluster cluster =
            new ProcessCluster(dir.resolve("small"), 1, ProcessCluster.freePort(1), Map.of())
                .up("256m", List.of("storage.checkpointMillis=200"));
        Connection db = cluster.connect(0);
        ExecutorService readers = Executors.newCachedThreadPool()) {
      execute(db, TABLE);
      SplittableRandom random = new SplittableRandom(1);
      byte[] note = new byte[500_000];
      for (int id = 0; id < 100; id++) {
        random.nextBytes(note);
        execute(
            db,
            "INSERT INTO t (id, note) VALUES (%d, '%s')"
                .formatted(id, Base64.getEncoder().encodeToString(note)));
      }
      execute(db, server.setting("p", "").replace(server.endpoint(), way.endpoint()));
      cool(db);
      assertThat(number(db, "SELECT length(note) FROM t WHERE id = 0")).isPositive();

      way.breaks =
          _ -> {
            Pause.millis(1000);
            return false;
          };
      Callable<Boolean> reader =
          () -> {
            try (Connection own = cluster.connect(0)) {
              execute(own, "SET winnow.cache = off; SET statement_timeout = '14s'");
              assertThatThrownBy(() -> execute(own, "SELECT sum(length(note)) FROM t"))
                  .extracting("SQLState")
                  .isIn("57014", "57P03", "53200");
              return true;
            }
          };
      for (Future<Boolean> read : readers.invokeAll(Collections.nCopies(48, reader))) {
        read.get();
      }
      assertThat(number(db, "SELECT count(*) FROM t")).isEqualTo(100);
    }
  }

  /** Five segments, each with a thousand resends. */
  private static void fill(Connection db) throws SQLException {
    execute(db, TABLE + "; SET winnow.cache = off");
    for (int first = 0; first < 100_000; first += 20_000) {
      execute(
          db,
          "INSERT INTO t SELECT g, 'a' || g %% 500, md5(g::text), g %% 977 + %d FROM generate_series(%<d, %d) g"
              .formatted(first, first + 20_999));
    }
  }

  private static void cool(Connection db) throws Exception {
    execute(db, "ALTER TABLE t SET (keep_local = '1 second')");
    await(() -> number(db, "SELECT row_bytes FROM sys.table_sizes") == 0);
    assertThat(number(db, "SELECT cold_before FROM sys.tables"))
        .isEqualTo(number(db, "SELECT max(_seq) + 1 FROM keys.t"));
  }

  private static List<String> answers(Connection db) throws SQLException {
    execute(db, "SET winnow.cache = off");
    List<String> all = new ArrayList<>();
    for (String report : REPORTS) {
      all.add(String.join(" ", rows(db, report)));
    }
    return all;
  }

  private static void assertRefused(Connection db, String sql, String state, String text) {
    assertThatThrownBy(() -> execute(db, sql))
        .hasMessageContaining(text)
        .isInstanceOfSatisfying(
            SQLException.class, refusal -> assertThat(refusal.getSQLState()).isEqualTo(state));
  }

  private static void await(Callable<Boolean> condition) throws Exception {
    for (int tries = 0; !condition.call(); tries++) {
      assertThat(tries).isLessThan(600);
      Pause.millis(100);
    }
  }
}
