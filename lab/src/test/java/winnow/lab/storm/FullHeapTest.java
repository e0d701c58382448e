package winnow.lab.storm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.cluster.Sql;

class FullHeapTest {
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
