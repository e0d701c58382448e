package winnow.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;

import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.node.EmbeddedNode;

class LateRowsTest {
  private static final int DAYS = 20;

  @Test
  @Timeout(120)
  void anOldDaysReportListsNoLaterSegment(@TempDir Path dir) throws Exception {
    try (EmbeddedNode node = EmbeddedNode.start(dir, "extent.rows=1000");
        Connection db = node.connect(0)) {
      execute(db, "CREATE TABLE t (id int PRIMARY KEY, day date)");
      for (int day = 0; day < DAYS; day++) {
        execute(
            db,
            "INSERT INTO t SELECT %1$d * 1000 + n, date '2026-03-01' + CASE WHEN n > 998 THEN -n ELSE %1$d END FROM generate_series(1, 1000) n"
                .formatted(day));
      }
      long table = node.ledger().state().catalog().tables().get("t").id();
      while (node.ledger().state().extents().frozenOf(table).size() < DAYS) {
        Thread.sleep(50);
      }

      execute(db, "SET winnow.cache = off");
      String ofDay = "SELECT count(*) FROM t WHERE day = '2026-03-02'";
      assertThat(number(db, ofDay)).isEqualTo(998);
      assertThat(String.join("\n", rows(db, "EXPLAIN ANALYZE " + ofDay))).contains("Segments: 1,");
      assertThat(number(db, "SELECT count(*) FROM t WHERE day < '2025-01-01'")).isEqualTo(2 * DAYS);
    }
  }
}
