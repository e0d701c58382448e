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

/** Some of three real voters hear of a tenure, as from a copy that is out of the others' reach. */
class TenuresTest {
  private static final Tenure OF_COPY = new Tenure(Long.MAX_VALUE / 2, 0);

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
  void aVoterOutranksWhateverTenureTheOthersKnowOfIt() {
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
  void aTenureIsRememberedThoughAllWhoKnowItRestart() {
    int id = first.id();
    first.stop();
    tell(second, leader, Map.of(id, OF_COPY));

    List.of(leader, second).forEach(TestNode::stop);
    cluster.nodes.forEach(TestNode::start);

    await("its vote", () -> first.serves() && first.isCurrent());
    assertThat(first.ledger().server().tenure()).isGreaterThan(OF_COPY);
  }

  @Test
  void aTenureIsStoredOnceAFullDiskHasRoom() throws IOException {
    tell(leader, second, Map.of(8, OF_COPY));
    Path obstacle = fillDisk(second);
    tell(leader, second, Map.of(9, OF_COPY));

    Files.delete(obstacle);

    await("the file", () -> storedTenures(second).containsKey(9));
  }

  /** They might both restart, and then count an earlier process. */
  @Test
  void aVoterWaitsWhileMoreThanFOthersCannotStoreItsTenure() throws IOException {
    first.stop();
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

  private static Map<Integer, Tenure> storedTenures(TestNode node) {
    return TenureFile.FORMAT.open(new LocalDisk(node.folder).readAll(TenureFile.NAME)).tenures();
  }

  @Test
  void anOutrankedCallerIsRefused() {
    Tenancy.Caller caller = new Tenancy.Caller(first.link(), -1);
    RaftCall call = new RaftCall(caller, Tenure.NONE, Tenure.NONE, RaftCall.Kind.VOTE, new byte[0]);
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
  void aFollowerLearnsTheOthersTenuresBeforeItStands() {
    int id = second.id();
    Tenure own = first.ledger().server().tenure();
    cluster.mute(
        (_, message) -> message instanceof RaftCall || message instanceof Surveyor.Introduce);
    leader.stop();

    tell(first, second, Map.of(id, OF_COPY));

    await(
        "the news",
        () -> !OF_COPY.outranks(tell(second, first, Map.of()).getOrDefault(id, Tenure.NONE)));
    assertThat(first.ledger().server().tenure()).isEqualTo(own);
  }

  @Test
  void aSurveyNoLongerCountsTheAnswerOfAProcessThatIsOutranked() {
    String absent = Integer.toString(second.id());
    int id = leader.id();
    List.of(first, second).forEach(TestNode::stop);
    first.start();
    await("the leader's answer", () -> first.awaited().equals(List.of(absent)));
    cluster.isolate(leader);

    tell(leader, first, Map.of(id, OF_COPY));

    await("both", () -> first.awaited().size() == 2);
    assertThat(first.awaited()).contains(absent, Integer.toString(id));
  }

  /** Returns what the other knows then. The caller's own process learns nothing. */
  private static Map<Integer, Tenure> tell(TestNode from, TestNode to, Map<Integer, Tenure> news) {
    return from.call(to, new Surveyor.Introduce(from.link(), news)).tenures();
  }
}
