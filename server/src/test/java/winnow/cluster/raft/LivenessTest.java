package winnow.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import winnow.base.host.Network;
import winnow.base.host.Patience;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.MemberCommand.SetTolerance;
import winnow.cluster.ledger.MemberCommand.SetUp;
import winnow.cluster.ledger.MemberCommand.SetVoters;
import winnow.cluster.raft.log.Voters;
import winnow.cluster.raft.relay.Pulse;

class LivenessTest {
  private static final Voters VOTERS = Voters.of(List.of(1, 2, 3));

  private final Patience patience = new Patience(() -> 0);
  private final Liveness liveness = new Liveness(1, 0, patience);
  private Cluster cluster = Clusters.inZones("aaa").cluster();
  private long now;

  /** Runs some beats in which these members are heard, and returns who was pinged. */
  private List<Integer> beats(int count, int... heard) {
    List<Integer> pinged = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      now += Pulse.BEAT_MILLIS;
      pinged.addAll(liveness.beat(cluster, Network.NOBODY, now));
      for (int member : heard) {
        liveness.heard(member, now);
      }
    }
    return pinged;
  }

  private List<SetUp> corrections() {
    return liveness.corrections(cluster, VOTERS, now);
  }

  @Test
  void aSilentMemberIsDownOnceItMissesAPingAndUpOnceItIsHeard() {
    assertThat(beats(4, 2)).containsExactly(3);
    assertThat(corrections()).isEmpty();
    liveness.pinged(3, false, now);
    assertThat(corrections()).containsExactly(new SetUp(3, false));

    cluster = Clusters.after(Clusters.inZones("aaa"), new SetUp(3, false));
    beats(1, 2, 3);
    assertThat(corrections()).containsExactly(new SetUp(3, true));
  }

  @Test
  void aSuccessorPingsItsPredecessorAtOnceAndTheOthersAfterOneBeat() {
    cluster = Clusters.inZones("aaaaa").cluster();
    assertThat(liveness.beat(cluster, 2, now)).containsExactly(2);

    liveness.heard(3, now);
    liveness.heard(4, now);
    assertThat(beats(1)).containsExactly(5);
  }

  @Test
  void aMemberBehindADeadRelayStaysUp() {
    beats(4, 2);
    liveness.pinged(3, true, now);

    assertThat(corrections()).isEmpty();
  }

  @Test
  void moreThanFMembersThatFallSilentAtOnceAreGivenLonger() {
    cluster = Clusters.after(Clusters.inZones("aaaaa"), new SetTolerance(1));
    beats(4, 2, 3).forEach(member -> liveness.pinged(member, false, now));
    assertThat(corrections()).isEmpty();
    beats(25, 2, 3);

    assertThat(corrections()).containsExactly(new SetUp(4, false), new SetUp(5, false));
  }

  @Test
  void aLargeClusterThatFallsSilentGetsFewPingsAndLateOnes() {
    patience.setLargeCluster(true);
    cluster = Clusters.inZones("a".repeat(600)).cluster();

    assertThat(beats(20, 2, 3)).isEmpty();
    assertThat(beats(20, 2, 3)).hasSizeBetween(1, 40);
    assertThat(corrections()).isEmpty();
    beats(20, 2, 3);
    assertThat(corrections()).hasSize(597);
  }

  @Test
  void aMemberOfALargeClusterWhoseLinkBrokeIsPingedSoon() {
    patience.setLargeCluster(true);
    cluster = Clusters.inZones("a".repeat(600)).cluster();
    beats(1, 2, 3);
    liveness.gone(77);

    assertThat(beats(3, 2, 3)).containsExactly(77);
    liveness.pinged(77, false, now);
    assertThat(corrections()).containsExactly(new SetUp(77, false));
  }

  @Test
  void aWholeZoneThatFallsSilentIsDownInUnderTwoSeconds() {
    inThreeZones();
    beats(10, 2);

    assertThat(corrections()).hasSize(20).allMatch(down -> down.member() % 3 == 0 && !down.up());
  }

  @Test
  void aZoneWithSeveralVotersIsDownWithinASecondThoughTheOthersReportInTurn() {
    withNineVoters();
    for (int i = 0; i < 2; i++) {
      beats(1, 2, 4);
      beats(1, 5);
      beats(1, 7, 8);
    }

    assertThat(liveness.corrections(cluster, Voters.of(cluster.voters()), now))
        .hasSize(20)
        .allMatch(down -> down.member() % 3 == 0 && !down.up());
  }

  @Test
  void aZoneThatWasFoundLostBeforeTheElectionIsDownAtTheFirstBeat() {
    withNineVoters();
    liveness.beat(cluster, 3, now);
    liveness.noteLostZone(cluster, "c");

    assertThat(liveness.corrections(cluster, Voters.of(cluster.voters()), now))
        .hasSize(20)
        .allMatch(down -> down.member() % 3 == 0 && !down.up());
  }

  @Test
  void aMemberThatWasHeardSinceTheElectionKeepsSuchAZoneUp() {
    withNineVoters();
    beats(1, 57);
    liveness.noteLostZone(cluster, "c");

    assertThat(liveness.corrections(cluster, Voters.of(cluster.voters()), now)).isEmpty();
  }

  @Test
  void aLeaderThatHearsNothingForAMomentBlamesNoZone() {
    withNineVoters();
    beats(1, 3, 6, 9);
    beats(2, 2, 4, 5, 7, 8);
    beats(3);

    assertThat(liveness.corrections(cluster, Voters.of(cluster.voters()), now)).isEmpty();
  }

  @Test
  void aSmallClustersZoneOfMoreThanFMembersIsGivenNoLonger() {
    cluster = Clusters.after(Clusters.inZones("abcabc"), new SetTolerance(1));
    beats(4, 2, 4, 5).forEach(member -> liveness.pinged(member, false, now));
    beats(1, 2, 4, 5);

    assertThat(corrections()).containsExactly(new SetUp(3, false), new SetUp(6, false));
  }

  private void withNineVoters() {
    patience.setLargeCluster(true);
    List<Integer> voters = List.of(1, 2, 3, 4, 5, 6, 7, 8, 9);
    cluster = Clusters.after(Clusters.inZones("abc".repeat(20)), new SetVoters(voters));
  }

  @Test
  void oneMemberThatIsHeardKeepsItsZoneUp() {
    inThreeZones();
    beats(20, 2, 57);

    assertThat(corrections()).isEmpty();
  }

  @Test
  void aLeaderThatStoodStillBlamesNoZone() {
    inThreeZones();
    beats(1, 2, 3);
    now += 3000;
    beats(2, 2);

    assertThat(corrections()).isEmpty();
  }

  private void inThreeZones() {
    patience.setLargeCluster(true);
    cluster = Clusters.after(Clusters.inZones("abc".repeat(20)), new SetVoters(List.of(1, 2, 3)));
  }

  @Test
  void aLeaderThatHearsNobodyMarksNobodyDown() {
    assertThat(beats(4)).containsExactly(2, 3);
    liveness.pinged(2, false, now);
    liveness.pinged(3, false, now);

    assertThat(corrections()).isEmpty();
  }

  @Test
  void aLeaderDoesNotBlameOthersForItsOwnPause() {
    beats(4, 2);
    now += 1000;
    liveness.pinged(3, false, now);
    beats(1, 2);

    assertThat(corrections()).isEmpty();
  }
}
