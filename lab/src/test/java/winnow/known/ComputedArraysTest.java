package winnow.known;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;

import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.KnownBug;
import winnow.lab.cluster.ProcessCluster;

/** {@code = ANY} of an array of thousands of values that the query itself collects. */
class ComputedArraysTest {
  @Test
  void eachRowIsSoughtInALongArray(@TempDir Path folder) throws Exception {
    try (ProcessCluster node = ProcessCluster.start(folder, 1);
        Connection db = node.connect(0)) {
      execute(db, "CREATE TABLE t (id bigint PRIMARY KEY)");
      execute(db, "INSERT INTO t SELECT generate_series(1000001, 1020000)");
      String query = "SELECT count(*) FROM t WHERE id = ANY (%s)";
      assertThat(number(db, query.formatted("ARRAY(SELECT id FROM t WHERE id <= 1005000)")))
          .isEqualTo(5000);

      String aggregated = "(SELECT array_agg(id) FROM t WHERE id <= 1005000)::bigint[]";
      KnownBug.shows(
          "MB of text for one batch",
          () -> assertThat(number(db, query.formatted(aggregated))).isEqualTo(5000));
    }
  }
}
