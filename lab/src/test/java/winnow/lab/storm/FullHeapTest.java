package winnow.lab.storm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.Crew;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.cluster.Sql;

class FullHeapTest {
  @Test
  void manyReadersOfHugeRowsAreAllAnsweredByTheSmallestNode(@TempDir Path folder) throws Exception {
    try (ProcessCluster cluster =
            new ProcessCluster(folder, 1, ProcessCluster.freePort(1), Map.of());
        Connection sql = cluster.up("256m", List.of()).connect(0);
        Crew crew = new Crew()) {
      Sql.execute(sql, "CREATE TABLE huge (id int PRIMARY KEY, t text)");
      for (int id = 1; id <= 3; id++) {
        Sql.execute(sql, "INSERT INTO huge SELECT %d, repeat('a', 6000000)".formatted(id));
      }
      assertThat(Sql.number(sql, "SELECT count(*) FROM huge")).isEqualTo(3);
      Crew.Job reader =
          () -> {
            try (Connection own = cluster.connect(0)) {
              assertThat(Sql.rows(own, "SELECT t FROM huge").stream().map(String::length))
                  .containsExactly(6_000_000, 6_000_000, 6_000_000);
            }
          };
      crew.await(IntStream.range(0, 12).mapToObj(_ -> crew.start("reader", reader)).toList());
    }
  }

  @Test
  void aQueryThatTheBudgetMisjudgesIsRefusedAndTheNodeLives(@TempDir Path folder) throws Exception {
    try (ProcessCluster cluster =
            new ProcessCluster(folder, 1, ProcessCluster.freePort(1), Map.of());
        Connection sql = cluster.up("256m", List.of("exec.memoryBytes=50000000000")).connect(0)) {
      String sort = "SELECT repeat('x', 1000) || g FROM generate_series(1, 50000000) g ORDER BY 1";
      assertThatThrownBy(() -> Sql.rows(sql, sort)).hasMessageContaining("heap is full");
      assertThat(Sql.number(sql, "SELECT 1")).isEqualTo(1);
    }
  }
}
