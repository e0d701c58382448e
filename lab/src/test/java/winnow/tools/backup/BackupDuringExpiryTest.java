package winnow.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;
import static winnow.tools.backup.Commands.NOWHERE;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.Pause;
import winnow.node.EmbeddedNode;
import winnow.tools.client.Progress;

/** Backups of a table whose rows are freed, or whose keys go, between two of their steps. */
@Timeout(60)
class BackupDuringExpiryTest {
  private static final String DAY = "INSERT INTO t SELECT %d, g FROM generate_series(%d, %d) g";

  @TempDir Path dir;
  private EmbeddedNode node;
  private Connection db;
  private Path backup;

  /** The rows make two parts, and the second ends with losers whose winners are in the first. */
  @BeforeEach
  void start() throws Exception {
    node = EmbeddedNode.start(dir.resolve("node"), "expiry.graceMillis=0", "extent.rows=100");
    db = node.connect(0);
    backup = dir.resolve("backup");
    execute(db, "CREATE TABLE t (day int, id int, PRIMARY KEY (day, id))");
    for (int id = 1; id < 1000; id += 100) {
      execute(db, DAY.formatted(1, id, id + 99));
      number(db, "SELECT watermark()");
    }
    execute(db, DAY.formatted(1, 1001, 150_000));
    execute(db, DAY.formatted(1, 1, 100));
  }

  @AfterEach
  void stop() throws Exception {
    db.close();
    node.close();
  }

  @Test
  void aBackupEndsAlthoughTheFloorMovesDuringEachCountOfTheWholeTable() throws Exception {
    backUp(
        Meddling.eachTime(
            "backup_counts.*'1501..'",
            () -> {
              if (!hasLastPart()) {
                freeBelow(floor() + 100);
              }
            }));
    assertThat(restored()).containsExactly((150_000 - floor()) + "|150000");
  }

  @Test
  void aBackupEndsAlthoughKeysGoBeforeTheyAreCounted() throws Exception {
    backUp(new Meddling("backup_begin", this::spendFirstDay));
    assertThat(restored()).containsExactly("7|7");
  }

  @Test
  void losersThatWereSavedBeforeTheirWinnersKeysWentDoNotWinInARestore() throws Exception {
    backUp(
        Meddling.eachTime(
            "backup_begin",
            () -> {
              if (floor() == 0) {
                freeBelow(100);
              } else if (floor() == 100 && hasLastPart()) {
                spendFirstDay();
              }
            }));
    assertThat(restored()).containsExactly("7|7");
  }

  private void spendFirstDay() throws SQLException {
    execute(db, "ALTER TABLE t CLOSE day BEFORE 2");
    freeBelow(number(db, "SELECT watermark()"));
    while (number(db, "SELECT forgotten_rows FROM sys.tables") < 150_000) {
      Pause.millis(100);
    }
    execute(db, DAY.formatted(2, 1, 7));
  }

  private void freeBelow(long seq) throws SQLException {
    long before = number(db, "SELECT watermark()");
    execute(db, "ALTER TABLE t EXPIRE BEFORE " + seq);
    try (Connection past = node.connect(0)) {
      execute(past, "SET winnow.cache = off; SET winnow.as_of = " + before);
      while (true) {
        number(past, "SELECT sum(id) FROM t");
        Pause.millis(100);
      }
    } catch (SQLException freed) {
      assertThat(freed.getSQLState()).isEqualTo("72000");
    }
  }

  private long floor() throws SQLException {
    return number(db, "SELECT floor FROM sys.tables WHERE name = 't'");
  }

  private boolean hasLastPart() throws Exception {
    BackupManifest saved = BackupManifest.read(backup);
    return saved != null && saved.parts().stream().anyMatch(part -> part.to() >= 150_100);
  }

  private void backUp(Meddling meddling) throws Exception {
    try (BackupCrew crew =
        new BackupCrew(
            () -> meddling.with(node.connect(0)), _ -> meddling.with(node.connect(0)), 1)) {
      new Backup(crew, backup, new Progress(NOWHERE), NOWHERE).run();
    }
    assertThat(meddling.hasActed()).isTrue();
  }

  private List<String> restored() throws SQLException {
    assertThat(Commands.run(node.endpoints(), "restore", backup, "--table=t", "--as=saved"))
        .endsWith("exit 0");
    return rows(db, "SELECT count(*), max(id) FROM saved");
  }
}
