package winnow.known;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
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
  private static final Pattern LEADS = Pattern.compile("leads the ledger, in term (\\d+)");

  @TempDir Path dir;

  /**
   * Only one of the two others can vouch for a voter alone, and for a follower that is the leader.
   */
  @Test
  void twoOfThreeNodesServeAfterOneOfThemRestarts() throws Exception {
    try (ProcessCluster cluster = ProcessCluster.start(dir, 3)) {
      int leader = lastLeader();
      int restarted = (leader + 1) % 3;
      int dead = (leader + 2) % 3;
      cluster.kill(restarted, dead);
      boolean leadMovedBeforeTheKill = lastLeader() != leader;
      String said = cluster.winnow("cluster", "start", "--dir=" + dir, "--node=" + restarted);

      if (leadMovedBeforeTheKill) {
        assertThat(said).containsAnyOf("serves at", waitFor(cluster, dead));
      } else {
        assertThat(said).contains("serves at");
      }
    }
  }

  /** By the nodes' logs, which those that are dead have too. */
  private int lastLeader() throws IOException {
    NavigableMap<Long, Integer> byTerm = new TreeMap<>();
    for (int node = 0; node < 3; node++) {
      Matcher led = LEADS.matcher(Files.readString(dir.resolve("node-" + node + ".log")));
      while (led.find()) {
        byTerm.put(Long.parseLong(led.group(1)), node);
      }
    }
    return byTerm.lastEntry().getValue();
  }

  private static String waitFor(ProcessCluster cluster, int node) {
    return "(" + cluster.endpoints().hosts().get(node) + "), since this node cannot show";
  }

  @Test
  void twoOfThreeNodesServeAfterBothRestart() throws Exception {
    try (ProcessCluster cluster = ProcessCluster.start(dir, 3)) {
      cluster.killAll();
      cluster.start(0);
      String said = cluster.winnow("cluster", "start", "--dir=" + dir, "--node=1");

      KnownBug.shows(waitFor(cluster, 2), () -> assertThat(said).contains("serves at"));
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
      List<Integer> holders;
      try (Connection db = cluster.up("256m", List.of()).connect(0)) {
        Sql.execute(db, "CREATE TABLE t (id int PRIMARY KEY)");
        Sql.execute(db, "INSERT INTO t VALUES (1)");
        assertThat(Sql.rows(db, "TABLE t")).containsExactly("1");
        holders =
            Sql.rows(
                    db,
                    "SELECT sql FROM sys.nodes, sys.extents"
                        + " WHERE raw_rows > 0 AND holders ~ ('\\y' || sys.nodes.id || '\\y')")
                .stream()
                .map(cluster.endpoints().hosts()::indexOf)
                .toList();
      }
      assertThat(holders).hasSize(5);
      int other =
          IntStream.range(0, 11).filter(node -> !holders.contains(node)).min().orElseThrow();
      try (Connection db = cluster.endpoints().connect(other)) {
        cluster.kill(Ints.toArray(holders));

        KnownBug.shows(
            "can read it", () -> assertThat(Sql.rows(db, "TABLE t")).containsExactly("1"));
      }
    }
  }
}
