package winnow.lab.sql;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.KeptViews;
import winnow.lab.cluster.Pause;
import winnow.lab.cluster.ProcessCluster;

/** Projections that are too large for one slice, which here is meant to have 2 MB. */
class SlicedClusterTest {
  private static final int NODES = 8;
  private static final long PATIENCE_NANOS = 180_000_000_000L;
  private static final String ROWS =
      """
      INSERT INTO t SELECT i, date '2026-03-02' + i %% 3, 'A' || i / 2 %% 1009, md5((i / 12 %% 307)::text), i %% 7919 * 31 %% 1000
      FROM generate_series(%d, %d) i""";
  private static final String TOP =
      """
      SELECT account, symbol, sum(amount) FROM t WHERE day = date '2026-03-02' + %d
      GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 20""";
  private static final String SLICES = "SELECT slices, made FROM sys.projections";

  private ProcessCluster cluster;
  private Connection db;
  private int asked;

  @BeforeEach
  void start(@TempDir Path dir) throws IOException, SQLException {
    cluster =
        new ProcessCluster(dir, NODES, ProcessCluster.freePort(NODES), Map.of())
            .up("256m", List.of("projection.runRows=8192", "learn.leastRows=10000"));
    db = cluster.connect(0);
    execute(
        db, "CREATE TABLE t (id int PRIMARY KEY, day date, account text, symbol text, amount int)");
  }

  @AfterEach
  void stop() throws SQLException {
    try {
      db.close();
    } finally {
      cluster.close();
    }
  }

  /** Compares a report with the scan, and says whether keepers answer it. */
  private boolean report() throws SQLException {
    String sql = TOP.formatted(asked++ % 3);
    execute(db, "SET winnow.cache = off");
    List<String> scanned = rows(db, sql);
    execute(db, "RESET winnow.cache");
    assertThat(rows(db, sql)).hasSize(20).isEqualTo(scanned);
    return KeptViews.answer(db, sql);
  }

  private void reportUntil(String slices) throws SQLException {
    long start = System.nanoTime();
    while (!report() || !rows(db, SLICES).equals(List.of(slices))) {
      assertThat(System.nanoTime() - start).as("%s", rows(db, SLICES)).isLessThan(PATIENCE_NANOS);
      Pause.millis(200);
    }
  }

  @Test
  void aLearntOneAnswersWhileItIsMadeAnewAndWhenAKeepersDiskIsFull() throws Exception {
    execute(db, ROWS.formatted(1, 12_000));
    execute(db, "INSERT INTO t SELECT -id, day, account, symbol, 1 FROM t WHERE id % 4 = 0");
    reportUntil("1|t");
    execute(db, ROWS.formatted(12_001, 200_000));
    long start = System.nanoTime();
    boolean hasCaughtUp = false;
    while (!rows(db, SLICES).equals(List.of("4|t"))) {
      boolean isKept = report();
      assertThat(isKept || !hasCaughtUp).as("%s", rows(db, SLICES)).isTrue();
      hasCaughtUp |= isKept;
      assertThat(System.nanoTime() - start).as("%s", rows(db, SLICES)).isLessThan(PATIENCE_NANOS);
    }
    assertThat(report()).isTrue();

    int full = aFirstKeeper();
    File groups = cluster.folder(full).resolve("groups").toFile();
    assertThat(groups).isNotEmptyDirectory();
    cluster.kill(full);
    cluster.up("256m", List.of("exec.keepFreeDiskBytes=" + (1L << 50)));
    execute(db, ROWS.formatted(200_001, 205_000));
    for (int tries = 0; requireNonNull(groups.list()).length > 0; tries++) {
      assertThat(tries).as("it still has its slices").isLessThan(600);
      Pause.millis(100);
    }
    reportUntil("4|t");
  }

  @Test
  void aViewIsSpreadOverAllNodesAndOutlivesOne() throws SQLException {
    execute(db, ROWS.formatted(1, 300_000));
    execute(
        db,
        "CREATE MATERIALIZED VIEW p AS SELECT day, account, symbol, sum(amount) FROM t GROUP BY 1, 2, 3");
    reportUntil("4|t");
    KeptViews.await(db, 12);
    String byNode = "(SELECT sum(bytes) AS bytes FROM sys.materialized_views GROUP BY node) n";
    assertThat(number(db, "SELECT count(*) FROM " + byNode)).isEqualTo(NODES);
    assertThat(number(db, "SELECT max(bytes) FROM " + byNode))
        .isLessThan(number(db, "SELECT bytes FROM sys.projections") * 2 / 3);
    execute(db, ROWS.formatted(300_001, 305_000));
    assertThat(report()).isTrue();

    cluster.kill(aFirstKeeper());
    execute(db, ROWS.formatted(305_001, 310_000));
    reportUntil("4|t");
  }

  /** It is the last by its id, and so not the node that the test is connected to. */
  private int aFirstKeeper() throws SQLException {
    Matcher firsts =
        Pattern.compile("kept groups on nodes (\\d+, )+(\\d+)")
            .matcher(rows(db, "EXPLAIN ANALYZE " + TOP.formatted(0)).toString());
    assertThat(firsts.find()).as("several nodes answer").isTrue();
    long id = Long.parseLong(firsts.group(2));
    for (int node = 0; ; node++) {
      try (Connection there = cluster.connect(node)) {
        if (number(there, "SELECT id FROM sys.nodes WHERE self") == id) {
          return node;
        }
      }
    }
  }
}
