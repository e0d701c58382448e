package winnow.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.cluster.raft.TestCluster.await;
import static winnow.cluster.raft.TestCluster.version;
import static winnow.cluster.raft.TestCluster.write;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.KnownBug;
import winnow.cluster.raft.log.Incarnation;
import winnow.cluster.raft.restart.LogClaim;

/** One of three real voters restarts while another is away. */
public class RestartNoteTest {
  private TestCluster cluster;
  private TestNode leader;
  private TestNode follower;
  private TestNode third;

  @BeforeEach
  void start(@TempDir Path folder) {
    cluster = new TestCluster(folder, 3);
    cluster.nodes.forEach(node -> await("a whole log", node::hasWholeLog));
    cluster.nodes.forEach(
        node -> await("papers that know the others", () -> node.knownMembers() == 3));
    leader = cluster.leader();
    follower = cluster.others(leader).getFirst();
    third = cluster.others(leader).getLast();
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void theTwoRestartInTurnAndServe() {
    third.stop();
    for (TestNode node : List.of(follower, leader, leader, follower)) {
      long version = write(node, 3);
      node.stop();
      node.start();

      assertThat(version(node)).isEqualTo(version);
    }
  }

  /** It still sends its pulses, and so counts as up. */
  @Test
  void theLeaderRestartsAndServesWhileAnotherVotersDiskHangs() {
    TestNode sick = follower.id() < third.id() ? follower : third;
    var _ = sick.stallDisk();
    long until = System.nanoTime() + Duration.ofSeconds(3).toNanos();
    await("some writes", () -> write(leader, 1) > 0 && System.nanoTime() > until);
    long version = version(leader);

    leader.stop();
    leader.start();

    assertThat(version(leader)).isEqualTo(version);
  }

  /** The follower's machine may have been resumed, after it had run with the leader alone. */
  @Test
  void aFollowerServesIfTheLeaderDiedWhileItWasStopped() {
    long version = write(leader, 1);
    String dead = Integer.toString(leader.id());
    List.of(follower, leader).forEach(TestNode::stop);

    showsAWaitFor(dead, follower, version);
  }

  @Test
  void theLeaderServesIfItsFirstWitnessDiedWhileItWasStopped() {
    long version = write(leader, 1);
    TestNode witness = stopTheLeaderAndFindItsFirstWitness();
    String dead = Integer.toString(witness.id());
    witness.stop();

    showsAWaitFor(dead, leader, version);
  }

  @Test
  void theLeaderServesIfTheOtherVoterDiedWhileItWasStopped() {
    long version = write(leader, 1);
    cluster.others(leader, stopTheLeaderAndFindItsFirstWitness()).forEach(TestNode::stop);

    leader.start();

    assertThat(version(leader)).isEqualTo(version);
  }

  private TestNode stopTheLeaderAndFindItsFirstWitness() {
    await("two witnesses", () -> leader.witnesses().size() == 2);
    leader.stop();
    return leader.witnesses().getFirst() == follower.id() ? follower : third;
  }

  private static void showsAWaitFor(String dead, TestNode restarted, long version) {
    restarted.start();

    await("a verdict", () -> restarted.serves() || restarted.giveUp().isNotable());
    KnownBug.shows(
        "Waiting for node " + dead + ", since this node cannot show that its log is current",
        () -> assertThat(restarted.serves() ? "" : restarted.giveUp().reason()).isEmpty());
    assertThat(restarted.giveUp().describe()).contains("winnow give-up --at sql " + dead);
    restarted.giveUp(dead);
    assertThat(version(restarted)).isEqualTo(version);
  }

  /** The one that vouches never stopped, but was cut off, and lacks the entries. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRestoredFolderWaits(boolean led) {
    TestNode restored = led ? leader : follower;
    TestNode keeper = led ? follower : leader;
    third.setCutOff(true);
    Path old = restored.backUp();
    long version = write(leader, 3);
    List.of(restored, keeper).forEach(TestNode::stop);
    restored.restore(old);
    third.setCutOff(false);

    assertWaitsFor(keeper, restored, version);
  }

  @Test
  void aRebootedVoterWaits() {
    third.stop();
    long version = write(leader, 1);
    follower.powerOff();

    assertWaitsFor(third, follower, version);
  }

  @Test
  void twoThatRestartTogetherWait() {
    third.stop();
    long version = write(leader, 1);
    List.of(leader, follower).forEach(TestNode::stop);
    leader.start();

    assertWaitsFor(third, follower, version);
  }

  /** Folder and note match, as they do if the member has run on another machine since. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSnapshotOfTheMachineWithItsMemoryWaits(boolean rebootedSince) {
    follower.stop();
    Runnable resume = follower.snapshotMachine();
    if (rebootedSince) {
      follower.powerOff();
    }
    follower.start();
    await("its vote", () -> follower.serves() && follower.isCurrent());
    Incarnation later = follower.ledger().server().incarnation();
    await("the news", () -> later.equals(knownTo(third).get(follower.id())));
    third.setCutOff(true);
    long version = write(follower, 3);
    List.of(leader, follower).forEach(TestNode::powerOff);
    resume.run();
    third.setCutOff(false);

    assertWaitsFor(leader, follower, version);
  }

  @Test
  void itAlsoWaitsIfTheVoterAtHandMissedTheLaterStart() {
    follower.stop();
    Runnable resume = follower.snapshotMachine();
    third.setCutOff(true);
    follower.start();
    long version = write(follower, 3);
    List.of(leader, follower).forEach(TestNode::powerOff);
    resume.run();
    third.setCutOff(false);

    assertWaitsFor(leader, follower, version);
  }

  /** As by a backup of all the machine's files, which is put back without a reboot. */
  @ParameterizedTest
  @ValueSource(strings = {"--archive", "--backup"})
  void aNoteThatIsCopiedBackIsNone(String how) throws Exception {
    Path copy = Files.copy(follower.note(), follower.folder.resolveSibling("note"));
    Path old = follower.backUp();
    leader.setCutOff(true);
    await("an heir", () -> follower.leads() || third.leads());
    long version = write(third, 3);
    List.of(follower, third).forEach(TestNode::stop);
    follower.restore(old);
    Process cp = new ProcessBuilder("cp", how, copy.toString(), follower.note().toString()).start();
    assertThat(cp.waitFor()).isZero();
    leader.setCutOff(false);

    assertWaitsFor(third, follower, version);
  }

  @Test
  void aDamagedNoteIsNone() throws IOException {
    third.stop();
    long version = write(leader, 1);
    follower.stop();
    byte[] bytes = Files.readAllBytes(follower.note());
    bytes[bytes.length / 2] ^= 1;
    Files.write(follower.note(), bytes);

    assertWaitsFor(third, follower, version);
  }

  @Test
  void aNoteThatOtherUsersCouldHaveWrittenIsNone() throws IOException {
    third.stop();
    long version = write(leader, 1);
    follower.stop();
    Files.setPosixFilePermissions(
        follower.note().getParent(), PosixFilePermissions.fromString("rwxrwxrwx"));

    assertWaitsFor(third, follower, version);
  }

  /** Or a voter that is being added could vouch for a note that is out of date. */
  @Test
  void theLeaderPassesIncarnationsOn() {
    Incarnation news = new Incarnation(1, 1);
    follower.call(leader, new Surveyor.Introduce(follower.link(), Map.of(9, news)));

    await("the news", () -> news.equals(knownTo(third).get(9)));
    assertThat(leader.leads()).isTrue();
  }

  private Map<Integer, Incarnation> knownTo(TestNode node) {
    return leader.call(node, new LogClaim.Ask()).known();
  }

  static void assertWaitsFor(TestNode absent, TestNode restarted, long version) {
    restarted.start();
    await("a verdict", () -> restarted.serves() || restarted.giveUp().isNotable());
    assertThat(restarted.awaited()).containsExactly(Integer.toString(absent.id()));

    absent.start();
    assertThat(version(restarted)).isEqualTo(version);
  }
}
