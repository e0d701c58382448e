package winnow.lab.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.KeptViews;
import winnow.lab.cluster.ProcessCluster;

@Timeout(300)
class AllAmendedTest {
  private static final long TRADES = 260_000;
  private static final int READERS = 8;

  @Test
  void theSmallestNodeFollowsAmendmentsOfEveryTrade(@TempDir Path folder) throws Exception {
    try (ProcessCluster node = start(folder);
        ExecutorService readers = Executors.newVirtualThreadPerTaskExecutor();
        Connection db = node.connect(0)) {
      execute(db, "CREATE TABLE t (id int, v int, PRIMARY KEY (id, v)) WITH (version_column = v)");
      execute(
          db,
          "CREATE MATERIALIZED VIEW sums AS SELECT id % 100 AS part, sum(v) AS v FROM latest.t GROUP BY 1");
      for (int version = 1; version <= 5; version++) {
        execute(
            db,
            "INSERT INTO t SELECT g, %d FROM generate_series(1, %d) g".formatted(version, TRADES));
        List<Future<Long>> answers = new ArrayList<>();
        answers.add(readers.submit(() -> ask(node, "SELECT sum(v) FROM sums")));
        for (int reader = 0; reader < READERS; reader++) {
          String cached = "SELECT sum(v) FROM latest.t WHERE id <> " + -reader;
          answers.add(readers.submit(() -> ask(node, cached)));
        }
        for (Future<Long> answer : answers) {
          assertThat(answer.get()).isEqualTo(TRADES * version);
        }
      }
    }
  }

  @Test
  void aViewFarBehindScatteredAmendmentsIsNoSlowerThanItsQuery(@TempDir Path folder)
      throws Exception {
    try (ProcessCluster node = start(folder);
        Connection db = node.connect(0)) {
      execute(
          db,
          "CREATE TABLE t (id bigint, v int, gone boolean, account int, amount int, PRIMARY KEY (id, v))"
              + " WITH (version_column = v, cancel_column = gone)");
      execute(
          db, "INSERT INTO t SELECT g, 1, false, g % 100, 1 FROM generate_series(0, 2999999) g");
      execute(
          db,
          "CREATE MATERIALIZED VIEW sums AS SELECT account, sum(v / amount) AS v FROM latest.t GROUP BY 1");
      KeptViews.await(db, 1);
      // A row that the view fails on holds it back as a flood does, but on a machine of any speed.
      execute(db, "INSERT INTO t VALUES (-1, 1, false, -1, 0)");
      assertThat(timesAsLongAsItsQuery(db, 30_000)).as("held back by that row alone").isLessThan(5);
      amend(db, 1, 180_000);
      assertThat(timesAsLongAsItsQuery(db, 31_800)).as("a little behind").isLessThan(2);

      amend(db, 180_001, 1_500_000);
      assertThat(timesAsLongAsItsQuery(db, 45_000)).as("behind the amendments").isLessThan(2);
    }
  }

  private static void amend(Connection db, int first, int last) throws SQLException {
    execute(
        db,
        "INSERT INTO t SELECT id, 2, false, id % 100, 1"
            + " FROM (SELECT g::bigint * 104729 %% 3000000 AS id FROM generate_series(%d, %d) g) s"
                .formatted(first, last));
  }

  private static double timesAsLongAsItsQuery(Connection db, long sum) throws SQLException {
    long kept = leastNanosForAnAccount(db, sum);
    execute(db, "SET winnow.cache = off");
    long computed = leastNanosForAnAccount(db, sum);
    execute(db, "RESET winnow.cache");
    return (double) kept / computed;
  }

  private static long leastNanosForAnAccount(Connection db, long sum) throws SQLException {
    long least = Long.MAX_VALUE;
    for (int i = 0; i < 10; i++) {
      long start = System.nanoTime();
      assertThat(number(db, "SELECT v FROM sums WHERE account = 17")).isEqualTo(sum);
      least = Math.min(least, System.nanoTime() - start);
    }
    return least;
  }

  private static ProcessCluster start(Path folder) throws Exception {
    return new ProcessCluster(folder, 1, ProcessCluster.freePort(1), Map.of())
        .up("256m", List.of());
  }

  private static long ask(ProcessCluster node, String sql) throws SQLException {
    try (Connection db = node.connect(0)) {
      // The read waits while the acknowledged amendments are being judged.
      execute(db, "SET winnow.fresh = on");
      return number(db, sql);
    }
  }
}
