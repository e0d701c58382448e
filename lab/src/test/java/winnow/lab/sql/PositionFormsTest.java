package winnow.lab.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;
import static winnow.lab.sql.Refusal.refused;

import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever could be a position is checked, or refused until a plain bound stands beside it. */
class PositionFormsTest extends OnFollowedTable {
  @Test
  void aJobIsRefusedInAnyFormUntilAPlainBoundStandsBesideIt() throws SQLException {
    execute(admin, "CREATE TABLE marks (part int PRIMARY KEY, pos bigint, at timestamptz)");
    execute(
        admin,
        "INSERT INTO marks VALUES (0, %d, %s), (1, %1$d, %2$s)".formatted(position, lastArrival()));
    execute(admin, "CREATE TABLE done (PRIMARY KEY (seq)) AS SELECT _seq AS seq FROM t");
    String last = "(SELECT max(at) FROM marks)";
    List<String> jobs =
        Stream.of(
                "WHERE NOT EXISTS (SELECT FROM marks WHERE t._seq < pos)",
                "WHERE NOT EXISTS (SELECT FROM marks WHERE at >= arrival_time(t._seq))",
                "WHERE NOT EXISTS (SELECT FROM marks WHERE part = id % 2 AND t._seq < pos)",
                "WHERE NOT EXISTS (SELECT FROM marks WHERE t._seq < pos LIMIT 1)",
                "WHERE (NOT EXISTS (SELECT FROM marks WHERE t._seq < pos) OR id = 99)",
                "WHERE EXISTS (SELECT FROM marks WHERE t._seq < pos) IS FALSE",
                "LEFT JOIN marks ON t._seq < pos WHERE pos IS NULL",
                "LEFT JOIN done ON t._seq = seq WHERE seq IS NULL",
                "WHERE _seq NOT IN (SELECT seq FROM done)",
                "WHERE _seq NOT IN (0, 1)",
                "WHERE _seq >= (SELECT pos FROM marks WHERE part = id % 2)",
                "WHERE _seq > (SELECT _seq FROM t WHERE id * 2 = 4)",
                "WHERE _seq > coalesce((SELECT _seq FROM t WHERE id = 2), -1)",
                "WHERE sign(_seq - 1.5) = 1",
                "WHERE now() - arrival_time(_seq) < now() - " + last,
                "WHERE extract(epoch FROM arrival_time(_seq)) > extract(epoch FROM " + last + ")",
                "WHERE arrival_time(_seq)::timestamptz(3) > " + last,
                "WHERE date_trunc('milliseconds', arrival_time(_seq)) > " + last)
            .map(rest -> "SELECT id FROM t " + rest)
            .toList();
    execute(admin, "INSERT INTO t VALUES (3)");
    for (String follow : jobs) {
      assertThat(rows(job, follow)).as(follow).containsExactly("3");
    }

    execute(admin, COPY + SWAP);
    long current = number(admin, "SELECT watermark()");
    execute(admin, "INSERT INTO t VALUES (4)");
    for (String follow : jobs) {
      assertThat(refused("22023", job, follow)).as(follow).contains("AND _seq >= ");
      refused("22023", job, follow + " AND t._seq >= " + position);
      assertThat(rows(job, follow + " AND t._seq >= " + current)).as(follow).containsExactly("4");
    }

    expireAll();
    for (String follow : jobs) {
      refused("72000", job, follow);
      refused("72000", job, follow + " AND t._seq >= " + current);
    }
  }

  @Test
  void rowsThatAreCountedOrSubtractedGiveAPositionToo() throws SQLException {
    execute(admin, "INSERT INTO t VALUES (3)");
    expireAll();
    execute(admin, "INSERT INTO t VALUES (4)");

    for (String follow :
        List.of(
            "SELECT id FROM t ORDER BY _seq OFFSET 2",
            "SELECT id FROM (SELECT id, row_number() OVER (ORDER BY _seq) AS n FROM t) x WHERE n > 2",
            "SELECT id FROM t EXCEPT SELECT id FROM t WHERE _seq < 2",
            "SELECT id FROM t WHERE id NOT IN (SELECT id FROM t WHERE _seq < 2)",
            "SELECT id, _seq >= 2 FROM t",
            "SELECT id FROM t WHERE _seq >= (SELECT min(_seq) FROM t WHERE id >= 3)")) {
      refused("72000", job, follow);
    }
    assertThat(rows(job, "SELECT id FROM t WHERE _seq < 2")).isEmpty();
  }

  @Test
  void showingSortingAndLookingUpNumbersFollowsNothing() throws SQLException {
    execute(admin, COPY + SWAP);
    expireAll();
    execute(admin, "INSERT INTO t VALUES (3); COMMIT; INSERT INTO t VALUES (3)");
    String resends = "SELECT w.id FROM excluded.t e JOIN t w ON w._seq = e._winner_seq";

    for (String read :
        List.of(
            resends,
            resends + " WHERE w._seq < e._seq AND arrival_time(e._seq) >= arrival_time(w._seq)",
            "SELECT e.id FROM excluded.t e LEFT JOIN t w ON w._seq = e._winner_seq WHERE w._seq IS NOT NULL",
            "SELECT id FROM excluded.t WHERE _winner_seq >= 1",
            "SELECT id FROM excluded.t WHERE arrival_time(_seq) - arrival_time(_winner_seq) < interval '1 day'",
            "SELECT id FROM raw.t WHERE _seq = " + number(admin, "SELECT _seq FROM t"),
            "SELECT id FROM raw.t WHERE _seq IN (SELECT max(_seq) FROM raw.t GROUP BY id)",
            "SELECT id FROM raw.t ORDER BY _seq DESC LIMIT 1 OFFSET 1",
            "SELECT DISTINCT ON (id) id FROM raw.t ORDER BY id, _seq",
            "SELECT id FROM (SELECT id, row_number() OVER (PARTITION BY id ORDER BY _seq) AS n FROM raw.t) x WHERE n = 1",
            "SELECT min(id) FROM t GROUP BY _seq / 1000, date_trunc('day', arrival_time(_seq))")) {
      assertThat(rows(job, read)).as(read).containsExactly("3");
    }
  }

  private void mark() throws SQLException {
    execute(
        admin,
        "INSERT INTO marks SELECT g, watermark(), "
            + lastArrival()
            + " FROM generate_series(0, 1) g");
  }

  @Test
  void aReportWithNotExistsSaysThatItStartsFromZero() throws SQLException {
    execute(
        admin,
        "CREATE TABLE marks (part int, pos bigint, at timestamptz, PRIMARY KEY (part, pos))");
    mark();
    execute(admin, COPY + SWAP + "; CREATE TABLE later (pos bigint PRIMARY KEY)");
    execute(admin, "INSERT INTO later VALUES (1000000)");
    String report = "SELECT id FROM t WHERE NOT EXISTS (SELECT FROM %s)";

    for (String others :
        List.of(
            "marks WHERE t._seq BETWEEN pos - 1 AND pos",
            "marks WHERE part = id AND at >= arrival_time(t._seq)",
            "t newer WHERE newer.id % 2 = t.id % 2 AND newer._seq > t._seq",
            "marks WHERE (part = 7) > (t._seq > 0)",
            "later WHERE t._seq >= pos")) {
      assertThat(report("22023", job, report.formatted(others))).as(others).hasSize(2);
    }
    assertThat(report("22023", job, report.formatted("marks WHERE t._seq >= pos"))).isEmpty();
    refused("22023", job, report.formatted("later WHERE t._seq >= pos") + " AND _seq >= 1");
  }

  @Test
  void aReportOfUnbookedRowsOutlivesAnExpiry() throws SQLException {
    execute(admin, "INSERT INTO t VALUES (3), (4)");
    execute(admin, "CREATE TABLE booked (PRIMARY KEY (id)) AS SELECT id, _seq AS seq FROM t");
    long floor = number(admin, "SELECT watermark()");
    execute(admin, "INSERT INTO t VALUES (5)");
    execute(admin, "ALTER TABLE t EXPIRE BEFORE " + floor);

    String booking = "SELECT FROM booked b WHERE b.id = t.id AND b.seq >= t._seq";
    assertThat(report("72000", job, "SELECT id FROM t WHERE NOT EXISTS (" + booking + ")"))
        .containsExactly("5");
  }

  @Test
  void aPositionThatIsComputedFromThePresentTableIsNotStale() throws SQLException {
    swapAfterKeepingTheLastArrival();
    String where = "SELECT id FROM t WHERE ";

    for (String report :
        List.of(
            "_seq > (SELECT max(_seq) - 2 FROM t)",
            "_seq > (SELECT max(_seq - 2) FROM t)",
            "_seq >= (SELECT min(_seq) FROM (SELECT _seq FROM t ORDER BY _seq DESC LIMIT 2) last)",
            "_seq > (SELECT max(_seq) FROM raw.t) - 2",
            "_seq BETWEEN (SELECT min(_seq) FROM t) AND (SELECT max(_seq) FROM t)",
            "_seq >= (SELECT _seq FROM t ORDER BY _seq DESC LIMIT 1 OFFSET 1)",
            "arrival_time(_seq) >= (SELECT max(arrival_time(_seq)) FROM t)")) {
      assertThat(rows(job, where + report)).as(report).hasSize(2);
      refused("22023", job, where + report + " AND _seq >= " + position);
    }
    for (String kept :
        List.of(
            "least(#, (SELECT max(_seq) FROM t))",
            "(SELECT greatest(#, min(_seq)) FROM t)",
            "(SELECT _seq FROM t WHERE id = 2)",
            "(SELECT max(id) FROM t)",
            "(SELECT max(_seq) FROM seen)")) {
      refused("22023", job, where + "_seq >= " + kept.replace("#", Long.toString(position)));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "_seq >= (SELECT min(_seq) FROM t) + 2",
        "_seq - 2 >= (SELECT min(_seq) FROM t)",
        "_seq >= (SELECT _seq FROM t WHERE id = 1) + 2",
        "_seq >= (SELECT min(_seq + 2) FROM raw.t)",
        "_seq >= (SELECT max(m) FROM (SELECT min(_seq + 2) AS m FROM t) first)",
        "_seq >= (SELECT 2 - max(0 - _seq) FROM t)",
        "_seq >= (SELECT 2 - max(-_seq) FROM t)",
        "_seq >= (SELECT _seq FROM t ORDER BY _seq LIMIT 1) + 2",
        "_seq >= (SELECT max(_seq) + 1 FROM (SELECT _seq FROM t ORDER BY _seq LIMIT 2) seen)"
      })
  void aDistanceFromTheFirstRowIsAJobsPosition(String bound) throws SQLException {
    String follow = "SELECT id FROM t WHERE " + bound;
    execute(admin, "INSERT INTO t VALUES (3), (4), (5)");
    assertThat(rows(job, follow)).containsExactlyInAnyOrder("3", "4", "5");

    execute(admin, COPY + SWAP);
    execute(admin, "INSERT INTO t VALUES (6)");
    refused("22023", job, follow);

    execute(admin, "CREATE TABLE u (id int PRIMARY KEY); INSERT INTO u VALUES (1), (2)");
    long floor = number(admin, "SELECT watermark()");
    execute(admin, "INSERT INTO u VALUES (3), (4), (5)");
    execute(admin, "ALTER TABLE u EXPIRE BEFORE " + floor);
    refused("72000", job, follow.replaceAll("\\bt\\b", "u"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"excluded.t", "keys.t"})
  void aJobThatFollowsLosersOrKeysIsToldOfASwap(String source) throws SQLException {
    execute(admin, "INSERT INTO t VALUES (1)");
    String follow = "SELECT id FROM " + source + " WHERE _seq >= ";
    long seen = number(admin, "SELECT watermark()");
    assertThat(rows(job, follow + seen)).isEmpty();

    execute(admin, COPY.replace("TABLE t;", "SELECT id FROM raw.t ORDER BY _seq;") + SWAP);

    refused("22023", job, follow + seen);
    assertThat(rows(job, follow + 0)).contains("1");
    assertThat(rows(job, follow + number(admin, "SELECT watermark()"))).isEmpty();
  }

  @Test
  void aJobThatFollowsKeysIsRefusedOnlyOnceSomeMayBeForgotten() throws SQLException {
    execute(admin, "INSERT INTO t VALUES (3)");
    String follow = "SELECT id FROM keys.t WHERE _seq >= " + position;
    expireAll();
    assertThat(rows(job, follow)).containsExactly("3");

    execute(admin, "ALTER TABLE t CLOSE id BEFORE 10");
    refused("72000", job, follow);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "_seq >= (SELECT _seq FROM t WHERE id = 3) + 1",
        "_seq > coalesce((SELECT _seq FROM t WHERE id = 3), -1)",
        "_seq > (SELECT max(_seq) - 1 FROM t WHERE id > 0)"
      })
  void aJobMayCountFromARowThatCameAfterTheSwap(String bound) throws SQLException {
    execute(admin, COPY + SWAP);
    execute(admin, "INSERT INTO t VALUES (3), (4)");

    assertThat(rows(job, "SELECT id FROM t WHERE " + bound)).containsExactly("4");
  }

  @Test
  void anExpiryOfNoRowsRefusesNoReport() throws SQLException {
    execute(admin, "CREATE TABLE young (id int PRIMARY KEY)");
    execute(admin, "INSERT INTO young VALUES (1)");

    execute(admin, "ALTER TABLE young EXPIRE BEFORE " + position);

    String report = "SELECT id FROM young WHERE _seq / 1000 = 0";
    String late = "SELECT id FROM young WHERE arrival_time(_seq) > now() - id * interval '1 day'";
    assertThat(rows(job, report)).containsExactly("1");
    assertThat(rows(job, late)).containsExactly("1");
    refused("72000", job, "SELECT id FROM young WHERE _seq >= 1");

    execute(admin, "ALTER TABLE young EXPIRE BEFORE " + number(admin, "SELECT watermark()"));
    refused("72000", job, report);
  }

  @Test
  void aViewsReaderGetsAHintThatItCanFollow() throws SQLException {
    execute(admin, "CREATE VIEW early AS SELECT id FROM t WHERE _seq / 1000 = 0");
    expireAll();
    execute(admin, "INSERT INTO t VALUES (3)");

    assertThat(refused("72000", job, "TABLE early")).contains("SET winnow.check_positions = off");

    execute(job, "SET winnow.check_positions = off");
    assertThat(rows(job, "TABLE early")).containsExactly("3");
  }

  @Test
  void aSubqueryOfReturningIsCheckedToo() throws SQLException {
    execute(admin, COPY + SWAP);
    String insert = "INSERT INTO t VALUES (%d) RETURNING (SELECT count(*) FROM t WHERE _seq >= %d)";
    long current = number(admin, "SELECT watermark()");

    assertThat(rows(job, insert.formatted(3, current))).containsExactly("1");
    assertThatThrownBy(() -> rows(job, insert.formatted(4, position)))
        .hasMessageContaining("took the place of another");
  }

  @Test
  void aReportMayStartAtTheFirstRowThatPassesAFilter() throws SQLException {
    execute(admin, COPY + SWAP);
    String report = "SELECT id FROM t WHERE _seq >= (SELECT min(_seq) FROM t WHERE id >= 1)";

    assertThat(report("22023", admin, report)).hasSize(2);
  }
}
