package winnow.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.cluster.raft.TestCluster.await;
import static winnow.cluster.raft.TestCluster.version;
import static winnow.cluster.raft.TestCluster.write;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.cluster.ledger.OrderCommand;
import winnow.cluster.overlay.Routes;
import winnow.cluster.raft.relay.LedgerReads;

/** What the leader of a large cluster is spared. */
class LargeLedgerTest {
  private static TestCluster cluster;

  @BeforeAll
  static void start(@TempDir Path folder) {
    cluster = new TestCluster(folder, Routes.SMALL_MEMBERS + 2, 2, Map.of());
  }

  @AfterEach
  void heal() {
    cluster.heal();
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aNodeWhoseReadsAreFrequentHasAVoterPollAndSeesEveryCommit() {
    TestNode reader = lastVoter();
    awaitReadThroughAPoller(reader);

    for (int i = 0; i < 20; i++) {
      long version = write(cluster.leader(), 1);
      assertThat(version(reader)).isEqualTo(version);
    }
  }

  @Test
  void itPollsForItselfOnceThatVoterIsSilent() {
    TestNode reader = lastVoter();
    awaitReadThroughAPoller(reader);
    cluster.muteAll(LedgerReads.AskParent.class);
    long version = write(cluster.leader(), 1);

    assertThat(reader.ledger().read().join().keyMap().version()).isEqualTo(version);
  }

  @Test
  void proposalsThatComeTogetherAreAllCommitted() {
    List<CompletableFuture<Long>> entries =
        cluster.nodes.stream()
            .map(node -> node.ledger().propose(new OrderCommand.Fence(0)))
            .toList();

    assertThat(entries.stream().map(CompletableFuture::join)).doesNotHaveDuplicates();
  }

  private static TestNode lastVoter() {
    TestNode leader = cluster.leader();
    int id =
        leader.ledger().state().cluster().voters().reversed().stream()
            .filter(voter -> voter != leader.id())
            .findFirst()
            .orElseThrow();
    return cluster.nodes.stream().filter(node -> node.id() == id).findFirst().orElseThrow();
  }

  private static void awaitReadThroughAPoller(TestNode reader) {
    int id = reader.id();
    AtomicInteger asked = new AtomicInteger();
    AtomicInteger polled = new AtomicInteger();
    cluster.mute(
        (from, message) -> {
          asked.addAndGet(from == id && message instanceof LedgerReads.AskParent ? 1 : 0);
          polled.addAndGet(from == id && message instanceof LedgerReads.AskVoter ? 1 : 0);
          return false;
        });
    await(
        "a read that asks one voter",
        () -> {
          asked.set(0);
          polled.set(0);
          version(reader);
          return asked.get() == 1 && polled.get() == 0;
        });
  }
}
