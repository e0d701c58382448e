package winnow.query.projected;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.cluster.ledger.ProjectionCommand;
import winnow.lab.cluster.KeptViews;
import winnow.lab.cluster.Pause;
import winnow.lab.cluster.Sql;
import winnow.lab.larchmere.Report;
import winnow.node.EmbeddedNode;

/** Queries that name no view find one that can answer them, and get what a scan gives. */
class ProjectionMatchTest {
  private static final String TABLE =
      """
      CREATE TABLE fills (id int, version int, cancelled bool, account text, symbol varchar(9), side text, lot int,
        quantity bigint, amount numeric(18,2), day date, local timestamp, at timestamptz, PRIMARY KEY (id, version))
      WITH (version_column = version, cancel_column = cancelled)""";

  /** The times are 7 minutes and a second apart, from the given one on. */
  private static final String ROWS =
      """
      INSERT INTO fills SELECT id %% 2500, id / 2500, id %% 37 = 0, 'A' || nullif(id %% 11, 0), 'S' || id %% 7,
        CASE WHEN id %% 3 = 0 THEN 'BUY' ELSE 'SELL' END, id %% 4,
        CASE WHEN id %% 97 = 0 THEN 9000000000000000000 WHEN id %% 5 > 1 THEN id %% 100 - 50 END, nullif(id %% 70, 3) * 0.25,
        date '2026-01-20' + id / 30, t AT TIME ZONE 'UTC', t
      FROM (SELECT id, CASE id WHEN 900 THEN NULL WHEN 901 THEN 'infinity' WHEN 902 THEN '-infinity'
        ELSE timestamptz '%s 00:00+00' + id * interval '421 seconds' END t FROM generate_series(0, 2999) id) g""";

  @TempDir Path dir;
  private EmbeddedNode node;
  private Connection db;
  private Connection plain;
  private int views;

  @BeforeEach
  void start() throws Exception {
    node = EmbeddedNode.start(dir, "extent.rows=700");
    db = node.connect(0);
    plain = node.connect(0);
    execute(db, TABLE);
    execute(plain, "SET winnow.cache = off; SET winnow.fresh = on");
    setZone("UTC");
  }

  @AfterEach
  void stop() throws SQLException {
    db.close();
    plain.close();
    node.close();
  }

  private void setZone(String zone) throws SQLException {
    execute(db, "SET TIME ZONE '" + zone + "'");
    execute(plain, "SET TIME ZONE '" + zone + "'");
  }

  private void declare(String query) throws SQLException {
    execute(db, "CREATE MATERIALIZED VIEW v" + views++ + " AS " + query);
    KeptViews.await(db, views);
  }

  private static List<String> answer(Connection reader, String sql) {
    try {
      return Sql.rows(reader, sql).stream().sorted().toList();
    } catch (SQLException failure) {
      return List.of("error " + failure.getSQLState());
    }
  }

  /** Compares a query with its scan, and says how it was answered. */
  private String wayOf(String sql) throws SQLException {
    List<String> scanned = answer(plain, sql);
    assertThat(answer(db, sql)).as(sql).isEqualTo(scanned);
    if (scanned.toString().startsWith("[error")) {
      return scanned.getFirst();
    }
    String plan = Sql.rows(db, "EXPLAIN ANALYZE " + sql).toString();
    return !plan.contains("kept groups on node")
        ? "scan"
        : plan.contains("on holders") ? "edges" : "kept";
  }

  /** Each line has a way, and then a query. */
  private void check(String source, String cases) throws SQLException {
    for (String line : cases.replace("@", source).lines().toList()) {
      String[] parts = line.split(": ", 2);
      assertThat(wayOf(parts[1])).as(parts[1]).isEqualTo(parts[0]);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"fills", "latest.fills"})
  void groupsAreRolledUpAndChosenByTheirKeys(String source) throws SQLException {
    execute(db, ROWS.formatted("2026-03-01"));
    declare(
        """
        SELECT account, symbol, lot, count(*) n, count(amount) c, sum(amount) a, sum(quantity) q, max(at) t, sum(1) one,
          sum(CASE WHEN side = 'BUY' THEN amount ELSE 0 END) b FROM %s GROUP BY 1, 2, 3"""
            .formatted(source));
    check(
        source,
        """
        kept: SELECT count(*), sum(amount), sum(quantity), sum(1), watermark() > 0 FROM @
        kept: SELECT symbol, avg(amount), max(at) FROM @ GROUP BY 1
        kept: SELECT count(*), sum(amount), avg(amount) FROM @ WHERE account = 'A3'
        kept: SELECT count(*), sum(amount), avg(amount), max(at) FROM @ WHERE account = 'nobody'
        kept: SELECT symbol, count(*) FROM @ WHERE account = 'nobody' GROUP BY 1
        kept: SELECT symbol, lot, sum(quantity) FROM @ WHERE account = 'A3' GROUP BY 1, 2 ORDER BY 3, 1, 2 LIMIT 3 OFFSET 2
        kept: SELECT symbol, lot, sum(quantity) FROM @ WHERE account IN ('A3', 'A4', NULL) GROUP BY 1, 2
        kept: SELECT sum(CASE WHEN side = 'BUY' THEN amount ELSE 0 END) FROM @ WHERE account IS NULL OR lot > 2
        kept: SELECT lot / 2, count(*) FROM @ WHERE symbol LIKE '%3' GROUP BY 1 HAVING sum(amount) > 0
        kept: SELECT min(account), max(lot + 1), count(*) FILTER (WHERE lot = 9), sum(amount) FILTER (WHERE lot = 1) FROM @
        kept: SELECT symbol, count(DISTINCT account) FROM @ GROUP BY 1
        kept: SELECT DISTINCT lot FROM @
        kept: SELECT count(*) FROM @ WHERE lot > 0 AND 6 / lot = 2
        kept: SELECT count(*) FROM @ WHERE 6 / lot = 2 AND lot > 0
        error 22012: SELECT count(*) FROM @ WHERE 6 / lot = 2
        error 22012: SELECT count(*) FROM @ WHERE 6 / lot = 2 AND lot <> 0
        error 22012: SELECT 6 / lot, count(*) FROM @ GROUP BY 1
        scan: SELECT count(*) FROM @ WHERE side = 'BUY'
        scan: SELECT side, count(*) FROM @ GROUP BY 1
        scan: SELECT sum(lot) FROM @
        scan: SELECT count(*) FROM @ WHERE lot < random() * 0 + 2
        scan: SELECT count(*) FROM raw.fills""");
  }

  @Test
  void aViewThatLeavesRowsOutAnswersOnlyQueriesThatDoSoToo() throws SQLException {
    execute(db, ROWS.formatted("2026-03-01"));
    declare(
        "SELECT lot, symbol::text, sum(amount) FROM fills WHERE side = 'BUY' AND lot <> 0 AND 6 / lot > 2 GROUP BY 1, 2");
    check(
        "fills",
        """
        kept: SELECT sum(amount) FROM @ WHERE lot <> 0 AND 6 / lot > 2 AND side = 'B' || 'UY' AND symbol = 'S1'
        scan: SELECT sum(amount) FROM @ WHERE lot <> 0 AND 6 / lot > 2
        error 22012: SELECT sum(amount) FROM @ WHERE side = 'BUY' AND 6 / lot > 2 AND lot <> 0
        error 22012: SELECT sum(amount) FROM @ WHERE side = 'BUY' AND 4 / lot > 0 AND lot <> 0 AND 6 / lot > 2""");
  }

  @ParameterizedTest
  @ValueSource(strings = {"fills", "latest.fills"})
  void aRangeOfTimeIsWholeBucketsAndScannedEdges(String source) throws SQLException {
    setZone("America/New_York");
    execute(db, ROWS.formatted("2026-03-01"));
    for (String key :
        List.of("local::date", "date_trunc('hour', at)", "date_trunc('month', day)")) {
      declare(
          "SELECT %s k, symbol, count(*) n, sum(amount) a, min(lot) l FROM %s GROUP BY 1, 2"
              .formatted(key, source));
    }
    check(
        source,
        """
        kept: SELECT symbol, sum(amount) FROM @ WHERE local >= '2026-03-03' AND local < '2026-03-04' GROUP BY 1
        kept: SELECT symbol, sum(amount) FROM @ WHERE local >= '2026-03-03' GROUP BY 1
        kept: SELECT count(*) FROM @ WHERE local <= '2026-03-03 23:59:59.999999'
        kept: SELECT count(*) FROM @ WHERE local::date <> '2026-03-03'
        kept: SELECT count(*) FILTER (WHERE local < '2026-03-05'), count(*) FROM @
        kept: SELECT date_trunc('week', local), extract(dow FROM local), count(*) FROM @ GROUP BY 1, 2
        edges: SELECT symbol, min(lot), sum(amount) FROM @ WHERE local BETWEEN '2026-03-03' AND '2026-03-05' GROUP BY 1
        edges: SELECT local::date, count(*) FROM @ WHERE local > '2026-03-03 11:00' AND symbol = 'S2' GROUP BY 1
        edges: WITH RECURSIVE r (i) AS (SELECT 1::bigint UNION SELECT i + n FROM r, (SELECT count(*) n FROM @ WHERE local > '2026-03-09 11:00') v WHERE i < 5000) SELECT i, (SELECT count(*) FROM @ WHERE local > '2026-03-09 11:00') FROM r
        scan: SELECT count(*) FROM @ WHERE local > '2026-03-03 11:00' AND local < '2026-03-04 11:00'
        scan: SELECT date_trunc('hour', local), count(*) FROM @ GROUP BY 1
        kept: SELECT at::date, count(*) FROM @ WHERE at >= '2026-03-07' AND at < '2026-03-10' GROUP BY 1
        edges: SELECT count(*) FROM @ WHERE at >= '2026-03-08 01:30' AND at < '2026-03-08 07:10'
        kept: SELECT count(*) FROM @ WHERE day BETWEEN '2026-02-01' AND '2026-03-31'
        kept: SELECT date_trunc('quarter', day), count(*) FROM @ GROUP BY 1
        edges: SELECT sum(amount) FROM @ WHERE day > '2026-01-25' AND day < '2026-04-10'
        scan: SELECT date_trunc('week', day), count(*) FROM @ GROUP BY 1""");
  }

  /** St John's went back from 00:01 to 23:01, Lord Howe by half an hour, and Apia lost a day. */
  @ParameterizedTest
  @CsvSource({
    "America/St_Johns, 2006-10-23",
    "Australia/Lord_Howe, 2025-03-30",
    "America/Havana, 2025-10-27",
    "America/Sao_Paulo, 2017-10-09",
    "Pacific/Apia, 2011-12-24",
    "Europe/Berlin, 1893-03-26",
    "Asia/Kathmandu, 2026-01-01"
  })
  void bucketsAreRightWhereTheClocksChange(String zone, String firstDay) throws SQLException {
    setZone(zone);
    execute(
        db, ROWS.formatted(firstDay).replace("421 s", "227 s").replace("+ id *", "+ (id + 900) *"));
    execute(
        db,
        """
        INSERT INTO fills (id, version, lot, at) SELECT -1 - i, 0, 1, timestamptz '%s 00:00:20+00' + i * interval '30 minutes'
        FROM generate_series(0, 500) i"""
            .formatted(firstDay));
    List<String> buckets =
        List.of(
            "at::date",
            "date_trunc('day', at)",
            "date_trunc('hour', at)",
            "date_trunc('day', at)::date",
            "date_trunc('hour', at AT TIME ZONE '%s')".formatted(zone),
            "date_bin('90 minutes', at, '2000-01-01')");
    Random random = new Random(zone.hashCode());
    for (String bucket : buckets) {
      declare("SELECT %s k, count(*) n, sum(id) s FROM fills GROUP BY 1".formatted(bucket));
      List<String> ways = new ArrayList<>();
      for (int i = 0; i < 40; i++) {
        String start = "timestamptz '%s 00:00+00' + interval '%d minutes'";
        int least = 30 * random.nextInt(7 * 48);
        String key = i % 2 == 0 ? "1" : buckets.get(random.nextInt(buckets.size()));
        ways.add(
            wayOf(
                "SELECT %s, count(*), sum(id) FROM fills WHERE at >= %s AND at < %s GROUP BY 1"
                    .formatted(
                        key,
                        start.formatted(firstDay, least),
                        start.formatted(firstDay, least + 30 * random.nextInt(10 * 48)))));
      }
      assertThat(ways).as(bucket).containsAnyOf("kept", "edges");
      execute(db, "DROP MATERIALIZED VIEW v" + --views);
    }
  }

  @Test
  void theCheapestViewAnswers() throws SQLException {
    execute(db, ROWS.formatted("2026-03-01"));
    declare("SELECT local::date d, account, symbol, count(*) FROM fills GROUP BY 1, 2, 3");
    declare("SELECT symbol, account, count(*) FROM fills GROUP BY 1, 2");
    declare("SELECT account, count(*) FROM fills GROUP BY 1");
    declare("SELECT count(*) FROM fills");
    String cases =
        """
        v3: true
        v2: account = 'A1'
        v1: symbol = 'S1'
        v0: local >= '2026-03-04'""";
    for (String line : cases.lines().toList()) {
      String[] parts = line.split(": ", 2);
      assertThat(Sql.rows(db, "EXPLAIN ANALYZE SELECT count(*) FROM fills WHERE " + parts[1]))
          .as(line)
          .anyMatch(row -> row.contains("kept groups on node") && row.contains(parts[0] + "\""));
    }
  }

  @Test
  void aViewWithAGroupForEachRowIsNotAddedUp() throws SQLException {
    execute(
        db,
        "INSERT INTO fills (id, version, lot) SELECT i, 0, i % 9 FROM generate_series(1, 400000) i");
    declare("SELECT id, lot, count(*) FROM fills GROUP BY 1, 2");
    check(
        "fills",
        """
        scan: SELECT lot, count(*) FROM @ GROUP BY 1
        kept: SELECT count(*) FROM @ WHERE id = 7""");
  }

  @Test
  void aReadAsksOnlyTheSlicesThatItWants() throws SQLException {
    execute(
        db,
        "INSERT INTO fills (id, version, account, lot, amount) SELECT i, 0, 'A' || i % 997, i % 701, i FROM generate_series(1, 600000) i");
    declare("SELECT account, lot, count(*), sum(amount) FROM fills GROUP BY 1, 2");
    long view = requireNonNull(node.ledger().state().catalog().views().get("v0")).id();
    node.ledger().propose(new ProjectionCommand.SliceView(view, 4)).join();
    for (int tries = 0; !KeptViews.answer(db, "TABLE v0 LIMIT 1"); tries++) {
      assertThat(tries).as("the slices are not made").isLessThan(600);
      Pause.millis(50);
    }
    execute(db, ROWS.formatted("2026-03-01"));
    check(
        "fills",
        """
        kept: SELECT account, lot, sum(amount) FROM @ GROUP BY 1, 2
        kept: SELECT account, lot, sum(amount) FROM @ GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 9
        kept: SELECT count(*), sum(s) FROM (SELECT sum(amount) s FROM @ GROUP BY account, lot) g
        kept: SELECT lot, count(*) FROM @ WHERE account IN ('A1', 'A2', 'A3', 'A4', 'A5') GROUP BY 1""");
    assertThat(Sql.rows(db, "EXPLAIN ANALYZE TABLE v0").toString())
        .containsPattern("Slices: 4 of 4, further pages: [1-9]");
    assertThat(Sql.rows(db, "EXPLAIN ANALYZE SELECT count(*) FROM fills WHERE account = 'A1'"))
        .contains("  Slices: 1 of 4, further pages: 0, asked: node 1");
  }

  @Test
  void theBenchmarksReportsMatchWithTheirParameters() throws SQLException {
    execute(db, ROWS.formatted("2026-03-01") + "; ALTER TABLE fills RENAME local TO business_time");
    String net = "sum(CASE WHEN side = 'BUY' THEN %s ELSE -%<s END) AS %<s";
    String sums = "count(*) n, sum(quantity) q, sum(amount) a FROM fills";
    declare("SELECT account, " + sums + " GROUP BY 1");
    declare("SELECT business_time::date d, symbol, " + sums + " GROUP BY 1, 2");
    declare(
        "SELECT business_time::date d, account, symbol, %s, %s FROM fills GROUP BY 1, 2, 3"
            .formatted(net.formatted("quantity"), net.formatted("amount")));
    for (Report report : List.of(Report.R1, Report.R2, Report.R3, Report.R5)) {
      String sql = report.sql("fills", true);
      assertThat(ask(db, report, sql)).isNotEmpty().hasSameElementsAs(ask(plain, report, sql));
      String plan = String.join("\n", ask(db, report, "EXPLAIN ANALYZE " + sql));
      assertThat(plan).contains("kept groups on node").doesNotContain("on holders");
      if (report == Report.R3) {
        assertThat(plan.substring(plan.indexOf("kept groups"))).contains("Limit");
      }
    }
  }

  private static List<String> ask(Connection reader, Report report, String sql)
      throws SQLException {
    try (PreparedStatement query = reader.prepareStatement(sql)) {
      if (report.isForOneDay()) {
        query.setObject(1, LocalDateTime.of(2026, 3, 4, 0, 0));
        query.setObject(2, LocalDateTime.of(2026, 3, 5, 0, 0));
      } else if (report == Report.R5) {
        query.setString(1, "A4");
      }
      List<String> rows = new ArrayList<>();
      try (ResultSet result = query.executeQuery()) {
        while (result.next()) {
          List<String> row = new ArrayList<>();
          for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
            row.add(result.getString(column));
          }
          rows.add(row.toString());
        }
      }
      return rows;
    }
  }
}
