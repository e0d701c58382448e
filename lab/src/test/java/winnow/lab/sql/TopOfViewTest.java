package winnow.lab.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;

import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.lab.cluster.KeptViews;
import winnow.node.EmbeddedNode;

/** The first groups of a large view are found by bounds, and equal those of a scan. */
class TopOfViewTest {
  private static final String TABLE =
      """
      CREATE TABLE t (id int, v int, at timestamp, account text, symbol text, side text, quantity int,
        amount numeric(18,2), PRIMARY KEY (id, v)) WITH (version_column = v)""";
  private static final String ROWS =
      """
      INSERT INTO t SELECT i, %1$d, timestamp '2026-03-01 12:00' + i %% 2 * interval '1 day',
        'account ' || i * %1$d %% 997, 'S' || i %% 41, CASE WHEN i * 7 %% 11 < 5 THEN 'BUY' ELSE 'SELL' END,
        i * %1$d %% 13, nullif(i::bigint * i * %1$d %% 10007, 5) / 100.0
      FROM generate_series(1, 150000, %2$d) i""";
  private static final String NET = "sum(CASE WHEN side = 'BUY' THEN amount ELSE -amount END)";
  private static final String CALLS =
      NET + " AS net, sum(quantity) AS quantity, avg(amount) AS mean, count(*) AS n";
  private static final String SEARCHES =
      "SELECT value::bigint FROM sys.meters WHERE name = 'winnow.query.groups.tops'";

  @ParameterizedTest
  @ValueSource(strings = {"t", "latest.t"})
  void aDaysFirstGroupsAreThoseOfAScan(String table, @TempDir Path dir) throws Exception {
    try (EmbeddedNode node = EmbeddedNode.start(dir);
        Connection db = node.connect(0);
        Connection plain = node.connect(0)) {
      execute(plain, "SET winnow.cache = off");
      execute(db, TABLE);
      execute(db, ROWS.formatted(1, 1));
      execute(
          db,
          "CREATE MATERIALIZED VIEW p AS SELECT at::date AS day, account, symbol, %s FROM %s GROUP BY 1, 2, 3"
              .formatted(CALLS, table));
      KeptViews.await(db, 1);
      String day =
          "SELECT account, symbol, %s FROM %s WHERE at >= '2026-03-02' AND at < '2026-03-03' GROUP BY 1, 2"
              .formatted(CALLS, table);
      List<String> queries =
          List.of(
              day + " ORDER BY net DESC, account, symbol LIMIT 100",
              day + " ORDER BY net, account, symbol LIMIT 10 OFFSET 20",
              day + " ORDER BY net DESC NULLS LAST, account, symbol LIMIT 4000",
              day + " HAVING count(*) > 1 ORDER BY quantity DESC, 1 DESC, 2 LIMIT 7",
              "SELECT * FROM p WHERE symbol <> 'S3' ORDER BY net DESC, 1, 2, 3 LIMIT 50",
              "SELECT *, net + 1, net + 2, net + 3, net + 4, net + 5 FROM p ORDER BY net, 1, 2, 3 LIMIT 4096");
      for (int version = 2; version < 5; version++) {
        execute(db, ROWS.formatted(version, 5 * version + 1));
        for (String query : queries) {
          long searches = number(db, SEARCHES);
          assertThat(rows(db, query)).as(query).isEqualTo(rows(plain, query));
          assertThat(number(db, SEARCHES)).as(query).isGreaterThan(searches);
        }
      }
    }
  }
}
