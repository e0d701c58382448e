package winnow.lab.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;
import static winnow.lab.sql.Refusal.refused;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.lab.cluster.Pause;

/** Jobs and reports that go by {@code arrival_time}. */
class FollowingByTimeTest extends OnFollowedTable {
  private static final String FOLLOW_EACH =
      "SELECT job, id FROM t, seen WHERE arrival_time(t._seq) > at";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "t WHERE arrival_time(_seq) > #",
        "t WHERE NOT # >= arrival_time(_seq) AND id > 0",
        "t WHERE arrival_time(_seq) BETWEEN # + interval '1 millisecond' AND 'infinity'",
        "(SELECT id, arrival_time(_seq) AS at FROM t LIMIT 9) v WHERE at > #",
        "t WHERE arrival_time(_seq) > (SELECT max(at) FROM seen WHERE at = #)",
        "t, seen WHERE arrival_time(t._seq) > at AND at = #"
      })
  void aJobThatGoesByArrivalIsRefusedOnceItWouldMissRows(String rows) throws SQLException {
    String behind = lastArrival();
    execute(admin, "INSERT INTO t VALUES (3)");
    long floor = number(admin, "SELECT watermark()");
    String current = lastArrival();
    execute(admin, "INSERT INTO t VALUES (4); CREATE TABLE seen (at timestamptz PRIMARY KEY)");
    execute(admin, "INSERT INTO seen VALUES (%s), (%s)".formatted(behind, current));
    String query = "SELECT id FROM " + rows;
    assertThat(rows(job, query.replace("#", behind))).containsExactlyInAnyOrder("3", "4");

    execute(admin, "ALTER TABLE t EXPIRE BEFORE " + floor);

    refused("72000", job, query.replace("#", behind));
    assertThat(rows(job, query.replace("#", current))).containsExactly("4");
    assertThat(
            rows(
                job,
                "SELECT id FROM t WHERE arrival_time(_seq) BETWEEN '2000-01-01' AND 'infinity'"))
        .containsExactly("4");
  }

  @Test
  void aFilterOnArrivalExcusesNoExpiredPosition() throws SQLException {
    lastArrival();
    execute(admin, "INSERT INTO t VALUES (3)");
    String sought = lastArrival();
    execute(admin, "INSERT INTO t VALUES (4)");
    String query =
        "SELECT id FROM t WHERE _seq >= %d AND abs(extract(epoch FROM arrival_time(_seq) - %s)) < 0.1"
            .formatted(position, sought);
    assertThat(rows(job, query)).containsExactly("3");

    execute(admin, "ALTER TABLE t EXPIRE BEFORE " + number(admin, "SELECT watermark()"));

    refused("72000", job, query);
  }

  @Test
  void aJobThatGoesByArrivalSeesNoRowAgainAfterASwap() throws SQLException {
    String since = "SELECT id FROM t WHERE arrival_time(_seq) > ";
    String seen = lastArrival();
    execute(admin, "CREATE TABLE seen (PRIMARY KEY (job)) AS SELECT 1 AS job, " + seen + " AS at");
    assertThat(rows(job, since + seen)).isEmpty();
    execute(admin, COPY + SWAP);

    refused("22023", job, since + seen);
    refused("22023", job, since.replace(">", ">=") + seen + " AND arrival_time(_seq) < now()");
    refused("22023", job, since + "(SELECT max(at) FROM seen)");
    refused("22023", job, "SELECT id FROM t, seen WHERE job = 1 AND arrival_time(t._seq) > at");
    for (String start :
        List.of(
            "now() - interval '1 hour'",
            "now() - (now() - " + seen + ")",
            "current_date - 1",
            "'2020-01-01'",
            seen + " + interval '7 ms'")) {
      assertThat(report("22023", job, since + start)).as(start).hasSize(2);
    }
    String again = lastArrival();
    execute(admin, "INSERT INTO t VALUES (3)");
    assertThat(rows(job, since + again)).containsExactly("3");
    execute(
        admin, "CREATE VIEW v AS TABLE t; COMMIT; CREATE OR REPLACE VIEW v AS " + since + again);
    assertThat(rows(job, "TABLE v")).containsExactly("3");
  }

  @Test
  void norDoesOneThatHasTheClockForADefault() throws SQLException {
    String since = "SELECT id FROM t WHERE arrival_time(_seq) > ";
    String seen = swapAfterKeepingTheLastArrival();

    for (String kept :
        List.of(
            "coalesce((SELECT max(at) FROM seen), current_date)",
            "greatest(" + seen + ", now() - interval '1 day')",
            "CASE WHEN now() > '2020-01-01' THEN " + seen + " ELSE now() END")) {
      refused("22023", job, since + kept);
    }
    refused("22023", job, since + "(SELECT max(at) FROM seen WHERE at > current_date - 1)");
    String firstRun = "coalesce((SELECT at FROM seen WHERE job = 2), current_date - 1)";
    assertThat(report("22023", job, since + firstRun)).hasSize(2);
  }

  @Test
  void norOneThatJoinsItsPosition() throws SQLException {
    swapAfterKeepingTheLastArrival();
    execute(admin, "INSERT INTO seen VALUES (2, NULL), (3, '2200-01-01')");

    refused("22023", job, "SELECT id FROM t, seen WHERE arrival_time(t._seq) > at");
    execute(admin, "CREATE TABLE days (PRIMARY KEY (day)) AS SELECT date '2020-01-01' AS day");
    assertThat(report("22023", job, "SELECT id FROM t, days WHERE arrival_time(t._seq) > day"))
        .hasSize(2);
  }

  @Test
  void norOneThatReadsItsPositionThroughAView() throws SQLException {
    swapAfterKeepingTheLastArrival();
    execute(admin, "CREATE VIEW mine AS TABLE seen");
    String follow = "SELECT id FROM t, mine WHERE arrival_time(t._seq) > at";

    try (Connection member = memberWhoReads("t, mine")) {
      for (String pick : List.of(" AND job = 1", " AND job = 2", "")) {
        refused("22023", member, follow + pick);
      }
      String lastDay = "now() - job * interval '1 day' AND job = 1";
      assertThat(report("22023", member, follow.replace("> at", "> " + lastDay))).hasSize(2);
    }
  }

  @Test
  void aJobThatGoesByItsOwnClockSeesNoRowAgainAfterASwap() throws SQLException {
    String query = "SELECT id FROM t WHERE arrival_time(_seq) > interval '7 ms' + " + lastArrival();
    assertThat(rows(job, query)).isEmpty();
    execute(admin, COPY + SWAP);

    assertThat(refused("22023", job, query)).contains("start again from 0", "over the last hour");
  }

  @Test
  void aStaleTimeBesideAnEarlierDefaultIsRefused() throws SQLException {
    swapAfterKeepingTheLastArrival();
    execute(
        admin,
        "INSERT INTO seen VALUES (2, '2020-01-01'), (3, 'epoch'), (4, '2021-01-01 00:00:00.123456')");

    refused("22023", job, FOLLOW_EACH);
    String day = "date '2100-01-01'";
    refused(
        "22023",
        job,
        "SELECT id FROM t, seen WHERE %s - arrival_time(t._seq) < %<s - at".formatted(day));
    assertThat(report("22023", job, FOLLOW_EACH + " AND job > 1")).hasSize(6);
  }

  @Test
  void soIsOneBesideATimeThatLooksLikeAReports() throws SQLException {
    swapAfterKeepingTheLastArrival();
    execute(admin, "INSERT INTO seen VALUES (2, '2020-01-01 00:00:00.123')");

    refused("22023", job, FOLLOW_EACH);
  }

  @Test
  void aBoundThatComesRoundAgainPassesForNoUpperOne() throws SQLException {
    // It rises in this century, but is lower in 2255 than in 1970.
    String value = "to_char(arrival_time(_seq), 'YY-MM-DD HH24:MI:SS.MS')";
    String seen = rows(job, "SELECT max(" + value + ") FROM t").getFirst();
    Pause.millis(600);
    execute(admin, "INSERT INTO t VALUES (3)");
    String follow = "SELECT id FROM t WHERE %s > '%s'".formatted(value, seen);
    assertThat(rows(job, follow)).containsExactly("3");

    execute(admin, "ALTER TABLE t EXPIRE BEFORE " + number(admin, "SELECT watermark()"));
    refused("72000", job, follow);
  }

  @Test
  void aReportMayStartAtAFixedTimeAtWhichARowArrived() throws SQLException {
    String report =
        "SELECT id FROM t WHERE arrival_time(_seq) >= " + swapAfterKeepingTheLastArrival();

    assertThat(report("22023", admin, report)).hasSize(2);
  }
}
