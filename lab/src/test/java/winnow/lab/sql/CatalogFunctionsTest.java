package winnow.lab.sql;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.rows;

import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.KnownBug;
import winnow.lab.cluster.ProcessCluster;

class CatalogFunctionsTest {
  private static final List<String> TESTS =
      List.of(
          "pg_get_viewdef(%s, true) LIKE '%%FROM t%%'",
          "has_table_privilege(%s, 'select')", "has_column_privilege(%s, 'id', 'select')");

  @Test
  void aRelationMayBeGivenInEachUsualWay(@TempDir Path folder) throws Exception {
    try (ProcessCluster node = ProcessCluster.start(folder, 1);
        Connection db = node.connect(0)) {
      execute(db, "CREATE TABLE t (id int PRIMARY KEY); CREATE VIEW v AS SELECT id FROM t");
      for (String form : List.of("'v'", "oid", "'v'::regclass", "to_regclass('v')")) {
        for (String test : TESTS) {
          assertThat(rows(db, ofView(test.formatted(form)))).as(form).containsExactly("t");
        }
      }
      String thrice = ofView(String.join(" AND ", nCopies(3, TESTS.get(1).formatted("oid"))));
      KnownBug.shows(
          "too complex", () -> assertThatCode(() -> rows(db, thrice)).doesNotThrowAnyException());
    }
  }

  private static String ofView(String test) {
    return "SELECT " + test + " FROM pg_class WHERE relname = 'v'";
  }
}
