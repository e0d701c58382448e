package winnow.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.cluster.raft.TestCluster.await;
import static winnow.cluster.raft.TestCluster.version;
import static winnow.cluster.raft.TestCluster.write;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.KnownBug;
import winnow.cluster.ledger.LedgerState;

/**
 * A voter that is resumed from saved memory may have committed entries with an absent one since it
 * was saved. All that it can see of that is time which it lacks.
 */
class ResumedVoterTest {
  private static final long LOST_MILLIS = 6 * Standstills.GAP_MILLIS;

  private TestCluster cluster;
  private TestNode leader;
  private TestNode follower;
  private TestNode third;

  @BeforeEach
  void startUntilTheUptimesAreKnown(@TempDir Path folder) {
    cluster = new TestCluster(folder, 3);
    cluster.nodes.forEach(node -> await("a whole log", node::hasWholeLog));
    Multiset<Integer> asked = ConcurrentHashMultiset.create();
    cluster.mute(
        (from, message) -> {
          asked.add(from, message instanceof Standstills.AskUptime ? 1 : 0);
          return false;
        });
    cluster.nodes.forEach(node -> await("its third questions", () -> asked.count(node.id()) >= 6));
    // From here on only Raft's own calls and answers can tell.
    cluster.muteAll(Standstills.AskUptime.class);
    leader = cluster.leader();
    follower = cluster.others(leader).getFirst();
    third = cluster.others(leader).getLast();
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneWhoseUptimeFellBehindCommitsNothingUntilTheAbsentVoterAnswers(boolean leads) {
    TestNode resumed = leads ? leader : follower;
    third.stop();
    long version = write(leader, 1);

    (leads ? follower : leader).skip(LOST_MILLIS);

    assertWaitsForTheThird(resumed, version);
  }

  @Test
  void aLongPauseIsEnoughWhereTheUptimeCatchesUp() {
    long version = write(leader, 1);
    cluster.isolate(follower);

    follower.skip(2 * Standstills.PAUSE_MILLIS);

    await("its doubt", () -> !follower.isCurrent());
    cluster.heal();
    await("its vote", follower::hasWholeLog);
    assertThat(version(follower)).isEqualTo(version);
  }

  @Test
  void aVoterThatWasOnlyPausedForLongServesBesideADeadOne() {
    third.stop();
    var before = follower.claim().incarnation();
    cluster.isolate(follower);
    await("the end of all calls", () -> !leader.ledger().server().leads());

    follower.skipAsIfPaused(2 * Standstills.PAUSE_MILLIS);
    // The other's clock has gone on too, or that one would be in doubt.
    leader.skipAsIfPaused(2 * Standstills.PAUSE_MILLIS);
    cluster.heal();

    write(follower, 3);
    assertThat(follower.claim().incarnation()).isEqualTo(before);
  }

  /** It cannot tell that from having been saved and resumed. */
  @Test
  void aVoterWhoseMachineStoodStillServesBesideADeadOne() {
    third.stop();
    cluster.isolate(follower);
    follower.skip(2 * Standstills.PAUSE_MILLIS);
    await("its doubt", () -> !follower.isCurrent());
    cluster.heal();

    await("a verdict", () -> follower.isCurrent() || follower.giveUp().isNotable());

    KnownBug.shows(
        "whom it waits for",
        () -> assertThat(follower.awaited()).as("whom it waits for").isEmpty());
  }

  @Test
  void aShortGapCostsNothing() {
    third.stop();
    var before = follower.claim().incarnation();

    leader.skip(Standstills.GAP_MILLIS / 2);

    write(follower, 3);
    assertThat(follower.claim().incarnation()).isEqualTo(before);
  }

  @Test
  void withAllVotersPresentItGoesOnByItself() {
    var before = follower.claim().incarnation();

    leader.skip(LOST_MILLIS);

    await("a survey", () -> follower.claim().incarnation().outranks(before));
    cluster.nodes.forEach(node -> await("a whole log", node::hasWholeLog));
    assertThat(write(follower, 1)).isEqualTo(version(third));
  }

  private void assertWaitsForTheThird(TestNode resumed, long version) {
    LedgerState last = leader.ledger().state();
    CompletableFuture<Long> change = leader.ledger().propose(TestCluster.nextChange(last));
    await("a verdict", () -> resumed.giveUp().isNotable());

    assertThat(resumed.awaited()).containsExactly(Integer.toString(third.id()));
    assertThat(change.handle((_, failure) -> failure).join()).isNotNull();
    assertThat(leader.ledger().state().keyMap().version()).isEqualTo(version);
    third.start();
    assertThat(write(resumed, 1)).isGreaterThan(version);
  }
}
