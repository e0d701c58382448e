package winnow.released;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;
import static winnow.released.ReleasedFiles.BACKUPS;
import static winnow.released.ReleasedFiles.RELEASED;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.ProcessCluster;

/** Which tables of earlier releases lack a fact, and which do not. */
@Timeout(300)
class OldFactsTest {
  private static final String FINALIZE = "ALTER CLUSTER FINALIZE UPGRADE";

  @TempDir Path dir;

  @Test
  void theSpellingOf060sKeysIsUnknownUntilItIsStated() throws Exception {
    ReleasedFiles.unpack(RELEASED.resolve("0.6.0.tar.gz"), dir);
    try (ProcessCluster cluster = ProcessCluster.start(dir, 3);
        Connection db = cluster.connect(0)) {
      String state = "ALTER TABLE kept SET (time_of_day = short)";
      assertThat(spelling(db, "kept")).isEqualTo("unknown");
      assertThatThrownBy(() -> execute(db, state)).hasMessageContaining(FINALIZE);

      execute(db, FINALIZE);
      execute(db, "CREATE TABLE later (at text PRIMARY KEY); INSERT INTO later VALUES ('a')");
      assertThat(spelling(db, "later")).isEqualTo("full");
      assertThat(spelling(db, "kept")).isEqualTo("unknown");
      execute(db, state);
      assertThat(spelling(db, "kept")).isEqualTo("short");
    }
  }

  @Test
  void aClusterThat070FoundedLacksNothing() throws Exception {
    ReleasedFiles.unpack(RELEASED.resolve("0.7.0.tar.gz"), dir);
    try (ProcessCluster cluster = ProcessCluster.start(dir, 3);
        Connection db = cluster.connect(0)) {
      execute(db, "CREATE TABLE small (id int PRIMARY KEY)");
      long[] cutOffs = new long[3];
      for (int i = 0; i < cutOffs.length; i++) {
        execute(
            db, "INSERT INTO small SELECT %d + generate_series(1, 90000)".formatted(90_000 * i));
        cutOffs[i] = number(db, "SELECT watermark()");
      }
      assertThat(spelling(db, "kept")).isEqualTo("full");
      execute(db, "ALTER TABLE small EXPIRE BEFORE " + cutOffs[0]);

      execute(db, FINALIZE);
      assertThat(spelling(db, "kept")).isEqualTo("full");
      execute(db, "ALTER TABLE small EXPIRE BEFORE " + cutOffs[1]);
      assertThat(number(db, "SELECT count(*) FROM small")).isEqualTo(90_000);
    }
  }

  @Test
  void aNewClusterLacksNothingWhateverItsLogSaysAndNorDoesItsBackup() throws Exception {
    String backup = dir.resolve("backup").toString();
    try (ProcessCluster node = ProcessCluster.start(dir.resolve("first"), 1);
        Connection db = node.connect(0)) {
      execute(db, "CREATE TABLE t (at text PRIMARY KEY); INSERT INTO t VALUES ('a')");
      execute(db, FINALIZE);
      assertThat(spelling(db, "t")).isEqualTo("full");
      node.winnow("backup", backup, "--url=" + node.endpoints().url());
    }
    try (ProcessCluster node = ProcessCluster.start(dir.resolve("second"), 1);
        Connection db = node.connect(0)) {
      node.winnow("restore", backup, "--url=" + node.endpoints().url());
      assertThat(spelling(db, "t")).isEqualTo("full");
    }
  }

  @Test
  void fewOldRowsWithLongKeysMayBeALoadToo() throws Exception {
    ReleasedFiles.unpack(RELEASED.resolve("0.6.0.tar.gz"), dir);
    try (ProcessCluster cluster = ProcessCluster.start(dir, 3);
        Connection db = cluster.connect(0)) {
      execute(db, "CREATE TABLE wide (id text PRIMARY KEY)");
      String insert = "INSERT INTO wide SELECT repeat('%s', 2000) || generate_series(1, 1000)";
      execute(db, insert.formatted("a"));
      String expire = "ALTER TABLE wide EXPIRE BEFORE " + number(db, "SELECT watermark()");
      execute(db, insert.formatted("b"));
      execute(db, FINALIZE);

      assertThatThrownBy(() -> execute(db, expire)).hasMessageContaining("large load");
      execute(db, "ALTER TABLE wide SET (split_old_loads = on)");
      execute(db, expire);
      assertThat(number(db, "SELECT count(*) FROM wide")).isEqualTo(1000);
    }
  }

  @Test
  void aCopyFromBeforeTheUpgradeMayHaveOtherWinners() throws Exception {
    ReleasedFiles.unpack(RELEASED.resolve("0.7.0.tar.gz"), dir);
    try (ProcessCluster cluster = ProcessCluster.start(dir, 3);
        Connection db = cluster.connect(0)) {
      execute(db, "CREATE TABLE few (id int PRIMARY KEY); INSERT INTO few VALUES (1)");
      execute(db, "CREATE TABLE next (PRIMARY KEY (id)) AS TABLE few");
      execute(db, FINALIZE);
      String swap = "ALTER TABLE few RENAME TO former; ALTER TABLE next RENAME TO few";

      assertThatThrownBy(() -> execute(db, swap)).hasMessageContaining("other winners");
      execute(db, "SET winnow.check_copies = off");
      execute(db, swap);
    }
  }

  @Test
  void aRestoreKeepsWhatIsUnknown() throws Exception {
    ReleasedFiles.unpack(BACKUPS.resolve("0.6.0.tar.gz"), dir);
    try (ProcessCluster node = ProcessCluster.start(dir.resolve("new"), 1);
        Connection db = node.connect(0)) {
      String backup = dir.resolve("backup").toString();
      String url = "--url=" + node.endpoints().url();
      node.winnow("restore", backup, url);
      node.winnow("restore", backup, url, "--table=kept", "--as=copied");
      assertThat(spelling(db, "kept")).isEqualTo("unknown");
      assertThat(spelling(db, "copied")).isEqualTo("unknown");
    }
  }

  /** 0.5.0 added a column to {@code kept}, and left {@code many_keys} as it was made. */
  @Test
  void onlyTheTablesThatWereAlteredLoseTheirPast() throws Exception {
    ReleasedFiles.unpack(RELEASED.resolve("0.5.0.tar.gz"), dir);
    try (ProcessCluster cluster = ProcessCluster.start(dir, 3);
        Connection db = cluster.connect(0)) {
      execute(db, "ALTER TABLE many_keys ADD COLUMN note text");
      execute(db, "ALTER TABLE many_keys RENAME TO renamed");
      execute(db, "SET winnow.as_of = 1200");
      assertThat(number(db, "SELECT count(*) FROM many_keys")).isZero();
      assertThatThrownBy(() -> rows(db, "TABLE kept")).hasMessageContaining("names_since");
    }
  }

  @Test
  void anAlteredTableAnswersAtItsLastWatermarkAfterARestoreToo() throws Exception {
    ReleasedFiles.unpack(BACKUPS.resolve("0.5.0.tar.gz"), dir);
    try (ProcessCluster node = ProcessCluster.start(dir.resolve("new"), 1);
        Connection db = node.connect(0)) {
      String said =
          node.winnow(
              "restore", dir.resolve("backup").toString(), "--url=" + node.endpoints().url());
      String asOfBackup =
          "SET winnow.as_of = " + said.replaceAll("(?s).*watermark up to (\\d+).*", "$1");
      String count = "SELECT count(*) FROM kept";
      long resumed = number(db, "SELECT watermark()");
      long rows = number(db, count);
      execute(db, asOfBackup);
      assertThat(number(db, count)).isEqualTo(rows);

      execute(db, "RESET winnow.as_of");
      execute(db, "CREATE TABLE later (id int PRIMARY KEY); INSERT INTO later VALUES (1)");
      assertThat(number(db, "SELECT watermark()")).isGreaterThan(resumed);
      execute(db, asOfBackup);
      assertThatThrownBy(() -> number(db, count))
          .hasMessageContaining("watermark " + resumed + " on");
      execute(db, "SET winnow.as_of = " + resumed);
      assertThat(number(db, count)).isEqualTo(rows);
    }
  }

  private static String spelling(Connection db, String table) throws SQLException {
    String columns = "sys.columns WHERE key_position = 1 AND table_name = '" + table + "'";
    return rows(db, "SELECT time_of_day FROM " + columns).getFirst();
  }
}
