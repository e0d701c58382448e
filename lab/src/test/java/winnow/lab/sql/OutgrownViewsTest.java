package winnow.lab.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.rows;

import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.cluster.ledger.RelationCommand;
import winnow.cluster.ledger.catalog.View;
import winnow.node.EmbeddedNode;

/** Views with * of a sys table that had fewer columns in the release that made them. */
class OutgrownViewsTest {
  private static final String OLD_COLUMNS = "t.name, t.raw_rows, t.winners";
  private static final String QUERY =
      "SELECT " + OLD_COLUMNS + ", raw_rows - winners AS resent FROM sys.tables t";

  @Test
  void theyKeepTheirColumnsOrSayHowToBeMended(@TempDir Path dir) throws Exception {
    try (EmbeddedNode node = EmbeddedNode.start(dir);
        Connection db = node.connect(0)) {
      execute(db, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2), (1)");
      execute(db, "CREATE VIEW plain AS " + QUERY);
      execute(db, "CREATE VIEW renamed (a, b, c, d) AS " + QUERY);
      star(node, "plain");
      star(node, "renamed");
      assertThat(rows(db, "SELECT count(*) FROM t")).containsExactly("2");
      assertThat(rows(db, "TABLE plain")).containsExactly("t|3|2|1");
      assertThatThrownBy(() -> rows(db, "TABLE renamed")).hasMessageContaining("OR REPLACE");
      execute(db, "CREATE OR REPLACE VIEW renamed (a, b, c, d) AS " + QUERY);
      assertThat(rows(db, "TABLE renamed")).containsExactly("t|3|2|1");
    }
  }

  private static void star(EmbeddedNode node, String name) {
    View old = node.ledger().state().catalog().views().get(name);
    String sql = old.sql().replace(OLD_COLUMNS, "t.*");
    View starred =
        new View(old.id(), name, old.revision(), sql, old.fields(), old.reads(), old.zone(), false);
    node.ledger().propose(new RelationCommand.PutView(starred)).join();
  }
}
