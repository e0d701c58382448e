package winnow.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.cluster.raft.TestCluster.await;
import static winnow.cluster.raft.TestCluster.awaitState;
import static winnow.cluster.raft.TestCluster.retry;
import static winnow.cluster.raft.TestCluster.version;
import static winnow.cluster.raft.TestCluster.write;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.TestPorts;
import winnow.base.net.Addresses;
import winnow.cluster.raft.log.Incarnation;
import winnow.cluster.raft.log.LogEnd;

/** One member's folder at two addresses, on real Ratis servers. */
class TwoCopiesTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCopyDoesNotStartWhileItsOriginalRuns(boolean votes) {
    try (TestCluster cluster = new TestCluster(folder, 4, 1, Map.of())) {
      TestNode leader = cluster.leader();
      List<Integer> voters = leader.ledger().state().cluster().voters();
      TestNode original =
          votes
              ? leader
              : cluster.nodes.stream()
                  .filter(n -> !voters.contains(n.id()))
                  .findAny()
                  .orElseThrow();

      TestNode copy = startCopy(cluster, original);

      assertThatThrownBy(copy::ledger).hasMessageContaining("already runs at " + original.link());
      assertThat(write(original, 1)).isPositive();
      assertThat(original.ledger().stopped()).isNotDone();
    }
  }

  @Test
  void anOriginalThatWasCutOffWhileItsCopyStartedIsRefusedAndEnds() {
    try (TestCluster cluster = new TestCluster(folder, 3)) {
      TestNode original = cluster.leader();
      TestNode other = cluster.others(original).getFirst();
      cluster.nodes.forEach(node -> await("a whole log", node::hasWholeLog));
      original.setCutOff(true);
      write(other, 1);
      TestNode copy = startCopy(cluster, original);
      long version = write(copy, 1);

      original.setCutOff(false);

      await("the end of the original", () -> original.ledger().stopped().isDone());
      assertThatThrownBy(() -> retry(original.ledger()::stopped)).hasMessageContaining(copy.link());
      assertThat(version(copy)).isEqualTo(version);
      assertThat(copy.ledger().stopped()).isNotDone();
    }
  }

  @Test
  void anOriginalWithoutAVoteEndsToo() {
    try (TestCluster cluster = new TestCluster(folder, 2)) {
      TestNode original = cluster.node(1);
      original.setCutOff(true);
      TestNode copy = startCopy(cluster, original);
      write(copy, 1);

      original.setCutOff(false);

      await("the end of the original", () -> original.ledger().stopped().isDone());
      assertThatThrownBy(() -> retry(original.ledger()::stopped)).hasMessageContaining(copy.link());
      assertThat(copy.ledger().stopped()).isNotDone();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCopyThatGivesItsOriginalsAddressEndsOnceThatAnswers(boolean silentAtFirst) {
    try (TestCluster cluster = new TestCluster(folder, 3)) {
      TestNode original = cluster.others(cluster.leader()).getFirst();
      cluster.nodes.forEach(node -> await("a whole log", node::hasWholeLog));
      if (silentAtFirst) {
        cluster.silentAddresses.add(original.link());
      }
      TestNode copy = startCopy(cluster, original, original.link());
      if (silentAtFirst) {
        awaitSurvey(copy);
        original.setCutOff(true);
        cluster.silentAddresses.clear();
        awaitState(cluster.leader(), s -> !s.cluster().isUp(original.id()));
        original.setCutOff(false);
      }

      assertThatThrownBy(() -> retry(copy.ledger()::stopped))
          .hasMessageContaining("already runs at " + original.link());
      assertThat(write(original, 1)).isPositive();
      assertThat(original.ledger().stopped()).isNotDone();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void twoProcessesThatGiveOneAddressDoNotBothLead(int writesThatTheCopyLacks) {
    try (TestCluster cluster =
        new TestCluster(folder, 3, 1, Map.of("ledger.election_ms", "1500"))) {
      TestNode left = cluster.leader();
      TestNode original = cluster.others(left).getFirst();
      TestNode right = cluster.others(left).getLast();
      write(original, 1);
      cluster.nodes.forEach(node -> await("a whole log", node::hasWholeLog));
      TestNode copy = copyOf(cluster, original, original.link());
      write(original, writesThatTheCopyLacks);
      cluster.silentAddresses.add(original.link());
      muteLaterClaims(cluster, original.id());
      copy.start(List.of(left.link(), right.link()), null);
      awaitSurvey(copy);
      right.setDetours(Map.of(original.link(), copy.link()));
      // The copy votes for no log that is shorter than any that it has surveyed.
      LogEnd surveyed = left.claim().status().end();
      await("the last entry", () -> right.claim().status().end().reaches(surveyed));
      List.of(left, original).forEach(node -> node.setCutOff(true));
      long after = write(copy, 1);

      List.of(right, copy).forEach(node -> node.setCutOff(true));
      List.of(left, original).forEach(node -> node.setCutOff(false));
      cluster.mute((_, _) -> false);

      for (TestNode outvoted : List.of(left, original, left)) {
        assertThatThrownBy(() -> outvoted.ledger().read().join()).hasMessageContaining("majority");
      }
      copy.stop();
      right.setDetours(Map.of());
      right.setCutOff(false);
      assertThat(version(original)).isEqualTo(after);
    }
  }

  /** The ledger never learns of the copy, but the copy may have voted. */
  @Test
  void anOriginalWhoseCopyCameAndWentSurveysBeforeItVotesAgain() {
    try (TestCluster cluster = new TestCluster(folder, 3)) {
      TestNode original = cluster.leader();
      cluster.nodes.forEach(node -> await("a whole log", node::hasWholeLog));
      long version = write(original, 1);
      RatisServer before = original.ledger().server();
      cluster.muteAll(RaftCall.class);
      original.setCutOff(true);
      TestNode copy = startCopy(cluster, original);
      awaitSurvey(copy);
      copy.stop();

      original.setCutOff(false);
      int id = original.id();
      cluster.mute((from, message) -> from != id && message instanceof RaftCall);

      await("a refusal", before::isDisplaced);
      cluster.heal();
      assertThat(version(original)).isEqualTo(version);
      await("its vote", () -> original.ledger().server() != before && original.isCurrent());
    }
  }

  /** The other member must go on knowing the original. */
  @Test
  void aSoleVotersCopyWaitsWhileItsOriginalIsSilentAndEndsOnceThatAnswers() {
    try (TestCluster cluster = new TestCluster(folder, 2)) {
      TestNode original = cluster.node(0);
      await("its papers", () -> original.knownMembers() == 2);
      original.setCutOff(true);
      TestNode copy = startCopy(cluster, original);
      await("a long wait", () -> copy.serves() || copy.giveUp().isNotable());
      assertThat(copy.awaited()).containsExactly(original.link());

      original.setCutOff(false);

      assertThatThrownBy(copy::ledger).hasMessageContaining("already runs at " + original.link());
      assertThat(write(cluster.node(1), 1)).isEqualTo(version(original));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSoleVotersCopyServesOnceItsOriginalHasEndedOrIsGivenUp(boolean ends) {
    try (TestCluster cluster = new TestCluster(folder, 1)) {
      TestNode original = cluster.node(0);
      long version = write(original, 1);
      original.setCutOff(true);
      TestNode copy = startCopy(cluster, original);
      assertThat(copy.awaited()).containsExactly(original.link());
      assertThatThrownBy(() -> copy.giveUp("1")).hasMessageContaining("does not wait for 1");

      if (ends) {
        original.stop();
      } else {
        copy.giveUp(original.link());
      }

      assertThat(version(copy)).isEqualTo(version);
    }
  }

  /** The port that the original gives is in use, yet refuses calls, as behind such a firewall. */
  @Test
  void aSoleVotersCopyDoesNotServeThoughAFirewallRejectsItsCalls() throws IOException {
    try (TestCluster cluster = new TestCluster(folder, Map.of());
        Socket rejecting = new Socket()) {
      TestNode original = cluster.node(0);
      String given = TestPorts.freeAddress();
      rejecting.bind(Addresses.resolve(given));
      original.advertise(given);
      original.start(List.of(), new RaftLedger.Founding(0));
      write(original, 1);
      TestNode copy = new TestNode(cluster, original.backUp(), "");
      cluster.nodes.add(copy);

      copy.start();

      await("a long wait", () -> copy.serves() || copy.giveUp().isNotable());
      assertThat(copy.awaited()).containsExactly(given);
      assertThat(copy.serves()).isFalse();
      assertThat(write(original, 1)).isPositive();
    }
  }

  /** Lets through only the first of the member's processes that surveys from now on. */
  private static void muteLaterClaims(TestCluster cluster, int member) {
    Map<Integer, Incarnation> first = new ConcurrentHashMap<>();
    cluster.mute(
        (from, message) ->
            from == member
                && message instanceof Surveyor.Introduce claim
                && !first
                    .computeIfAbsent(member, claim.incarnations()::get)
                    .equals(claim.incarnations().get(member)));
  }

  private static TestNode startCopy(TestCluster cluster, TestNode original) {
    return startCopy(cluster, original, null);
  }

  private static void awaitSurvey(TestNode copy) {
    await("the copy's survey", copy::runsRaft);
  }

  private static TestNode startCopy(TestCluster cluster, TestNode original, String advertised) {
    List<String> seeds = cluster.links();
    TestNode copy = copyOf(cluster, original, advertised);
    copy.start(seeds, null);
    return copy;
  }

  private static TestNode copyOf(TestCluster cluster, TestNode original, String advertised) {
    TestNode copy = new TestNode(cluster, original.backUp(), "");
    copy.advertise(advertised);
    cluster.nodes.add(copy);
    return copy;
  }
}
