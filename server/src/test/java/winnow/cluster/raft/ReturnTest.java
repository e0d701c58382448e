package winnow.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.cluster.raft.TestCluster.await;
import static winnow.cluster.raft.TestCluster.write;

import com.google.common.util.concurrent.Uninterruptibles;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A member moves, and is back before the ledger knows. One follower hears only of the move. */
class ReturnTest {
  private TestCluster cluster;
  private TestNode leader;
  private List<TestNode> followers;
  private TestNode witness;

  @BeforeEach
  void start(@TempDir Path folder) {
    cluster =
        new TestCluster(
            folder, 6, 2, Map.of("ledger.election_ms", "3000", "ledger.voter_away_ms", "600000"));
    leader = cluster.leader();
    List<Integer> voters = leader.ledger().state().cluster().voters();
    followers = cluster.others(leader).stream().filter(n -> voters.contains(n.id())).toList();
    followers.forEach(node -> await("a whole log", node::hasWholeLog));
    witness = followers.getFirst();
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void aMemberWithoutAVoteIsFoundAgain() {
    TestNode member =
        cluster.others(leader).stream()
            .filter(node -> !followers.contains(node))
            .findAny()
            .orElseThrow();

    moveAndReturn(member);

    await("the witness to reach it", () -> witness.reaches(member));
    assertThat(member.ledger().stopped()).isNotDone();
  }

  @Test
  void aVoterIsFoundAgain() {
    TestNode member = followers.getLast();

    moveAndReturn(member);

    // An election would end it by chance: a voter that is refused surveys again.
    cluster.mute(member.id(), RaftCall.class);
    Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(7));
    assertThat(leader.reaches(member)).isTrue();
    assertThat(witness.reaches(member)).isTrue();
  }

  private void moveAndReturn(TestNode member) {
    int id = member.id();
    int witnessId = witness.id();
    await("its papers", () -> member.knownMembers() == 6);
    member.stop();
    cluster.silentAddresses.addAll(cluster.others(witness).stream().map(TestNode::link).toList());
    cluster.cut((from, to) -> from == id && to != witnessId);
    cluster.mute((from, message) -> from == id && !(message instanceof Surveyor.Introduce));
    TestNode moved = new TestNode(cluster, member.folder, "");
    moved.start();
    await("the witness to hear of the move", () -> witness.reaches(moved));
    moved.stop();

    cluster.heal();
    cluster.silentAddresses.clear();
    cluster.silentAddresses.add(witness.link());
    cluster.cut((from, to) -> from == id && to == witnessId);
    member.start();
    write(member, 1);
    await("its vote, if it has one", member::isCurrent);
    cluster.silentAddresses.clear();
    cluster.heal();
  }
}
