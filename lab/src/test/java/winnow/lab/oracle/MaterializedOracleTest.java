package winnow.lab.oracle;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.lab.cluster.KeptViews;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.cluster.Sql;

/**
 * Materialized views follow a growing table, and equal PostgreSQL's ordinary views of the same
 * rows.
 */
class MaterializedOracleTest {
  private static final String TABLE =
      """
      CREATE TABLE fills (id int, version int, cancelled bool, account text, symbol varchar(9), desk char(3), lot int2,
        quantity bigint, price numeric(18,4), wide numeric(30,2), rate float8, at timestamptz, PRIMARY KEY (id, version))""";

  private static final String LATEST =
      """
      CREATE SCHEMA latest; CREATE VIEW latest.fills AS
      SELECT * FROM (SELECT DISTINCT ON (id) * FROM public.fills ORDER BY id, version DESC) f WHERE NOT cancelled""";

  /** Each wave has new trades, resends, and versions above and below those that are there. */
  private static final String WAVE =
      """
      INSERT INTO fills SELECT id, r %% 9, r %% 13 = 0, 'A' || nullif(r %% 41, 0), 'S' || r %% 53, 'd' || r %% 3, r %% 4,
        CASE WHEN r %% 97 = 0 THEN 9000000000000000000 WHEN r %% 5 > 1 THEN r %% 1000 - 500 END, nullif(r %% 700, 3) * 0.125,
        r %% 6 * 1e22, r %% 11 * 0.5, timestamptz '2026-03-07 00:00+00' + r %% 100 * interval '1 hour'
      FROM (SELECT id, (id::bigint * 7919 + %1$d * 104729) %% 1000003 AS r FROM generate_series(1, 500 + %1$d * 300, %2$d) id) g
      ON CONFLICT DO NOTHING""";

  /** Each view's query, and what is asked of it as {@code v}. */
  private static final List<List<String>> VIEWS =
      List.of(
          List.of(
              "SELECT account, symbol, count(*) n, sum(quantity) q, avg(price) p, count(quantity) c FROM @ GROUP BY 1, 2",
              "SELECT * FROM v WHERE account = 'A7'",
              "SELECT symbol, q FROM v WHERE account IN ('A1', 'A2', 'none', NULL) AND n > 1",
              "SELECT * FROM v WHERE account IS NULL",
              "SELECT p FROM v WHERE symbol = 'S3' OR account > 'A5'",
              "SELECT count(*), sum(q), max(p) FROM v",
              "SELECT n, count(DISTINCT account), count(DISTINCT symbol), sum(q) FROM v GROUP BY 1",
              "SELECT * FROM v ORDER BY q DESC, account, symbol LIMIT 7",
              "SELECT a.symbol, a.q - b.q FROM v a JOIN v b USING (symbol) WHERE a.account = 'A1' AND b.account = 'A2'",
              "SELECT f.id, v.n FROM fills f JOIN v USING (account, symbol) WHERE f.id < 40",
              "WITH RECURSIVE r (i) AS (SELECT 1::bigint UNION SELECT i + n FROM r, v WHERE account = 'A3' AND i < 9) TABLE r"),
          List.of(
              "SELECT count(*) n, sum(price) s, min(price) low, max(account) high FROM @ WHERE lot = 1",
              "SELECT high FROM v"),
          List.of("SELECT count(*) n, sum(quantity) s FROM @ WHERE id < 0"),
          List.of(
              "SELECT desk, min(quantity) low, max(quantity) FILTER (WHERE lot > 1) high, max(rate) r, min(at) t, sum(lot) l FROM @ GROUP BY 1",
              "SELECT * FROM v WHERE desk = 'd1'"),
          List.of(
              "SELECT at::date d, lot, sum(CASE WHEN id % 50 = 0 THEN price ELSE 0 END) s, sum(round(price, id % 3)) r, avg(at - timestamptz '2026-01-01') i FROM @ WHERE price > 3 OR lot = 2 GROUP BY 1, 2 HAVING count(*) > 2",
              "SELECT * FROM v WHERE d = '2026-03-08'",
              "SELECT * FROM v WHERE d > '2026-03-08' AND lot = 2"),
          List.of(
              "SELECT wide, rate, sum(wide) s, count(*) FILTER (WHERE quantity > 0) n FROM @ GROUP BY 1, 2",
              "SELECT * FROM v WHERE wide IN (0, 3e22)",
              "SELECT * FROM v WHERE rate = 1.5"),
          List.of(
              "SELECT price, sum(quantity * price) s FROM @ GROUP BY 1",
              "SELECT * FROM v WHERE price IN (1, 2.5, 0.00001)"),
          List.of(
              "SELECT id, sum(quantity) s FROM @ GROUP BY 1",
              "SELECT * FROM v WHERE id = 7::bigint",
              "SELECT * FROM v WHERE id BETWEEN 5 AND 9"),
          List.of("SELECT DISTINCT symbol, lot FROM @", "SELECT lot FROM v WHERE symbol = 'S9'"));

  @ParameterizedTest
  @ValueSource(strings = {"fills", "latest.fills"})
  void viewsEqualTheirQueriesNowAndAtEarlierWatermarks(String source, @TempDir Path dir)
      throws Exception {
    try (Postgres postgres = Postgres.start("fsync=off");
        ProcessCluster cluster = ProcessCluster.start(dir, 3, "extent.rows=900");
        Connection winnow = cluster.connect(0);
        Connection reference = postgres.endpoints().connect(0)) {
      execute(winnow, TABLE + " WITH (version_column = version, cancel_column = cancelled)");
      execute(reference, TABLE + "; " + LATEST);
      for (Connection server : List.of(winnow, reference)) {
        execute(server, "SET TIME ZONE 'America/New_York'; " + WAVE.formatted(0, 1));
      }
      List<String> queries = new ArrayList<>();
      for (List<String> view : VIEWS) {
        String name = "v" + VIEWS.indexOf(view);
        String definition = "VIEW " + name + " AS " + view.getFirst().replace("@", source);
        execute(winnow, "CREATE MATERIALIZED " + definition);
        execute(reference, "CREATE " + definition);
        queries.add("TABLE " + name);
        view.stream().skip(1).forEach(query -> queries.add(query.replaceAll("\\bv\\b", name)));
      }
      KeptViews.await(winnow, 3 * VIEWS.size());
      Map<Long, Map<String, Answer>> past = new TreeMap<>();
      for (int wave = 1; wave <= 10; wave++) {
        String rows = WAVE.formatted(wave, wave % 3 == 0 ? 700 : wave % 3);
        execute(winnow, rows);
        execute(reference, rows);
        Map<String, Answer> answers = new LinkedHashMap<>();
        for (String query : queries) {
          answers.put(query, Answer.of(reference, query));
        }
        // The look-ups come first in some waves, and then find the views behind.
        compare(winnow, wave % 2 == 0 ? queries : queries.reversed(), answers);
        past.put(Sql.number(winnow, "SELECT watermark()"), answers);
      }
      for (String query : queries) {
        assertThat(KeptViews.answer(winnow, query)).as(query).isTrue();
      }
      for (var then : past.entrySet()) {
        execute(winnow, "SET winnow.as_of = " + then.getKey());
        compare(winnow, queries, then.getValue());
      }
    }
  }

  private static void compare(Connection winnow, List<String> queries, Map<String, Answer> answers)
      throws SQLException {
    for (String query : queries) {
      Answer expected = Objects.requireNonNull(answers.get(query));
      assertThat(expected.message()).as(query).isEmpty();
      assertThat(Answer.of(winnow, query).differenceFrom(expected, false)).as(query).isEmpty();
    }
  }
}
