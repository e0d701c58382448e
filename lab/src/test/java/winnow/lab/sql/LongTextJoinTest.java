package winnow.lab.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.node.EmbeddedNode;

/** A join's batches are sized by the texts that its rows meet, and not by the longest one. */
class LongTextJoinTest {
  private static final int TRIES = 3;
  private static final int ROWS = 1_000_000;

  /** Copies of the text come to under 100 bytes a row, and batches of single rows to over 5,000. */
  private static final long MOST_ROW_BYTES = 400;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT max(n) FROM (SELECT note, count(*) n FROM t LEFT JOIN c ON c.id = t.c GROUP BY note) g",
        "SELECT max(id) FROM (SELECT t.id, note FROM t LEFT JOIN c ON c.id = t.c ORDER BY t.id + 0, note LIMIT 10000) l",
        "SELECT count(*) FROM t LEFT JOIN (SELECT id, array_agg(note) a FROM c GROUP BY id) z ON z.id = t.c WHERE coalesce((t.c * 100 + 7)::text = ANY (a), true)"
      })
  void aLongTextThatNoRowMeetsCostsLittle(String query, @TempDir Path folder) throws Exception {
    try (EmbeddedNode node = EmbeddedNode.start(folder);
        Connection db = node.connect(0)) {
      execute(db, "CREATE TABLE t (id int PRIMARY KEY, c int)");
      execute(db, "INSERT INTO t SELECT n, n % 100 FROM generate_series(1, " + ROWS + ") n");
      execute(db, "CREATE TABLE c (id int PRIMARY KEY, note text)");
      execute(db, "INSERT INTO c SELECT n, n + 7 FROM generate_series(0, 99) n");
      execute(db, "SET winnow.cache = off");
      long usual = leastBytes(db, query);

      execute(db, "INSERT INTO c VALUES (-1, repeat('1,', 500000) || 1)");
      long beside = leastBytes(db, query);
      assertThat((beside - usual) / ROWS).as("more bytes for each row").isLessThan(MOST_ROW_BYTES);
    }
  }

  /** Each batch has arrays of its own, so what a query allocates counts its batches. */
  private static long leastBytes(Connection db, String query) throws SQLException {
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long least = Long.MAX_VALUE;
    for (int i = 0; i < TRIES; i++) {
      long before = threads.getTotalThreadAllocatedBytes();
      assertThat(number(db, query)).isEqualTo(10_000);
      least = Math.min(least, threads.getTotalThreadAllocatedBytes() - before);
    }
    return least;
  }
}
