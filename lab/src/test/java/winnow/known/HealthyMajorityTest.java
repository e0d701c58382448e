package winnow.known;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.KnownBug;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.cluster.Sql;

/** Most nodes run, with whole disks, and so the cluster should serve. */
@Timeout(360)
@Tag("alone")
class HealthyMajorityTest {
  @TempDir Path dir;

  @Test
  void twoOfThreeNodesServeAfterOneOfThemRestarts() throws Exception {
    try (ProcessCluster cluster = ProcessCluster.start(dir, 3)) {
      cluster.kill(1, 2);
      String said = cluster.winnow("cluster", "start", "--dir=" + dir, "--node=1");

      assertThat(said).contains("serves at");
    }
  }

  @Test
  void twoOfThreeNodesServeAfterBothRestart() throws Exception {
    try (ProcessCluster cluster = ProcessCluster.start(dir, 3)) {
      cluster.killAll();
      cluster.start(0);
      String said = cluster.winnow("cluster", "start", "--dir=" + dir, "--node=1");

      String waitForTheDeadNode = "(" + cluster.endpoints().hosts().get(2) + ")";
      KnownBug.shows(waitForTheDeadNode, () -> assertThat(said).contains("serves at"));
    }
  }

  @Test
  void withOneOfThreeDownForLongTheOthersAreKilledInTurnUnderLoad() throws Exception {
    try (ProcessCluster cluster = ProcessCluster.start(dir, 3);
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      try (Connection db = cluster.connect(0)) {
        Sql.execute(db, "CREATE TABLE t (id int PRIMARY KEY)");
      }
      AtomicBoolean feeding = new AtomicBoolean(true);
      AtomicInteger stored = new AtomicInteger();
      Future<?> feed = threads.submit(() -> feed(cluster, feeding, stored));
      try {
        cluster.kill(2);
        Thread.sleep(30_000);
        for (int node : new int[] {1, 0, 0, 1}) {
          cluster.kill(node);
          assertThat(cluster.winnow("cluster", "start", "--dir=" + dir, "--node=" + node))
              .contains("serves at");
          for (int goal = stored.get() + 100; stored.get() < goal; ) {
            Thread.sleep(10);
          }
        }
      } finally {
        feeding.set(false);
      }
      feed.get();

      try (Connection db = cluster.connect(1)) {
        Sql.execute(db, "INSERT INTO t VALUES (" + stored + ")");
        assertThat(Sql.rows(db, "TABLE t")).hasSize(stored.get() + 1).doesNotHaveDuplicates();
      }
    }
  }

  /** Sends each number until it is acknowledged. */
  private static void feed(ProcessCluster cluster, AtomicBoolean feeding, AtomicInteger stored) {
    for (int attempt = 0; feeding.get(); attempt++) {
      try (Connection db = cluster.connect(attempt % 2)) {
        for (; feeding.get(); stored.incrementAndGet()) {
          Sql.execute(db, "INSERT INTO t VALUES (" + stored + ")");
        }
      } catch (SQLException _) {
        LockSupport.parkNanos(50_000_000);
      }
    }
  }

  @Test
  void sixOfElevenNodesServe() throws Exception {
    try (ProcessCluster cluster =
        new ProcessCluster(dir, 11, ProcessCluster.freePort(11), Map.of())) {
      try (Connection db = cluster.up("256m", List.of()).connect(0)) {
        Sql.execute(db, "CREATE TABLE t (id int PRIMARY KEY)");
        Sql.execute(db, "INSERT INTO t VALUES (1)");
        assertThat(Sql.rows(db, "TABLE t")).containsExactly("1");
        List<String> hosts = cluster.endpoints().hosts();
        int[] fiveOtherVoters =
            Sql.rows(db, "SELECT sql FROM sys.nodes WHERE voter").stream()
                .mapToInt(hosts::indexOf)
                .filter(node -> node > 0)
                .limit(5)
                .toArray();
        assertThat(fiveOtherVoters).hasSize(5);
        cluster.kill(fiveOtherVoters);

        KnownBug.shows(
            "cannot reach a majority",
            () -> assertThat(Sql.rows(db, "TABLE t")).containsExactly("1"));
      }
    }
  }
}
