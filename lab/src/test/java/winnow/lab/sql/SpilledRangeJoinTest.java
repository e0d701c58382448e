package winnow.lab.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;

import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.ProcessCluster;

/** A scan of segments under an aggregate reuses its arrays, while such a join keeps its rows. */
class SpilledRangeJoinTest {
  @Test
  @Timeout(240)
  void aJoinInSeveralPassesCountsEachScannedRowOnce(@TempDir Path folder) throws Exception {
    try (ProcessCluster node =
            ProcessCluster.start(folder, 1, "extent.rows=50000", "exec.spillBytes=200000");
        Connection db = node.connect(0)) {
      execute(db, "CREATE TABLE t (id int PRIMARY KEY, v int)");
      execute(db, "CREATE TABLE bands (lo int PRIMARY KEY, hi int, name text)");
      for (int from = 0; from < 200_000; from += 50_000) {
        execute(
            db,
            "INSERT INTO t SELECT n, n FROM generate_series(%d, %d) n"
                .formatted(from, from + 49_999));
      }
      execute(
          db,
          "INSERT INTO bands SELECT n * 200, n * 200 + 199, repeat('x', 200) || n / 500 FROM generate_series(0, 999) n");
      while (number(db, "SELECT count(*) FROM sys.extents WHERE state = 'frozen'") < 3) {
        Thread.sleep(100);
      }

      assertThat(
              rows(
                  db,
                  "SELECT right(name, 1), count(*), sum(id) FROM t JOIN bands ON v BETWEEN lo AND hi GROUP BY 1"))
          .containsExactlyInAnyOrder("0|100000|4999950000", "1|100000|14999950000");
    }
  }
}
