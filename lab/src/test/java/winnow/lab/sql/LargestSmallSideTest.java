package winnow.lab.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;

import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.node.EmbeddedNode;

class LargestSmallSideTest {
  private static final int ROWS = 1_500_000;
  private static final int ROW_BYTES = 36;
  private static final String SPILLED =
      "SELECT value FROM sys.meters WHERE name = 'winnow.exec.spilled.bytes'";

  @Test
  void aSideThatFitsOnlyWithoutItsTableIsNotSpilledAgainAndAgain(@TempDir Path folder)
      throws Exception {
    try (EmbeddedNode node = EmbeddedNode.start(folder, "exec.memoryBytes=" + (64 << 20));
        Connection db = node.connect(0)) {
      execute(db, "CREATE TABLE t (id text PRIMARY KEY, v int)");
      execute(
          db,
          "INSERT INTO t SELECT lpad(g::text, 24, 'x'), g FROM generate_series(1, %d) g"
              .formatted(ROWS));
      for (int side : new int[] {150_000, 200_000, 215_000, 230_000}) {
        long before = number(db, SPILLED);
        String join =
            "SELECT count(*) FROM t e WHERE NOT EXISTS (SELECT FROM t a WHERE a.v <= %d AND a.id = e.id AND a.v >= e.v)"
                .formatted(side);

        assertThat(number(db, join)).isEqualTo(ROWS - side);
        assertThat(number(db, SPILLED) - before).isLessThan((long) (ROWS + side) * ROW_BYTES);
      }
    }
  }
}
