package winnow.query.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.cluster.Sql;

/** Reads that the ledger's index of segments answers or narrows, on a real node. */
class ManySegmentsTest {
  private static final int SEGMENTS = 560;

  @Test
  void countsAndReportsOnOneDayAreRightWithResendsLateRowsAndNulls(@TempDir Path folder)
      throws IOException, SQLException {
    try (ProcessCluster cluster = ProcessCluster.start(folder, 1, "extent.rows=2");
        Connection sql = cluster.connect(0)) {
      Sql.execute(sql, "CREATE TABLE t (id int PRIMARY KEY, day date)");
      Sql.execute(sql, "INSERT INTO t VALUES (-1, NULL), (-2, NULL)");
      // Each has a winner on its own day, and a resend that claims the first day.
      for (int id = 0; id < SEGMENTS; id++) {
        String winner = "INSERT INTO t VALUES (%d, date '2020-01-01' + %d)".formatted(id, id / 10);
        if (id == 500) {
          Sql.execute(sql, winner);
          assertThat(Sql.number(sql, "SELECT watermark()")).isEqualTo(1003);
        }
        Sql.execute(
            sql, (id == 500 ? "INSERT INTO t VALUES " : winner + ", ") + "(-1, '2020-01-01')");
      }
      Sql.execute(sql, "INSERT INTO t VALUES (5000, '2020-01-01'), (5001, 'infinity')");
      Sql.execute(sql, "INSERT INTO t VALUES (5002, '2020-01-01')");
      Sql.execute(sql, "SET winnow.fresh = on");
      Sql.execute(sql, "SET winnow.cache = off");

      assertThat(count(sql, "t")).isEqualTo(SEGMENTS + 5);
      assertThat(count(sql, "raw.t")).isEqualTo(2 * SEGMENTS + 5);
      assertThat(count(sql, "excluded.t")).isEqualTo(SEGMENTS);
      assertThat(count(sql, "t WHERE day = '2020-01-01'")).isEqualTo(12);
      assertThat(count(sql, "raw.t WHERE day = '2020-01-01'")).isEqualTo(SEGMENTS + 12);
      assertThat(count(sql, "t WHERE day IN ('2020-01-03', '2020-02-01')")).isEqualTo(20);
      assertThat(count(sql, "t WHERE day > '2030-01-01'")).isEqualTo(1);
      assertThat(count(sql, "t WHERE day IS NULL")).isEqualTo(2);
      assertThat(extentsRead(sql, "t")).isLessThan(60);
      assertThat(extentsRead(sql, "t WHERE day = '2020-01-05'")).isLessThan(60);

      // This watermark lies inside a segment.
      Sql.execute(sql, "SET winnow.fresh = off");
      Sql.execute(sql, "SET winnow.as_of = 1003");
      assertThat(count(sql, "t")).isEqualTo(2 + 501);
      assertThat(count(sql, "excluded.t")).isEqualTo(500);
    }
  }

  private static long count(Connection sql, String from) throws SQLException {
    return Sql.number(sql, "SELECT count(*) FROM " + from);
  }

  private static int extentsRead(Connection sql, String from) throws SQLException {
    String plan = String.join("\n", Sql.rows(sql, "EXPLAIN ANALYZE SELECT count(*) FROM " + from));
    Matcher extents = Pattern.compile("Segments: (\\d+)").matcher(plan);
    assertThat(extents.find()).as(plan).isTrue();
    return Integer.parseInt(extents.group(1));
  }
}
