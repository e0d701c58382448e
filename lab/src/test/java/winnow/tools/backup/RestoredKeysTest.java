package winnow.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.tools.backup.Commands.NOWHERE;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.KnownBug;
import winnow.cluster.ledger.ForgottenStubs;
import winnow.cluster.ledger.catalog.CatalogItem;
import winnow.door.backup.BackupCut;
import winnow.lab.cluster.Pause;
import winnow.node.EmbeddedNode;
import winnow.tools.client.Progress;

/** What {@code keys.*} gives at a backup's watermark, once some keys have been forgotten. */
@Timeout(180)
class RestoredKeysTest {
  private static final String KEYS = "SELECT sum(day) FROM keys.t";
  private static final String REFUSED = "72000";

  @TempDir Path dir;
  private EmbeddedNode node;
  private Connection db;

  @BeforeEach
  void start() throws Exception {
    node = EmbeddedNode.start(dir.resolve("old"), "expiry.graceMillis=0");
    db = node.connect(0);
    execute(db, "CREATE TABLE t (day int PRIMARY KEY); INSERT INTO t VALUES (1)");
  }

  @AfterEach
  void stop() throws SQLException {
    db.close();
    node.close();
  }

  @Test
  void keysThatWereForgottenStayOutOfTheBackupsWatermark() throws Exception {
    backUp();
    spendThrough(1);
    execute(db, "INSERT INTO t VALUES (2)");
    long watermark = number(db, "SELECT watermark()");
    assertThat(answer(KEYS)).isEqualTo("2");
    backUp();
    restore();

    assertThat(answer(KEYS + " WHERE day >= 2", watermark)).isEqualTo("2");
    String keys = answer(KEYS, watermark);
    assertThat(keys).isIn("2", REFUSED);
    KnownBug.shows(REFUSED, () -> assertThat(keys).isEqualTo("2"));
  }

  @Test
  void aFolderWithJustTheKeysThatShowedGivesThem() throws Exception {
    spendThrough(1);
    execute(db, "INSERT INTO t VALUES (2)");
    backUp();
    execute(db, "INSERT INTO t VALUES (3)");
    long watermark = number(db, "SELECT watermark()");
    backUp();
    restore();

    assertThat(answer(KEYS, watermark)).isEqualTo("5");
  }

  /** The folder has as many keys as showed, but other ones. */
  @Test
  void keysThatGoDuringABackupAreNotMissedInSilence() throws Exception {
    backUp();
    spendThrough(1);
    execute(db, "INSERT INTO t VALUES (2)");
    execute(db, "ALTER TABLE t EXPIRE BEFORE " + number(db, "SELECT watermark()"));
    long watermark = number(db, "SELECT watermark()");
    assertThat(answer(KEYS)).isEqualTo("2");
    Meddling spending = new Meddling("backup_begin", () -> spendThrough(2));
    try (BackupCrew crew =
        new BackupCrew(
            () -> spending.with(node.connect(0)), _ -> spending.with(node.connect(0)), 1)) {
      new Backup(crew, dir.resolve("backup"), new Progress(NOWHERE), NOWHERE).run();
    }
    restore();

    assertThat(answer(KEYS, watermark)).isIn("2", REFUSED);
  }

  /**
   * The cut is made into what 0.6.0 wrote. Its nodes noted nothing of forgotten keys, and its
   * command passed on what later nodes noted without checking the folder against it.
   */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aBackupThat060DidNotCheckGivesNoOtherKeys(boolean byItsNodes) throws Exception {
    backUp();
    spendThrough(1);
    execute(db, "INSERT INTO t VALUES (2)");
    long watermark = number(db, "SELECT watermark()");
    backUp();
    BackupManifest saved = BackupManifest.read(dir.resolve("backup"));
    BackupCut cut = saved.cut();
    long table = cut.tables().getFirst().id();
    Map<String, String> properties = new TreeMap<>(cut.properties());
    properties.remove(ForgottenStubs.wholeFromProperty(table));
    if (!byItsNodes) {
      properties.put(ForgottenStubs.wholeFromProperty(table), "1");
      properties.put(ForgottenStubs.atCutProperty(table), "1");
    }
    BackupCut unchecked =
        new BackupCut(
            cut.cluster(),
            cut.watermark(),
            cut.tables(),
            properties,
            cut.hasPasswords(),
            cut.subscriptions(),
            cut.stampPages(),
            cut.laterStamps(),
            cut.items().stream().filter(item -> !(item instanceof CatalogItem.OfOldRows)).toList(),
            cut.sinks(),
            cut.level());
    saved.finished(unchecked, saved.times()).write(dir.resolve("backup"));
    restore();

    assertThat(answer(KEYS, watermark)).isEqualTo(REFUSED);
    assertThat(answer(KEYS + " WHERE day >= 2", watermark)).isEqualTo("2");
  }

  private void spendThrough(int day) throws SQLException {
    execute(db, "ALTER TABLE t CLOSE day BEFORE " + (day + 1));
    execute(db, "ALTER TABLE t EXPIRE BEFORE " + number(db, "SELECT watermark()"));
    while (number(db, "SELECT forgotten_rows FROM sys.tables") < day) {
      Pause.millis(20);
    }
  }

  private void backUp() {
    assertThat(Commands.run(node.endpoints(), "backup", dir.resolve("backup"))).endsWith("exit 0");
  }

  /** The long grace keeps the new node from forgetting keys itself. */
  private void restore() throws Exception {
    stop();
    node = EmbeddedNode.start(dir.resolve("new"), "expiry.graceMillis=600000");
    db = node.connect(0);
    assertThat(Commands.run(node.endpoints(), "restore", dir.resolve("backup"))).endsWith("exit 0");
    assertThat(Commands.run(node.endpoints(), "verify")).endsWith("exit 0");
  }

  private String answer(String query, long watermark) throws SQLException {
    execute(db, "SET winnow.as_of = " + watermark);
    return answer(query);
  }

  /** The number, or the error's code. */
  private String answer(String query) {
    try {
      return Long.toString(number(db, query));
    } catch (SQLException refused) {
      return refused.getSQLState();
    }
  }
}
