package winnow.lab.storm;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.cluster.Sql;
import winnow.tools.backup.Commands;

/** Tables in which neither the mean width nor the last rows tell how wide the next ones are. */
class MixedWidthsTest {
  private static final String INSERT = "INSERT INTO t SELECT g, %s FROM generate_series(%d, %d) g";

  @TempDir Path folder;

  @Test
  void wideRowsAfterShortOnesAreFilteredAndBackedUp() throws Exception {
    try (ProcessCluster cluster = oneNode();
        Connection sql = cluster.up("256m", List.of()).connect(0)) {
      Sql.execute(sql, "CREATE TABLE t (id int PRIMARY KEY, v text)");
      for (int id = 0; id < 20_000; id += 10_000) {
        Sql.execute(sql, INSERT.formatted("'x'", id, id + 8499));
        Sql.execute(sql, INSERT.formatted("repeat(md5(g::text), 1000)", id + 8500, id + 9999));
      }
      assertThat(Sql.number(sql, "SELECT count(*) FROM t WHERE v = 'x'")).isEqualTo(17_000);
      assertThat(Commands.run(cluster, "backup", folder.resolve("backup")))
          .contains("20,000 rows added");
    }
  }

  @Test
  void theFirstRowsOfASortMayBeMoreThanQueriesCanHold() throws Exception {
    try (ProcessCluster cluster = oneNode();
        Connection sql = cluster.up("256m", List.of()).connect(0)) {
      Sql.execute(sql, "CREATE TABLE t (id int PRIMARY KEY, v text)");
      String text = "repeat(md5(g::text), CASE WHEN g % 20000 = 0 THEN 30000 ELSE 30 END)";
      Sql.execute(sql, INSERT.formatted(text, 1, 70_000));
      assertThat(
              Sql.number(sql, "SELECT sum(length(v)) FROM (TABLE t ORDER BY id LIMIT 60000) first"))
          .isEqualTo(59_997 * 960 + 3 * 960_000);
    }
  }

  private ProcessCluster oneNode() throws Exception {
    return new ProcessCluster(folder.resolve("nodes"), 1, ProcessCluster.freePort(1), Map.of());
  }
}
