package winnow.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;
import static winnow.tools.backup.Commands.NOWHERE;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.cluster.ledger.LedgerState;
import winnow.lab.cluster.Pause;
import winnow.lab.cluster.ProcessCluster;
import winnow.node.EmbeddedNode;
import winnow.tools.client.Progress;

/** A backup and its restores keep what guards a table against loss and duplicates. */
@Timeout(120)
class BackupGuardsTest {
  private static final String COUNTS =
      "SELECT expired_rows, forgotten_rows FROM sys.tables WHERE name = '%s'";

  @TempDir Path dir;
  private EmbeddedNode node;
  private Connection db;
  private Path backup;

  @BeforeEach
  void start() throws Exception {
    backup = dir.resolve("backup");
    start("first");
  }

  private void start(String name) throws Exception {
    node = EmbeddedNode.start(dir.resolve(name), "extent.rows=100", "expiry.graceMillis=0");
    db = node.connect(0);
  }

  @AfterEach
  void stop() throws SQLException {
    db.close();
    node.close();
  }

  @Test
  void onlyTheFirstFolderLetsRowsExpireUntilAnotherTakesOver() throws Exception {
    create("WITH (expire_after_backup = on)");
    run("backup", backup);
    insert("t", 1, 1);
    assertThat(run("backup", dir.resolve("trial"))).contains("lets no rows expire");
    assertExpiryWaits("t");
    run("backup", backup);
    expire("t");

    insert("t", 2, 1);
    run("backup", dir.resolve("trial"), "--take-over");
    expire("t");
    insert("t", 3, 1);
    run("backup", backup);
    assertExpiryWaits("t");
  }

  @Test
  void aFolderThatTakesOverVouchesOnlyForItsOwnRows() throws Exception {
    create("WITH (expire_after_backup = on)");
    long began = number(db, "SELECT watermark()");
    insert("t", 1, 1);
    run("backup", backup);
    LedgerState state = node.ledger().state();
    String tables = Long.toString(state.catalog().tables().get("t").id());

    // The last step of a run that began before the other folder's, and ends after it.
    rows(db, BackupCalls.of("backup_finish", state.cluster().id(), began, tables, "other", 1));

    assertExpiryWaits("t");
    execute(db, "ALTER TABLE t EXPIRE BEFORE " + began);
  }

  @ParameterizedTest
  @ValueSource(strings = {"*.part", "contents"})
  void aFolderThatIsFoundDamagedLetsNoMoreRowsExpire(String files) throws Exception {
    create("WITH (expire_after_backup = on)");
    insert("t", 1, 1);
    run("backup", backup);
    try (var damaged = Files.newDirectoryStream(backup, files)) {
      for (Path file : damaged) {
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length / 2] ^= 1;
        Files.write(file, bytes);
      }
    }

    assertThat(Commands.run(node.endpoints(), "backup", backup))
        .contains("keeps all rows")
        .endsWith("exit 1");

    assertExpiryWaits("t");
    run("backup", dir.resolve("new"), "--take-over");
    expire("t");
  }

  @Test
  void neitherACopyOfTheFolderNorANewOneInItsPlaceLetsRowsExpire() throws Exception {
    create("WITH (expire_after_backup = on)");
    run("backup", backup);
    insert("t", 1, 1);
    run("backup", Files.move(backup, dir.resolve("copy")));
    run("backup", backup);
    assertExpiryWaits("t");
  }

  @Test
  void aCopyAtTheSamePathLetsNoRowsExpire() throws Exception {
    create("WITH (expire_after_backup = on)");
    run("backup", backup);
    Path original = Files.move(backup, dir.resolve("shelf"));
    ProcessCluster.run(List.of("cp", "-R", original.toString(), backup.toString()), Map.of());
    insert("t", 1, 1);
    assertExpiryWaits("t");

    run("backup", backup);

    assertExpiryWaits("t");
    Files.move(backup, dir.resolve("copy"));
    run("backup", Files.move(original, backup));
    expire("t");
  }

  /** Hard links stand for the clone of a disk, so what it does to the lock's file is undone. */
  @Test
  void ofTwoClonesThatTakeTurnsOnlyOneLetsRowsExpire() throws Exception {
    create("WITH (expire_after_backup = on)");
    run("backup", backup);
    Path clone = dir.resolve("clone");
    ProcessCluster.run(List.of("cp", "-Rl", backup.toString(), clone.toString()), Map.of());
    insert("t", 1, 1);
    run("backup", backup);
    expire("t");

    Path lock = backup.resolve("lock");
    byte[] id = Files.readAllBytes(lock);
    FileTime written = Files.getLastModifiedTime(lock);
    Path whole = Files.move(backup, dir.resolve("shelf"));
    Files.move(clone, backup);
    for (int day = 2; day <= 3; day++) {
      insert("t", day, 1);
      assertThat(run("backup", backup)).contains("lets no rows expire");
      assertExpiryWaits("t");
    }

    Files.move(backup, clone);
    Files.move(whole, backup);
    Files.setLastModifiedTime(Files.write(lock, id), written);
    run("backup", backup);
    expire("t");
    assertThat(run("restore", backup, "--check")).contains(": 300 winners");
  }

  @Test
  void aPositionFromARestoreThatNumberedHigherIsRefused() throws Exception {
    String follow = "SELECT count(*) FROM t WHERE _seq >= ";
    create("");
    insert("t", 1, 1);
    run("backup", backup);
    restoreIntoANewCluster();
    long resumed = number(db, "SELECT watermark()");
    insert("t", 2, 1);

    long aFastMinute = 60 * 16_384_000L;
    for (long position : List.of(resumed + 101, resumed + aFastMinute, resumed + (1L << 40))) {
      assertThatThrownBy(() -> number(db, follow + position))
          .hasMessageContaining("above the next number");
    }
    assertThat(number(db, follow + resumed)).isEqualTo(100);
    assertThat(number(db, follow + (resumed + 100))).isZero();
    execute(db, "SET winnow.check_positions = off");
    assertThat(number(db, follow + (resumed + aFastMinute))).isZero();
  }

  @Test
  void theArrivalTimeOfARowThatTheBackupLacksIsRefused() throws Exception {
    String since = "SELECT count(*) FROM t WHERE arrival_time(_seq) > ";
    String last = "SELECT quote_literal(max(arrival_time(_seq))::text) FROM t";
    create("");
    insert("t", 1, 1);
    String saved = rows(db, last).getFirst();
    run("backup", backup);
    String lost = saved;
    for (int day = 2; lost.equals(saved); day++) {
      insert("t", day, 1);
      lost = rows(db, last).getFirst();
    }
    restoreIntoANewCluster();
    String follow = since + lost;
    assertThatThrownBy(() -> number(db, follow)).hasMessageContaining("before the restore");
    insert("t", 2, 1);

    for (String time : List.of(lost, saved, "now() - interval '1 hour'")) {
      assertThatThrownBy(() -> number(db, since + time)).hasMessageContaining("before the restore");
    }
    assertThat(number(db, since + saved + " AND _seq >= 0")).isEqualTo(100);
    assertThat(number(db, since + rows(db, last).getFirst())).isZero();

    String jobs = "SELECT count(*) FROM t, (VALUES (%s), (%s)) jobs (at) WHERE %s";
    String byTime = jobs.formatted(saved, lost, "arrival_time(_seq) > at::timestamptz");
    assertThatThrownBy(() -> number(db, byTime)).hasMessageContaining("before the restore");
    String byNumber = jobs.formatted(1, 1_000_000, "_seq >= at");
    assertThatThrownBy(() -> number(db, byNumber)).hasMessageContaining("in a gap");
  }

  @Test
  void aHistogramsBucketsMayReachIntoTheGapOfARestore() throws Exception {
    create("");
    insert("t", 1, 1);
    run("backup", backup);
    restoreIntoANewCluster();

    for (String buckets : List.of("generate_series(0, 2000, 50)", "(VALUES (0), (50), (2000))")) {
      String query =
          "SELECT count(*) FROM t JOIN %s b (low) ON _seq >= low AND _seq < low + 50"
              .formatted(buckets);
      assertThatThrownBy(() -> number(db, query)).hasMessageContaining("AND _seq >= 0");
      assertThat(number(db, query + " WHERE _seq >= 0")).isEqualTo(100);
    }
  }

  @Test
  void aReportMayStartBetweenABackupAndItsRestore() throws Exception {
    String count = "SELECT count(*) FROM t WHERE ";
    String since = count + "arrival_time(_seq) > ";
    create("");
    insert("t", 1, 1);
    run("backup", backup);
    restoreIntoANewCluster();
    insert("t", 2, 1);

    String recent = "(SELECT max(arrival_time(_seq)) - interval '%d ms' FROM t)";
    assertThat(number(db, since + recent.formatted(1))).isEqualTo(100);
    assertThat(number(db, count + "_seq > (SELECT max(_seq) - 500 FROM t)")).isEqualTo(100);

    String fixed =
        since + rows(db, "SELECT quote_literal(" + recent.formatted(1) + "::text)").getFirst();
    assertThatThrownBy(() -> number(db, fixed)).hasMessageContaining("AND _seq >= 0");
    assertThat(number(db, fixed + " AND _seq >= 0")).isEqualTo(100);
  }

  @Test
  void rowsThatExpireWhileABackupRunsStayUntilItHasThem() throws Exception {
    stop();
    node = EmbeddedNode.start(dir.resolve("second"), "extent.rows=100", "expiry.graceMillis=5000");
    db = node.connect(0);
    create("");
    insert("t", 1, 1);
    Meddling expiry =
        new Meddling(
            "backup_counts",
            () -> {
              execute(db, "ALTER TABLE t CLOSE day BEFORE 2");
              expire("t");
              Pause.millis(10_000);
            });
    try (BackupCrew crew = crew(expiry)) {
      new Backup(crew, backup, new Progress(NOWHERE), NOWHERE).run();
    }
    assertThat(run("restore", backup, "--check")).contains(": 100 winners");
    awaitForgotten(100);
  }

  @Test
  void bothRestoresKeepRowsUntilANewFolderHasThem() throws Exception {
    create("WITH (expire_after_backup = on, close_column = day, retention = '1 day')");
    insert("t", 1, 1);
    run("backup", backup);
    restoreIntoANewCluster();
    String said = run("restore", backup, "--table=t", "--as=saved");
    assertExpiryWaits("t");
    assertExpiryWaits("saved");
    assertThat(said).contains("retention is off");
    assertThat(rows(db, "SELECT name FROM sys.table_options WHERE table_name = 'saved'"))
        .containsExactlyInAnyOrder("expire_after_backup", "close_column");
    run("backup", dir.resolve("next"));
    expire("saved");
  }

  @Test
  void aTableGetsTheKeysThatABackupAddedWhileItsRestoreWasInterrupted() throws Exception {
    create("");
    insert("t", 1, 1);
    run("backup", backup);
    Meddling stop =
        new Meddling(
            "count.* FROM restoring",
            () -> {
              throw new SQLException("stopped", "57014");
            });
    try (BackupCrew crew = crew(stop)) {
      Restore restore = new Restore(backup, List.of("t"), NOWHERE);
      assertThatThrownBy(() -> restore.into(crew, "saved", new Progress(NOWHERE)))
          .hasMessage("stopped");
    }
    insert("t", 2, 1);
    expire("t");
    run("backup", backup);

    run("restore", backup, "--table=t", "--as=saved");
    assertThat(number(db, "SELECT count(*) FROM excluded.saved")).isZero();
    insert("saved", 2, 1);
    assertThat(rows(db, "SELECT count(*), max(day) FROM saved")).containsExactly("100|1");
  }

  @Test
  void aPeriodThatWasClosedEastOfUtcIsRestored() throws Exception {
    execute(db, "CREATE TABLE t (at timestamp PRIMARY KEY); SET TIME ZONE 'Asia/Tokyo'");
    String bound = rows(db, "SELECT (localtimestamp - interval '1 hour')::text").getFirst();
    execute(db, "ALTER TABLE t CLOSE at BEFORE '" + bound + "'");
    run("backup", backup);
    run("restore", backup, "--table=t", "--as=saved");
    assertThat(rows(db, "SELECT closed_before FROM sys.tables")).containsExactly(bound, bound);
  }

  @Test
  void spentKeysThatTheBackupHasLeaveARestoredCluster() throws Exception {
    create("");
    insert("t", 1, 1);
    run("backup", backup);
    spendFirstDay(100);
    run("backup", backup);
    stop();
    start("second");
    // The leader gets to see the closed period before any row is there.
    try (BackupCrew crew = crew(new Meddling("restore_reach", () -> Pause.millis(3000)))) {
      new Restore(backup, List.of(), NOWHERE).into(crew, null, new Progress(NOWHERE));
    }
    awaitForgotten(100);
  }

  @Test
  void keysThatWereSpentBeforeTheBackupStillCountAsExpiredAndForgotten() throws Exception {
    create("");
    insert("t", 1, 1);
    spendFirstDay(100);
    insert("t", 2, 1);
    run("backup", backup);
    run("backup", backup);
    restoreIntoANewCluster();
    run("restore", backup, "--table=t", "--as=saved");
    assertThat(rows(db, COUNTS.formatted("t"))).containsExactly("100|100");
    assertThat(rows(db, COUNTS.formatted("saved"))).containsExactly("100|100");
    run("verify");
  }

  @Test
  void noVersionShowsAsTheLatestIfTheBackupMayLackItsAmendment() throws Exception {
    create("WITH (version_column = version)");
    insert("t", 1, 1);
    run("backup", backup);
    insert("t", 1, 2);
    spendFirstDay(200);
    insert("t", 2, 1);
    run("backup", backup);
    execute(db, "DROP TABLE t");
    run("backup", backup);
    run("restore", backup, "--table=t");

    String latest = "SELECT count(*), min(day) FROM latest.t";
    String refusal =
        assertThatThrownBy(() -> rows(db, latest))
            .hasMessageContaining("may have amended")
            .actual()
            .getMessage();
    assertThat(number(db, "SELECT count(*) FROM t")).isEqualTo(200);
    run("verify");
    execute(db, "ALTER TABLE t " + refusal.replaceAll("(?s).*(EXPIRE BEFORE \\d+).*", "$1"));
    assertThat(rows(db, latest)).containsExactly("100|2");
  }

  @Test
  void aRestoredViewInheritsNoGrantOfItsNamesake() throws Exception {
    create("");
    execute(db, "CREATE VIEW secret AS SELECT * FROM t");
    run("backup", backup);
    stop();
    start("second");
    execute(db, "CREATE VIEW secret AS SELECT 1 AS one; GRANT SELECT ON secret TO PUBLIC");
    assertThat(Commands.run(node.endpoints(), "restore", backup)).contains("Drop it");
    execute(db, "DROP VIEW secret");
    run("restore", backup);
    assertThat(rows(db, "SELECT * FROM sys.privileges")).noneMatch(row -> row.contains("public"));
  }

  private void create(String options) throws SQLException {
    execute(
        db,
        "CREATE TABLE t (day int, id int, version int, PRIMARY KEY (day, id, version)) " + options);
  }

  private void insert(String table, int day, int version) throws SQLException {
    execute(
        db,
        "INSERT INTO %s SELECT %d, g, %d FROM generate_series(1, 100) g"
            .formatted(table, day, version));
  }

  private void expire(String table) throws SQLException {
    execute(db, "ALTER TABLE " + table + " EXPIRE BEFORE " + number(db, "SELECT watermark()"));
  }

  private void assertExpiryWaits(String table) {
    assertThatThrownBy(() -> expire(table)).hasMessageContaining("expire_after_backup");
  }

  private void spendFirstDay(long rows) throws SQLException {
    execute(db, "ALTER TABLE t CLOSE day BEFORE 2");
    expire("t");
    awaitForgotten(rows);
  }

  private void awaitForgotten(long rows) throws SQLException {
    for (int tries = 0; number(db, "SELECT forgotten_rows FROM sys.tables") != rows; tries++) {
      assertThat(tries).as("waits for spent keys to go").isLessThan(400);
      Pause.millis(100);
    }
  }

  private void restoreIntoANewCluster() throws Exception {
    stop();
    start("second");
    run("restore", backup);
  }

  private BackupCrew crew(Meddling meddling) throws Exception {
    return new BackupCrew(
        () -> meddling.with(node.connect(0)), _ -> meddling.with(node.connect(0)), 1);
  }

  private String run(Object... command) {
    String said = Commands.run(node.endpoints(), command);
    assertThat(said).endsWith("exit 0");
    return said;
  }
}
