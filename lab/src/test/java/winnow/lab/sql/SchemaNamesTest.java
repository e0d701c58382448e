package winnow.lab.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.rows;
import static winnow.lab.sql.Refusal.refused;

import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.ProcessCluster;

/** A table has one name in three schemas, and a column's schema says which is meant. */
class SchemaNamesTest {
  private static final String RESENT =
      "SELECT id FROM t WHERE EXISTS (SELECT FROM excluded.t WHERE excluded.t.id = public.t.id)";

  @Test
  void aColumnIsOfTheTableInItsSchema(@TempDir Path folder) throws Exception {
    try (ProcessCluster node = ProcessCluster.start(folder, 1);
        Connection db = node.connect(0)) {
      execute(db, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2), (2)");
      assertThat(rows(db, RESENT)).containsExactly("2");
      assertThat(
              rows(
                  db, "SELECT (SELECT count(*) FROM raw.t WHERE t.id = winnow.public.t.id) FROM t"))
          .containsExactlyInAnyOrder("1", "2");
      assertThat(rows(db, "SELECT (SELECT public.t.* FROM excluded.t AS t) FROM t"))
          .containsExactlyInAnyOrder("1", "2");
      assertThat(
              rows(db, "SELECT pg_catalog.pg_class.relkind FROM pg_class WHERE relname = 't_pkey'"))
          .containsExactly("i");
      refused("42P01", db, RESENT.replace("FROM t WHERE", "FROM t x WHERE"));

      execute(db, "CREATE VIEW v AS " + RESENT + "; ALTER TABLE t RENAME TO u");
      assertThat(rows(db, "TABLE v")).containsExactly("2");
      assertThat(rows(db, rows(db, "SELECT pg_get_viewdef('v')").getFirst())).containsExactly("2");
    }
  }
}
