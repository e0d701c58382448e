package winnow.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.cluster.raft.TestCluster.await;
import static winnow.cluster.raft.TestCluster.awaitState;
import static winnow.cluster.raft.TestCluster.retry;
import static winnow.cluster.raft.TestCluster.version;
import static winnow.cluster.raft.TestCluster.write;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.base.host.Message;
import winnow.base.host.Settings;
import winnow.cluster.ledger.Member;
import winnow.cluster.ledger.MemberCommand;
import winnow.cluster.raft.log.Peers;
import winnow.cluster.raft.log.Voters;

/** Elections, stops and old disks in the middle of a change of voters, on real Ratis servers. */
class VoterChangeTest {
  @TempDir Path folder;

  /** The followers never hear of the change, and so are a majority of the voters that they know. */
  @Test
  void aLeaderElectedDuringAChangeCommitsNothingWithoutTheOldVoters() {
    try (TestCluster cluster = new TestCluster(folder, 5, 1, Map.of())) {
      TestNode leader = cluster.leader();
      List<TestNode> unaware = followers(cluster, leader);
      List<Integer> ids = unaware.stream().map(TestNode::id).toList();
      cluster.mute(
          appends((to, voters) -> ids.contains(to) && voters.all().size() > 3)
              .or((from, message) -> ids.contains(from) && isCall(message, RaftCall.Kind.VOTE)));
      leader.ledger().propose(new MemberCommand.SetTolerance(2));
      awaitVoters(leader, Voters::isChanging);

      leader.ledger().server().stepDown();
      awaitVoters(leader, voters -> !voters.isChanging());
      cluster.cut((from, to) -> ids.contains(from) != ids.contains(to));
      cluster.mute((_, _) -> false);
      long version = write(unaware.getFirst(), 3);
      cluster.heal();

      cluster.nodes.forEach(node -> assertThat(version(node)).isEqualTo(version));
    }
  }

  /** Of the first three voters, only the one that is drained keeps the last changes. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aStopDuringADrainLosesNothingThoughTheLeaderIsRestored(boolean whileAdding) {
    try (TestCluster cluster = new TestCluster(folder, 4)) {
      TestNode leader = cluster.leader();
      TestNode behind = followers(cluster, leader).get(0);
      TestNode drained = followers(cluster, leader).get(1);
      int leaving = drained.id();
      Path old = leader.backUp();
      behind.stop();
      long version = write(leader, 5);
      Predicate<Voters> last =
          voters ->
              voters.previous().size() >= 3 && (whileAdding || !voters.current().contains(leaving));
      cluster.mute(appends((to, voters) -> to != leaving && last.test(voters)));
      leader.ledger().propose(new MemberCommand.SetPhase(leaving, Member.Phase.DRAINING));
      awaitVoters(drained, last);

      cluster.cut((_, _) -> true);
      cluster.nodes.forEach(TestNode::stop);
      leader.restore(old);
      cluster.heal();
      cluster.nodes.forEach(node -> node.start(cluster.links(), null));

      assertThat(version(behind)).isEqualTo(version);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aStopWhileTheOnlyVoteMovesNeedsNoOperator(boolean whileAdding) {
    try (TestCluster cluster = new TestCluster(folder, 2)) {
      TestNode heir = cluster.node(1);
      long version = write(heir, 3);
      Predicate<Voters> last =
          voters -> voters.isChanging() && (whileAdding || !voters.current().contains(1));
      cluster.mute(appends((_, voters) -> last.test(voters)));
      heir.ledger().propose(new MemberCommand.SetPhase(1, Member.Phase.DRAINING));
      await("the change", () -> cluster.nodes.stream().anyMatch(node -> votes(node, last)));

      cluster.nodes.forEach(TestNode::stop);
      cluster.heal();
      cluster.nodes.forEach(TestNode::start);

      assertThat(version(heir)).isEqualTo(version);
      awaitState(heir, state -> state.cluster().voters().equals(List.of(2)));
    }
  }

  @Test
  void twoOfThreeServeIfTheThirdIsCutOffWhileItTakesBackItsVoteWithAnEmptyDisk() {
    try (TestCluster cluster = new TestCluster(folder, 3)) {
      TestNode leader = cluster.leader();
      TestNode emptied = followers(cluster, leader).getFirst();
      int old = emptied.id();
      long version = write(leader, 1);
      Predicate<Voters> last =
          voters -> voters.current().contains(4) && !voters.current().contains(old);
      cluster.mute(appends((_, voters) -> last.test(voters)));
      emptied.stop();
      emptied.wipe();
      emptied.start(cluster.links(), null);
      await(
          "the change", () -> cluster.others(emptied).stream().anyMatch(node -> votes(node, last)));

      emptied.stop();
      cluster.heal();

      assertThat(write(leader, 1)).isGreaterThan(version);
    }
  }

  @Test
  void twoOfThreeServeIfTheHeirOfARetiredVoterDiesAsItGetsItsVote() {
    Map<String, String> patient = Map.of("ledger.voter_away_ms", "600000");
    try (TestCluster cluster = new TestCluster(folder, 4, 1, patient)) {
      TestNode leader = cluster.leader();
      List<TestNode> followers = followers(cluster, leader);
      TestNode heir = cluster.others(leader, followers.get(0), followers.get(1)).getFirst();
      int old = followers.getFirst().id();
      int added = heir.id();
      followers.getFirst().stop();
      await("silence", () -> leader.ledger().server().silentFor(1000).contains(old));
      Predicate<Voters> last =
          voters -> voters.current().contains(added) && !voters.current().contains(old);
      cluster.mute(appends((_, voters) -> last.test(voters)));
      leader.ledger().propose(new MemberCommand.SetPhase(old, Member.Phase.RETIRED));
      await("the change", () -> votes(leader, last) || votes(followers.get(1), last));

      heir.stop();
      cluster.heal();

      assertThat(write(leader, 1)).isPositive();
    }
  }

  @Test
  void aLeaderWhoseDiskHangsDuringAChangeStepsDown() throws InterruptedException {
    try (TestCluster cluster = new TestCluster(folder, 4)) {
      TestNode stuck = cluster.leader();
      TestNode other = followers(cluster, stuck).getFirst();
      long before = write(other, 1);
      // The change waits for the record, so its entry is the first that the disk holds up.
      synchronized (stuck.record()) {
        beginDrain(stuck, followers(cluster, stuck).getLast().id());
        stuck.stallDisk();
      }
      awaitVoters(stuck, Voters::isChanging);
      // A change that is proposed earlier times out, and would conflict with its own repeat.
      await("another leader", () -> cluster.others(stuck).stream().anyMatch(TestNode::leads));

      assertThat(write(other, 2)).isGreaterThan(before);
    }
  }

  @Test
  void aLeaderWhoseDiskIsOnlySlowDuringAChangeStays() throws InterruptedException {
    try (TestCluster cluster = new TestCluster(folder, 4)) {
      TestNode slow = cluster.leader();
      RatisServer server = slow.ledger().server();
      long term = server.term();
      int leaving = followers(cluster, slow).getLast().id();
      CompletableFuture<Void> sync;
      synchronized (slow.record()) {
        beginDrain(slow, leaving);
        sync = slow.stallDisk();
      }
      awaitVoters(slow, Voters::isChanging);
      Thread.sleep(1500);

      assertThat(server.leadsIn(term)).isTrue();
      sync.complete(null);
      awaitState(slow, state -> !state.cluster().voters().contains(leaving));
    }
  }

  @Test
  void aLeaderWhoseVoterRecordHangsGoesOnCommitting() throws InterruptedException {
    try (TestCluster cluster = new TestCluster(folder, 4)) {
      TestNode leader = cluster.leader();
      int leaving = followers(cluster, leader).getLast().id();
      // Its lock is held during each write.
      synchronized (leader.record()) {
        beginDrain(leader, leaving);

        assertThat(write(leader, 2)).isPositive();
      }
      awaitState(leader, state -> !state.cluster().voters().contains(leaving));
    }
  }

  /** Two of the four are destroyed: more than F, though the other two have every entry. */
  @Test
  void anOperatorCanGoOnOnceASilentVoterAndItsHeirAreDestroyed() {
    try (TestCluster cluster =
        new TestCluster(folder, 4, 1, Map.of("ledger.voter_away_ms", "1500"))) {
      TestNode leader = cluster.leader();
      long version = write(leader, 1);
      List<TestNode> left = List.of(leader, followers(cluster, leader).getFirst());
      List<TestNode> destroyed = cluster.others(left.get(0), left.get(1));
      List<String> names = destroyed.stream().map(node -> Integer.toString(node.id())).toList();
      Predicate<Voters> four = voters -> !voters.isChanging() && voters.all().size() == 4;
      cluster.mute(appends((_, voters) -> four.test(voters)));
      followers(cluster, leader).getLast().stop();
      await("four voters", () -> left.stream().anyMatch(node -> votes(node, four)));
      destroyed.forEach(TestNode::stop);
      left.forEach(TestNode::stop);
      cluster.heal();
      cluster.settings = new Settings(Map.of("ledger.accept_damage", "1"));
      left.forEach(TestNode::start);

      await("the wait", () -> left.stream().allMatch(node -> node.awaited().containsAll(names)));
      leader.giveUp(names.toArray(String[]::new));
      await("the end of the wait", () -> left.stream().allMatch(node -> node.awaited().isEmpty()));

      left.forEach(node -> assertThat(version(node)).isEqualTo(version));
    }
  }

  /** While the founder adds it, while the two vote, and while they add a third. */
  @ParameterizedTest
  @CsvSource({"1, true", "2, false", "3, true", "3, false"})
  void theFounderOutlivesTheOtherOfTwoVoters(int stage, boolean emptied) {
    try (TestCluster cluster = new TestCluster(folder, 2)) {
      TestNode founder = cluster.node(0);
      TestNode second = cluster.node(1);
      long version = write(founder, 3);
      growUntil(cluster, stage);

      second.stop();
      cluster.heal();
      second.wipe();
      if (emptied) {
        second.start(cluster.links(), null);
      }
      giveUp(founder, "2");

      assertThat(version(founder)).isEqualTo(version);
      assertThat(write(cluster.node(2), 1)).isGreaterThan(version);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void theOtherOfTwoVotersMayComeBackAfterItWasGivenUp(int stage) {
    try (TestCluster cluster = new TestCluster(folder, 2)) {
      TestNode founder = cluster.node(0);
      growUntil(cluster, stage);
      cluster.isolate(cluster.node(1));
      cluster.silentAddresses.add(cluster.node(1).link());
      cluster.mute((_, _) -> false);
      giveUp(founder, "2");
      long version = write(founder, 3);

      cluster.heal();

      cluster.nodes.forEach(node -> assertThat(version(node)).isEqualTo(version));
      awaitState(founder, state -> state.cluster().voters().size() == 3);
    }
  }

  /** Its partner has gone on without it, and that machine has since been drained and emptied. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aVoterThatWasGivenUpDoesNotGoOnBesideAnEmptyNode(boolean restarts) {
    try (TestCluster cluster = new TestCluster(folder, 2)) {
      TestNode founder = cluster.node(0);
      TestNode second = cluster.node(1);
      TestNode third = growUntil(cluster, 2);
      awaitVoters(second, Voters.of(List.of(1, 2))::equals);
      second.setCutOff(true);
      cluster.mute((_, _) -> false);
      giveUp(founder, "2");
      write(founder, 3);
      for (TestNode emptied : List.of(founder, third)) {
        emptied.stop();
        emptied.wipe();
        emptied.start(cluster.links(), null);
      }

      if (restarts) {
        second.stop();
        second.start(cluster.links(), null);
      }
      second.setCutOff(false);

      await(
          "a long wait",
          () ->
              second.giveUp().waitedMillis() > 6000
                  || (second.serves() && votes(second, voters -> voters.pair().isEmpty())));
      assertThat(second.giveUp().describe()).contains("node 1", "gone on without this node");
    }
  }

  @Test
  void aGiveUpThatIsPassedOnCountsHoweverBrieflyTheLeaderHasBeenGone() {
    try (TestCluster cluster = new TestCluster(folder, 2)) {
      TestNode founder = cluster.node(0);
      TestNode third = growUntil(cluster, 2);
      cluster.node(1).stop();
      cluster.heal();
      await("no leader", () -> !founder.ledger().leads());

      third.send(founder, new Surveyor.GivenUp(List.of("2")));

      assertThat(write(founder, 1)).isPositive();
    }
  }

  /** The second voter leads, and only the third hears that it is being added. */
  @Test
  void aThirdVoterWithTheLongestLogSucceedsALostLeaderOfTwo() {
    try (TestCluster cluster = new TestCluster(folder, 2)) {
      TestNode founder = cluster.node(0);
      TestNode second = cluster.node(1);
      long version = write(founder, 3);
      TestNode third = growUntil(cluster, 2);
      await(
          "the handover",
          () -> {
            founder.ledger().server().handOver(2).exceptionally(_ -> null).join();
            return second.ledger().leads();
          });
      cluster.mute(appends((to, voters) -> to == 1 && voters.all().size() == 3));
      awaitVoters(third, voters -> voters.all().size() == 3);

      second.stop();
      cluster.heal();
      second.wipe();
      second.start(cluster.links(), null);
      giveUp(third, "2");

      cluster.nodes.forEach(node -> assertThat(version(node)).isEqualTo(version));
    }
  }

  /** Returns once the leader has had time to begin the change. */
  private static void beginDrain(TestNode leader, int leaving) throws InterruptedException {
    leader.ledger().propose(new MemberCommand.SetPhase(leaving, Member.Phase.DRAINING));
    awaitState(leader, state -> state.cluster().active().size() == 3);
    Thread.sleep(1000);
  }

  /** Adds a third node, and holds the voters at [1] to [1, 2], at [1, 2], or at that to all. */
  private static TestNode growUntil(TestCluster cluster, int stage) {
    Predicate<Voters> held =
        voters ->
            stage == 2
                ? voters.equals(Voters.of(List.of(1, 2)))
                : voters.isChanging() && voters.previous().size() == (stage == 1 ? 1 : 2);
    // An election would end the change.
    cluster.mute(
        appends((to, voters) -> stage == 2 ? to == 3 : held.test(voters))
            .or(
                (_, message) ->
                    stage == 3
                        && isCall(message, RaftCall.Kind.VOTE)
                        && votes(cluster.node(0), held)));
    TestNode third = cluster.add("");
    awaitVoters(cluster.node(0), held);
    return third;
  }

  private static void giveUp(TestNode waiting, String name) {
    await("the wait", () -> waiting.awaited().contains(name));
    waiting.giveUp(name);
  }

  @Test
  void aVoterThatWasStoppedWhileItBecameTheOnlyOneCanAddOthersAgain() {
    try (TestCluster cluster = new TestCluster(folder, 3)) {
      TestNode leader = cluster.leader();
      followers(cluster, leader);
      Predicate<Voters> last = voters -> voters.isChanging() && voters.current().size() == 1;
      cluster.mute(appends((_, voters) -> last.test(voters)));
      leader.ledger().propose(new MemberCommand.SetTolerance(0));
      awaitVoters(leader, last);
      cluster.nodes.forEach(TestNode::stop);
      cluster.heal();
      cluster.nodes.forEach(TestNode::start);
      awaitState(leader, state -> state.cluster().voters().size() == 1);
      RatisServer server = cluster.leader().ledger().server();
      long term = server.term();

      retry(() -> leader.ledger().propose(new MemberCommand.SetTolerance(1)));

      await("a second voter", () -> server.voters().all().size() > 1 || server.term() > term);
      assertThat(server.term()).as("the term, which needed no election").isEqualTo(term);
      awaitState(leader, state -> state.cluster().voters().size() == 3);
      assertThat(write(leader, 1)).isPositive();
    }
  }

  /** Releases up to 0.4.0 moved it in one change, under which neither node can lead. */
  @Test
  void aStopInAnEarlierReleasesMoveOfTheOnlyVoteIsUndone() {
    try (TestCluster cluster = new TestCluster(folder, 2)) {
      TestNode founder = cluster.node(0);
      long version = write(founder, 3);
      cluster.mute(appends((_, voters) -> voters.isChanging()));
      founder.ledger().server().reconfigure(List.of(2));
      awaitVoters(founder, Voters::isChanging);

      cluster.nodes.forEach(TestNode::stop);
      cluster.heal();
      cluster.nodes.forEach(TestNode::start);

      cluster.nodes.forEach(node -> assertThat(version(node)).isEqualTo(version));
    }
  }

  @Test
  void aFounderRestoredToWhenItWasAloneFollowsTheOneOtherVoter() {
    try (TestCluster cluster = new TestCluster(folder, 2)) {
      TestNode founder = cluster.node(0);
      TestNode second = cluster.node(1);
      Path old = founder.backUp();
      second.stop();
      awaitState(founder, state -> !state.cluster().isUp(2));
      TestNode third = cluster.add("");
      awaitState(third, state -> state.cluster().voters().equals(List.of(1, 3)));
      long version = write(third, 5);
      founder.stop();
      founder.restore(old);

      founder.start(cluster.links(), null);
      second.start();

      cluster.nodes.forEach(node -> assertThat(version(node)).isEqualTo(version));
    }
  }

  /** The old leader is as if it had been down since. So only followers have a record. */
  @Test
  void votersRecordARiseOfToleranceBeforeTheyTakePartInIt() throws IOException {
    try (TestCluster cluster = new TestCluster(folder, 5, 1, Map.of())) {
      TestNode slept = cluster.leader();
      List<TestNode> first = new ArrayList<>(followers(cluster, slept));
      first.add(slept);
      cluster.keepsVoterRecords = true;
      cluster.recordsNothingApplied = true;
      List<Path> copies = first.stream().map(TestNode::backUp).toList();
      retry(() -> slept.ledger().propose(new MemberCommand.SetTolerance(2)));
      awaitState(slept, state -> state.cluster().voters().size() == 5);
      long version = write(slept, 5);
      cluster.nodes.forEach(TestNode::stop);
      first.forEach(node -> node.restore(copies.get(first.indexOf(node))));
      Files.deleteIfExists(slept.voterRecord());

      first.forEach(TestNode::start);

      await("a verdict", () -> slept.serves() || slept.giveUp().isNotable());
      assertThat(first).noneMatch(TestNode::serves);
      cluster.others(first.toArray(TestNode[]::new)).forEach(TestNode::start);
      cluster.nodes.forEach(node -> assertThat(version(node)).isEqualTo(version));
    }
  }

  /** Folders in the place of the drafts make each save fail, as a full disk does. */
  @Test
  void aNodeThatCannotSaveItsPapersStartsAfterAChangeOfVoters() throws IOException {
    try (TestCluster cluster = new TestCluster(folder, 1)) {
      cluster.keepsVoterRecords = true;
      TestNode full = cluster.add("");
      full.ledger();
      for (String draft : List.of("papers.tmp", "papers.spare.tmp")) {
        Files.createDirectories(full.folder.resolve("ledger").resolve(draft).resolve("full"));
      }
      cluster.add("");
      awaitState(full, state -> state.cluster().voters().size() == 3);
      await("the record", () -> Files.exists(full.voterRecord()));
      long version = write(full, 1);
      full.stop();

      full.start();

      assertThat(version(full)).isEqualTo(version);
    }
  }

  private static List<TestNode> followers(TestCluster cluster, TestNode leader) {
    List<Integer> voters = leader.ledger().state().cluster().voters();
    List<TestNode> followers =
        cluster.others(leader).stream().filter(node -> voters.contains(node.id())).toList();
    followers.forEach(node -> await("a whole log", node::hasWholeLog));
    return followers;
  }

  private static void awaitVoters(TestNode node, Predicate<Voters> test) {
    await("other voters", () -> votes(node, test));
  }

  private static boolean votes(TestNode node, Predicate<Voters> test) {
    RatisServer server = node.ledger().server();
    return server != null && test.test(server.voters());
  }

  private static boolean isCall(Message message, RaftCall.Kind kind) {
    return message instanceof RaftCall call && call.kind() == kind;
  }

  /** The appends that would bring some member some configuration. */
  private static BiPredicate<Integer, Message> appends(BiPredicate<Integer, Voters> toAndVoters) {
    return (_, message) -> {
      if (!isCall(message, RaftCall.Kind.APPEND)) {
        return false;
      }
      try {
        var append = AppendEntriesRequestProto.parseFrom(((RaftCall) message).request());
        int to = Peers.member(RaftPeerId.valueOf(append.getServerRequest().getReplyId()));
        return append.getEntriesList().stream()
            .filter(LogEntryProto::hasConfigurationEntry)
            .anyMatch(entry -> toAndVoters.test(to, Peers.voters(entry.getConfigurationEntry())));
      } catch (InvalidProtocolBufferException malformed) {
        throw new AssertionError(malformed);
      }
    };
  }
}
