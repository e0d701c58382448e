package winnow.query.projected;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.rows;

import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.KnownBug;
import winnow.node.EmbeddedNode;

@Timeout(120)
class FailingGroupTest {
  @Test
  void aPatternOnAViewsKeyLeavesOutAGroupThatFails(@TempDir Path dir) throws Exception {
    try (EmbeddedNode node = EmbeddedNode.start(dir);
        Connection db = node.connect(0)) {
      execute(db, "CREATE TABLE t (id int PRIMARY KEY, symbol text, n int)");
      execute(db, "INSERT INTO t VALUES (1, 'ACME', 0), (2, 'BETA', 2)");
      execute(db, "CREATE MATERIALIZED VIEW v AS SELECT symbol, max(6 / n) FROM t GROUP BY 1");
      assertThat(rows(db, "SELECT * FROM v WHERE symbol = 'BETA'")).containsExactly("BETA|3");
      String bug = "the error of another group";
      KnownBug.shows(
          bug,
          () ->
              assertThatCode(() -> rows(db, "SELECT * FROM v WHERE symbol LIKE 'B%'"))
                  .as(bug)
                  .doesNotThrowAnyException());
    }
  }
}
