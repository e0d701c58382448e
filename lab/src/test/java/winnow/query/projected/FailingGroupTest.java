package winnow.query.projected;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.rows;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.lab.cluster.KeptViews;
import winnow.node.EmbeddedNode;

@Timeout(120)
class FailingGroupTest {
  private static final List<String> CONDITIONS =
      List.of(
          "symbol = 'BETA'",
          "symbol LIKE 'B%'",
          "lower(symbol) = 'beta'",
          "symbol ~ '^B'",
          "substr(symbol, 1, 1) = 'B'",
          "symbol LIKE 'B%' AND left(symbol, 2) = 'BE' AND top > 0");

  private EmbeddedNode node;
  private Connection db;

  @BeforeEach
  void start(@TempDir Path dir) throws Exception {
    node = EmbeddedNode.start(dir);
    db = node.connect(0);
    execute(db, "SET winnow.fresh = on");
    execute(db, "CREATE TABLE t (id int PRIMARY KEY, symbol text, n int)");
    execute(db, "INSERT INTO t VALUES (1, 'ACME', 6), (2, 'BETA', 2), (3, '7', 1)");
  }

  @AfterEach
  void stop() throws SQLException {
    db.close();
    node.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "WHERE id > 0"})
  void aPatternOnAViewsKeyLeavesOutAGroupThatFails(String where) throws SQLException {
    declare(where + " GROUP BY 1");
    for (String condition : CONDITIONS) {
      assertThat(KeptViews.answer(db, "SELECT * FROM v WHERE " + condition)).as(condition).isTrue();
    }
    execute(db, "INSERT INTO t VALUES (4, 'ACME', 0)");
    for (String condition : CONDITIONS) {
      assertThat(rows(db, "SELECT * FROM v WHERE " + condition)).containsExactly("BETA|3");
    }
    assertThatThrownBy(() -> rows(db, "SELECT * FROM v WHERE symbol LIKE 'A%'"))
        .hasMessageContaining("division by zero");
  }

  @Test
  void aConditionOnAnAggregateStillGuardsOneOnAKey() throws SQLException {
    declare("GROUP BY 1");
    assertThat(rows(db, "SELECT * FROM v WHERE top = 6 AND symbol::int = 7"))
        .containsExactly("7|6");
  }

  @Test
  void aPatternAlsoDoesSoInAViewThatLeavesOutGroups() throws SQLException {
    declare("GROUP BY 1 HAVING count(*) > 0");
    execute(db, "INSERT INTO t VALUES (4, 'ACME', 0)");
    assertThat(rows(db, "SELECT * FROM v WHERE symbol LIKE 'B%'")).containsExactly("BETA|3");
  }

  private void declare(String clauses) throws SQLException {
    execute(db, "CREATE MATERIALIZED VIEW v AS SELECT symbol, max(6 / n) AS top FROM t " + clauses);
    KeptViews.await(db, 1);
  }
}
