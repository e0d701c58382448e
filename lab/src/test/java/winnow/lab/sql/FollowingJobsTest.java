package winnow.lab.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;
import static winnow.lab.sql.Refusal.refused;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.KnownBug;
import winnow.lab.cluster.Pause;
import winnow.node.EmbeddedNode;

/** A job that follows a table sees each winner once, or gets an error. */
@Timeout(120)
class FollowingJobsTest {
  private static final String COPY = "CREATE TABLE next (PRIMARY KEY (id)) AS TABLE t; ";
  private static final String SWAP = "DROP TABLE t; ALTER TABLE next RENAME TO t";

  private static final String FOLLOW_EACH =
      "SELECT job, id FROM t, seen WHERE arrival_time(t._seq) > at";

  @TempDir Path folder;
  private EmbeddedNode node;
  private Connection admin;
  private Connection job;
  private long position;

  @BeforeEach
  void start() throws IOException, SQLException {
    node = EmbeddedNode.start(folder);
    admin = node.connect(0);
    job = node.connect(0);
    execute(job, "SET winnow.fresh = on");
    execute(admin, "CREATE TABLE t (id int PRIMARY KEY)");
    execute(admin, "INSERT INTO t VALUES (1), (2)");
    position = number(job, "SELECT watermark()");
  }

  @AfterEach
  void stop() throws SQLException {
    job.close();
    admin.close();
    node.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        COPY + SWAP,
        COPY + "COMMIT; " + SWAP,
        COPY
            + SWAP
            + "; COMMIT; ALTER TABLE t RENAME TO aside; COMMIT; ALTER TABLE aside RENAME TO t",
        COPY + "DROP TABLE t; COMMIT; ALTER TABLE next RENAME TO t",
        COPY + "ALTER TABLE t RENAME TO old; ALTER TABLE next RENAME TO t",
        "DROP TABLE t; COMMIT; CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2)"
      })
  void aPositionOfAnEarlierTableIsRefused(String replacement) throws SQLException {
    execute(admin, replacement);

    refused("22023", job, "SELECT id FROM t WHERE _seq >= " + position);
    refused("22023", job, "SELECT id FROM raw.t WHERE _seq >= " + position);
    assertThat(rows(job, "SELECT id FROM t WHERE _seq >= 0")).hasSize(2);
    assertThat(rows(job, "SELECT id FROM t WHERE _seq >= watermark()")).isEmpty();
    execute(job, "SET winnow.check_positions = off");
    assertThat(rows(job, "SELECT id FROM t WHERE _seq >= " + position)).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"CREATE OR REPLACE VIEW v", "DROP VIEW v; CREATE VIEW v"})
  void soIsOneFromBeforeAViewGotAnotherQuery(String replacement) throws SQLException {
    execute(admin, "CREATE VIEW v AS SELECT id, _seq AS seq FROM t");
    assertThat(rows(job, "SELECT id FROM v WHERE seq >= 1")).containsExactly("2");

    execute(admin, COPY + replacement + " AS SELECT id, _seq AS seq FROM next");

    refused("22023", job, "SELECT id FROM v WHERE seq >= " + position);
    assertThat(rows(job, "SELECT id FROM v WHERE seq >= watermark()")).isEmpty();
  }

  @Test
  void soIsOneThatAReplacedViewLooksUpItself() throws SQLException {
    String view =
        "CREATE OR REPLACE VIEW v AS SELECT id FROM %s WHERE _seq >= (SELECT max(pos) FROM marks)";
    execute(admin, "CREATE TABLE marks (pos bigint PRIMARY KEY); INSERT INTO marks VALUES (1)");
    execute(admin, view.formatted("t"));
    assertThat(rows(admin, "TABLE v")).containsExactly("2");

    execute(admin, COPY + view.formatted("next"));
    refused("22023", admin, "TABLE v");
  }

  @Test
  void aViewThatShowsNoRowNumbersVoidsNoPosition() throws SQLException {
    execute(
        admin, "CREATE VIEW v AS SELECT id FROM t; CREATE VIEW a AS SELECT max(id) AS n FROM t");
    execute(admin, "CREATE OR REPLACE VIEW v AS SELECT id FROM t WHERE _seq >= 1");
    execute(admin, "CREATE OR REPLACE VIEW a AS SELECT min(id) AS n FROM t");

    assertThat(rows(admin, "TABLE v")).containsExactly("2");
    assertThat(rows(admin, "SELECT id + n FROM t, a WHERE t._seq >= 1")).containsExactly("3");
  }

  @Test
  void norDoesAViewVoidABoundOfItsOwn() throws SQLException {
    execute(admin, "CREATE VIEW v AS SELECT id, _seq AS seq FROM t");
    execute(admin, "CREATE OR REPLACE VIEW v AS SELECT id, _seq AS seq FROM t WHERE _seq >= 1");

    assertThat(rows(admin, "SELECT id FROM v")).containsExactly("2");
    assertThat(rows(admin, "SELECT id FROM v WHERE seq >= 0")).containsExactly("2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"_seq >= 1 OR id = 7", "_seq NOT BETWEEN 0 AND 0", "_seq >= 2 - 1", "_seq >= 0.5"})
  void norOneInAnotherForm(String bound) throws SQLException {
    String view = "CREATE OR REPLACE VIEW v AS SELECT count(*) FILTER (WHERE %s), max(_seq) FROM t";
    execute(admin, view.formatted("true"));
    execute(admin, view.formatted(bound));

    assertThat(rows(admin, "TABLE v")).containsExactly("1|1");
  }

  @Test
  void aPositionThatIsAnExpiredRowOfAnotherTableIsRefused() throws SQLException {
    execute(admin, "CREATE TABLE closes (day int PRIMARY KEY); INSERT INTO closes VALUES (1)");
    execute(admin, "INSERT INTO t VALUES (3)");
    execute(
        admin,
        "CREATE VIEW v AS SELECT id FROM t WHERE _seq >= (SELECT _seq FROM closes WHERE day = 1)");
    String join = " AS SELECT day, id FROM t, closes c WHERE t._seq > c._seq";
    execute(admin, "CREATE VIEW any_day" + join + "; CREATE VIEW joined" + join + " AND day = 1");
    execute(admin, "CREATE VIEW unclosed" + join + " AND day = 2");
    try (Connection member = memberWhoReads("v, any_day, joined, unclosed")) {
      assertThat(rows(member, "TABLE v")).containsExactly("3");
      execute(admin, "ALTER TABLE closes EXPIRE BEFORE " + number(admin, "SELECT watermark()"));

      refused("72000", job, "TABLE v");
      String closed = "(SELECT arrival_time(_seq) FROM closes WHERE day = 1)";
      refused("72000", job, "SELECT id FROM t WHERE arrival_time(_seq) >= " + closed);
      refused("72000", member, "TABLE v");
      refused("72000", member, "SELECT day, count(*) FROM joined WHERE id > 0 GROUP BY 1");
      assertThat(rows(member, "TABLE unclosed")).isEmpty();
      refused("72000", member, "SELECT id FROM any_day WHERE day = 1");
      refused("72000", member, "SELECT id FROM any_day WHERE day = 2");
    }
  }

  @Test
  void aRefusalDoesNotDependOnRowsThatAViewHides() throws SQLException {
    String view =
        "CREATE OR REPLACE VIEW v AS SELECT id, _seq AS seq, (SELECT min(id) FROM t) AS total FROM t WHERE ";
    execute(admin, view + "true");
    execute(admin, view + "_seq >= 1");
    execute(admin, view.replace(" v ", " w ") + "true");
    execute(admin, view.replace(" v ", " w ") + "id < 0");
    try (Connection member = memberWhoReads("v, w")) {
      for (int id : new int[] {1, 7}) {
        String query =
            "SELECT id FROM v WHERE seq >= (SELECT count(*) FROM v WHERE id = " + id + ")";
        assertThat(rows(member, query)).containsExactly("2");
      }
      refused("22023", member, "SELECT id FROM w WHERE seq >= total::numeric(2, 1)");
      refused("22023", member, "SELECT id FROM w WHERE seq >= total::numeric(2, 2)");
    }
  }

  @Test
  void aGrantedViewOutlivesTheExpiryOfOtherMarkers() throws SQLException {
    execute(admin, "CREATE TABLE closes (day int PRIMARY KEY); INSERT INTO closes VALUES (1)");
    execute(admin, "ALTER TABLE closes EXPIRE BEFORE " + number(admin, "SELECT watermark()"));
    execute(admin, "INSERT INTO closes VALUES (2); COMMIT; INSERT INTO t VALUES (3)");
    execute(admin, "CREATE VIEW v AS SELECT id FROM t, closes c WHERE day = 2 AND t._seq > c._seq");
    try (Connection member = memberWhoReads("v")) {
      assertThat(rows(member, "TABLE v")).containsExactly("3");
    }
  }

  @Test
  void aReplacedViewMaySeekItsPositionByAConstantBound() throws SQLException {
    execute(admin, "CREATE TABLE marks (pos int PRIMARY KEY); INSERT INTO marks VALUES (1), (0)");
    execute(admin, "CREATE VIEW v AS SELECT id FROM t");
    long last = number(admin, "SELECT max(_seq) FROM marks");
    execute(
        admin,
        "CREATE OR REPLACE VIEW v AS SELECT id FROM t WHERE _seq >= (SELECT pos FROM marks WHERE _seq >= "
            + last
            + ")");

    assertThat(rows(admin, "TABLE v")).hasSize(2);
  }

  @Test
  void aCaseInAReplacedViewHidesNoStalePosition() throws SQLException {
    String view = "CREATE OR REPLACE VIEW v AS SELECT CASE WHEN %s THEN _seq END AS seq FROM t";
    execute(admin, view.formatted("true"));
    for (String condition : List.of("_seq >= 1", "id > 0")) {
      execute(admin, view.formatted(condition));
      refused("22023", job, "SELECT * FROM v WHERE seq >= 1");
      assertThat(rows(job, "SELECT max(seq) FROM v WHERE seq >= 0")).containsExactly("1");
    }
    String sought = " WHERE _seq >= (SELECT max(CASE WHEN _seq < 2 THEN _seq END) FROM t)";
    execute(admin, view.formatted("true") + sought);
    refused("22023", job, "TABLE v");
  }

  @Test
  void aReaderCannotTellWhetherAHiddenTotalWouldBeAVoidPosition() throws SQLException {
    execute(admin, COPY + SWAP);
    String view =
        "CREATE VIEW %s AS SELECT _seq AS seq, (SELECT min(id * %d) FROM t) AS total FROM t WHERE id < 0;";
    execute(admin, view.formatted("low", 1) + view.formatted("high", 1000));
    try (Connection member = memberWhoReads("low, high")) {
      for (String name : List.of("low", "high")) {
        refused("22023", member, "SELECT seq FROM " + name + " WHERE seq >= total");
        refused("22023", member, "SELECT count(*) FILTER (WHERE seq >= total) FROM " + name);
        assertThat(rows(member, "SELECT total FROM " + name + " WHERE seq >= 0")).isEmpty();
      }
    }
  }

  private Connection memberWhoReads(String views) throws SQLException {
    execute(admin, "CREATE ROLE member; GRANT SELECT ON " + views + " TO member");
    Connection member = DriverManager.getConnection(job.getMetaData().getURL(), "member", "");
    execute(member, "SET winnow.fresh = on");
    return member;
  }

  @Test
  void aViewsOwnBoundExcusesNoPositionFromOutsideIt() throws SQLException {
    String view = "CREATE OR REPLACE VIEW v AS SELECT id, _seq AS seq FROM %s WHERE _seq >= 1";
    execute(admin, view.formatted("t") + "; CREATE VIEW w AS SELECT * FROM v WHERE seq >= 1");
    execute(admin, COPY + view.formatted("next"));

    refused("22023", job, "SELECT id FROM v WHERE seq >= 1");
    refused("22023", job, "SELECT id FROM v WHERE seq >= " + position);
    refused("22023", job, "TABLE w");
    assertThat(rows(job, "TABLE v")).hasSize(2);
  }

  @Test
  void aNameThatNeverMeantAnotherTableVoidsNoPosition() throws SQLException {
    execute(admin, COPY + "ALTER TABLE t RENAME TO u; COMMIT; INSERT INTO u VALUES (3)");
    assertThat(rows(job, "SELECT id FROM u WHERE _seq >= " + position)).containsExactly("3");
    assertThat(rows(job, "SELECT id FROM next WHERE _seq > " + position)).hasSize(1);
    execute(admin, "ALTER TABLE u RENAME TO t");
    assertThat(rows(job, "SELECT id FROM t WHERE _seq >= " + position)).containsExactly("3");
  }

  @Test
  void aBlockThatHasListedATableDoesNotReadItsReplacement() throws SQLException {
    execute(job, "BEGIN");
    assertThat(number(job, "SELECT named_since FROM sys.tables")).isZero();
    execute(admin, COPY + SWAP);

    assertThat(number(job, "SELECT watermark()")).isEqualTo(position);
    refused("40001", job, "SELECT id FROM t WHERE _seq >= " + position);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "t WHERE arrival_time(_seq) > #",
        "t WHERE NOT # >= arrival_time(_seq) AND id > 0",
        "t WHERE now() - arrival_time(_seq) < now() - #",
        "t WHERE extract(epoch FROM arrival_time(_seq)) > extract(epoch FROM #)",
        "t WHERE arrival_time(_seq) BETWEEN # + interval '1 millisecond' AND 'infinity'",
        "(SELECT id, arrival_time(_seq) AS at FROM t LIMIT 9) v WHERE at::timestamp > #",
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
    for (String report :
        List.of(
            "now() - interval '1 hour'",
            "now() - (now() - " + seen + ")",
            "current_date - 1",
            "'2020-01-01'",
            seen + " + interval '7 ms'")) {
      assertThat(rows(job, since + report)).as(report).hasSize(2);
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
    assertThat(rows(job, since + firstRun)).hasSize(2);
  }

  @Test
  void norOneThatRoundsToMilliseconds() throws SQLException {
    String seen = swapAfterKeepingTheLastArrival();

    for (String form :
        List.of(
            "(extract(epoch FROM %s) * 1000)::bigint",
            "(%s)::timestamptz(3)", "date_trunc('milliseconds', %s)")) {
      for (String operator : List.of(" > ", " >= ")) {
        String since = "SELECT id FROM t WHERE " + form.formatted("arrival_time(_seq)") + operator;
        refused("22023", job, since + form.formatted(seen));
        assertThat(rows(job, since + form.formatted(seen + " + interval '7 ms'"))).hasSize(2);
      }
    }
  }

  @Test
  void norOneThatJoinsItsPosition() throws SQLException {
    swapAfterKeepingTheLastArrival();
    execute(admin, "INSERT INTO seen VALUES (2, NULL), (3, '2200-01-01')");

    refused("22023", job, "SELECT id FROM t, seen WHERE arrival_time(t._seq) > at");
    execute(admin, "CREATE TABLE days (PRIMARY KEY (day)) AS SELECT date '2020-01-01' AS day");
    assertThat(rows(job, "SELECT id FROM t, days WHERE arrival_time(t._seq) > day")).hasSize(2);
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
      assertThat(rows(member, follow.replace("> at", "> " + lastDay))).hasSize(2);
    }
  }

  @Test
  void aRolesReportMayJoinItsStartFromAView() throws SQLException {
    execute(admin, COPY + SWAP);
    execute(admin, "CREATE TABLE days (PRIMARY KEY (day)) AS SELECT date '2020-01-01' AS day");
    execute(admin, "CREATE VIEW calendar AS TABLE days");
    String report = "SELECT id FROM t, calendar WHERE arrival_time(t._seq) > day";

    try (Connection member = memberWhoReads("t, calendar")) {
      KnownBug.shows("rows that a view hides", () -> assertThat(rows(member, report)).hasSize(2));
    }
  }

  @Test
  void aRolesReportMayJoinItsEndFromAView() throws SQLException {
    execute(admin, COPY + SWAP + "; CREATE TABLE orders (id int PRIMARY KEY, due timestamptz)");
    execute(
        admin, "INSERT INTO orders VALUES (1, '2020-01-01'), (2, '2200-01-01'), (3, '2200-01-01')");
    execute(admin, "CREATE VIEW mine AS TABLE orders");
    long floor = number(admin, "SELECT watermark()");
    execute(admin, "INSERT INTO t VALUES (3)");
    String report = "SELECT id FROM t JOIN mine USING (id) WHERE ";
    String inTime = report + "arrival_time(t._seq) <= due";
    String byAge = report + "now() - arrival_time(t._seq) > timestamptz '2100-01-01' - due";

    try (Connection member = memberWhoReads("t, mine")) {
      assertThat(rows(member, inTime)).containsExactlyInAnyOrder("2", "3");
      execute(admin, "ALTER TABLE t EXPIRE BEFORE " + floor);
      assertThat(rows(member, inTime)).containsExactly("3");
      assertThat(rows(member, byAge)).containsExactly("3");
      refused("72000", member, byAge.replace('>', '<'));
    }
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
    assertThat(rows(job, FOLLOW_EACH + " AND job > 1")).hasSize(6);
  }

  @Test
  void soIsOneBesideATimeThatLooksLikeAReports() throws SQLException {
    swapAfterKeepingTheLastArrival();
    execute(admin, "INSERT INTO seen VALUES (2, '2020-01-01 00:00:00.123')");

    KnownBug.shows("an error 22023", () -> refused("22023", job, FOLLOW_EACH));
  }

  @Test
  void aStaleNumberBesideOneAtTheFloorIsRefused() throws SQLException {
    execute(
        admin,
        "CREATE TABLE marks (pos bigint PRIMARY KEY); " + COPY + "INSERT INTO marks VALUES (0)");

    execute(admin, "ALTER TABLE next EXPIRE BEFORE " + number(admin, "SELECT watermark()"));
    long floor = number(admin, "SELECT floor FROM sys.tables WHERE name = 'next'");
    execute(
        admin, "INSERT INTO marks VALUES (%d); INSERT INTO next VALUES (3), (4)".formatted(floor));
    execute(admin, SWAP);
    String follow = "SELECT id FROM t, marks WHERE t._seq >= pos";
    assertThat(rows(job, follow)).hasSize(4);

    execute(admin, "INSERT INTO marks VALUES (%d + 1)".formatted(floor));
    refused("22023", admin, follow);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "t WHERE NOT EXISTS (SELECT FROM marks WHERE t._seq < pos)",
        "t WHERE NOT EXISTS (SELECT FROM marks WHERE at >= arrival_time(t._seq))",
        "t WHERE NOT EXISTS (SELECT FROM marks WHERE date '2100-01-01' - at <= date '2100-01-01' - arrival_time(t._seq))"
      })
  void aJobThatAsksForTheRowsThatNoMarkCoversGoesByItsLastMark(String rows) throws SQLException {
    String follow = "SELECT id FROM " + rows;
    execute(
        admin,
        "CREATE TABLE marks (part int, pos bigint, at timestamptz, PRIMARY KEY (part, pos))");
    mark();
    assertThat(rows(job, follow)).isEmpty();

    execute(admin, COPY + SWAP);
    refused("22023", job, follow);

    mark();
    execute(admin, "INSERT INTO t VALUES (3)");
    assertThat(rows(job, follow)).containsExactly("3");

    execute(admin, "ALTER TABLE t EXPIRE BEFORE " + number(admin, "SELECT watermark()"));
    refused("72000", job, follow);
  }

  private void mark() throws SQLException {
    execute(
        admin,
        "INSERT INTO marks SELECT g, watermark(), "
            + lastArrival()
            + " FROM generate_series(0, 1) g");
  }

  @Test
  void otherUsesOfNotExistsFollowNothing() throws SQLException {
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
      assertThat(rows(job, report.formatted(others))).as(others).hasSize(2);
    }
    assertThat(rows(job, report.formatted("marks WHERE t._seq >= pos"))).isEmpty();
    refused("22023", job, report.formatted("later WHERE t._seq >= pos") + " AND _seq >= 1");
  }

  @Test
  void norDoesNotExistsTellOfMarksThatAViewHides() throws SQLException {
    execute(
        admin,
        "CREATE TABLE marks (part int PRIMARY KEY, pos bigint); INSERT INTO marks VALUES (1, 1)");
    execute(admin, COPY + SWAP);
    execute(
        admin,
        "CREATE VIEW v AS SELECT id FROM t WHERE id > 7 AND NOT EXISTS (SELECT FROM marks WHERE part = id AND t._seq < pos)");

    try (Connection member = memberWhoReads("v")) {
      assertThat(rows(member, "SELECT id FROM v WHERE id = 1")).isEmpty();
      assertThat(rows(member, "SELECT id FROM v WHERE id = 2")).isEmpty();
    }
  }

  @Test
  void aRoleMayReadItsMarksThroughAView() throws SQLException {
    execute(admin, "CREATE TABLE marks (job int, pos bigint, PRIMARY KEY (job, pos))");
    execute(admin, "INSERT INTO marks VALUES (1, %d), (2, %<d)".formatted(position));
    execute(admin, "CREATE VIEW mine AS SELECT pos FROM marks WHERE job = 1; " + COPY + SWAP);
    String follow = "SELECT id FROM t WHERE NOT EXISTS (SELECT FROM mine WHERE t._seq < pos)";

    try (Connection member = memberWhoReads("t, mine")) {
      execute(admin, "INSERT INTO marks SELECT 2, watermark()");
      refused("22023", member, follow);

      execute(admin, "INSERT INTO marks SELECT 1, watermark()");
      execute(admin, "INSERT INTO t VALUES (3)");
      assertThat(rows(member, follow)).containsExactly("3");
    }
  }

  @Test
  void aReportOfUnbookedRowsOutlivesAnExpiry() throws SQLException {
    execute(admin, "INSERT INTO t VALUES (3), (4)");
    execute(admin, "CREATE TABLE booked (PRIMARY KEY (id)) AS SELECT id, _seq AS seq FROM t");
    long floor = number(admin, "SELECT watermark()");
    execute(admin, "INSERT INTO t VALUES (5)");
    execute(admin, "ALTER TABLE t EXPIRE BEFORE " + floor);

    String booking = "SELECT FROM booked b WHERE b.id = t.id AND b.seq >= t._seq";
    assertThat(rows(job, "SELECT id FROM t WHERE NOT EXISTS (" + booking + ")"))
        .containsExactly("5");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "NOT EXISTS (SELECT FROM marks WHERE part = id % 2 AND t._seq < pos)",
        "NOT EXISTS (SELECT FROM marks WHERE t._seq < pos LIMIT 1)",
        "NOT EXISTS (SELECT FROM marks WHERE t._seq < pos) OR id = 99",
        "EXISTS (SELECT FROM marks WHERE t._seq < pos) IS FALSE"
      })
  void everyFormOfNotExistsIsChecked(String condition) throws SQLException {
    String follow = "SELECT id FROM t WHERE " + condition;
    execute(admin, "CREATE TABLE marks (part int PRIMARY KEY, pos bigint)");
    execute(admin, "INSERT INTO marks VALUES (0, %d), (1, %<d)".formatted(position));
    assertThat(rows(job, follow)).isEmpty();

    execute(admin, COPY + SWAP);
    KnownBug.shows("an error 22023", () -> refused("22023", job, follow));

    execute(admin, "INSERT INTO t VALUES (3)");
    execute(admin, "ALTER TABLE t EXPIRE BEFORE " + number(admin, "SELECT watermark()"));
    KnownBug.shows("an error 72000", () -> refused("72000", job, follow));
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
  void aPositionThatIsComputedFromThePresentTableIsNotStale() throws SQLException {
    swapAfterKeepingTheLastArrival();
    String where = "SELECT id FROM t WHERE ";

    for (String report :
        List.of(
            "_seq > (SELECT max(_seq) - 2 FROM t)",
            "_seq + 2 > (SELECT max(_seq) FROM raw.t)",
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

  @Test
  void aReportMayStartAtAFixedTimeAtWhichARowArrived() throws SQLException {
    String report =
        "SELECT id FROM t WHERE arrival_time(_seq) >= " + swapAfterKeepingTheLastArrival();

    KnownBug.shows("took the place of another", () -> assertThat(rows(admin, report)).hasSize(2));
  }

  @Test
  void aReportMayStartAtTheFirstRowThatPassesAFilter() throws SQLException {
    execute(admin, COPY + SWAP);
    String report = "SELECT id FROM t WHERE _seq >= (SELECT min(_seq) FROM t WHERE id >= 1)";

    KnownBug.shows("took the place of another", () -> assertThat(rows(admin, report)).hasSize(2));
  }

  private String swapAfterKeepingTheLastArrival() throws SQLException {
    String seen = lastArrival();
    execute(admin, "CREATE TABLE seen (PRIMARY KEY (job)) AS SELECT 1 AS job, " + seen + " AS at");
    execute(admin, COPY + SWAP);
    return seen;
  }

  @Test
  void aJobThatGoesByItsOwnClockSeesNoRowAgainAfterASwap() throws SQLException {
    String query = "SELECT id FROM t WHERE arrival_time(_seq) > interval '7 ms' + " + lastArrival();
    assertThat(rows(job, query)).isEmpty();
    execute(admin, COPY + SWAP);

    KnownBug.shows("Expecting empty", () -> assertThat(rows(job, query)).isEmpty());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(SELECT max(pos) FROM marks)",
        "(SELECT pos FROM marks WHERE job = 'a')",
        "coalesce((SELECT max(pos) FROM marks), 0)"
      })
  void aPositionThatOnlyTheViewMayReadIsCheckedButNotShown(String sought) throws SQLException {
    execute(admin, COPY + SWAP + "; CREATE TABLE marks (job text PRIMARY KEY, pos bigint)");
    execute(admin, "INSERT INTO marks SELECT 'a', watermark()");
    execute(admin, "CREATE TABLE stale (PRIMARY KEY (job)) AS SELECT 'a' AS job, 1 AS pos");
    execute(admin, "INSERT INTO t VALUES (3)");
    String query = " AS SELECT id FROM t WHERE _seq >= " + sought;
    execute(
        admin, "CREATE VIEW v" + query + "; CREATE VIEW behind" + query.replace("marks", "stale"));

    try (Connection member = memberWhoReads("v, behind")) {
      assertThat(rows(member, "TABLE v")).containsExactly("3");
      assertThatThrownBy(() -> rows(member, "TABLE behind"))
          .hasFieldOrPropertyWithValue("SQLState", "22023")
          .hasMessageNotContaining("1");
    }
  }

  /** Later rows get a later time. */
  private String lastArrival() throws SQLException {
    String time = rows(job, "SELECT max(arrival_time(_seq)) FROM t").getFirst();
    Pause.millis(600);
    return "timestamptz '" + time + "'";
  }

  @Test
  void aBlockListsTheFloorThatItReadsBy() throws SQLException {
    execute(job, "BEGIN; SELECT watermark()");
    execute(admin, "ALTER TABLE t EXPIRE BEFORE " + position);

    assertThat(rows(job, "SELECT id FROM t WHERE _seq >= (SELECT floor FROM sys.tables)"))
        .hasSize(2);
    execute(job, "COMMIT; BEGIN");
    assertThat(number(job, "SELECT floor FROM sys.tables")).isEqualTo(position);
  }

  @Test
  void aBlockFindsAPeriodClosedOnlyIfItSeesAllItsRows() throws SQLException {
    execute(admin, "ALTER TABLE t CLOSE id BEFORE 3");
    execute(job, "BEGIN; SELECT watermark()");
    execute(admin, "INSERT INTO t VALUES (3); COMMIT; ALTER TABLE t CLOSE id BEFORE 4");

    assertThat(rows(job, "SELECT closed_before FROM sys.tables")).containsExactly("3");
    execute(job, "COMMIT");
    assertThat(rows(job, "SELECT closed_before FROM sys.tables")).containsExactly("4");
  }
}
