package winnow.lab.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;
import static winnow.lab.sql.Refusal.refused;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.Pause;
import winnow.node.EmbeddedNode;

class LatestRowsTest {
  private static final String SUMS = "SELECT count(*), sum(amount), max(amount) FROM latest.t";

  private static EmbeddedNode node;
  private static Connection db;

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException, SQLException {
    node = EmbeddedNode.start(folder, "extent.rows=3");
    db = node.connect(0);
  }

  @AfterAll
  static void stop() throws SQLException {
    db.close();
    node.close();
  }

  @BeforeEach
  void makeTable() throws SQLException {
    execute(db, "RESET winnow.as_of");
    execute(db, "DROP TABLE IF EXISTS t, u CASCADE");
    execute(
        db,
        "CREATE TABLE t (id text, v int, gone boolean, amount int, PRIMARY KEY (id, v)) WITH (version_column = v, cancel_column = gone)");
    execute(
        db, "INSERT INTO t VALUES ('a', 1, false, 1), ('b', 2, NULL, 20), ('c', 1, false, 300)");
  }

  @Test
  void aRepeatedQueryFollowsAmendmentsCancelsAndReinstatements() throws SQLException {
    assertThat(rows(db, SUMS)).containsExactly("3|321|300");
    long before = number(db, "SELECT watermark()");
    execute(
        db, "INSERT INTO t VALUES ('d', 1, false, 4), ('d', 2, false, 5), ('b', 1, false, 999)");
    assertThat(rows(db, SUMS)).containsExactly("4|326|300");
    execute(db, "INSERT INTO t VALUES ('c', 2, true, NULL), ('c', 2, false, 999)");
    assertThat(rows(db, SUMS)).containsExactly("3|26|20");
    assertThat(rows(db, "SELECT * FROM latest.t WHERE id = 'c'")).isEmpty();
    execute(db, "INSERT INTO t VALUES ('c', 3, false, 7)");
    assertThat(rows(db, SUMS)).containsExactly("4|33|20");
    assertThat(rows(db, "SELECT * FROM latest.t WHERE id = 'c'")).containsExactly("c|3|f|7");
    execute(db, "SET winnow.as_of = " + before);
    assertThat(rows(db, SUMS)).containsExactly("3|321|300");
  }

  @Test
  void aFollowerLearnsWhatEachRowReplaced() throws SQLException {
    long position = number(db, "SELECT watermark()");
    execute(
        db,
        "INSERT INTO t VALUES ('a', 5, false, 2), ('b', 1, false, 9), ('a', 5, false, 9), ('e', 1, false, 9)");

    assertThat(
            rows(
                db,
                "SELECT id, v, _replaced_version FROM t WHERE _seq >= "
                    + position
                    + " ORDER BY _seq"))
        .containsExactly("a|5|1", "b|1|1", "e|1|");
    assertThat(rows(db, "SELECT * FROM t WHERE id = 'e'")).containsExactly("e|1|f|9");
  }

  @Test
  void anExpiredVersionStillSupersedesLowerOnes() throws SQLException {
    execute(db, "ALTER TABLE t EXPIRE BEFORE " + number(db, "SELECT watermark()"));
    execute(db, "INSERT INTO t VALUES ('a', 2, false, 2), ('b', 1, false, 9)");

    assertThat(rows(db, "SELECT id, v FROM latest.t")).containsExactly("a|2");
    assertThat(rows(db, "SELECT id FROM latest.t WHERE id IN ('a', 'b', 'c')"))
        .containsExactly("a");
  }

  @Test
  @Timeout(120)
  void aRunningReadIsRefusedOnceTheVersionsOfItsRowsAreSpent(@TempDir Path folder)
      throws Exception {
    try (EmbeddedNode own =
            EmbeddedNode.start(
                folder,
                "expiry.graceMillis=0",
                "expiry.holdMillis=0",
                "index.checkpointMillis=100");
        Connection admin = own.connect(0);
        Connection reader = own.connect(0)) {
      execute(
          admin,
          "CREATE TABLE t (day int, id int, v int, PRIMARY KEY (day, id, v)) WITH (version_column = v)");
      execute(admin, "INSERT INTO t SELECT 1, g / 2, g % 2 FROM generate_series(0, 59999) g");
      execute(admin, "ALTER TABLE t CLOSE day BEFORE 2");
      long dayEnd = number(admin, "SELECT watermark()");
      // This row keeps the segment whole, so only the key shards lose anything.
      execute(reader, "INSERT INTO t VALUES (2, 0, 0)");
      String wide = "SELECT repeat(md5(id::text), 30) FROM ";
      execute(reader, "BEGIN; DECLARE every CURSOR FOR " + wide + "t; FETCH 1 FROM every");
      execute(reader, "DECLARE newest CURSOR FOR " + wide + "latest.t; FETCH 1 FROM newest");

      execute(admin, "ALTER TABLE t EXPIRE BEFORE " + dayEnd);
      while (number(
              admin, "SELECT sum(value)::bigint FROM sys.meters WHERE name = 'winnow.judge.keys'")
          != 1) {
        Pause.millis(100);
      }

      assertThat(rows(reader, "FETCH ALL FROM every").size()).isEqualTo(60_000);
      refused("72000", reader, "FETCH ALL FROM newest");
      assertThat(rows(admin, "TABLE latest.t")).containsExactly("2|0|0");
    }
  }

  @Test
  void aTimeCanBeTheVersionOfATableThatAQueryFills() throws SQLException {
    execute(
        db,
        "CREATE TABLE u (PRIMARY KEY (id, at)) WITH (version_column = at) AS SELECT 1 AS id, timestamp '1969-12-01' + amount * interval '1 day' AS at FROM t");

    assertThat(rows(db, "SELECT at FROM latest.u")).containsExactly("1970-09-27 00:00:00");
    execute(db, "INSERT INTO u VALUES (1, 'infinity')");
    assertThat(rows(db, "SELECT _replaced_version FROM u WHERE id = 1 AND at = 'infinity'"))
        .containsExactly("1970-09-27 00:00:00");
  }

  @Test
  void viewsAndOptionsOutlastRenamesAndNewColumns() throws SQLException {
    execute(db, "CREATE VIEW held AS SELECT sum(amount) FROM latest.t");
    execute(
        db,
        "ALTER TABLE t RENAME v TO revision; ALTER TABLE t RENAME gone TO void; ALTER TABLE t ADD note text; ALTER TABLE t RENAME TO u");
    execute(db, "INSERT INTO u VALUES ('c', 2, true, 0, ''), ('a', 2, false, 2, 'new')");

    assertThat(rows(db, "TABLE held")).containsExactly("22");
    assertThat(rows(db, "SELECT id, note FROM latest.u ORDER BY 1")).containsExactly("a|new", "b|");
    assertThat(rows(db, "TABLE sys.table_options"))
        .containsExactly("u|cancel_column|void", "u|version_column|revision");
    assertThat(rows(db, "SELECT name, value FROM sys.table_options WHERE table_name = 'u'"))
        .containsExactly("cancel_column|void", "version_column|revision");
  }

  @Test
  void onlyATableWithVersionsHasLatestRows() throws SQLException {
    execute(db, "CREATE TABLE u (id int PRIMARY KEY, _replaced_version int)");

    assertThat(refused("42P01", db, "TABLE latest.u")).contains("version_column");
    assertThat(
            rows(
                db,
                "SELECT table_name FROM information_schema.tables WHERE table_schema = 'latest'"))
        .containsExactly("t");
    assertThat(
            rows(
                db,
                "SELECT column_name FROM information_schema.columns WHERE table_schema = 'latest' ORDER BY ordinal_position"))
        .containsExactly("id", "v", "gone", "amount");
  }

  @Test
  void theLatestRowsNeedSelectOnTheirTable() throws SQLException {
    execute(db, "CREATE ROLE clerk PASSWORD 'secret'");
    try (Connection clerk =
        DriverManager.getConnection(node.endpoints().jdbcUrl(0), "clerk", "secret")) {
      refused("42501", clerk, SUMS);
      execute(db, "GRANT SELECT ON t TO clerk");
      assertThat(rows(clerk, SUMS)).containsExactly("3|321|300");
    }
  }
}
