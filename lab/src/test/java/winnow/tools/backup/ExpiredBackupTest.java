package winnow.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;
import static winnow.tools.backup.Commands.NOWHERE;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.Pause;
import winnow.node.EmbeddedNode;
import winnow.tools.cli.Main;
import winnow.tools.client.Progress;

/** Backups, restores and audits of a table whose rows expire. */
@Timeout(120)
class ExpiredBackupTest {
  private static final String ROWS = "SELECT count(*), min(id), sum(copy) FROM ";

  @TempDir Path dir;

  @Test
  void bothRestoresKeepEveryKeyAndTheBackupsOwnRowsComeBack() throws Exception {
    Path backup = dir.resolve("backup");
    List<String> shown;
    try (EmbeddedNode old =
            EmbeddedNode.start(dir.resolve("old"), "extent.rows=100", "expiry.graceMillis=0");
        Connection db = old.connect(0)) {
      execute(
          db,
          "CREATE TABLE t (copy int NOT NULL, id bigint PRIMARY KEY, wide numeric(38,2), c char(3), at timestamptz)");
      insert(db, "t", 1, 100, 1);
      run(old, "backup", backup);
      insert(db, "t", 51, 200, 2);
      execute(db, "ALTER TABLE t EXPIRE BEFORE " + number(db, "SELECT watermark()"));
      insert(db, "t", 151, 300, 3);
      execute(db, "ALTER TABLE t SET (retention = '1 day')");
      while (number(
              db,
              "SELECT coalesce(sum(value), 0) FROM sys.meters WHERE name = 'winnow.expiry.stubs'")
          < 2) {
        Pause.millis(100);
      }
      assertThat(run(old, "backup", backup)).contains("150 rows of t expired before");
      assertThat(run(old, "verify")).contains("400 rows, 300 winners", "all verdicts agree");
      shown = rows(db, "SELECT * FROM raw.t ORDER BY _seq");
    }

    try (EmbeddedNode fresh = EmbeddedNode.start(dir.resolve("fresh"));
        Connection db = fresh.connect(0)) {
      assertThat(run(fresh, "restore", backup))
          .contains("t: 100 winners", "also has 100 of its expired rows", "retention is off");
      assertThat(rows(db, "SELECT * FROM raw.t ORDER BY _seq")).hasSize(150).isEqualTo(shown);
      run(fresh, "restore", backup, "--table", "t", "--as", "saved");
      assertThat(rows(db, ROWS + "saved")).containsExactly("200|1|400");
      assertThat(rows(db, "SELECT name FROM sys.table_options WHERE table_name IN ('t', 'saved')"))
          .isEmpty();

      insert(db, "t", 1, 301, 10);
      insert(db, "saved", 1, 301, 10);
      assertThat(rows(db, ROWS + "t")).containsExactly("101|201|310");
      assertThat(rows(db, ROWS + "saved")).containsExactly("201|1|410");
      assertThat(run(fresh, "verify")).doesNotContain("WRONG");
    }
  }

  @Test
  void rowsThatWereSavedAsKeysBeforeTheyWereFreedDoNotShowInARestoredPast() throws Exception {
    Path backup = dir.resolve("backup");
    String[] settings = {"extent.rows=100", "expiry.graceMillis=600000"};
    String day = "INSERT INTO t SELECT g, '2026-01-0%d', 1 FROM generate_series(%1$d00, %1$d99) g";
    long past;
    try (EmbeddedNode old = EmbeddedNode.start(dir.resolve("old"), settings);
        Connection db = old.connect(0)) {
      execute(db, "CREATE TABLE t (id int PRIMARY KEY, day date, amount int)");
      execute(db, day.formatted(1));
      long floor = number(db, "SELECT watermark()");
      execute(db, day.formatted(2));
      past = number(db, "SELECT watermark()");
      execute(db, "ALTER TABLE t EXPIRE BEFORE " + floor);
      run(old, "backup", backup);
    }
    try (EmbeddedNode fresh = EmbeddedNode.start(dir.resolve("fresh"), settings);
        Connection db = fresh.connect(0)) {
      run(fresh, "restore", backup);
      assertThat(number(db, "SELECT sum(amount) FROM t")).isEqualTo(100);
      execute(db, "SET winnow.as_of = " + past);
      for (String read :
          List.of("sum(amount) FROM t", "count(*) FROM t WHERE day = '2026-01-01'")) {
        assertThatThrownBy(() -> rows(db, "SELECT " + read)).hasMessageContaining("have expired");
      }
    }
  }

  @Test
  void aBackupDuringATablesRestoreDoesNotTakeItsExpiredKeysForRows() throws Exception {
    Path backup = dir.resolve("backup");
    Path midway = dir.resolve("midway");
    try (EmbeddedNode node = EmbeddedNode.start(dir.resolve("node"));
        Connection db = node.connect(0)) {
      execute(db, "CREATE TABLE t (copy int NOT NULL, id bigint PRIMARY KEY)");
      insert(db, "t", 1, 100, 1);
      execute(db, "ALTER TABLE t EXPIRE BEFORE " + number(db, "SELECT watermark()"));
      insert(db, "t", 101, 101, 2);
      run(node, "backup", backup);
      Meddling scheduled =
          new Meddling(
              "FROM keys.restoring",
              () -> {
                run(node, "backup", backup);
                run(node, "backup", midway);
              });
      try (BackupCrew crew =
          new BackupCrew(() -> scheduled.with(node.connect(0)), _ -> node.connect(0), 1)) {
        new Restore(backup, List.of("t"), NOWHERE).into(crew, "once", new Progress(NOWHERE));
      }
      assertThat(scheduled.hasActed()).isTrue();
      run(node, "backup", backup);

      run(node, "restore", backup, "--table", "once", "--as", "twice");
      insert(db, "twice", 1, 101, 3);
      assertThat(rows(db, ROWS + "twice")).containsExactly("1|101|2");
    }
    try (EmbeddedNode fresh = EmbeddedNode.start(dir.resolve("fresh"));
        Connection db = fresh.connect(0)) {
      run(fresh, "restore", midway);
      assertThat(rows(db, "SELECT name, winners FROM sys.tables")).containsExactly("t|1");
      run(fresh, "verify");
    }
  }

  @Test
  void onlyAnAdminsBackupLetsHeldBackRowsExpire() throws Exception {
    try (EmbeddedNode node = EmbeddedNode.start(dir.resolve("node"));
        Connection db = node.connect(0)) {
      execute(
          db,
          "CREATE TABLE t (copy int, id bigint PRIMARY KEY) WITH (expire_after_backup = on, retention = '1 second')");
      execute(db, "CREATE ROLE auditor IN ROLE reader");
      insert(db, "t", 1, 100, 1);
      String expire = "ALTER TABLE t EXPIRE BEFORE " + number(db, "SELECT watermark()");
      runAs("auditor", node, "backup", dir.resolve("auditors"));
      assertThatThrownBy(() -> execute(db, expire)).hasMessageContaining("expire_after_backup");

      run(node, "backup", dir.resolve("admins"));
      insert(db, "t", 1, 150, 2);
      while (number(db, "SELECT count(*) FROM t") == 150) {
        Pause.millis(100);
      }
      Pause.millis(3500);
      assertThat(rows(db, ROWS + "t")).containsExactly("50|101|100");
    }
  }

  @Test
  void aClosedTableWhoseStubsAreGoneIsSavedRestoredAndVerified() throws Exception {
    Path backup = dir.resolve("backup");
    String day = "INSERT INTO %s SELECT %d, g, 1 FROM generate_series(%d, %d) g";
    try (EmbeddedNode old =
            EmbeddedNode.start(dir.resolve("old"), "extent.rows=100", "expiry.graceMillis=0");
        Connection db = old.connect(0)) {
      execute(
          db,
          "CREATE TABLE t (day int, id int, v int, PRIMARY KEY (day, id, v)) WITH (version_column = v)");
      execute(db, day.formatted("t", 1, 1, 100));
      // These losers share a segment with the next day, and so outlast their winners.
      execute(db, day.formatted("t", 1, 1, 50));
      execute(db, day.formatted("t", 2, 1, 50));
      execute(db, "ALTER TABLE t CLOSE day BEFORE 2");
      execute(db, "ALTER TABLE t EXPIRE BEFORE " + number(db, "SELECT watermark()"));
      execute(db, day.formatted("t", 2, 41, 70));
      while (number(db, "SELECT forgotten_rows FROM sys.tables") < 100) {
        Pause.millis(100);
      }
      assertThat(run(old, "verify")).contains("all verdicts agree");
      assertThat(run(old, "backup", backup)).contains("200 rows of t expired before");
    }

    try (EmbeddedNode fresh = EmbeddedNode.start(dir.resolve("fresh"));
        Connection db = fresh.connect(0)) {
      run(fresh, "restore", backup);
      run(fresh, "restore", backup, "--table", "t", "--as", "saved");
      assertThat(rows(db, "SELECT raw_rows, winners FROM sys.tables"))
          .containsExactly("30|20", "30|20");
      for (String table : List.of("t", "saved")) {
        assertThatThrownBy(() -> execute(db, day.formatted(table, 1, 1, 1)))
            .hasMessageContaining("closed before 2");
        execute(db, day.formatted(table, 2, 1, 71));
        assertThat(rows(db, "SELECT count(*), min(id) FROM latest." + table))
            .containsExactly("21|51");
      }
      run(fresh, "verify");
      run(fresh, "backup", dir.resolve("second"));
    }
  }

  private static void insert(Connection db, String table, int first, int last, int copy)
      throws SQLException {
    execute(
        db,
        "INSERT INTO %s (copy, id) SELECT %d, g FROM generate_series(%d, %d) g"
            .formatted(table, copy, first, last));
  }

  private static String run(EmbeddedNode node, Object... words) {
    return runAs("winnow", node, words);
  }

  private static String runAs(String role, EmbeddedNode node, Object... words) {
    String url =
        "--url=postgresql://%s@%s/winnow".formatted(role, node.endpoints().hosts().getFirst());
    StringWriter out = new StringWriter();
    int code =
        Main.commandLine()
            .setOut(new PrintWriter(out))
            .setErr(new PrintWriter(out))
            .execute(
                Stream.concat(Stream.of(words).map(Object::toString), Stream.of(url))
                    .toArray(String[]::new));
    assertThat(code).as(out.toString()).isZero();
    return out.toString();
  }
}
