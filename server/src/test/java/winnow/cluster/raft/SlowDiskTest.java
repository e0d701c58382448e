package winnow.cluster.raft;

import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;
import static winnow.cluster.raft.TestCluster.await;
import static winnow.cluster.raft.TestCluster.version;
import static winnow.cluster.raft.TestCluster.write;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Recording a term takes longer than Ratis's usual election timeout, and than a usual call. */
@Timeout(180)
class SlowDiskTest {
  private static final long TERM_MILLIS = 1200;

  @TempDir Path folder;

  @Test
  void slowVotersElectALeaderAndThenWaitNoLongerThanUsual() {
    try (TestCluster cluster = new TestCluster(folder, 3)) {
      cluster.nodes.forEach(node -> await("a whole log", node::hasWholeLog));
      TestNode leader = cluster.leader();
      List<TestNode> rest = cluster.others(leader);
      long before = write(leader, 1);
      rest.forEach(node -> node.delayTerms(TERM_MILLIS));
      leader.stop();

      assertThat(write(rest.getFirst(), 1)).isGreaterThan(before);
      long usual = RatisOptions.timeoutMillis(cluster.settings);
      for (TestNode node : rest) {
        await("the usual timeout", () -> node.ledger().server().electionTimeoutMillis() == usual);
      }
    }
  }

  @Test
  void aQuickCandidateWaitsForTheSlowVoteThatItNeeds() {
    try (TestCluster cluster = new TestCluster(folder, 3)) {
      cluster.nodes.forEach(node -> await("a whole log", node::hasWholeLog));
      TestNode leader = cluster.leader();
      TestNode quick = cluster.others(leader).getFirst();
      TestNode slow = cluster.others(leader).getLast();
      // It misses an entry, so it cannot win.
      cluster.isolate(slow);
      long before = write(quick, 1);
      slow.delayTerms(TERM_MILLIS);
      leader.stop();
      cluster.heal();

      assertThat(write(quick, 1)).isGreaterThan(before);
    }
  }

  @Test
  void aLeaderDoesNotRepeatAMarkThatAwaitsItsCommit() {
    try (TestCluster cluster = new TestCluster(folder, 4)) {
      TestNode leader = cluster.leader();
      RatisServer server = leader.ledger().server();
      List<Integer> voters = server.voters().current();
      List<TestNode> followers =
          cluster.others(leader).stream().filter(node -> voters.contains(node.id())).toList();
      followers.forEach(node -> await("a whole log", node::hasWholeLog));
      long before = server.end().index();
      followers.forEach(TestNode::stallDisk);
      AtomicInteger pings = new AtomicInteger();
      cluster.mute(
          (_, message) -> {
            pings.addAndGet(message instanceof MembershipManager.Ping ? 1 : 0);
            return false;
          });

      cluster.others(leader).stream().filter(not(followers::contains)).forEach(TestNode::stop);

      await("a dozen pings", () -> pings.get() >= 12 || !server.leads());
      assertThat(server.end().index() - before)
          .as("one entry, and one for each other node that a busy machine made late")
          .isLessThanOrEqualTo(4);
    }
  }

  /** A leader's beat may come just after a full disk has closed its log. */
  @Test
  void aClosedLogMayBeAskedForItsEnd() {
    try (TestCluster cluster = new TestCluster(folder, 1)) {
      RatisServer server = cluster.leader().ledger().server();
      assertThat(server.endIfOpen()).isPresent();

      cluster.leader().stop();

      await("the closed log", () -> server.endIfOpen().isEmpty());
    }
  }

  /** A new leader adds entries until one is committed, so each append would need a new sync. */
  @Test
  void aLeaderCommitsThoughEverySyncOfItsFollowerOutlastsTheCall() {
    try (TestCluster cluster = new TestCluster(folder, 3)) {
      cluster.nodes.forEach(node -> await("a whole log", node::hasWholeLog));
      TestNode leader = cluster.leader();
      List<TestNode> rest = cluster.others(leader);
      long before = write(leader, 1);
      List<Thread> disks = rest.stream().map(SlowDiskTest::slowLog).toList();
      try {
        leader.stop();

        assertThat(version(rest.getFirst())).isEqualTo(before);
      } finally {
        disks.forEach(Thread::interrupt);
      }
    }
  }

  /** Holds up each sync of the log for 1.5 s from when it begins, until it is interrupted. */
  private static Thread slowLog(TestNode node) {
    return Thread.ofPlatform()
        .start(
            () -> {
              CompletableFuture<Void> sync = node.stallDisk();
              try {
                while (true) {
                  while (sync.getNumberOfDependents() == 0) {
                    Thread.sleep(5);
                  }
                  Thread.sleep(1500);
                  CompletableFuture<Void> due = sync;
                  sync = node.stallDisk();
                  due.complete(null);
                }
              } catch (InterruptedException _) {
                sync.complete(null);
              }
            });
  }

  @Test
  void slowVotersElectALeaderAfterAllHaveRestarted() {
    try (TestCluster cluster = new TestCluster(folder, 3)) {
      cluster.nodes.forEach(node -> await("a whole log", node::hasWholeLog));
      long before = write(cluster.node(0), 1);
      cluster.nodes.forEach(TestNode::stop);
      cluster.nodes.forEach(node -> node.delayTerms(TERM_MILLIS));
      cluster.nodes.forEach(TestNode::start);

      assertThat(write(cluster.node(0), 1)).isGreaterThan(before);
    }
  }
}
