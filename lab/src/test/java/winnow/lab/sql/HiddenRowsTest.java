package winnow.lab.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.rows;
import static winnow.lab.sql.Refusal.refused;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.node.EmbeddedNode;

/** A view that leaves rows out only after the scan, which a query's comparisons do reach. */
class HiddenRowsTest {
  @TempDir static Path folder;
  private static EmbeddedNode node;
  private static Connection db;
  private static Connection member;

  @BeforeAll
  static void start() throws Exception {
    node = EmbeddedNode.start(folder);
    db = node.connect(0);
    execute(
        db,
        """
        CREATE TABLE trades (id int PRIMARY KEY, note text, amount int);
        CREATE TABLE claims (id int PRIMARY KEY);
        CREATE VIEW unclaimed AS SELECT * FROM trades t WHERE NOT EXISTS (SELECT FROM claims c WHERE c.id = t.id);
        INSERT INTO trades VALUES (1, 'secret', 5), (2, 'open', 6);
        INSERT INTO claims VALUES (1);
        CREATE TABLE deals (k int PRIMARY KEY, member text, ref text);
        CREATE TABLE allowed (member text PRIMARY KEY); CREATE TABLE books (book int PRIMARY KEY);
        INSERT INTO deals VALUES (1, 'me', '1'), (2, 'me', '2'), (3, 'other', 'secret'), (4, 'other', '4');
        INSERT INTO allowed VALUES ('me'); INSERT INTO books VALUES (1), (2), (3), (4);
        CREATE TABLE weights (n int PRIMARY KEY, k int, f float8);
        INSERT INTO weights VALUES (1, 1, 1), (2, 3, 1e308), (3, 3, 1e308);
        CREATE ROLE me""");
    member =
        DriverManager.getConnection(
            "jdbc:postgresql://" + node.endpoints().hosts().getFirst() + "/winnow", "me", "");
  }

  @AfterAll
  static void stop() throws Exception {
    member.close();
    db.close();
    node.close();
  }

  /** Row 1 is hidden, and its note is the first of the two. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "CASE WHEN id = 1 AND note = '%s' THEN 1 / 0 = 1 ELSE true END",
        "id = 1 AND note = '%s' AND amount <> 1 / 0",
        "id <> 1 OR note <> '%s' OR amount <> 'x'::text::int",
        "id = 1 AND coalesce(nullif(note, '%s'), (1 / 0)::text) = ''",
        "id = 1 AND note = '%s' AND amount = ANY (('{9' || '9}')::numeric(1,0)[])"
      })
  void aConstantThatFailsTellsNothingOfAHiddenRow(String filter) {
    assertThat(outcome("SELECT count(*) FROM unclaimed WHERE " + filter.formatted("secret")))
        .isEqualTo(outcome("SELECT count(*) FROM unclaimed WHERE " + filter.formatted("other")));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, 1 / (amount - 5) AS n FROM trades t WHERE %s",
        "SELECT id, n + 0 AS n FROM (SELECT id, 1 / (amount - 5) AS n FROM trades t WHERE %s) inside",
        "SELECT id, 1 / (amount - 5) AS n FROM trades t WHERE %s GROUP BY 1, 2",
        "SELECT id, 1 / (amount - 5) AS n FROM trades t WHERE %s UNION ALL SELECT 3, 3"
      })
  void aViewsOwnExpressionIsNotComputedForAHiddenRow(String query) throws SQLException {
    String hiding = "NOT EXISTS (SELECT FROM claims c WHERE c.id = t.id)";
    execute(db, "DROP VIEW IF EXISTS computed; CREATE VIEW computed AS " + query.formatted(hiding));
    assertThat(outcome("SELECT id FROM computed WHERE n = 1")).isEqualTo("[2]");
  }

  /** The hidden group of row 3 fails, which the reader's pattern must not be able to change. */
  @Test
  void aPatternDoesNotTellWhichHiddenGroupFails() throws SQLException {
    share("SELECT ref, max(6 / (k - 3)) FROM deals GROUP BY 1 HAVING min(member) = 'me'");
    assertThat(rows(db, "SELECT * FROM mine WHERE ref LIKE '2%'")).containsExactly("2|-6");
    for (String pattern : List.of("2%", "s%")) {
      assertThatThrownBy(() -> rows(member, "SELECT * FROM mine WHERE ref LIKE '" + pattern + "'"))
          .isInstanceOfSatisfying(
              SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo("22012"));
    }
  }

  /** The aggregate can fail, so conditions on the key are tested before it. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "WHERE member = 'me' GROUP BY 1",
        "WHERE member LIKE 'm%' GROUP BY 1 ORDER BY 2",
        "JOIN allowed USING (member) GROUP BY 1",
        "WHERE NOT EXISTS (SELECT FROM weights w WHERE w.n = 3 AND w.k <= deals.k) GROUP BY 1",
        "GROUP BY 1 HAVING min(member) = 'me'"
      })
  void aConditionOnAViewsKeyMeetsNoHiddenKey(String clauses) throws SQLException {
    share("SELECT ref, max(6 / k) FROM deals " + clauses);
    for (Connection reader : List.of(db, member)) {
      assertThat(rows(reader, "SELECT * FROM mine WHERE ref::int = 2")).containsExactly("2|3");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT k, book FROM (SELECT k, ref FROM deals JOIN allowed USING (member)) q JOIN books ON book = ref::int",
        "SELECT k, k AS book, EXISTS (SELECT FROM deals n WHERE n.k = d.k AND n.ref::int > 0) FROM deals d WHERE member = 'me'"
      })
  void aComparisonDoesNotBringAHiddenRowToAViewsOwnCondition(String query) throws SQLException {
    share(query);
    assertThat(rows(member, "TABLE mine")).hasSize(2);
    assertThat(rows(member, "SELECT * FROM mine WHERE book = 1")).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          22P02 ; ref::int > 0
          22007 ; k < 3 OR ref::date > '2020-01-01'
          0A000 ; k <> 3 OR regexp_like('a', 'a', ref)
          42704 ; k <> 3 OR current_setting(ref) = ''
          22P02 ; k IN (SELECT ref::int FROM deals)
          """)
  void aViewsOwnConditionShowsAHiddenValueOnlyToWhoMayReadIt(String state, String condition)
      throws SQLException {
    share("SELECT k FROM deals JOIN allowed USING (member) WHERE k <= 3 AND (" + condition + ")");

    assertThatThrownBy(() -> rows(member, "TABLE mine")).hasMessageNotContaining("secret");
    refused(state, member, "TABLE mine");
    assertThatThrownBy(() -> rows(db, "TABLE mine")).hasMessageContaining("secret");
  }

  @Test
  void aViewsAggregateShowsNoHiddenValue() throws SQLException {
    share(
        """
        SELECT k FROM (SELECT k, member, percentile_cont(k) WITHIN GROUP (ORDER BY k) AS p
          FROM deals WHERE k IN (1, 4) GROUP BY k) d JOIN allowed USING (member) WHERE p > 0""");

    assertThatThrownBy(() -> rows(db, "TABLE mine")).hasMessageContaining("value 4");
    assertThatThrownBy(() -> rows(member, "TABLE mine")).hasMessageNotContaining("value 4");
  }

  @Test
  void aViewThatCannotFailLeavesItsReaderTheWholeMessage() throws SQLException {
    share("SELECT k, member FROM deals JOIN allowed USING (member)");

    assertThatThrownBy(() -> rows(member, "SELECT member::int FROM mine"))
        .hasMessageContaining("invalid input syntax for type integer: \"me\"");
  }

  /** Row 3 is hidden and fails each view, and there is no row 5. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT k FROM deals JOIN allowed USING (member) WHERE ref::int > 0",
        "SELECT k FROM deals WHERE ref::int < 3",
        "SELECT k FROM deals WHERE 2147483645 + k % 4 > 0 AND member = current_user",
        "SELECT k FROM deals JOIN books ON book = ref::int",
        "SELECT k, generate_series(1, (member = 'me')::int * ref::int) AS n FROM deals",
        "SELECT k FROM weights GROUP BY k HAVING sum(f) < 2",
        "SELECT k FROM deals d WHERE EXISTS (SELECT FROM deals n WHERE n.k = d.k AND n.ref::int < 3)",
        "SELECT k FROM deals GROUP BY k HAVING sum(ref::int) < 3",
        "SELECT k FROM (SELECT k, member, ref::int AS n FROM deals) d JOIN allowed USING (member) WHERE n > 0",
        "WITH d AS (SELECT k FROM deals WHERE ref::int < 3) TABLE d UNION ALL SELECT 7 ORDER BY 1",
        "SELECT k FROM deals JOIN allowed USING (member) WHERE k <> 3 OR k = current_setting('application_name')::int"
      })
  void whetherAViewsOwnConditionFailsTellsNothingOfAHiddenRow(String view) throws SQLException {
    share(view);
    for (String probe :
        List.of(
            "SELECT k FROM mine WHERE k = %d",
            "SELECT k FROM mine WHERE k IN (1, %d) LIMIT 1",
            "SELECT k FROM mine JOIN generate_series(%d, %<d) g ON g = k",
            "SELECT (SELECT count(*) FROM mine WHERE k = g) FROM generate_series(%d, %<d) g")) {
      assertThat(outcome(member, probe.formatted(3)))
          .as(probe)
          .isEqualTo(outcome(member, probe.formatted(5)));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT k, ref::int AS n FROM deals JOIN allowed USING (member)",
        "SELECT k, n FROM (SELECT *, ref::int AS n FROM deals) d JOIN allowed USING (member)",
        "SELECT k, sum(ref::int) AS n FROM deals WHERE member = current_user GROUP BY k",
        "SELECT k, k AS n FROM deals WHERE lower(member) LIKE 'm%' AND k % 2 = 0 AND k < extract(year FROM now())"
      })
  void aViewThatFailsOnNoHiddenRowIsStillNarrowed(String view) throws SQLException {
    share(view);
    String query = "SELECT n FROM mine WHERE k = 2";
    assertThat(rows(member, query)).containsExactly("2");
    assertThat(rows(member, "EXPLAIN " + query))
        .anySatisfy(step -> assertThat(step).contains("one row of deals, through the key index"));
  }

  @Test
  void aGuardedSubqueryReadsAViewsConstant() throws SQLException {
    share(
        "SELECT * FROM (SELECT k, member, make_date(2026, 1, 1) AS since FROM deals) d WHERE member = 'me'");
    String query =
        "SELECT CASE WHEN g > 1 THEN (SELECT since FROM mine WHERE k = g) END FROM generate_series(1, 2) g ORDER BY g";

    assertThat(rows(member, query)).containsExactly("", "2026-01-01");
  }

  @Test
  void aRoleThatMayReadAllStillLooksUpRowsBesideOneThatFails() throws SQLException {
    share("SELECT k FROM deals WHERE ref::int < 3");
    assertThat(rows(db, "SELECT k FROM mine WHERE k = 2")).containsExactly("2");
    refused("22P02", member, "SELECT k FROM mine WHERE k = 2");
  }

  @Test
  void aConstantThatAnotherRulesOutDoesNotFailOnAView() {
    for (String filter :
        List.of("'' = '' OR id = ''::text::int", "CASE WHEN id < 0 THEN 1 / 0 = 1 ELSE true END")) {
      assertThat(outcome("SELECT count(*) FROM unclaimed WHERE " + filter)).isEqualTo("[1]");
    }
  }

  private static void share(String query) throws SQLException {
    execute(
        db,
        "DROP VIEW IF EXISTS mine; CREATE VIEW mine AS " + query + "; GRANT SELECT ON mine TO me");
  }

  @Test
  void aGroupingKeyDoesNotUnmaskAView() throws SQLException {
    execute(
        db,
        """
        CREATE VIEW masked AS
        SELECT k, 1 / k AS other, CASE WHEN member <> current_user THEN 'x' ELSE ref END AS ref FROM deals;
        GRANT SELECT ON masked TO me""");
    String query =
        """
        SELECT CASE WHEN x > 0 THEN (SELECT max(ref) FROM masked WHERE k = x) END
        FROM (VALUES (3)) g (x) GROUP BY x, ROLLUP (current_user)""";
    assertThat(rows(member, query)).containsExactly("x", "x");
  }

  @Test
  void aResendThatDoesNotDifferStaysHidden() throws SQLException {
    execute(
        db,
        """
        CREATE TABLE resent (id int PRIMARY KEY, ref text);
        CREATE VIEW breaks AS SELECT id, ref FROM excluded.resent WHERE _differs;
        GRANT SELECT ON breaks TO me;
        INSERT INTO resent VALUES (1, '1'), (2, 'secret'), (3, '3'), (1, '11'), (2, 'secret'), (3, '33')""");
    rows(db, "SELECT count(*) FROM resent");
    assertThat(rows(member, "SELECT id FROM breaks ORDER BY ref::int LIMIT 1"))
        .containsExactly("1");
    assertThat(
            rows(
                member, "SELECT id FROM breaks WHERE ref::int > (SELECT 20 * min(id) FROM breaks)"))
        .containsExactly("3");
  }

  private static String outcome(String query) {
    return outcome(db, query);
  }

  private static String outcome(Connection reader, String query) {
    try {
      return rows(reader, query).toString();
    } catch (SQLException refused) {
      return refused.getSQLState();
    }
  }
}
