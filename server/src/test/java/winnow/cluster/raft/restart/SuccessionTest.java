package winnow.cluster.raft.restart;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.base.host.Network.NOBODY;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import winnow.cluster.raft.log.Incarnation;
import winnow.cluster.raft.log.LogEnd;
import winnow.cluster.raft.log.LogStatus;
import winnow.cluster.raft.log.Voters;

class SuccessionTest {
  private static LogClaim at(long index, boolean leaderless) {
    Voters voters = Voters.of(List.of(1, 2, 3));
    return new LogClaim(
        new LogStatus(4, new LogEnd(4, index), voters, LogStatus.Trust.CURRENT),
        Incarnation.NONE,
        Map.of(),
        0,
        false,
        leaderless,
        false);
  }

  private static LogClaim hopelessAt(long index) {
    return new LogClaim(at(index, true).status(), Incarnation.NONE, Map.of(), 0, false, true, true);
  }

  private static boolean stands(int self, LogClaim own, int other, LogClaim answer) {
    Succession succession = new Succession(self, false, NOBODY);
    succession.add(other, answer);
    return succession.falls(own);
  }

  @Test
  void onlyTheMostRecentLogStandsAndTheLowerIdOfTwoEqualOnes() {
    assertThat(stands(3, at(11, true), 2, at(10, true))).isTrue();
    assertThat(stands(2, at(10, true), 3, at(11, true))).isFalse();
    assertThat(stands(2, at(10, true), 3, at(10, true))).isTrue();
    assertThat(stands(3, at(10, true), 2, at(10, true))).isFalse();
  }

  @Test
  void aVoterThatWouldHandOverStandsOnlyWithTheMostRecentLog() {
    Succession first = new Succession(1, false, 1);
    first.add(2, at(10, true));
    assertThat(first.falls(at(10, true))).isFalse();
    assertThat(first.falls(at(11, true))).isTrue();

    Succession second = new Succession(2, false, 1);
    second.add(1, at(10, true));
    assertThat(second.falls(at(10, true))).isTrue();
  }

  @Test
  void nobodyWaitsForAMoreRecentLogThatCannotWin() {
    Succession succession = new Succession(2, false, NOBODY);
    succession.add(1, hopelessAt(12));
    assertThat(succession.isHopeless(at(11, true))).isTrue();
    assertThat(succession.falls(at(11, true))).isFalse();

    succession.add(3, at(10, true));
    assertThat(succession.isHopeless(at(11, true))).isFalse();
    assertThat(succession.falls(hopelessAt(11))).isTrue();
  }

  @Test
  void aMajorityWaitsOnlyBrieflyForAMoreRecentLogThatStillHasALeader() {
    for (boolean impatient : new boolean[] {false, true}) {
      Succession succession = new Succession(2, impatient, NOBODY);
      succession.add(1, at(12, false));
      assertThat(succession.falls(at(10, true))).isFalse();

      succession.add(3, at(10, true));
      assertThat(succession.falls(at(10, true))).isEqualTo(impatient);
    }
  }

  @Test
  void aVoterThatAloneHasLostTheLeaderDoesNotDeposeIt() {
    assertThat(stands(2, at(10, true), 3, at(10, false))).isFalse();
    assertThat(new Succession(2, false, NOBODY).falls(at(10, true))).isFalse();
  }
}
