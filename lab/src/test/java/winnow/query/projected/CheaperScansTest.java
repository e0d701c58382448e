package winnow.query.projected;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.KeptViews;
import winnow.lab.cluster.Pause;
import winnow.node.EmbeddedNode;

/** A view is read where that costs less than the scan, and only there. */
@Timeout(240)
class CheaperScansTest {
  private EmbeddedNode node;
  private Connection db;

  @BeforeEach
  void start(@TempDir Path dir) throws Exception {
    node = EmbeddedNode.start(dir, "learn.diskPercent=0", "extent.rows=100000");
    db = node.connect(0);
    execute(db, "SET winnow.fresh = on; SET TIME ZONE 'UTC'");
  }

  @AfterEach
  void stop() throws SQLException {
    db.close();
    node.close();
  }

  private long meter(String name, String tags) throws SQLException {
    return number(
        db,
        "SELECT value FROM sys.meters WHERE name = 'winnow.query.groups.%s' AND tags LIKE '%s'"
            .formatted(name, tags));
  }

  @Test
  void totalsComeBeforeManyGroupsWhereSegmentsHaveThem() throws SQLException {
    execute(db, "CREATE TABLE t (id int PRIMARY KEY, account int, symbol text, n int)");
    for (int first = 0; first < 1_200_000; first += 100_000) {
      execute(
          db,
          "INSERT INTO t SELECT i, i %% 50000, 'S' || i %% 3, 1 FROM generate_series(%d, %<d + 99999) i"
              .formatted(first));
    }
    execute(
        db, "CREATE MATERIALIZED VIEW v AS SELECT account, symbol, sum(n) FROM t GROUP BY 1, 2");
    KeptViews.await(db, 1);
    while (number(db, "SELECT count(*) FROM sys.extents WHERE state <> 'frozen'") > 1) {
      Pause.millis(50);
    }
    assertThat(KeptViews.answer(db, "SELECT sum(n) FROM t")).isFalse();
    long reads = meter("reads", "%");
    assertThat(KeptViews.answer(db, "SELECT symbol, sum(n) FROM t GROUP BY 1")).isFalse();
    assertThat(number(db, "SELECT sum(n) FROM t")).isEqualTo(1_200_000);
    assertThat(meter("reads", "%")).as("no keeper is asked again").isEqualTo(reads);

    // Too few rows of a segment share an account for it to have totals.
    assertThat(KeptViews.answer(db, "SELECT account % 2, sum(n) FROM t GROUP BY 1")).isTrue();
  }

  @Test
  void aLongGapIsFilledOnlyForAQueryThatNeedsItsGroups() throws SQLException {
    execute(db, "CREATE TABLE t (id int PRIMARY KEY, account int, n int)");
    execute(db, "INSERT INTO t VALUES (-1, 1, 1)");
    execute(
        db, "CREATE MATERIALIZED VIEW v AS SELECT account, count(*), min(1 / n) FROM t GROUP BY 1");
    KeptViews.await(db, 1);
    execute(db, "INSERT INTO t SELECT i, i % 100, i FROM generate_series(0, 49999) i");
    assertThat(number(db, "SELECT count(*) FROM t")).isEqualTo(50_001);
    assertThat(meter("steps", "%gap%")).isZero();
    assertThat(KeptViews.answer(db, "SELECT * FROM v WHERE account = 7")).isTrue();
    assertThat(meter("steps", "%gap%")).isPositive();
  }

  @Test
  void bucketsThatNoZoneChangesServeAllZones() throws SQLException {
    execute(db, "CREATE TABLE t (id int PRIMARY KEY, at timestamptz)");
    execute(db, "INSERT INTO t VALUES (1, '2026-07-01 23:30+00')");
    String[] keys = {
      "date_bin('1 day', at, timestamptz '2026-01-01 00:00+00')",
      "date_trunc('day', at, 'Europe/London')",
      "date_trunc('day', at)"
    };
    for (int view = 0; view < keys.length; view++) {
      execute(
          db,
          "CREATE MATERIALIZED VIEW v%d AS SELECT %s AS bar, count(*) FROM t GROUP BY 1"
              .formatted(view, keys[view]));
    }
    KeptViews.await(db, keys.length);
    execute(db, "SET TIME ZONE 'Asia/Tokyo'");
    assertThat(KeptViews.answer(db, "TABLE v0")).isTrue();
    assertThat(KeptViews.answer(db, "TABLE v1")).isTrue();
    assertThat(KeptViews.answer(db, "TABLE v2")).isFalse();
    assertThat(rows(db, "SELECT bar::text FROM v0 UNION ALL SELECT bar::text FROM v1"))
        .containsExactlyInAnyOrder("2026-07-01 09:00:00+09", "2026-07-02 08:00:00+09");
  }

  @Test
  void aViewIsMadeBeforeTheClusterHasARow() throws SQLException {
    execute(db, "CREATE TABLE t (id int PRIMARY KEY, n int)");
    execute(db, "CREATE MATERIALIZED VIEW v AS SELECT n, count(*) FROM t GROUP BY 1");
    assertThat(rows(db, "SELECT made FROM sys.projections")).containsExactly("t");
  }
}
