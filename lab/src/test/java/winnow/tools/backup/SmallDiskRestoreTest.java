package winnow.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.tools.backup.Commands.run;

import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.ProcessCluster;

/** A restored log must be frozen before it can expire, like one that a feed wrote. */
class SmallDiskRestoreTest {
  private static final int RESERVE_BYTES = 16 << 20;
  private static final int ROW_BYTES = 1024;
  private static final int ROWS = 40_000;

  @Test
  void restoredLogsFitInTheReserve(@TempDir Path dir) throws Exception {
    Path backup = dir.resolve("backup");
    try (ProcessCluster source = ProcessCluster.start(dir.resolve("source"), 1);
        Connection db = source.connect(0)) {
      execute(db, "CREATE TABLE t (id int PRIMARY KEY, note text)");
      execute(
          db,
          "INSERT INTO t SELECT n, repeat(md5(n::text), %d) FROM generate_series(1, %d) n"
              .formatted(ROW_BYTES / 32, ROWS));
      assertThat(run(source, "backup", backup)).endsWith("exit 0");
    }
    try (ProcessCluster small =
            ProcessCluster.start(dir.resolve("small"), 1, "store.reserveBytes=" + RESERVE_BYTES);
        Connection db = small.connect(0)) {
      assertThat(run(small, "restore", backup)).endsWith("exit 0");

      assertThat(number(db, "SELECT count(*) FROM t")).isEqualTo(ROWS);
      assertThat(number(db, "SELECT max(raw_rows) FROM sys.extents"))
          .isLessThan(RESERVE_BYTES / 2 / ROW_BYTES);
    }
  }
}
