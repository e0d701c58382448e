package winnow.query.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.cluster.Sql;

/**
 * Look-ups, totals, top groups, extremes, pages and joins by key each take over a part of a filter.
 * Seeded filters must give what they give over computed rows, for which there is no short cut.
 */
class ShortCutsTest {
  private static final int QUERIES = 1500;
  private static final String FILLS =
      """
      SELECT i %% 3 AS book, i / 3 AS id, CASE WHEN i %% 11 > 0 THEN 'o' || i %% 2 END AS owner,
        (i * 7919 %% 2003 - %d)::bigint AS amount
      FROM generate_series(%d, %d) i""";
  private static final String OWN_FILLS = "SELECT * FROM fills WHERE owner = 'o0'";
  private static final List<String> SHAPES =
      List.of(
          "SELECT book, id, owner, amount FROM %s",
          "SELECT book, id FROM %s",
          "SELECT count(*) FROM %s",
          "SELECT count(*), sum(amount) FROM %s",
          "SELECT owner, count(amount), sum(amount) FROM %s GROUP BY 1",
          "SELECT id, sum(amount) FROM %s GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 3",
          "SELECT min(amount), max(id) FROM %s",
          "SELECT max(amount) FROM %s",
          "SELECT book, id FROM %s ORDER BY id DESC, book LIMIT 4 OFFSET 1",
          "SELECT book, id, sum(amount) OVER (PARTITION BY owner) FROM %s",
          "SELECT amount FROM (SELECT * FROM %s) f JOIN (VALUES (1, 4)) k (book, id) USING (book, id)",
          "SELECT amount FROM (SELECT * FROM %s) f"
              + " JOIN (VALUES (1, 4), (1, 5), (0, 4)) k (book, id) USING (book, id)",
          "SELECT n FROM generate_series(3, 6) n WHERE n IN (SELECT id FROM %s)");

  private static ProcessCluster cluster;
  private static Connection sql;

  private final Random random = new Random(1);

  @BeforeAll
  static void load(@TempDir Path folder) throws IOException, SQLException {
    cluster =
        ProcessCluster.start(
            folder, 1, "extent.rows=600", "exchange.minRows=100", "query.fewGroups=20");
    sql = cluster.connect(0);
    Sql.execute(
        sql,
        "CREATE TABLE fills (book int, id int, owner text, amount bigint, PRIMARY KEY (book, id))");
    Sql.execute(sql, "CREATE VIEW own_fills AS " + OWN_FILLS);
    for (int from = 0; from < 2000; from += 250) {
      Sql.execute(sql, "INSERT INTO fills " + FILLS.formatted(900, from, from + 249));
      Sql.execute(sql, "INSERT INTO fills " + FILLS.formatted(0, from / 20, from / 20 + 9));
    }
  }

  @AfterAll
  static void stop() throws SQLException {
    sql.close();
    cluster.close();
  }

  @Test
  void aKeyThatIsNamedTwiceDoesNotShowWhatAViewHides() throws SQLException {
    try (PreparedStatement query =
        sql.prepareStatement("SELECT owner FROM own_fills WHERE (book, id) IN ((?, ?), (?, ?))")) {
      for (int i = 1; i <= 4; i++) {
        query.setInt(i, i % 2 == 1 ? 1 : 4);
      }
      assertThat(Sql.rows(query.executeQuery())).isEmpty();
    }
    assertThat(Sql.rows(sql, "SELECT owner FROM fills WHERE book = 1 AND id = 4"))
        .containsExactly("o1");
  }

  @Test
  void noShortCutDropsAPartOfAFilter() throws SQLException {
    String computed =
        "WITH fills AS (%s), own_fills AS (%s) "
            .formatted(FILLS.formatted(900, 0, 1999), OWN_FILLS);
    for (int i = 0; i < QUERIES; i++) {
      String filter = random.nextBoolean() ? term(2) : term(2) + " AND " + term(1);
      String query =
          SHAPES.get(i % SHAPES.size()).formatted(oneOf("fills", "own_fills") + " WHERE " + filter);
      assertThat(Sql.rows(sql, query).stream().sorted().toList())
          .as(query)
          .isEqualTo(Sql.rows(sql, computed + query).stream().sorted().toList());
    }
  }

  private String term(int depth) {
    if (depth > 0 && random.nextInt(3) > 0) {
      return oneOf(
          "(%s OR %s)".formatted(term(depth - 1), term(depth - 1)),
          "(%s AND %s)".formatted(term(depth - 1), term(depth - 1)),
          "(%s AND %s OR %s AND %s)".formatted(key(), term(depth - 1), key(), term(depth - 1)));
    }
    return oneOf(
        key(),
        "(book, id) IN ((1, 4), ('1', 2 + 2))",
        "(id, book) > (%d, 1)".formatted(random.nextInt(700)),
        equal("book", 1),
        equal("id", 4 + random.nextInt(2)),
        "id %s %d".formatted(oneOf("<", ">=", "<>"), random.nextInt(700)),
        "amount %s %d".formatted(oneOf("<", ">", "<>"), random.nextInt(2000) - 900),
        oneOf("owner = 'o0'", "owner = 'o1'", "owner IS NULL", "owner IN ('o1', NULL)"),
        oneOf("true", "false", "NULL", "id % 2 = 0"));
  }

  private String key() {
    return "(%s AND %s)".formatted(equal("book", 1), equal("id", 4));
  }

  /** Spelled in several ways, so that the planner cannot tell that two of them are the same. */
  private String equal(String column, int value) {
    return column
        + oneOf(" = %1$d", " = '%1$d'", " = %1$d.0", " BETWEEN %1$d AND %1$d", " IN (%1$d, %1$d)")
            .formatted(value);
  }

  private String oneOf(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
