package winnow.query.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.lab.cluster.Pause;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.cluster.Sql;

/**
 * Queries on a real cluster, against the same queries over computed rows. Those run wholly on the
 * coordinator, so they share nothing with splitting, push-down, segments or the key index.
 */
class LocalQueryEngineTest {
  private static final int ROWS = 30_000;
  private static final String TRADES =
      """
      SELECT 'v' || i %% 7 AS venue, i / 7 AS id,
        CASE WHEN i %% 501 = 0 THEN timestamp '2019-01-01' ELSE timestamp '2026-01-05' END
          + i * interval '1 minute' AS at,
        CASE WHEN i %% 13 > 0 THEN 'a' || i * i %% 211 END::varchar(8) AS account,
        ((i * 7919 %% 20011 - 9000) / 100.0)::numeric(18,2) AS amount,
        (i %% 5 * 1e20)::numeric(30,2) AS wide, ('c' || i %% 3)::char(4) AS code, i %% 4 = 0 AS flag
      FROM generate_series(%d::bigint, %d) i""";
  private static final String ACCOUNTS =
      "SELECT 'a' || i AS account, i % 9 AS desk FROM generate_series(0, 150) i";

  private static ProcessCluster cluster;
  private static Connection sql;

  @BeforeAll
  static void load(@TempDir Path folder) throws IOException, SQLException {
    cluster =
        ProcessCluster.start(
            folder,
            3,
            "extent.rows=9000",
            "read.threads=2",
            "read.directNodes=2",
            "query.fewGroups=100");
    sql = cluster.connect(0);
    Sql.execute(
        sql,
        "CREATE TABLE trades (venue text, id bigint, at timestamp, account varchar(8),"
            + " amount numeric(18,2), wide numeric(30,2), code char(4), flag boolean,"
            + " PRIMARY KEY (venue, id))");
    Sql.execute(sql, "CREATE TABLE accounts (account text PRIMARY KEY, desk int)");
    copy("accounts", ACCOUNTS);
    for (int from = 0; from < ROWS; from += 3000) {
      copy("trades", TRADES.formatted(from, from + 2999));
      copy("trades", TRADES.formatted(from / 2, from / 2 + 49).replace("- 9000", "- 9000 + i % 2"));
    }
  }

  @AfterAll
  static void stop() throws SQLException {
    sql.close();
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM trades",
        "SELECT count(*), sum(amount), min(at), avg(wide), count(DISTINCT account) FROM trades",
        "SELECT count(*), sum(amount) FROM trades WHERE false",
        "SELECT max(at) FROM trades",
        "SELECT min(amount) FROM trades WHERE flag",
        "SELECT max(account) FROM trades WHERE id % 5 = 0",
        "SELECT min(venue) FROM trades WHERE id < 0",
        "SELECT * FROM trades ORDER BY at DESC, venue, id LIMIT 30",
        "SELECT * FROM trades ORDER BY at DESC NULLS LAST, venue, id LIMIT 30",
        "SELECT * FROM trades ORDER BY amount DESC, venue, id LIMIT 9000",
        "SELECT * FROM trades ORDER BY amount NULLS FIRST, venue, id LIMIT 30",
        "SELECT * FROM trades WHERE id < 20000 ORDER BY id DESC, venue LIMIT 30",
        "SELECT * FROM trades ORDER BY account DESC, venue, id LIMIT 30",
        "SELECT * FROM trades ORDER BY account, venue, id LIMIT 30",
        "SELECT * FROM trades ORDER BY venue DESC, id LIMIT 30",
        "SELECT account, count(*), sum(amount) FROM trades GROUP BY 1",
        "SELECT count(*), count(amount), avg(amount), sum(amount), count(id) FROM trades",
        "SELECT count(*), sum(amount) FROM trades WHERE account = 'a4'",
        "SELECT count(*), sum(amount) FROM trades WHERE account = 'none'",
        "SELECT account, avg(amount) FROM trades WHERE account IN ('a1', 'a9') AND at > '2001-01-01' GROUP BY 1",
        "SELECT length(account), sum(amount), count(account) FROM trades GROUP BY 1",
        "SELECT upper(account), sum(amount) FROM trades WHERE account LIKE 'a1%' OR account IS NULL GROUP BY 1",
        "SELECT code, count(1), count(NULL) FROM trades GROUP BY 1",
        "SELECT code, sum(amount) FROM trades WHERE code = 'c1' GROUP BY 1",
        "SELECT wide, count(*) FROM trades GROUP BY 1",
        "SELECT flag, sum(amount) FROM trades WHERE NOT flag GROUP BY 1",
        "SELECT count(*), sum(amount) FROM trades WHERE at > '2020-01-01'",
        "SELECT account, count(*), avg(amount) FROM trades WHERE at > '2020-01-01' GROUP BY 1",
        "SELECT count(*), sum(amount) FROM trades WHERE at > '2019-01-10' AND account IN ('a0', 'a122', 'a66')",
        "SELECT DISTINCT venue FROM trades",
        "SELECT venue, id FROM trades WHERE at >= '2026-01-10' AND at < '2026-01-11'",
        "SELECT venue, id FROM trades WHERE '2020-01-01' > at",
        "SELECT venue, id FROM trades WHERE at::date = '2026-01-10'",
        "SELECT count(*) FROM trades WHERE at::date > '2026-01-10' AND at::date <= '2026-01-12'",
        "SELECT count(*) FROM trades WHERE at >= date '2026-01-10' AND at < timestamptz '2026-01-11 03:00+02'",
        "SELECT id FROM trades WHERE account = 'a4' AND amount > 1.005 AND id % 3 = 0",
        "SELECT id FROM trades WHERE account IN ('a1', NULL, 'a9', 'none') OR account = 'a16'",
        "SELECT count(*) FROM trades WHERE account = 'a1' OR account = 'a4'",
        "SELECT count(*) FROM trades WHERE amount = 12 OR amount = 12.50 OR amount = 0.001",
        "SELECT count(*) FROM trades WHERE amount BETWEEN -1 AND 1.5 AND flag",
        "SELECT count(*) FROM trades WHERE wide = 2e20 AND code = 'c1' AND NOT flag",
        "SELECT count(*) FROM trades WHERE wide > 2e20 AND account IS NULL",
        "SELECT count(*) FROM trades WHERE id > 9223372036854775807 OR id < 3.5",
        "SELECT * FROM trades WHERE venue = 'v3' AND id = 7",
        "SELECT * FROM trades WHERE venue = 'v3' AND id = 7 AND amount > 1000",
        "SELECT * FROM trades WHERE venue IN ('v1', 'v2', 'v9') AND id IN (1, 2, 2, 4000, 99999)",
        "SELECT * FROM trades WHERE venue = 'v1' AND venue = 'v2' AND id = 1",
        "SELECT * FROM trades WHERE venue = 'v1' AND id = NULL",
        "SELECT * FROM trades WHERE id = 3000",
        "SELECT venue, percentile_disc(0.3) WITHIN GROUP (ORDER BY amount), md5(string_agg(account, '' ORDER BY id)), max(account) FROM trades GROUP BY 1",
        "SELECT count(*), sum(floor(random())) FROM trades WHERE random() < 2 AND id < 9",
        "SELECT venue, id, amount * 2 FROM trades ORDER BY amount DESC, venue, id LIMIT 7 OFFSET 3",
        "SELECT count(*) FROM (SELECT * FROM trades LIMIT 12345) s",
        "SELECT count(*) FROM (SELECT * FROM trades LIMIT 0) s",
        "SELECT * FROM trades WHERE id % 2 = 0 ORDER BY at DESC LIMIT 5",
        "SELECT * FROM trades ORDER BY flag, id DESC, venue LIMIT 9",
        "SELECT id, sum(amount) s FROM trades GROUP BY id ORDER BY s DESC, id LIMIT 20",
        "SELECT account, id / 9, sum(amount) s FROM trades GROUP BY 1, 2 HAVING count(*) > 1 ORDER BY s, 1, 2 LIMIT 20 OFFSET 5",
        "SELECT account, count(*) FROM trades GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 3",
        "SELECT id, sum(-id) FROM trades GROUP BY 1 ORDER BY 2 DESC LIMIT 4",
        "SELECT id, sum(wide) FROM trades GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 4",
        "SELECT id, sum(nullif(id % 1500, 7)) FROM trades GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5",
        "SELECT id, sum(nullif(id % 1500, 7)) FROM trades GROUP BY 1 ORDER BY 2 DESC NULLS LAST, 1 LIMIT 5",
        "SELECT count(*) FROM (SELECT * FROM trades LIMIT 10 OFFSET 29995) s",
        "SELECT desk, sum(amount) FROM trades JOIN accounts USING (account) GROUP BY 1",
        "SELECT desk, count(id) FROM accounts LEFT JOIN trades USING (account) GROUP BY 1",
        "SELECT desk, count(*) FROM trades t LEFT JOIN accounts a ON a.account = t.account AND desk < id GROUP BY 1",
        "SELECT count(id), count(desk), count(*) FROM trades FULL JOIN accounts USING (account)",
        "SELECT count(*) FROM trades WHERE account NOT IN (SELECT account FROM accounts)",
        "SELECT count(*) FROM trades t WHERE NOT EXISTS (SELECT FROM accounts a WHERE a.account = t.account)",
        "SELECT account FROM accounts a WHERE NOT EXISTS (SELECT FROM trades t WHERE a.account = t.account)",
        "SELECT account FROM accounts WHERE account IN (SELECT account FROM trades WHERE flag)",
        "SELECT t.* FROM (VALUES ('v1', 5), ('v2', 6), (NULL, 7)) k (v, n) JOIN trades t ON venue = v AND id = n",
        "SELECT count(*) FROM trades t JOIN accounts a ON t.account = a.account WHERE desk = 99",
        "SELECT sum(a.amount - b.amount) FROM trades a JOIN trades b ON a.venue = b.venue AND a.id = b.id + 1",
        "SELECT count(*) FROM trades WHERE amount > (SELECT avg(amount) FROM trades)",
        "SELECT count(*) FROM (SELECT account FROM trades INTERSECT SELECT account FROM accounts) s",
        "SELECT * FROM (WITH w AS (SELECT venue, sum(amount) s FROM trades GROUP BY 1)"
            + " SELECT a.venue, b.s FROM w a JOIN w b ON a.s < b.s) q",
      })
  void aQueryOfTablesEqualsTheSameQueryOfComputedRows(String query) throws SQLException {
    String computed =
        "WITH trades AS (%s), accounts AS (%s) ".formatted(TRADES.formatted(0, ROWS - 1), ACCOUNTS);
    List<String> expected = sorted(computed + query);
    assertThat(sorted(query)).isEqualTo(expected);
    assertThat(sorted(query)).as("repeated").isEqualTo(expected);
    Sql.execute(sql, "SET winnow.cache = off");
    assertThat(sorted(query)).as("with hints only").isEqualTo(expected);
    Sql.execute(sql, "RESET winnow.cache");
  }

  /** Written out, the first chain has 2^40 terms, and the second is 4,800 levels deep. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT sum(id) FROM %s",
        "SELECT id, count(*) FROM %s GROUP BY 1",
        "SELECT count(*) FROM %s WHERE id < 100",
        "SELECT id FROM %s ORDER BY id DESC LIMIT 3",
        "SELECT id FROM %s ORDER BY id, won LIMIT 3",
        "SELECT id, rank() OVER (PARTITION BY id ORDER BY won) FROM %s",
        "SELECT count(*) FROM %s JOIN accounts ON id = desk",
        "SELECT count(*) FROM %s JOIN (SELECT 1 FROM trades) t (one) ON id = one"
      })
  void aLongChainOfStepsIsNotWrittenOut(String query) throws SQLException {
    for (String source :
        List.of(
            "SELECT id, _seq AS won FROM trades",
            "SELECT id, _winner_seq AS won FROM excluded.trades",
            "SELECT count(*) AS id, min(_seq) AS won FROM trades GROUP BY account")) {
      List<String> expected = sorted(chain(source, "id", 0) + query.formatted("step0"));
      assertThat(sorted(chain(source, "(id + id) / 2", 40) + query.formatted("step40")))
          .isEqualTo(expected);
      assertThat(
              sorted(chain(source, "id" + " + 1 - 1".repeat(40), 60) + query.formatted("step60")))
          .isEqualTo(expected);
    }
  }

  @Test
  void thousandsOfConstantsFitInMemory() throws SQLException {
    String branches = terms(12_000, " ", "WHEN id = %1$d THEN 2 * %1$d");
    assertThat(Sql.number(sql, "SELECT sum(CASE " + branches + " END) FROM trades"))
        .isEqualTo(Sql.number(sql, "SELECT 2 * sum(id) FROM trades"));
  }

  @Test
  void thousandsOfArgumentsAreRefused() throws SQLException {
    String query = "SELECT max(greatest(%s)) FROM trades";
    assertThatThrownBy(() -> Sql.number(sql, query.formatted(terms(12_000, ",", "id + %d"))))
        .hasMessageContaining("more than 1664 arguments");
    assertThat(Sql.number(sql, query.formatted(terms(1664, ",", "id - %d"))))
        .isEqualTo((ROWS - 1) / 7);
  }

  @Test
  void manyColumnsOfLongTextAreComputedAFewRowsAtATime() throws SQLException {
    String columns = terms(400, ",", "repeat(id::text, 200 + %d)");
    String query = "SELECT count(*) FROM (SELECT DISTINCT %s FROM trades WHERE id < 100) x";
    assertThat(Sql.number(sql, query.formatted(columns))).isEqualTo(100);
    String huge = terms(400, ",", "repeat(id::text, 2000000 + %d)");
    assertThatThrownBy(() -> Sql.number(sql, query.formatted(huge)))
        .hasMessageContaining("MB of text for one batch");
  }

  private static String terms(int count, String separator, String term) {
    return IntStream.range(0, count)
        .mapToObj(term::formatted)
        .collect(Collectors.joining(separator));
  }

  private static String chain(String source, String step, int steps) {
    StringBuilder with = new StringBuilder("WITH step0 AS (" + source + ")");
    for (int i = 0; i < steps; i++) {
      with.append(", step%d AS (SELECT %s AS id, won FROM step%d)".formatted(i + 1, step, i));
    }
    return with + " ";
  }

  @Test
  void everyRawRowIsAWinnerOrNamesItsWinner() throws SQLException {
    assertThat(Sql.rows(sql, "SELECT _excluded, count(*) FROM raw.trades GROUP BY 1 ORDER BY 1"))
        .containsExactly("f|" + ROWS, "t|500");
    assertThat(Sql.number(sql, "SELECT count(*) FROM excluded.trades WHERE _differs"))
        .isEqualTo(250);
    assertThat(
            Sql.number(
                sql,
                "SELECT count(*) FROM excluded.trades e JOIN trades t USING (venue, id) WHERE"
                    + " e._winner_seq = t._seq AND t._seq < e._seq AND _differs = (e.amount <> t.amount)"))
        .isEqualTo(500);
  }

  @ParameterizedTest
  @ValueSource(strings = {"true", "_differs", "NOT _differs AND id % 2 = 0"})
  void theLatestLosersAreTheSameWhenOnlyTheirWinnersAreFetched(String filter) throws SQLException {
    String losers =
        "SELECT _seq, id, _winner_seq, _differs FROM excluded.trades WHERE %s ORDER BY _seq DESC"
            .formatted(filter);
    assertThat(Sql.rows(sql, losers + " LIMIT 20 OFFSET 3"))
        .isEqualTo(Sql.rows(sql, losers).subList(3, 23));
    assertThat(Sql.rows(sql, "EXPLAIN " + losers + " LIMIT 20"))
        .satisfies(lines -> assertThat(lines.get(1)).doesNotContain("Sort"));
  }

  @Test
  void pagesByKeySkipOtherKeysOnceTheirRangesAreKnown() throws SQLException {
    Sql.execute(sql, "CREATE TABLE paged (id text PRIMARY KEY, n int)");
    for (int from = 0; from < 45_000; from += 9000) {
      Sql.execute(
          sql,
          "INSERT INTO paged SELECT 'k' || (100000 + g), g FROM generate_series(%d, %d) g"
                  .formatted(from, from + 8999)
              + " UNION ALL SELECT 'k100000', -1");
    }
    String page = "SELECT n FROM paged WHERE id %s 'k%d' ORDER BY id %s LIMIT 2";
    // Only segments have ranges, and freezing takes a moment.
    while (Sql.rows(sql, "EXPLAIN ANALYZE " + page.formatted(">", 140_000, "")).stream()
        .noneMatch(line -> line.matches(".*Rows skipped: [23]\\d{4},.*"))) {
      Pause.millis(100);
    }
    for (int after : new int[] {2, 4094, 4095, 8999, 20_000, 44_997}) {
      assertThat(Sql.rows(sql, page.formatted(">", 100_000 + after, "")))
          .containsExactly("" + (after + 1), "" + (after + 2));
      assertThat(Sql.rows(sql, page.formatted("<", 100_000 + after, "DESC")))
          .containsExactly("" + (after - 1), "" + (after - 2));
    }
  }

  @Test
  void aCachedAggregateFollowsNewRowsAndStillAnswersEarlierWatermarks() throws SQLException {
    Sql.execute(sql, "CREATE TABLE grows (id bigint PRIMARY KEY)");
    String total = "SELECT sum(id) FROM grows";
    copy("grows", "SELECT * FROM generate_series(1, 9999)");
    assertThat(Sql.number(sql, "SELECT count(*) FROM grows")).isEqualTo(9_999);
    Sql.execute(sql, "INSERT INTO grows VALUES (10000)");
    assertThat(Sql.number(sql, total)).isEqualTo(50_005_000);
    long before = Sql.number(sql, "SELECT watermark()");
    Sql.execute(sql, "ALTER TABLE grows ADD COLUMN note text");
    assertThat(Sql.number(sql, total)).isEqualTo(50_005_000);
    Sql.execute(sql, "INSERT INTO grows VALUES (7, 'again'), (20000, 'new')");
    assertThat(Sql.number(sql, total)).isEqualTo(50_025_000);
    assertThat(Sql.rows(sql, "EXPLAIN ANALYZE " + total))
        .anyMatch(line -> line.contains("from sequence number"));
    assertThat(Sql.rows(sql, "SELECT id FROM grows WHERE note = 'new' OR note = 'again'"))
        .containsExactly("20000");
    assertThat(Sql.number(sql, "SELECT count(*) FROM grows WHERE note IS NULL")).isEqualTo(10_000);
    assertThat(Sql.number(sql, total + " WHERE _seq >= " + before)).isEqualTo(20_000);
    try (Connection pinned = cluster.connect(0)) {
      Sql.execute(pinned, "SET winnow.as_of = " + (before - 1));
      assertThat(Sql.number(pinned, total)).isEqualTo(49_995_000);
      assertThat(Sql.rows(pinned, "SELECT id FROM grows WHERE id IN (9999, 10000, 20000)"))
          .containsExactly("9999");
    }
  }

  /** A keeper that answers late is passed over, so one of several queries has to show it. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT code, sum(amount) FROM trades WHERE id <> %d GROUP BY 1 ORDER BY 1",
        "SELECT id, sum(amount) FROM trades WHERE id <> %d GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 3"
      })
  void whatOneNodeHasComputedTheOthersReuse(String template) throws SQLException {
    String misses =
        "SELECT value FROM sys.meters WHERE name = 'winnow.query.cache' AND tags = 'result=miss'";
    try (Connection second = cluster.connect(1);
        Connection third = cluster.connect(2)) {
      long missed = 1;
      for (int id = 0; missed > 0; id++) {
        assertThat(id).as("queries that some node computed again").isLessThan(30);
        List<String> expected = Sql.rows(sql, template.formatted(id));
        missed = 0;
        for (Connection other : List.of(second, third)) {
          missed -= Sql.number(other, misses);
          assertThat(Sql.rows(other, template.formatted(id))).isEqualTo(expected);
          missed += Sql.number(other, misses);
        }
      }
    }
  }

  @Test
  void totalsAnswerForWinnersLosersAndRawRows() throws SQLException, InterruptedException {
    String query =
        "SELECT venue, count(*), sum(amount%s) FROM %s WHERE at > '2020-01-01' GROUP BY 1";
    Sql.execute(sql, "SET winnow.cache = off");
    for (String table : List.of("trades", "raw.trades", "excluded.trades")) {
      String totaled = query.formatted("", table);
      for (int tries = 0;
          !Sql.rows(sql, "EXPLAIN ANALYZE " + totaled).toString().contains("their totals");
          tries++) {
        assertThat(tries).as("waiting for a segment").isLessThan(300);
        Thread.sleep(100);
      }
      assertThat(sorted(totaled)).isEqualTo(sorted(query.formatted(" + 0", table)));
    }
    Sql.execute(sql, "RESET winnow.cache");
  }

  @Test
  void totalsServeAnIntegerThatIsSummedAsANumeric() throws SQLException, InterruptedException {
    Sql.execute(
        sql,
        "CREATE TABLE lots (id int PRIMARY KEY, desk int, size bigint); SET winnow.cache = off");
    Sql.execute(
        sql,
        "INSERT INTO lots SELECT i, i % 3, nullif(i % 7, 0) - 9 FROM generate_series(1, 30000) i");
    String query = "SELECT desk, sum(size::%1$s), avg(size::%1$s) FROM lots GROUP BY 1";
    String totaled = query.formatted("numeric");
    for (int tries = 0;
        !Sql.rows(sql, "EXPLAIN ANALYZE " + totaled).toString().contains("their totals");
        tries++) {
      assertThat(tries).as("waiting for a segment").isLessThan(300);
      Thread.sleep(100);
    }
    assertThat(sorted(totaled)).isEqualTo(sorted(query.formatted("numeric + 0")));
    assertThat(sorted(query.formatted("numeric(9,2)")))
        .isEqualTo(sorted(query.formatted("numeric(9,2) + 0")));
    Sql.execute(sql, "RESET winnow.cache");
  }

  @Test
  void anExcludedRowRaisesNoError() throws SQLException {
    Sql.execute(sql, "CREATE TABLE shares (id int PRIMARY KEY, parts int)");
    Sql.execute(sql, "INSERT INTO shares VALUES (1, 4), (1, 0), (2, 5)");
    assertThat(Sql.number(sql, "SELECT sum(20 / parts) FROM shares WHERE 20 / parts > 0"))
        .isEqualTo(9);
  }

  private static List<String> sorted(String query) throws SQLException {
    return Sql.rows(sql, query).stream().sorted().toList();
  }

  private static void copy(String table, String query) throws SQLException {
    Sql.copy(sql, table, String.join("\n", Sql.rows(sql, query)).replace('|', ',') + "\n");
  }
}
