package winnow.lab.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.rows;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import winnow.lab.cluster.ProcessCluster;

@Tag("alone")
class AdvisoryLocksTest {
  private static ProcessCluster cluster;

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    cluster = ProcessCluster.start(folder, 3);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aHolderWhoseLockWasTakenOverDoesNothingMore() throws Exception {
    List<String> acts =
        List.of("INSERT INTO t VALUES (1); COMMIT", "DROP TABLE t; COMMIT", "SELECT * FROM t");
    try (Connection rival = cluster.connect(0);
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      execute(rival, "CREATE TABLE t (k int PRIMARY KEY); SET lock_timeout = '60s'");
      List<Connection> holders = new ArrayList<>();
      for (int key = 0; key < acts.size(); key++) {
        holders.add(cluster.connect(2));
        execute(holders.getLast(), "BEGIN; SELECT pg_advisory_xact_lock(" + key + ")");
      }
      List<Future<?>> late = new ArrayList<>();
      cluster.pause(2);
      try {
        for (int key = 0; key < acts.size(); key++) {
          execute(rival, "SELECT pg_advisory_lock(" + key + ")");
          Connection holder = holders.get(key);
          String act = acts.get(key);
          late.add(
              threads.submit(
                  () -> {
                    try (holder) {
                      execute(holder, act);
                    }
                    return null;
                  }));
        }
      } finally {
        cluster.resume(2);
      }
      for (Future<?> act : late) {
        assertThatThrownBy(act::get).hasCauseInstanceOf(SQLException.class);
      }
      execute(rival, "SET winnow.fresh = on");
      assertThat(rows(rival, "SELECT k FROM raw.t")).isEmpty();
    }
  }

  @Test
  void theResetOfAsyncpgsPoolReleasesAllButTheTransactionsLocks() throws SQLException {
    String reset = "SELECT pg_advisory_unlock_all();\nCLOSE ALL;\nUNLISTEN *;\nRESET ALL;";
    String take = "SELECT pg_try_advisory_xact_lock(77, n) FROM generate_series(1, 4) n";
    try (Connection pooled = cluster.connect(0);
        Connection rival = cluster.connect(1)) {
      execute(pooled, reset);
      execute(pooled, "SELECT pg_advisory_lock(77, n) FROM (VALUES (1), (1), (2), (3)) v (n)");
      execute(pooled, "BEGIN; SELECT pg_advisory_xact_lock(77, n) FROM generate_series(3, 4) n");
      assertThat(rows(rival, take)).containsExactly("f", "f", "f", "f");
      execute(pooled, reset);
      assertThat(rows(rival, take)).containsExactly("t", "t", "f", "f");
      execute(pooled, "COMMIT");
      assertThat(rows(rival, take)).containsExactly("t", "t", "t", "t");
    }
  }

  @Test
  void eachHolderSeesWhatTheOneBeforeItWrote() throws Exception {
    try (Connection db = cluster.connect(0);
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      execute(db, "CREATE TABLE counter (n bigint PRIMARY KEY)");
      List<Callable<Void>> counters =
          IntStream.of(0, 0, 1, 1).<Callable<Void>>mapToObj(node -> () -> count(node, 10)).toList();
      for (Future<Void> counter : threads.invokeAll(counters)) {
        counter.get();
      }
      execute(db, "SET winnow.fresh = on");
      assertThat(rows(db, "SELECT count(*), max(n) FROM counter")).containsExactly("40|39");
    }
  }

  @Test
  void aDeadlockFailsOneTransactionAndTheOthersGoOn() throws Exception {
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
        Connection a = cluster.connect(0);
        Connection b = cluster.connect(0);
        Connection c = cluster.connect(1)) {
      List<Connection> ring = List.of(a, b, c);
      List<Callable<String>> waits = new ArrayList<>();
      for (int at = 0; at < ring.size(); at++) {
        Connection db = ring.get(at);
        execute(db, "SET lock_timeout = '20s'; BEGIN");
        execute(db, "SELECT pg_advisory_xact_lock(10, " + at + ")");
        String next = "SELECT pg_advisory_xact_lock(10, " + (at + 1) % ring.size() + "); COMMIT";
        waits.add(() -> outcome(db, next));
      }

      assertThat(threads.invokeAll(waits))
          .map(Future::resultNow)
          .containsExactlyInAnyOrder("40P01", "done", "done");
    }
  }

  @Test
  void aWaitThatHasEndedIsPartOfNoDeadlock() throws SQLException {
    try (Connection a = cluster.connect(0);
        Connection b = cluster.connect(1)) {
      execute(a, "SELECT pg_advisory_lock(20); SET lock_timeout = '1500ms'");
      execute(b, "SELECT pg_advisory_lock(21); SET lock_timeout = '1500ms'");

      assertThat(outcome(a, "SELECT pg_advisory_lock(21)")).isEqualTo("55P03");
      assertThat(outcome(b, "SELECT pg_advisory_lock(20)")).isEqualTo("55P03");
    }
  }

  @ParameterizedTest
  @CsvSource({"30, ROLLBACK TO s", "31, SELECT 1/0"})
  void whatIsUndoneGivesUpTheLocksThatOnlyItTookForTheTransaction(int group, String undo)
      throws SQLException {
    try (Connection db = cluster.connect(0);
        Connection rival = cluster.connect(1)) {
      String lock = "SELECT pg_advisory%s_lock(" + group + ", %d)";
      execute(db, "BEGIN; " + lock.formatted("_xact", 1) + "; SAVEPOINT s");
      execute(db, lock.formatted("_xact", 1));
      execute(db, lock.formatted("_xact", 2));
      execute(db, lock.formatted("_xact", 3));
      execute(db, lock.formatted("", 3));
      outcome(db, undo);

      assertThat(
              rows(
                  rival,
                  "SELECT pg_try_advisory_lock(" + group + ", k) FROM (VALUES (1), (2), (3)) v(k)"))
          .containsExactly("f", "t", "f");
    }
  }

  private static String outcome(Connection db, String sql) {
    try {
      execute(db, sql);
      return "done";
    } catch (SQLException refusal) {
      return refusal.getSQLState();
    }
  }

  private static Void count(int node, int times) throws SQLException {
    try (Connection db = cluster.connect(node)) {
      for (int i = 0; i < times; i++) {
        execute(
            db,
            "SELECT pg_advisory_xact_lock(9); INSERT INTO counter SELECT count(*) FROM counter");
      }
    }
    return null;
  }
}
