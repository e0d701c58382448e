package winnow.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.base.host.DiskCalls.LOOKS_UNTIL_DEAD;
import static winnow.cluster.raft.TestCluster.awaitState;
import static winnow.cluster.raft.TestCluster.write;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.base.host.HungCall;
import winnow.cluster.ledger.Member;

/** Whom the ledger counts as up while calls to disks do not return. */
class DeadDiskTest {
  /** More than it takes to mark a silent member down. */
  private static final Duration A_WHILE = Duration.ofSeconds(2);

  @TempDir Path folder;

  @Test
  void aNodeIsDownFromWhenItsDiskHasLongHungUntilTheCallReturns() throws InterruptedException {
    try (TestCluster cluster = new TestCluster(folder, 4)) {
      TestNode leader = cluster.leader();
      // One without a vote, which no chance election can make the leader.
      List<Integer> voters = TestCluster.retry(leader.ledger()::read).cluster().voters();
      TestNode sick =
          cluster.nodes.stream()
              .filter(node -> !voters.contains(node.id()))
              .findAny()
              .orElseThrow();
      int id = sick.id();
      try (var _ = new HungCall(sick.diskCalls, LOOKS_UNTIL_DEAD)) {
        Thread.sleep(A_WHILE);
        awaitState(leader, state -> state.cluster().isUp(id));

        sick.diskCalls.look();
        awaitState(leader, state -> !state.cluster().isUp(id));
        long version = write(leader, 1);
        assertThat(write(sick, 1)).as("its clients are still served").isGreaterThan(version);
      }
      awaitState(leader, state -> state.cluster().isUp(id));
    }
  }

  @Test
  void aMajorityStaysUpWhenAllDisksHang() throws InterruptedException {
    try (TestCluster cluster = new TestCluster(folder, 3)) {
      List<HungCall> calls =
          cluster.nodes.stream()
              .map(node -> new HungCall(node.diskCalls, LOOKS_UNTIL_DEAD + 1))
              .toList();
      Thread.sleep(A_WHILE.multipliedBy(3));
      List<Member> members = cluster.leader().ledger().state().cluster().active();
      calls.forEach(HungCall::close);

      assertThat(members).filteredOn(Member::up).hasSizeGreaterThanOrEqualTo(2);
    }
  }

  @Test
  void aNodeThatNobodyCanStandInForStaysUp() throws InterruptedException {
    try (TestCluster cluster = new TestCluster(folder, 2)) {
      TestNode leader = cluster.leader();
      TestNode sick = cluster.others(leader).getFirst();
      try (var _ = new HungCall(sick.diskCalls, LOOKS_UNTIL_DEAD + 1)) {
        Thread.sleep(A_WHILE);
        awaitState(leader, state -> state.cluster().isUp(sick.id()));
      }
    }
  }
}
