package winnow.lab.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.rows;
import static winnow.lab.sql.Refusal.refused;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.lab.oracle.Postgres;
import winnow.node.EmbeddedNode;

/** An expression that is written twice is one value only where it is in PostgreSQL. */
class RepeatedExpressionsTest {
  private static final String TABLES =
      """
      CREATE TABLE t (id int PRIMARY KEY, account text, d date, qty int, amount int);
      INSERT INTO t VALUES (1, 'a', '2026-01-01', 1, 1), (2, 'a', '2026-01-02', 2, 20),
        (3, 'b', '2026-01-03', 1, 3), (4, 'b', '2026-02-03', 1, 777);
      CREATE VIEW many AS SELECT generate_series(1, 1000) id;
      CREATE VIEW past AS SELECT * FROM t WHERE d <> current_date""";

  private static final String BESIDE_ITS_COLUMN =
      "SELECT qty, %s, %s FROM t GROUP BY ROLLUP (qty, %1$s)";

  private static EmbeddedNode node;
  private static Postgres postgres;
  private static Connection db;
  private static Connection oracle;

  @BeforeAll
  static void start(@TempDir Path folder) throws Exception {
    node = EmbeddedNode.start(folder);
    postgres = Postgres.start("fsync=off");
    db = node.connect(0);
    oracle = postgres.endpoints().connect(0);
    execute(db, TABLES);
    execute(oracle, TABLES);
  }

  @AfterAll
  static void stop() throws Exception {
    db.close();
    oracle.close();
    postgres.close();
    node.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT true, account, sum(amount) FROM t GROUP BY ROLLUP (1, 2)",
        "SELECT true, account, count(*) OVER () FROM t GROUP BY ROLLUP (2, 1) HAVING true",
        "SELECT 1, account, sum(1) OVER (), ntile(1) OVER () FROM t GROUP BY ROLLUP (2, 1)",
        "SELECT 1, account, generate_series(1, 2) FROM t GROUP BY ROLLUP (2, 1)",
        "SELECT 1, (SELECT 1 FROM t LIMIT 1), 1 IN (SELECT id FROM t) FROM t GROUP BY ROLLUP (1)",
        "SELECT 1, (SELECT sum(1) FROM t u WHERE u.qty = t.qty) FROM t GROUP BY ROLLUP (qty, 1)",
        "SELECT (SELECT count(*) FROM t u WHERE u.qty = t.qty AND u.d <> current_date) FROM t"
            + " GROUP BY ROLLUP (qty, current_date)",
        "SELECT (SELECT count(*) FROM past p WHERE p.qty = t.qty) FROM t GROUP BY qty, current_date",
        "SELECT qty, qty + 1, (SELECT count(*) FROM t u WHERE u.id = t.qty + 1),"
            + " qty + 1 IN (SELECT id FROM t) FROM t GROUP BY GROUPING SETS (qty, qty + 1)",
        "SELECT qty::bigint, qty + 1 FROM t GROUP BY GROUPING SETS (qty::bigint, qty)",
        "SELECT qty, generate_series(1, qty + 1) FROM t GROUP BY GROUPING SETS (qty, qty + 1)",
        "SELECT one, (SELECT count(*) FROM t WHERE id = one) FROM (SELECT 1 AS one) s"
            + " GROUP BY ROLLUP (one)",
        "SELECT x, (SELECT count(*) FROM t WHERE id = x) FROM (SELECT qty, qty + 1 AS x FROM t) s"
            + " GROUP BY GROUPING SETS (qty, x)",
      })
  void aGroupingKeyReplacesNothingInsideASubqueryOrACall(String query) throws SQLException {
    assertSameAnswer(query);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "qty IN (SELECT id FROM t WHERE id > 1)",
        "qty NOT IN (SELECT nullif(id, 4) FROM t WHERE id > 1)",
        "qty < ALL (SELECT id FROM t WHERE id > 1)",
        "(qty, qty) IN (SELECT id, qty FROM t)",
        "qty IN (VALUES (2), (3))",
        "qty::text > ANY (string_to_array(qty - 1 || ',1', ','))",
        "qty = ANY (ARRAY(SELECT id FROM t WHERE id > 1))",
        "qty IN (SELECT u.qty FROM t u WHERE u.id > t.qty)",
        "CASE WHEN qty IN (SELECT id FROM t WHERE id > 1) THEN true END",
      })
  void aTestOfASubquerysRowsIsOneValue(String test) throws SQLException {
    for (String query :
        List.of(
            "SELECT qty, @, sum(amount), grouping(@) FROM t GROUP BY ROLLUP (qty, @)",
            "SELECT qty, @, sum(amount) FROM t GROUP BY ROLLUP (qty, @)",
            "SELECT @, sum(amount) FROM t GROUP BY @",
            "SELECT @, count(*) FILTER (WHERE @) FROM t WHERE @ AND @ GROUP BY @ HAVING @",
            "SELECT @, qty FROM t WHERE @ OR id = 1 GROUP BY qty HAVING @",
            "SELECT id, @ FROM t WHERE NOT (@) ORDER BY @",
            "SELECT DISTINCT @ FROM t ORDER BY @",
            "SELECT DISTINCT ON (@) id FROM t ORDER BY @, id")) {
      assertSameAnswer(query.replace("@", test));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      value = {
        "qty = 1; CASE WHEN qty = 1 THEN 'one' ELSE 'other' END",
        "qty = 1; CASE qty WHEN 2 THEN 'two' ELSE 'other' END",
        "qty = 1; nullif(qty, 1)",
        "qty = 1; qty IN (1)",
        "qty = 1; qty IN (1, 2)",
        "qty = 1; qty <> 1",
        "qty = 1; qty IS DISTINCT FROM 1",
        "qty = 1; (qty, 1) = (1, 1)",
        "qty >= 1; qty BETWEEN 1 AND 1",
        "qty IS NULL; qty IS NOT NULL",
        "qty IS NOT NULL; coalesce(qty, 0)",
        "qty IS DISTINCT FROM 1; qty IS NOT DISTINCT FROM 1",
      })
  void aTestIsAKeyWhereItIsInPostgreSql(String key, String output) throws SQLException {
    assertSameAnswer(BESIDE_ITS_COLUMN.formatted(key, output));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      value = {
        "qty = 1; CASE qty WHEN 1 THEN 'one' ELSE 'other' END",
        "qty = 1; qty NOT IN (1)",
        "qty = 1; (qty, 1) < (1, 2)",
        "qty < 2; (qty, 1) < (2, 2)",
        "qty < 2; (1, qty) < (1, 2)",
        "qty >= 1; qty NOT BETWEEN 1 AND 1",
        "qty IN (1, 3); qty NOT IN (1, 3)",
        "qty::text LIKE '1'; qty::text NOT LIKE '1'",
        "qty::text ~ '1'; qty::text !~ '1'",
        "qty > 1; qty > ANY (ARRAY[1, 2])",
        "qty > 1; qty <= ALL (ARRAY[1, 2])",
      })
  void anImpliedTestIsNotTakenForAKey(String key, String output) throws SQLException {
    refused("0A000", db, BESIDE_ITS_COLUMN.formatted(key, output));
    assertSameAnswer("SELECT %s, %s FROM t GROUP BY qty, %1$s, ROLLUP (d)".formatted(key, output));
    assertSameAnswer(BESIDE_ITS_COLUMN.formatted(key, "count(" + output + ")"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"=", ">"})
  void anyOfOneElementIsNotTakenForAKey(String operator) throws SQLException {
    String key = "qty " + operator + " 1";
    String output = "qty " + operator + " ANY (ARRAY[1])";

    refused("0A000", db, BESIDE_ITS_COLUMN.formatted(key, output));
    assertSameAnswer("SELECT %s, %s FROM t GROUP BY qty, %1$s, ROLLUP (d)".formatted(key, output));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "qty IN (SELECT @id FROM t u)",
        "EXISTS (SELECT FROM t u WHERE @id = t.qty + 3)",
        "(SELECT max(@id) FROM t u WHERE u.qty = t.qty)",
        "CASE WHEN qty IN (SELECT @id FROM t u) THEN 'watched' END",
      })
  void aKeysSubqueryThatIsSpelledOtherwiseIsNotTakenForAnother(String key) throws SQLException {
    String query =
        "SELECT qty, %s, sum(amount) FROM t GROUP BY ROLLUP (qty, " + key.replace("@", "") + ")";

    refused("0A000", db, query.formatted(key.replace("@", "u.")));
    assertSameAnswer(query.formatted(key.replace("@id", "amount")));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "(SELECT id FROM t u WHERE u.qty = t.qty ORDER BY id @ LIMIT 1); ASC; DESC",
        "(SELECT count(@ account) FROM t u WHERE u.qty = t.qty); ALL; DISTINCT",
        "qty IN (SELECT count(*) FROM t u @ JOIN t v ON v.id = u.id + 3); INNER; LEFT",
      })
  void aSubqueryThatDiffersInADetailIsAnother(String subquery, String inKey, String inOutput)
      throws SQLException {
    assertSameAnswer(
        "SELECT qty, %s, sum(amount) FROM t GROUP BY ROLLUP (qty, %s)"
            .formatted(subquery.replace("@", inOutput), subquery.replace("@", inKey)));
  }

  @Test
  void aRandomArrayIsNotDrawnOnceForAllRows() {
    refused("0A000", db, "SELECT '1' > ANY (string_to_array(random()::int::text, ',')) FROM many");
  }

  @Test
  void whatIsSoughtMayBeSpelledOtherwiseOrDiffer() throws SQLException {
    assertSameAnswer(
        "SELECT qty, t.qty IN (SELECT 2), qty + 1 IN (SELECT 2), qty > ANY (SELECT 2), sum(amount)"
            + " FROM t GROUP BY ROLLUP (qty, qty IN (SELECT 2))");
  }

  @Test
  void aSubqueryMayRepeatAKeyWhoseColumnIsNone() throws SQLException {
    String query = "SELECT (SELECT sum(amount) FROM t u WHERE u.id = t.qty + 1) FROM t";
    assertThat(rows(db, query + " GROUP BY qty + 1")).containsExactlyInAnyOrder("20", "3");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT (SELECT gen_random_uuid()) = (SELECT gen_random_uuid())",
        "SELECT (SELECT random() FROM t LIMIT 1) = (SELECT random() FROM t LIMIT 1)",
        "SELECT count(DISTINCT r) FROM (VALUES ((SELECT random())), ((SELECT random()))) v (r)",
        "SELECT sum(random()) = sum(random()) FROM t",
        "SELECT count(*) FROM (SELECT DISTINCT sum(random()) FROM t ORDER BY sum(random())) s",
        "SELECT count(*) FROM (SELECT DISTINCT (SELECT random()) ORDER BY (SELECT random())) s",
        "SELECT count(*) FROM (SELECT (SELECT id + random()) FROM t"
            + " GROUP BY (SELECT id + random())) s",
      })
  void eachRandomValueIsDrawnByItself(String query) throws SQLException {
    assertSameAnswer(query);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(DISTINCT x) FROM (SELECT (SELECT random() * max(id) FROM t) x FROM many) s",
        "SELECT bool_and((n <= 500) = (half = 1)) FROM (SELECT row_number() OVER w n,"
            + " ntile(2) OVER w half FROM many WINDOW w AS (ORDER BY random())) s",
        "SELECT bool_and(n = r) FROM (SELECT row_number() OVER w n, rank() OVER w r FROM many"
            + " WINDOW w AS (ORDER BY (SELECT random() + id - id))) s",
        "SELECT count(*) BETWEEN 32000 AND 35000 FROM many, generate_series(1, 100) n WHERE"
            + " (timestamp '2026-01-01' + (random() + 0 * id * n) * interval '3 days')::date = '2026-01-02'",
        "SELECT p[1] = p[2] FROM (SELECT percentile_disc(ARRAY[0.3, 0.4])"
            + " WITHIN GROUP (ORDER BY random()) p FROM t) s",
        "SELECT p[1] = p[2] FROM (SELECT percentile_disc(ARRAY[0.5, 0.5])"
            + " WITHIN GROUP (ORDER BY random()) p FROM many) s",
        "SELECT count(*) FROM (SELECT DISTINCT sum((SELECT random())) FROM t"
            + " ORDER BY sum((SELECT random()))) s",
      })
  void oneRandomValueIsDrawnOnce(String query) throws SQLException {
    assertSameAnswer(query);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(DISTINCT x) > 1 FROM (SELECT unnest(ARRAY[random(), NULL]) x FROM many) s",
        "SELECT count(DISTINCT n) > 1 FROM (SELECT id, count(*) n FROM"
            + " (SELECT id, generate_series(1, 1 + (random() * 20)::int) FROM many) s GROUP BY id) c",
        "SELECT bool_or(x = y) FROM (SELECT random() x, random() y FROM many ORDER BY 1, 2) s",
        "SELECT bool_or(x = y) FROM (SELECT random() x, random() y FROM many GROUP BY id, 1, 2) s",
        "SELECT max(y) < 0.5"
            + " FROM (SELECT random() x, random() y FROM many ORDER BY y LIMIT 100) s",
        "SELECT count(DISTINCT x) > 1"
            + " FROM (SELECT (SELECT t.id + 0 * m.id FROM t ORDER BY random() LIMIT 1) x FROM many m) s",
      })
  void aRandomValueIsDrawnForEachRowAndOutput(String query) throws SQLException {
    assertSameAnswer(query);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(DISTINCT (SELECT id + 0 * ids[1]::int FROM t ORDER BY random() LIMIT 1))"
            + " FROM (SELECT ARRAY[id % 2 * 1.5] ids FROM many) o",
        "SELECT last_value((SELECT random() + id)) OVER () FROM t",
        "SELECT (SELECT random() + qty), (SELECT random() + qty) FROM t GROUP BY 1",
        "SELECT (SELECT random() + qty) FROM t GROUP BY 1 HAVING (SELECT random() + qty) > 0",
        "SELECT (random(), 0) <= (0.5, 9) FROM t",
        "SELECT qty + 1::bigint FROM t GROUP BY GROUPING SETS (qty::bigint, qty)"
      })
  void whatWouldGetAnotherMeaningIsRefused(String query) {
    refused("0A000", db, query);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DISTINCT ON (random()) random() a, random() b FROM t",
        "DISTINCT ON (b) random() a, random() b FROM t ORDER BY b",
        "DISTINCT ON (qty) random() a, random() b FROM t ORDER BY qty, random()",
        "DISTINCT ON (qty, random()) random() a, random() b FROM t ORDER BY qty",
        "random() a, random() b FROM t ORDER BY random()",
        "sum(random()) a, sum(random()) b FROM t GROUP BY id ORDER BY b",
        "(SELECT random() + id) a, (SELECT random() + id) b FROM t ORDER BY b",
        "random() a, random() b, count(*) OVER (PARTITION BY random()) FROM t",
        "DISTINCT random() a, random() b, count(*) OVER (PARTITION BY random()) FROM t",
        "random() a, random() b, count(*) OVER (PARTITION BY qty) FROM t",
        "sum(random()) a, sum(random()) b, rank() OVER (ORDER BY sum(random())) FROM t GROUP BY id",
      })
  void twoRandomOutputsAreEqualWhereTheyAreInPostgreSql(String select) throws SQLException {
    String[] ours = rows(db, "SELECT " + select).getFirst().split("\\|", -1);
    String[] theirs = rows(oracle, "SELECT " + select).getFirst().split("\\|", -1);
    assertThat(ours[0].equals(ours[1])).isEqualTo(theirs[0].equals(theirs[1]));
  }

  @ParameterizedTest
  @ValueSource(strings = {"random()", "sum(random())", "(SELECT random() + 0 * id)"})
  void aWindowsRandomKeyStandsForAnOutputOrASortKey(String key) throws SQLException {
    String numbered = "row_number() OVER (ORDER BY " + key + ") n FROM many GROUP BY id";
    assertSameAnswer("SELECT corr(a, n) > 0.9 FROM (SELECT " + key + " a, " + numbered + ") s");
    assertSameAnswer("SELECT " + numbered + " ORDER BY " + key + " LIMIT 5");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT max(a) < 1.5 FROM (SELECT random() + 1 a FROM many ORDER BY random() LIMIT 100) s",
        "SELECT bool_and(a + 1 = b) FROM (SELECT random() a, random() + 1 b FROM many ORDER BY a) s",
        "SELECT bool_or(a + 1 = b) FROM (SELECT random() a, random() + 1 b FROM many ORDER BY a, b) s",
        "SELECT max(a) < 1.5 FROM (SELECT random() + count(*) a FROM many GROUP BY id"
            + " ORDER BY random() LIMIT 100) s",
        "SELECT max(a) < 1.5 FROM (SELECT random() + 1 a FROM many GROUP BY 1"
            + " ORDER BY random() LIMIT 100) s",
        "SELECT corr(a, n) > 0.9 FROM (SELECT random() + 1 a,"
            + " row_number() OVER (ORDER BY random()) n FROM many) s",
        "SELECT corr(a, n) > 0.9 FROM (SELECT 2 * (random() + count(*)) a,"
            + " row_number() OVER (ORDER BY random() + count(*)) n FROM many GROUP BY id) s",
        "SELECT corr(a, n) > 0.9 FROM (SELECT lag(random()) OVER w a, row_number() OVER w n"
            + " FROM many WINDOW w AS (ORDER BY random())) s"
      })
  void aRandomKeyInsideALargerOutputIsDrawnAsInPostgreSql(String query) throws SQLException {
    assertSameAnswer(query);
  }

  @Test
  void aRandomSubqueryMayReadAnOuterArray() throws SQLException {
    assertSameAnswer(
        """
        SELECT (SELECT ids[1 + 0 * id] FROM t ORDER BY random() LIMIT 1)
        FROM (SELECT ARRAY[id] ids FROM t) o""");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT 'merged' FROM t HAVING sum(random()) = sum(random())",
        "SELECT 'merged' FROM t HAVING (SELECT random()) = (SELECT random())",
        "SELECT count(*) FROM t JOIN t u ON (SELECT random()) = (SELECT random())",
        "SELECT count(*) FILTER (WHERE (SELECT random()) = (SELECT random())) FROM t",
        "SELECT bool_or((SELECT gen_random_uuid()) = (SELECT gen_random_uuid())) FROM t",
        "SELECT max((SELECT random())) = max((SELECT random())) FROM t",
        "SELECT bool_or((SELECT random()) = (SELECT random())) OVER () FROM t",
        "SELECT (SELECT random() + qty) = (SELECT random() + qty) FROM t GROUP BY qty",
        "SELECT (SELECT sum(t.id * random())) = (SELECT sum(t.id * random())) FROM t",
        "SELECT bool_or(r > 0.5) FROM (SELECT sum(random()) r FROM many GROUP BY id"
            + " HAVING sum(random()) < 0.5) s",
        "SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY random())"
            + " = percentile_disc(0.5) WITHIN GROUP (ORDER BY random()) FROM t",
        "SELECT id FROM t ORDER BY CASE WHEN (SELECT random()) = (SELECT random())"
            + " THEN id ELSE -id END LIMIT 1",
      })
  void randomValuesThatAreWrittenAlikeDifferInEveryClause(String query) throws SQLException {
    assertSameAnswer(query);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) FROM (SELECT random(), random() FROM t ORDER BY random) s",
        "SELECT count(*) FROM (SELECT random(), random() FROM t GROUP BY 2) s",
        "SELECT max(x) < 0.5 FROM (SELECT random() x FROM many ORDER BY random() LIMIT 100) s",
        "SELECT max(x) < 0.5 FROM (SELECT sum(random()) x FROM many GROUP BY id"
            + " ORDER BY sum(random()) LIMIT 100) s",
        "SELECT max(x) < 0.5 FROM (SELECT sum(random()) OVER (PARTITION BY id) x FROM many"
            + " ORDER BY sum(random()) OVER (PARTITION BY id) LIMIT 100) s",
        "SELECT DISTINCT ON (random() < 0.5) random() < 0.5 FROM many",
        "SELECT DISTINCT ON (random() < 0.5) 1 FROM many ORDER BY random() < 0.5",
        "SELECT 1 FROM many GROUP BY random() < 0.5, random() < 0.5",
        "SELECT (random() < 0.5)::int, grouping(random() < 0.5) FROM many"
            + " GROUP BY ROLLUP (random() < 0.5)",
        "SELECT a[100] < 0.3 AND a[900] > 0.7 AND a[1] < 0.05"
            + " FROM (SELECT array_agg(random() ORDER BY random()) a FROM many) s",
        "SELECT array_agg(DISTINCT (random() * 2)::int ORDER BY (random() * 2)::int)::text FROM many",
        "SELECT bool_and(n = r) FROM (SELECT row_number() OVER (ORDER BY random()) n,"
            + " rank() OVER (ORDER BY random()) r FROM many) s",
      })
  void aKeyStandsForTheRandomValueThatIsWrittenLikeIt(String query) throws SQLException {
    assertSameAnswer(query);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(DISTINCT (SELECT id + 0 * ids[1] FROM t ORDER BY random() LIMIT 1))"
            + " FROM (SELECT ARRAY[id] ids FROM many) o",
      })
  void aSubqueryThatReadsOnlyAnOuterArrayDrawsForEachRow(String query) throws SQLException {
    assertSameAnswer(query);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(DISTINCT x) FROM (SELECT first_value(random()) OVER () x FROM t) s",
        "SELECT count(DISTINCT x)"
            + " FROM (SELECT nth_value(gen_random_uuid(), 2) OVER (ORDER BY id) x FROM t) s",
        "SELECT count(DISTINCT x), min(floor(x)), max(floor(x))"
            + " FROM (SELECT lag(random() + id, id - 1) OVER (ORDER BY id) x FROM t) s",
        "SELECT left(x, 7), count(DISTINCT x) FROM (SELECT last_value(g || ': ' || gen_random_uuid())"
            + " OVER (ORDER BY g ROWS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING) x"
            + " FROM generate_series(1, 30000) g) s GROUP BY 1",
        "SELECT count(DISTINCT x) FROM t, LATERAL (SELECT first_value(random() + t.id)"
            + " OVER (PARTITION BY account) x FROM t u WHERE u.qty = t.qty) s",
        "SELECT id, ntile(nullif(id, 1)) OVER (ORDER BY id) FROM t",
        "SELECT id, ntile(nullif(qty, 1)) OVER (PARTITION BY account ORDER BY id) FROM t",
        "SELECT n, count(*), min(g) FROM (SELECT g, ntile(CASE WHEN g > 30000 THEN g % 7 + 2 END)"
            + " OVER (PARTITION BY g % 2 ORDER BY g) n FROM generate_series(1, 90000) g) s GROUP BY n",
        "SELECT count(DISTINCT x) FROM (SELECT lag(random(), 2) OVER (ORDER BY id) x FROM t) s",
        "SELECT count(DISTINCT x) FROM (SELECT first_value(r) OVER () x"
            + " FROM (SELECT random() r FROM t) drawn) s",
      })
  void aWindowFunctionReadsItsArgumentAsPostgreSqlDoes(String query) throws SQLException {
    assertSameAnswer(query);
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT id FROM t WHERE %s", "SELECT id, NOT %s FROM t"})
  void aRowThatIsSoughtMayHoldASubqueryThatCanFail(String query) throws SQLException {
    assertSameAnswer(
        query.formatted(
            "(id, (SELECT max(amount / qty) FROM t u WHERE u.id = t.id))"
                + " IN (SELECT id, amount FROM t)"));
  }

  private static void assertSameAnswer(String query) throws SQLException {
    assertThat(rows(db, query)).containsExactlyInAnyOrderElementsOf(rows(oracle, query));
  }
}
