package winnow.lab.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import winnow.lab.cluster.Pause;
import winnow.lab.cluster.ProcessCluster;

/** A statement of 120 MB on three nodes, beside a feed of single rows. */
@Timeout(180)
@Tag("alone")
class LargeCommitTest {
  private static final long ROWS = 3_000_000;

  enum Part {
    LEADER,
    WRITER,
    HOLDER
  }

  enum Moment {
    BEFORE_THE_COMMIT,
    AFTER_THE_COMMIT
  }

  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private ProcessCluster cluster;
  private int leader;
  private volatile boolean feeding = true;

  @BeforeEach
  void start(@TempDir Path folder) throws Exception {
    cluster = ProcessCluster.start(folder, 3);
    for (int node = 0; node < 3; node++) {
      try (Connection db = cluster.connect(node)) {
        execute(db, "CREATE TABLE IF NOT EXISTS large (k text PRIMARY KEY, n bigint)");
        execute(db, "CREATE TABLE IF NOT EXISTS small (k bigint PRIMARY KEY)");
        boolean leads = number(db, "SELECT count(*) FROM sys.nodes WHERE self AND leader") == 1;
        leader = leads ? node : leader;
        number(db, "SELECT count(*) FROM sys.extents");
      }
    }
  }

  @AfterEach
  void stop() {
    feeding = false;
    cluster.close();
    threads.close();
  }

  @ParameterizedTest
  @CsvSource({
    "WRITER, BEFORE_THE_COMMIT",
    "WRITER, AFTER_THE_COMMIT",
    "HOLDER, BEFORE_THE_COMMIT",
    "HOLDER, AFTER_THE_COMMIT",
    "LEADER, BEFORE_THE_COMMIT",
    "LEADER, AFTER_THE_COMMIT"
  })
  void aKillLeavesAllRowsOrNoneAndOtherRowsReadable(Part victim, Moment moment) throws Exception {
    int survivor = node(victim == Part.HOLDER ? Part.LEADER : Part.HOLDER);
    try (Connection db = cluster.connect(survivor)) {
      Future<Long> slowestMillis = threads.submit(() -> feed(survivor));
      Future<?> answer = insertUntil(moment, db);
      cluster.kill(node(victim));

      boolean stored = victim != Part.WRITER || moment == Moment.AFTER_THE_COMMIT;
      if (victim == Part.WRITER) {
        assertThatThrownBy(answer::get).hasCauseInstanceOf(SQLException.class);
        await(db, stored ? "sum(raw_rows) = " + ROWS : "count(*) = 0");
      } else {
        answer.get();
      }
      feeding = false;

      execute(db, "SET winnow.fresh = on");
      assertThat(rows(db, "SELECT count(*), sum(n) FROM raw.large"))
          .containsExactly(stored ? ROWS + "|" + ROWS * (ROWS + 1) / 2 : "0|");
      assertThat(slowestMillis.get()).as("from acknowledged to readable").isLessThan(5_000);
    }
  }

  @Test
  void aRenameWaitsForTheLastRow() throws Exception {
    try (Connection db = cluster.connect(node(Part.HOLDER))) {
      Future<?> answer = insertUntil(Moment.AFTER_THE_COMMIT, db);
      execute(db, "ALTER TABLE large RENAME TO old; SET winnow.fresh = on");

      assertThat(number(db, "SELECT count(*) FROM old")).isEqualTo(ROWS);
      answer.get();
    }
  }

  private int node(Part part) {
    return switch (part) {
      case LEADER -> leader;
      case WRITER -> (leader + 1) % 3;
      case HOLDER -> (leader + 2) % 3;
    };
  }

  private Future<?> insertUntil(Moment moment, Connection watcher) throws SQLException {
    Future<?> answer =
        threads.submit(
            () -> {
              try (Connection db = cluster.connect(node(Part.WRITER))) {
                execute(
                    db,
                    "INSERT INTO large SELECT md5(n::text), n FROM generate_series(1, %d) n"
                        .formatted(ROWS));
                return null;
              }
            });
    boolean committed = moment == Moment.AFTER_THE_COMMIT;
    await(watcher, committed ? "sum(raw_rows) > 0" : "count(*) > 0");
    assertThat(holds(watcher, "sum(raw_rows) < " + (committed ? ROWS : 1))).as("in time").isTrue();
    return answer;
  }

  private static void await(Connection db, String ofExtents) throws SQLException {
    while (!holds(db, ofExtents)) {
      Pause.millis(10);
    }
  }

  private static boolean holds(Connection db, String ofExtents) throws SQLException {
    return rows(db, "SELECT " + ofExtents + " FROM sys.extents WHERE table_name = 'large'")
        .contains("t");
  }

  /** The longest time from a row's acknowledgement until a read showed it. */
  private long feed(int node) throws SQLException {
    long slowestNanos = 0;
    try (Connection db = cluster.connect(node)) {
      for (long key = 1; feeding; key++) {
        execute(db, "INSERT INTO small VALUES (" + key + ")");
        long start = System.nanoTime();
        assertThat(number(db, "SELECT count(*) FROM small")).isEqualTo(key);
        slowestNanos = Math.max(slowestNanos, System.nanoTime() - start);
        Pause.millis(20);
      }
    }
    return TimeUnit.NANOSECONDS.toMillis(slowestNanos);
  }
}
