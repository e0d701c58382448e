package winnow.query.projected;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.cluster.ledger.ProjectionCommand;
import winnow.lab.cluster.KeptViews;
import winnow.lab.cluster.Pause;
import winnow.node.EmbeddedNode;

/** A read of many slices makes no keeper step for a day that the newest rows do not have. */
@Timeout(120)
class ClosedDaysTest {
  private static final int SLICES = 4;
  private static final String VIEW =
      "CREATE MATERIALIZED VIEW v AS SELECT at::date d, account, sum(n) FROM t GROUP BY 1, 2";
  private static final String SPARED =
      "SELECT sum(value)::bigint FROM sys.meters WHERE name = 'winnow.query.groups.steps' AND tags LIKE '%spared%'";

  private EmbeddedNode node;
  private Connection db;
  private int next;

  @BeforeEach
  void start(@TempDir Path dir) throws Exception {
    node = EmbeddedNode.start(dir, "extent.rows=1000", "projection.runRows=512");
    db = node.connect(0);
    execute(db, "SET winnow.fresh = on");
    execute(db, "CREATE TABLE t (id int PRIMARY KEY, at timestamp, account text, n int)");
    for (int day = 1; day <= 10; day++) {
      insert(day, 1000);
    }
    while (number(db, "SELECT count(*) FROM sys.extents WHERE state = 'frozen'") < 9) {
      Pause.millis(50);
    }
    execute(db, VIEW);
    long view = requireNonNull(node.ledger().state().catalog().views().get("v")).id();
    node.ledger().propose(new ProjectionCommand.SliceView(view, SLICES)).join();
    KeptViews.await(db, SLICES);
  }

  @AfterEach
  void stop() throws SQLException {
    db.close();
    node.close();
  }

  private void insert(int day, int count) throws SQLException {
    execute(
        db,
        "INSERT INTO t SELECT i, timestamp '2026-03-%02d 12:00', 'A' || i %% 41, i FROM generate_series(%d, %d) i"
            .formatted(day, next, next + count - 1));
    next += count;
  }

  /** Compares a day's groups with the scan's, and says whether keepers were spared their steps. */
  private boolean isSpared(int day) throws SQLException {
    String sql =
        "SELECT account, sum(n) FROM t WHERE at >= '2026-03-%02d' AND at < '2026-03-%02d' GROUP BY 1 ORDER BY 1"
            .formatted(day, day + 1);
    long before = number(db, SPARED);
    List<String> kept = rows(db, sql);
    boolean isSpared = number(db, SPARED) > before;
    execute(db, "SET winnow.cache = off");
    assertThat(kept).isEqualTo(rows(db, sql));
    execute(db, "RESET winnow.cache");
    return isSpared;
  }

  @Test
  void aLateRowShowsAtOnceAndLaterNoLongerCausesSteps() throws SQLException {
    insert(10, 5);
    assertThat(isSpared(2)).isTrue();
    assertThat(isSpared(10)).isFalse();
    insert(2, 1);
    assertThat(isSpared(2)).isFalse();
    assertThat(isSpared(3)).isTrue();
    // The keepers now lack more rows than are scanned, and among them one of the day.
    insert(3, 1);
    insert(11, 1100);
    isSpared(3);
    for (int tries = 0; !isSpared(3); tries++) {
      assertThat(tries).isLessThan(100);
      insert(11, 100);
    }
  }

  /**
   * A new view has one slice. While unread it makes one run of both inserts, unless it steps
   * between.
   */
  @Test
  void aWatermarkInsideARunOfOtherDaysNeedsNoGap() throws SQLException {
    boolean isSpared = false;
    for (int tries = 0; !isSpared; tries++) {
      assertThat(tries).isLessThan(20);
      execute(db, "RESET winnow.as_of");
      execute(db, "DROP MATERIALIZED VIEW v");
      execute(db, VIEW);
      KeptViews.await(db, 1);
      insert(11, 7);
      long between = number(db, "SELECT watermark()");
      insert(11, 7);
      while (number(db, "SELECT max(watermark) FROM sys.materialized_views") <= between) {
        Pause.millis(50);
      }
      execute(db, "SET winnow.as_of = " + between);
      isSpared = isSpared(1);
      assertThat(isSpared(11)).isFalse();
    }
  }

  @Test
  void expiredRowsGoAndThePastKeepsItsOwn() throws SQLException {
    long before = number(db, "SELECT watermark()");
    insert(2, 1);
    execute(db, "SET winnow.as_of = " + before);
    assertThat(isSpared(2)).isTrue();
    execute(db, "RESET winnow.as_of");
    execute(
        db,
        "ALTER TABLE t EXPIRE BEFORE " + number(db, "SELECT min(_seq) FROM t WHERE id >= 3000"));
    for (int tries = 0; !isSpared(3); tries++) {
      assertThat(tries).isLessThan(100);
      Pause.millis(100);
    }
  }
}
