package winnow.lab.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.KeptViews;
import winnow.lab.cluster.LiveFiles;
import winnow.lab.cluster.ProcessCluster;

/** What keepers compute from the table, and what they are spared. */
@Timeout(240)
class KeepersTest {
  private static final String ROWS =
      "INSERT INTO t SELECT i, 0, i %% 50000, 1 FROM generate_series(%d, %d) i";
  private static final String TOTALS = "SELECT count(*), sum(n) FROM m";
  private static final String OWN_STEPS =
      "SELECT sum(value)::bigint FROM sys.meters WHERE name = 'winnow.query.groups.steps'";

  @Test
  void standbysCopyTheRunsAndOneAnswersWhileTheFirstKeeperIsPaused(@TempDir Path dir)
      throws Exception {
    try (ProcessCluster cluster = ProcessCluster.start(dir, 3);
        Connection db = cluster.connect(0)) {
      declare(db, "t");
      KeptViews.await(db, 3);
      int first = firstKeeper(cluster);
      try (Connection standby = cluster.connect((first + 1) % 3)) {
        assertThat(number(standby, OWN_STEPS)).isZero();
        execute(standby, ROWS.formatted(200_001, 200_010));
        cluster.pause(first);
        execute(standby, "SET statement_timeout = '20s'; SET winnow.fresh = on");
        assertThat(rows(standby, TOTALS)).containsExactly("50000|200010");
        assertThat(KeptViews.answer(standby, TOTALS)).isTrue();
      } finally {
        cluster.resume(first);
      }
    }
  }

  private static int firstKeeper(ProcessCluster cluster) throws SQLException {
    for (int node = 0; node < cluster.nodes(); node++) {
      try (Connection db = cluster.connect(node)) {
        if (number(db, OWN_STEPS) > 0) {
          return node;
        }
      }
    }
    throw new AssertionError("no node has computed the view");
  }

  @Test
  void expiredRowsAreSubtractedFromTheRunsOfLatest(@TempDir Path dir) throws Exception {
    try (ProcessCluster cluster = ProcessCluster.start(dir, 1);
        Connection db = cluster.connect(0)) {
      long floor = declare(db, "latest.t");
      KeptViews.await(db, 1);
      List<Path> made = files(cluster);
      assertThat(made).isNotEmpty();
      execute(db, "INSERT INTO t VALUES (1, 1, 7, 1); ALTER TABLE t EXPIRE BEFORE " + floor);
      assertThat(rows(db, TOTALS)).containsExactly("50000|190001");
      assertThat(KeptViews.answer(db, TOTALS)).isTrue();
      assertThat(files(cluster)).containsAll(made);
    }
  }

  /** Returns the watermark after the first 10,000 of 200,000 rows. */
  private static long declare(Connection db, String source) throws SQLException {
    execute(
        db,
        "CREATE TABLE t (id int, version int, g int, a int, PRIMARY KEY (id, version)) WITH (version_column = version)");
    execute(db, ROWS.formatted(1, 10_000));
    long early = number(db, "SELECT watermark()");
    execute(db, ROWS.formatted(10_001, 200_000));
    execute(db, "CREATE MATERIALIZED VIEW m AS SELECT g, sum(a) n FROM " + source + " GROUP BY 1");
    return early;
  }

  private static List<Path> files(ProcessCluster cluster) {
    return LiveFiles.finished(cluster.folder(0).resolve("groups"));
  }
}
