package winnow.lab.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.copy;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.LocalDate;
import org.assertj.core.api.AbstractStringAssert;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.Pause;
import winnow.node.EmbeddedNode;

@Timeout(60)
class PeriodClosingTest {
  private static final String CLOSED = "23514";
  private static final String CLOSE = "ALTER TABLE fills CLOSE day BEFORE '2026-01-01'";
  private static final String MANY =
      "INSERT INTO fills SELECT md5(g::text), '%s'::date + g / 400000, g FROM generate_series(1, 500000) g";

  private static EmbeddedNode node;
  private static Connection db;
  private static Connection other;

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException, SQLException {
    node = EmbeddedNode.start(folder);
    db = node.connect(0);
    other = node.connect(0);
  }

  @AfterAll
  static void stop() throws SQLException {
    db.close();
    other.close();
    node.close();
  }

  @BeforeEach
  void makeTable() throws SQLException {
    execute(db, "DROP TABLE IF EXISTS fills");
    execute(db, "CREATE TABLE fills (id text, day date, n int, PRIMARY KEY (id, day))");
    execute(db, "INSERT INTO fills VALUES ('a', '2025-12-31', 1)");
  }

  @Test
  void aStatementWithARowOfAClosedPeriodStoresNothingAndNamesTheRowAndTheBound() throws Exception {
    execute(db, CLOSE);

    fails(CLOSED, "INSERT INTO fills VALUES ('b', '2026-01-01', 1), ('a', '2025-12-31', 1)")
        .contains("day = 2025-12-31", "closed before 2026-01-01", "row 2");
    fails(CLOSED, () -> copy(db, "fills", "b,2026-01-01,1\nc,2026-02-01,1\nd,-infinity,1\n"))
        .contains("day = -infinity", "line 3");
    fails(CLOSED, "INSERT INTO fills SELECT 'x', day, n FROM fills");
    assertThat(rawRows()).isEqualTo(1);
    execute(db, "INSERT INTO fills VALUES ('b', '2026-01-01', 1)");
    assertThat(rows(db, "SELECT id FROM fills ORDER BY 1")).containsExactly("a", "b");
  }

  @Test
  void aPreparedStatementNamesItsRowToo() throws Exception {
    try (PreparedStatement insert = db.prepareStatement("INSERT INTO fills VALUES ('p', ?, 1)")) {
      insert.setObject(1, LocalDate.of(2025, 6, 1));
      for (int i = 0; i < 10; i++) {
        insert.execute();
      }
      execute(other, CLOSE);

      fails(CLOSED, insert::execute).contains("row 1");
    }
  }

  @Test
  void aPeriodThatClosesBeforeTheCommitRefusesASmallOrALargeTransaction() throws Exception {
    execute(db, "BEGIN; INSERT INTO fills VALUES ('b', '2026-05-05', 1), ('c', '2025-01-02', 1)");
    execute(other, CLOSE);
    fails(CLOSED, "COMMIT").contains("day = 2025-01-02", "before 2026-01-01");

    execute(db, "BEGIN; " + MANY.formatted("2026-01-01"));
    execute(other, "ALTER TABLE fills CLOSE day BEFORE DATE '2026-01-02'");
    fails(CLOSED, "COMMIT").contains("day = 2026-01-01");
    assertThat(rawRows()).isEqualTo(1);
  }

  @Test
  void rowsThatWereRolledBackDoNotCount() throws Exception {
    execute(db, "BEGIN; INSERT INTO fills VALUES ('b', '2026-05-05', 1); SAVEPOINT s");
    execute(db, "INSERT INTO fills VALUES ('c', '2025-01-02', 1); ROLLBACK TO s");
    execute(other, CLOSE);
    execute(db, "COMMIT");

    assertThat(rawRows()).isEqualTo(2);
  }

  @Test
  void aTransactionClosesBehindItsOwnRowsUnlessTheyShowLater() throws Exception {
    execute(db, "BEGIN; " + CLOSE);
    fails(CLOSED, "INSERT INTO fills VALUES ('b', '2025-05-05', 1)");
    execute(db, "ROLLBACK");
    execute(db, "BEGIN; SET LOCAL winnow.atomic = off; " + MANY.formatted("2025-01-01"));
    execute(db, CLOSE);
    fails(CLOSED, "COMMIT");
    assertThat(closedBefore()).isEqualTo("|");

    execute(db, "INSERT INTO fills VALUES ('b', '2025-05-05', 1); " + CLOSE);
    assertThat(rawRows()).isEqualTo(2);
    assertThat(closedBefore()).isEqualTo("day|2026-01-01");
  }

  @Test
  void aTableCanBeMadeAndClosedInOneTransaction() throws Exception {
    execute(db, "CREATE TABLE runs (run int PRIMARY KEY); ALTER TABLE runs CLOSE run BEFORE -3");

    execute(db, "INSERT INTO runs VALUES (-3)");
    fails(CLOSED, "INSERT INTO runs VALUES (-4)");
  }

  @Test
  void aClosingOutlastsAnEarlierBoundARenameAndAReset() throws Exception {
    execute(db, CLOSE);
    execute(db, "ALTER TABLE fills CLOSE day BEFORE '2020-01-01'");
    execute(db, "ALTER TABLE fills RENAME day TO traded");
    execute(db, "ALTER TABLE fills RESET (close_column, close_after)");

    assertThat(closedBefore()).isEqualTo("traded|2026-01-01");
    fails(CLOSED, "INSERT INTO fills VALUES ('b', '2025-05-05', 1)");
  }

  @Test
  void onlyAnAdminClosesAndItIsRecorded() throws Exception {
    execute(db, "CREATE ROLE feeder IN ROLE feed, reader");
    String url = db.getMetaData().getURL().replaceFirst("\\?.*", "");
    try (Connection feeder = DriverManager.getConnection(url, "feeder", "")) {
      fails("42501", () -> execute(feeder, CLOSE));
      fails("42501", () -> execute(feeder, "ALTER TABLE fills SET (close_column = day)"));
    }
    execute(db, CLOSE);

    assertThat(rows(db, "SELECT statement FROM sys.changes")).endsWith(CLOSE);
  }

  @Test
  void onlyThePastOfOneKeyColumnThatIsNotTheVersionCanBeClosed() throws Exception {
    execute(
        db,
        "CREATE TABLE v (at timestamp, run int, version int, PRIMARY KEY (at, run, version))"
            + " WITH (version_column = version)");

    fails("22023", "ALTER TABLE fills CLOSE day BEFORE '2999-01-01'");
    fails("22023", "ALTER TABLE fills CLOSE day BEFORE 'infinity'");
    fails("22007", "ALTER TABLE fills CLOSE day BEFORE 'soon'");
    fails("42703", "ALTER TABLE fills CLOSE night BEFORE 1");
    fails("42P16", "ALTER TABLE fills CLOSE n BEFORE 1");
    fails("42P16", "ALTER TABLE fills CLOSE id BEFORE 'b'");
    fails("42P16", "ALTER TABLE fills SET (close_after = '1 day')");
    fails("22023", "ALTER TABLE fills SET (close_column = day, close_after = 30)");
    fails("42P16", "ALTER TABLE v CLOSE version BEFORE 1");
    fails("42P16", "ALTER TABLE v SET (close_column = version)");
    fails("42P16", "ALTER TABLE v SET (close_column = run, close_after = '1 day')");
    execute(db, "ALTER TABLE v CLOSE at BEFORE '2026-01-01 12:00'");
    fails("42P16", "ALTER TABLE v CLOSE run BEFORE 1");
    fails("42P16", "ALTER TABLE v SET (close_column = run)");
    assertThat(closedBefore()).isEqualTo("|");
  }

  @Test
  void aRuleClosesEachDayOnceItHasBeenOverForSoLong() throws Exception {
    execute(db, "SET TimeZone = 'UTC'");
    String before = rows(db, "SELECT current_date - 30").getFirst();
    execute(db, "ALTER TABLE fills SET (close_column = day, close_after = '30 days')");
    while (closedBefore().equals("|")) {
      Pause.millis(50);
    }

    assertThat(closedBefore())
        .isIn("day|" + before, "day|" + rows(db, "SELECT current_date - 30").getFirst());
    fails(CLOSED, "INSERT INTO fills VALUES ('b', DATE '" + before + "' - 1, 1)");
    execute(db, "INSERT INTO fills VALUES ('b', current_date - 29, 1)");
  }

  private static String closedBefore() throws SQLException {
    return rows(db, "SELECT closed_column, closed_before FROM sys.tables WHERE name = 'fills'")
        .getFirst();
  }

  private static long rawRows() throws SQLException {
    execute(db, "SET winnow.fresh = on");
    return number(db, "SELECT count(*) FROM raw.fills");
  }

  private static AbstractStringAssert<?> fails(String state, String sql) {
    return fails(state, () -> execute(db, sql));
  }

  private static AbstractStringAssert<?> fails(String state, ThrowingCallable action) {
    return assertThat(Refusal.refused(state, action));
  }
}
