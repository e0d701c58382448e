package winnow.lab.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;

import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.ProcessCluster;

class NarrowRowsTest {
  @Test
  void aSmallNodeTakesMillionsInOneStatement(@TempDir Path folder) throws Exception {
    try (ProcessCluster node =
            new ProcessCluster(folder, 1, ProcessCluster.freePort(1), Map.of())
                .up("256m", List.of());
        Connection db = node.connect(0)) {
      execute(db, "CREATE TABLE t (k bigint PRIMARY KEY, v bigint)");
      execute(db, "INSERT INTO t SELECT n, n FROM generate_series(1, 3000000) n");

      assertThat(number(db, "SELECT count(*) FROM t")).isEqualTo(3_000_000);
    }
  }
}
