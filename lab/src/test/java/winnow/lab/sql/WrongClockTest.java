package winnow.lab.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.cluster.ledger.CatalogCommand;
import winnow.lab.cluster.Pause;
import winnow.node.EmbeddedNode;

/** Retention and close_after go by the time that has passed, whatever the clocks say. */
@Timeout(60)
class WrongClockTest {
  private static final Duration YEAR = Duration.ofDays(365);
  private static final long SEVERAL_LOOKS_MILLIS = 3_000;
  private static final String ALARMS =
      "SELECT count(*) FROM sys.coverage WHERE alarms LIKE '%CONFIRM TIME%'";

  @TempDir Path dir;
  private volatile Duration ahead = Duration.ZERO;
  private EmbeddedNode node;
  private Connection db;

  @AfterEach
  void stop() throws SQLException {
    db.close();
    node.close();
  }

  @Test
  void aJumpAheadRaisesAnAlarmAndNeitherExpiresNorCloses() throws Exception {
    startAndFill();
    ahead = YEAR;
    assertNothingFollows();
    ahead = Duration.ZERO;
    await(ALARMS, 0);
    execute(db, "INSERT INTO fills VALUES (current_date, 2)");
    execute(db, "ALTER TABLE fills SET (retention = '1 second')");
    await("SELECT count(*) FROM fills WHERE id = 1", 0);
  }

  @Test
  void theTimeInWhichAClusterWasStoppedCountsOnceAnAdminConfirmsIt() throws Exception {
    startAndFill();
    stop();
    ahead = Duration.ofDays(30);
    start();
    assertNothingFollows();
    execute(db, "ALTER CLUSTER CONFIRM TIME");
    await("SELECT count(*) FROM fills", 0);
    await(ALARMS, 0);
    assertThatThrownBy(() -> execute(db, "INSERT INTO fills VALUES (current_date - 9, 2)"))
        .hasMessageContaining("closed before");
  }

  @Test
  void rowsThatArrivedUnderASlowClockKeepTheirAgeWhenItIsPutRight() throws Exception {
    ahead = YEAR.negated();
    startAndFill();
    ahead = Duration.ZERO;
    assertNothingFollows();
    execute(db, "ALTER CLUSTER CONFIRM TIME");
    await(ALARMS, 0);
    Pause.millis(SEVERAL_LOOKS_MILLIS);
    assertThat(number(db, "SELECT count(*) FROM fills")).isOne();
  }

  @Test
  void rowsHaveTheirArrivalTimesAgainOnceTheClockIsPutRight() throws Exception {
    startAndFill();
    ahead = YEAR;
    while (node.ledger().state().timeline().clockMillis()
        < System.currentTimeMillis() + YEAR.toMillis() / 2) {
      execute(db, "INSERT INTO fills SELECT * FROM fills");
      Pause.millis(100);
    }
    ahead = Duration.ZERO;
    Pause.millis(SEVERAL_LOOKS_MILLIS);
    execute(db, "INSERT INTO fills VALUES (current_date, 2)");
    long timed =
        number(
            db,
            "SELECT count(*) FROM fills WHERE id = 2 AND arrival_time(_seq) < current_date + 2");
    assertThat(timed).as("rows with a time").isOne();
    String latest = "SELECT \"latest arrival\"(max(_seq))::date - current_date FROM fills";
    assertThat(number(db, latest)).as("what the checks of positions go by").isGreaterThan(360);
    String since = "SELECT count(*) FROM fills WHERE id = 2 AND arrival_time(_seq) > now() %s";
    assertThat(number(db, since.formatted("- interval '1 hour'"))).isOne();
    assertThatThrownBy(() -> number(db, since.formatted("+ interval '200 days'")))
        .as("a job that had followed the clock while it was ahead")
        .hasMessageContaining("show twice");
    assertThat(number(db, since.formatted("+ interval '200 days' AND _seq >= 0"))).isZero();

    // Their times make no row older: the clock is now behind its last stamp, and then 10 days
    // ahead.
    ahead = Duration.ofDays(10);
    Pause.millis(SEVERAL_LOOKS_MILLIS);
    execute(db, "INSERT INTO fills SELECT * FROM fills");
    Pause.millis(SEVERAL_LOOKS_MILLIS);
    assertThat(number(db, "SELECT count(*) FROM fills")).isEqualTo(2);
  }

  @Test
  void rowsOfAReleaseThatDidNotCountTheTimeKeepTheirAge() throws Exception {
    ahead = Duration.ofDays(-30);
    startAndFill();
    ahead = Duration.ZERO;
    assertNothingFollows();
    execute(db, "INSERT INTO fills VALUES (current_date, 2)");
    await("SELECT count(*) FROM fills", 2);
    node.ledger().propose(new CatalogCommand.SetProperty("times/counted", null)).get();
    stop();

    ahead = Duration.ofMinutes(1);
    start();
    await("SELECT sum(id) FROM fills", 2);
  }

  private void assertNothingFollows() throws SQLException {
    Pause.millis(SEVERAL_LOOKS_MILLIS);
    assertThat(number(db, "SELECT count(*) FROM fills")).isOne();
    execute(db, "INSERT INTO fills SELECT * FROM fills");
    await(ALARMS, 1);
  }

  private void start() throws Exception {
    node = EmbeddedNode.startWithClock(dir, () -> System.currentTimeMillis() + ahead.toMillis());
    db = node.connect(0);
  }

  private void startAndFill() throws Exception {
    start();
    execute(
        db,
        """
        CREATE TABLE fills (day date, id int, PRIMARY KEY (day, id))
        WITH (retention = '7 days', close_column = day, close_after = '7 days')""");
    execute(db, "INSERT INTO fills VALUES (current_date, 1)");
    await("SELECT count(*) FROM fills", 1);
    await("SELECT count(*) FROM sys.tables WHERE closed_column = 'day'", 1);
  }

  private void await(String query, long expected) throws SQLException {
    for (int tries = 0; number(db, query) != expected; tries++) {
      assertThat(tries).as(query).isLessThan(300);
      Pause.millis(100);
    }
  }
}
