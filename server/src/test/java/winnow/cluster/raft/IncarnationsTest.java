package winnow.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.cluster.raft.TestCluster.await;
import static winnow.cluster.raft.TestCluster.write;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.base.host.LocalDisk;
import winnow.cluster.raft.log.Incarnation;
import winnow.cluster.raft.log.IncarnationFile;
import winnow.cluster.raft.membership.AddressClaim;

/**
 * Some of three real voters hear of an incarnation, as from a copy that is out of the others'
 * reach.
 */
class IncarnationsTest {
  private static final Incarnation OF_COPY = new Incarnation(Long.MAX_VALUE / 2, 0);

  private TestCluster cluster;
  private TestNode leader;
  private TestNode first;
  private TestNode second;

  @BeforeEach
  void start(@TempDir Path folder) {
    cluster = new TestCluster(folder, 3);
    cluster.nodes.forEach(node -> await("a whole log", node::hasWholeLog));
    leader = cluster.leader();
    first = cluster.others(leader).getFirst();
    second = cluster.others(leader).getLast();
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void aVoterOutranksWhateverIncarnationTheOthersKnowOfIt() {
    int id = first.id();
    first.stop();
    tell(second, leader, Map.of(id, OF_COPY));

    first.start();

    await("its vote", () -> first.serves() && first.isCurrent());
    second.stop();
    assertThat(write(first, 1)).isPositive();
  }

  /** Or a copy that still runs under it could come back, and vote with no survey. */
  @Test
  void aIncarnationIsRememberedThoughAllWhoKnowItRestart() {
    int id = first.id();
    first.stop();
    tell(second, leader, Map.of(id, OF_COPY));

    List.of(leader, second).forEach(TestNode::powerOff);
    cluster.nodes.forEach(TestNode::start);

    await("its vote", () -> first.serves() && first.isCurrent());
    assertThat(first.ledger().server().incarnation()).isGreaterThan(OF_COPY);
  }

  @Test
  void aIncarnationIsStoredOnceAFullDiskHasRoom() throws IOException {
    tell(leader, second, Map.of(8, OF_COPY));
    Path obstacle = fillDisk(second);
    tell(leader, second, Map.of(9, OF_COPY));

    Files.delete(obstacle);

    await("the file", () -> storedIncarnations(second).containsKey(9));
  }

  /** They might both restart, and then count an earlier process. */
  @Test
  void aVoterWaitsWhileMoreThanFOthersCannotStoreItsIncarnation() throws IOException {
    first.powerOff();
    fillDisk(leader);
    Path obstacle = fillDisk(second);

    first.start();

    await("the wait", () -> first.serves() || first.giveUp().isNotable());
    assertThat(first.serves() && first.isCurrent()).isFalse();
    Files.delete(obstacle);
    await("its vote", () -> first.serves() && first.isCurrent());
  }

  private static Path fillDisk(TestNode node) {
    Path obstacle = node.folder.resolve("ledger/tenures.tmp/full");
    await("the last write", () -> obstacle.toFile().mkdirs());
    return obstacle;
  }

  private static Map<Integer, Incarnation> storedIncarnations(TestNode node) {
    return IncarnationFile.FORMAT
        .open(new LocalDisk(node.folder).readAll(IncarnationFile.NAME))
        .incarnations();
  }

  @Test
  void anOutrankedCallerIsRefused() {
    AddressClaim.Caller caller = new AddressClaim.Caller(first.link(), -1);
    RaftCall call =
        new RaftCall(
            caller,
            Incarnation.NONE,
            Incarnation.NONE,
            Map.of(),
            RaftCall.Kind.VOTE,
            new byte[0],
            null);
    tell(leader, second, Map.of(first.id(), OF_COPY));

    assertThatThrownBy(() -> first.call(second, call)).hasMessageContaining("already runs");
  }

  @Test
  void aCandidateLearnsWhatItsVotersKnow() {
    tell(leader, first, Map.of(8, OF_COPY));
    tell(leader, second, Map.of(9, OF_COPY));

    leader.stop();

    TestNode heir = cluster.leader();
    assertThat(tell(heir == first ? second : first, heir, Map.of())).containsKeys(8, 9);
  }

  @Test
  void aFollowerLearnsTheOthersIncarnationsBeforeItStands() {
    int id = second.id();
    Incarnation own = first.ledger().server().incarnation();
    cluster.mute(
        (_, message) -> message instanceof RaftCall || message instanceof Surveyor.Introduce);
    leader.stop();

    tell(first, second, Map.of(id, OF_COPY));

    await(
        "the news",
        () -> !OF_COPY.outranks(tell(second, first, Map.of()).getOrDefault(id, Incarnation.NONE)));
    assertThat(first.ledger().server().incarnation()).isEqualTo(own);
  }

  @Test
  void aSurveyNoLongerCountsTheAnswerOfAProcessThatIsOutranked() {
    String absent = Integer.toString(second.id());
    int id = leader.id();
    List.of(first, second).forEach(TestNode::powerOff);
    first.start();
    await("the leader's answer", () -> first.awaited().equals(List.of(absent)));
    cluster.isolate(leader);

    tell(leader, first, Map.of(id, OF_COPY));

    await("both", () -> first.awaited().size() == 2);
    assertThat(first.awaited()).contains(absent, Integer.toString(id));
  }

  /** Returns what the other knows then. The caller's own process learns nothing. */
  private static Map<Integer, Incarnation> tell(
      TestNode from, TestNode to, Map<Integer, Incarnation> news) {
    return from.call(to, new Surveyor.Introduce(from.link(), news)).incarnations();
  }
}
