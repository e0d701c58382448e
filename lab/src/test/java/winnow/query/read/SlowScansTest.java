package winnow.query.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.Crew;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.cluster.Sql;

@Tag("alone")
class SlowScansTest {
  private static final int NODES = 3;

  /** One row takes so long that each query comes to ask every holder for it. */
  @Test
  void moreThanASmallNodeHasThreadsForAreAllAnswered(@TempDir Path folder) throws Exception {
    try (ProcessCluster cluster =
            new ProcessCluster(folder, NODES, ProcessCluster.freePort(NODES), Map.of());
        Connection sql = cluster.up("256m", List.of()).connect(0);
        Crew crew = new Crew()) {
      Sql.execute(sql, "CREATE TABLE t (id int PRIMARY KEY, line text)");
      Sql.execute(sql, "INSERT INTO t VALUES (1, repeat('a ', 280)), (2, 'a b c;')");
      crew.await(
          IntStream.range(0, 36)
              .mapToObj(reader -> crew.start("reader", () -> scan(cluster, reader)))
              .toList());
    }
  }

  private static void scan(ProcessCluster cluster, int reader) throws Exception {
    try (Connection own = cluster.connect(reader % NODES)) {
      String matching = " FROM t WHERE substring(line FROM '^(.*?) (.*?) (.*);') = 'a'";
      assertThat(Sql.number(own, "SELECT id + " + reader + matching)).isEqualTo(2 + reader);
    }
  }
}
