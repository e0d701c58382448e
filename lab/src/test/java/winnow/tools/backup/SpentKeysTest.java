package winnow.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.KnownBug;
import winnow.lab.cluster.Folders;
import winnow.lab.cluster.Pause;
import winnow.node.EmbeddedNode;

/** What is left of a table, here and in its backups, once a closed period has expired. */
@Timeout(120)
class SpentKeysTest {
  private static final String TABLE =
      "CREATE TABLE t (id text, day date, version int, copy int, PRIMARY KEY (id, day, version))";
  private static final String CLOSE = "ALTER TABLE t CLOSE day BEFORE '2026-01-02'";
  private static final String INDEXED =
      "SELECT sum(value)::bigint FROM sys.meters WHERE name = 'winnow.judge.keys'";
  private static final String KEY_BYTES = "SELECT key_bytes FROM sys.table_sizes";

  @TempDir Path dir;

  @ParameterizedTest
  @ValueSource(ints = {2, 1024})
  void onlyTheKeysOfTheClosedPeriodLeaveTheIndexAndTheDisk(int volumeSegments) throws Exception {
    String volumes = "store.volumeSegments=" + volumeSegments;
    try (EmbeddedNode node = start(volumes);
        Connection db = node.connect(0)) {
      execute(db, TABLE);
      insert(db, "t", 1, 8000, 1);
      insert(db, "t", 2, 1000, 1);
      await(() -> number(db, "SELECT count(*) FROM sys.extents WHERE state = 'frozen'") == 18);
      long keyBytes = number(db, KEY_BYTES);
      execute(db, CLOSE);
      expire(db);

      awaitOnlyKeys(db, 1000);
      await(() -> Folders.files(dir).stream().filter(SpentKeysTest::isSegment).count() == 2);
      await(() -> number(db, KEY_BYTES) < keyBytes / 2);
      assertThat(number(db, "SELECT count(*) FROM keys.t")).isEqualTo(1000);
    }
    for (Path file : Folders.files(dir)) {
      if (file.getParent().endsWith("keys")) {
        Files.delete(file);
      }
    }
    try (EmbeddedNode node = start(volumes);
        Connection db = node.connect(0)) {
      resendAll(db, "t");
      assertThat(run(node, 0, "verify")).contains("all verdicts agree");
    }
  }

  @Test
  void oneFarDateKeepsNoSpentKeysOnDisk() throws Exception {
    try (EmbeddedNode node = start();
        Connection db = node.connect(0)) {
      execute(db, TABLE);
      execute(
          db,
          "INSERT INTO t SELECT g::text, CASE g WHEN 1 THEN DATE '9999-12-31' ELSE '2026-01-01' END, 1, 1"
              + " FROM generate_series(1, 500) g");
      insert(db, "t", 1, 1000, 1);
      await(() -> number(db, "SELECT count(*) FROM sys.extents WHERE state = 'frozen'") == 3);
      execute(db, CLOSE);
      expire(db);
      await(() -> number(db, INDEXED) == 1);
      await(() -> number(db, "SELECT forgotten_rows FROM sys.tables") >= 1000);

      long kept = number(db, "SELECT count(*) FROM keys.t");
      KnownBug.shows("but was: 500L", () -> assertThat(kept).isOne());
    }
  }

  @Test
  void oneFarDateKeepsNoOtherStubOfItsVolume() throws Exception {
    try (EmbeddedNode node = start("store.volumeSegments=4");
        Connection db = node.connect(0)) {
      execute(db, TABLE);
      execute(db, "ALTER TABLE t CLOSE day BEFORE '2026-01-01'");
      execute(db, "INSERT INTO t VALUES ('far', '9999-12-31', 1, 1)");
      insert(db, "t", 1, 6000, 1);
      await(() -> number(db, "SELECT count(*) FROM sys.extents WHERE state = 'frozen'") == 12);
      await(() -> number(db, "SELECT count(*) FROM sys.extents WHERE archived") >= 4);

      execute(db, CLOSE);
      expire(db);

      await(() -> number(db, "SELECT count(*) FROM keys.t") == 501);
      assertThat(run(node, 0, "verify")).contains("all verdicts agree");
    }
  }

  @Test
  void keysStayWhileARowFromBeforeTheClosingIsLeft() throws Exception {
    try (EmbeddedNode node = start();
        Connection db = node.connect(0)) {
      execute(db, TABLE);
      insert(db, "t", 1, 1000, 1);
      expire(db);
      insert(db, "t", 1, 500, 2);
      execute(db, CLOSE);
      Pause.millis(4000);

      assertThat(number(db, "SELECT count(*) FROM keys.t")).isEqualTo(1500);
      assertThat(number(db, "SELECT count(_winner_seq) FROM excluded.t")).isEqualTo(500);
      expire(db);
      await(() -> number(db, INDEXED) + number(db, "SELECT count(*) FROM keys.t") == 0);
    }
  }

  @Test
  void allVersionsOfAnOpenDayStayAndAnOldReadIsRefused() throws Exception {
    try (EmbeddedNode node = start();
        Connection db = node.connect(0)) {
      execute(db, TABLE + " WITH (version_column = version)");
      insert(db, "t", 1, 1000, 1);
      insert(db, "t", 2, 500, 1);
      execute(db, "INSERT INTO t SELECT id, day, 3, 1 FROM t");
      long before = number(db, "SELECT watermark()");
      execute(db, CLOSE);
      expire(db);
      awaitOnlyKeys(db, 1000);

      execute(
          db,
          "INSERT INTO t VALUES (md5('1'), '2026-01-02', 2, 1), (md5('2'), '2026-01-02', 4, 1)");
      assertThat(rows(db, "SELECT version FROM latest.t")).containsExactly("4");
      execute(db, "SET winnow.as_of = " + before);
      assertThatThrownBy(
              () ->
                  rows(
                      db,
                      "SELECT * FROM t WHERE id = md5('1') AND day = '2026-01-01' AND version = 1"))
          .hasMessageContaining("have expired");
    }
  }

  @Test
  void bothRestoresKeepTheClosedPeriodAndTheOtherKeysAndLeaveTheRuleOff() throws Exception {
    Path backup = dir.resolve("backup");
    try (EmbeddedNode node = start();
        Connection db = node.connect(0)) {
      execute(db, TABLE + " WITH (close_column = day, close_after = '100 years')");
      insert(db, "t", 2, 500, 1);
      insert(db, "t", 1, 2000, 1);
      insert(db, "t", 2, 1000, 1);
      execute(db, CLOSE);
      expire(db);
      await(() -> number(db, "SELECT forgotten_rows FROM sys.tables") == 2000);
      run(node, 0, "backup", backup);
    }
    try (EmbeddedNode fresh = EmbeddedNode.start(dir.resolve("fresh"));
        Connection db = fresh.connect(0)) {
      assertThat(run(fresh, 0, "restore", backup)).contains("close_after is off");
      run(fresh, 0, "restore", backup, "--table", "t", "--as", "saved");

      assertThat(rows(db, "SELECT name FROM sys.table_options"))
          .noneMatch(all -> all.contains("close_after"));
      resendAll(db, "t");
      resendAll(db, "saved");
      run(fresh, 0, "verify");
    }
  }

  @Test
  void aLoadWithARowOfAClosedPeriodSendsNoneOfItsFiles() throws Exception {
    try (EmbeddedNode node = start();
        Connection db = node.connect(0)) {
      execute(db, TABLE + ";" + CLOSE);
      String open = "id,day,version,copy\na,2026-01-02,1,1\n";
      Path first = Files.writeString(dir.resolve("a.csv"), open);
      Path second =
          Files.writeString(dir.resolve("b.csv"), open + "b,2026-01-01,1,1\nc,2026-01-03,1,1\n");

      assertThat(run(node, 1, "load", "t", first, second))
          .contains("b.csv", "line 3", "closed before 2026-01-02");
      assertThat(number(db, "SELECT numbered FROM sys.coverage")).isZero();
    }
  }

  private EmbeddedNode start(String... more) throws Exception {
    return EmbeddedNode.start(
        dir.resolve("node"),
        Stream.concat(
                Stream.of("extent.rows=500", "expiry.graceMillis=0", "index.checkpointMillis=100"),
                Stream.of(more))
            .toArray(String[]::new));
  }

  private static void resendAll(Connection db, String table) throws SQLException {
    assertThatThrownBy(() -> insert(db, table, 1, 500, 2)).hasMessageContaining("closed before");
    insert(db, table, 2, 1500, 2);
    assertThat(number(db, "SELECT count(*) FROM " + table)).isEqualTo(500);
  }

  private static void insert(Connection db, String table, int day, int ids, int copy)
      throws SQLException {
    for (int from = 1; from <= ids; from += 500) {
      execute(
          db,
          "INSERT INTO %s SELECT md5(g::text), DATE '2026-01-0%d', 1, %d FROM generate_series(%d, %d) g"
              .formatted(table, day, copy, from, from + 499));
    }
  }

  private static void expire(Connection db) throws SQLException {
    execute(db, "ALTER TABLE t EXPIRE BEFORE " + number(db, "SELECT watermark()"));
  }

  /**
   * The number from which keys are forgotten is a row of a dropped table. One key is not worth a
   * rewrite, so it may stay until another drop causes one.
   */
  private static void awaitOnlyKeys(Connection db, long keys) throws Exception {
    await(() -> number(db, "SELECT forgotten_rows FROM sys.tables") > 0);
    String markers = "SELECT watermark - floor - 1 FROM sys.tables";
    await(() -> number(db, INDEXED) <= keys + number(db, markers));
    execute(db, "CREATE TABLE dropped (id int PRIMARY KEY)");
    execute(db, "INSERT INTO dropped SELECT generate_series(1, " + keys + ")");
    execute(db, "DROP TABLE dropped");
    await(() -> number(db, INDEXED) == keys);
  }

  private static boolean isSegment(Path file) {
    return file.toString().endsWith(".seg");
  }

  private static void await(Callable<Boolean> condition) throws Exception {
    for (int tries = 0; !condition.call(); tries++) {
      assertThat(tries).isLessThan(300);
      Pause.millis(100);
    }
  }

  private static String run(EmbeddedNode node, int exitCode, Object... arguments) {
    String said = Commands.run(node.endpoints(), arguments);
    assertThat(said).endsWith("exit " + exitCode);
    return said;
  }
}
