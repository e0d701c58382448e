package winnow.lab.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.cluster.Sql;

/** No statement of a feed fails while its table changes, and no past answer changes either. */
class ColumnsBesideFeedsTest {
  private static final int NODES = 3;
  private static final int ROWS = 200;
  private static final List<String> CHANGES =
      List.of(
          "ALTER ref TYPE varchar(52)",
          "DROP note",
          "ALTER amount TYPE numeric(28,2)",
          "ALTER n TYPE bigint, ALTER ref DROP NOT NULL",
          "ALTER amount TYPE numeric(38,2)");
  private static final List<String> REPORTS =
      List.of(
          "SELECT count(*), sum(amount), max(n), min(ref) FROM t",
          "SELECT * FROM t ORDER BY id DESC LIMIT 3",
          "SELECT count(*), count(*) FILTER (WHERE _differs) FROM excluded.t WHERE id % 50 = 0",
          "SELECT * FROM m ORDER BY 1");

  private final AtomicBoolean feeding = new AtomicBoolean(true);
  private final AtomicLong batches = new AtomicLong();

  @Test
  void feedsOnEveryNodeGoOn(@TempDir Path dir) throws Exception {
    try (ProcessCluster cluster = ProcessCluster.start(dir, NODES, "extent.rows=5000");
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
        Connection db = cluster.connect(0)) {
      execute(
          db,
          """
          CREATE TABLE t (id bigint PRIMARY KEY, note text DEFAULT 'none', ref varchar(8) NOT NULL,
            n int, amount numeric(18,2));
          CREATE MATERIALIZED VIEW m AS SELECT ref, sum(amount), max(n) FROM t GROUP BY 1""");
      List<Future<?>> feeds = new ArrayList<>();
      for (int node = 0; node < NODES; node++) {
        Connection feed = cluster.connect(node);
        feeds.add(threads.submit(() -> feed(feed)));
      }
      Map<Long, List<List<String>>> past = new LinkedHashMap<>();
      try {
        for (String change : CHANGES) {
          execute(db, "BEGIN");
          past.put(number(db, "SELECT watermark()"), answers(db));
          execute(db, "COMMIT");
          execute(db, "ALTER TABLE t " + change);
        }
      } finally {
        feeding.set(false);
      }
      for (Future<?> feed : feeds) {
        feed.get();
      }
      cluster.kill(0);
      try (Connection reader = cluster.connect(1)) {
        execute(reader, "SET winnow.fresh = on");
        long ids = (batches.get() + 1) * ROWS / 2;
        assertThat(rows(reader, "SELECT count(*), sum(amount) = sum(id + 0.25) FROM t"))
            .containsExactly(ids + "|t");
        assertThat(number(reader, "SELECT count(*) FROM excluded.t WHERE _differs")).isZero();
        for (Map.Entry<Long, List<List<String>>> then : past.entrySet()) {
          execute(reader, "SET winnow.as_of = " + then.getKey());
          assertThat(answers(reader)).isEqualTo(then.getValue());
        }
      }
    }
  }

  /** Half of each batch is a resend of the one before. */
  private Void feed(Connection connection) throws SQLException {
    try (connection) {
      while (feeding.get()) {
        StringBuilder csv = new StringBuilder();
        long first = batches.getAndIncrement() * ROWS / 2;
        for (long id = first; id < first + ROWS; id++) {
          csv.append("%d,r%d,%d,%1$d.25\n".formatted(id, id % 5, id % 1000));
        }
        Sql.copy(connection, "t (id, ref, n, amount)", csv.toString());
      }
    }
    return null;
  }

  private static List<List<String>> answers(Connection reader) throws SQLException {
    List<List<String>> answers = new ArrayList<>();
    for (String report : REPORTS) {
      answers.add(rows(reader, report));
    }
    return answers;
  }
}
