package winnow.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.cluster.raft.Standing.Trust.CURRENT;
import static winnow.cluster.raft.Standing.Trust.INCOMPLETE;
import static winnow.cluster.raft.Standing.Trust.UNCHECKED;

import java.util.List;
import org.junit.jupiter.api.Test;

class SurveyTest {
  private static final long GRACE = 1000;
  private static final Voters THREE = Voters.of(List.of(1, 2, 3));
  private static final Voters FIVE = Voters.of(List.of(1, 2, 3, 4, 5));

  private static Standing at(long term, long index, Voters voters, Standing.Trust trust) {
    return new Standing(term, new LogEnd(term, index), voters, trust);
  }

  @Test
  void theFloorIsTheLatestTermAndTheMostRecentLogOfAll() {
    Survey survey = new Survey(1, at(1, 500, THREE, UNCHECKED), GRACE);
    survey.add(2, new Standing(7, new LogEnd(1, 400), THREE, UNCHECKED));
    survey.add(3, at(2, 450, THREE, UNCHECKED));

    Floor floor = survey.floor(0, 0).orElseThrow();
    assertThat(floor).isEqualTo(new Floor(7, new LogEnd(2, 450)));
    assertThat(floor.permits(new LogEnd(1, 500))).isFalse();
    assertThat(floor.permits(new LogEnd(2, 449))).isFalse();
    assertThat(floor.permits(new LogEnd(2, 450))).isTrue();
  }

  @Test
  void theGracePeriodForAnAbsentVoterRunsFromWhenAMajorityHasAnswered() {
    Survey survey = new Survey(1, at(1, 10, THREE, UNCHECKED), GRACE);
    assertThat(survey.floor(0, 5 * GRACE)).isEmpty();
    survey.add(2, at(1, 12, THREE, CURRENT));

    assertThat(survey.floor(0, 6 * GRACE)).isEmpty();
    assertThat(survey.floor(0, 7 * GRACE - 1)).isEmpty();
    assertThat(survey.floor(0, 7 * GRACE)).contains(new Floor(1, new LogEnd(1, 12)));
  }

  @Test
  void thereIsNoWaitWhenAMajorityOfTheOthersIsCurrent() {
    Survey survey = new Survey(1, at(1, 10, FIVE, UNCHECKED), GRACE);
    survey.add(2, at(1, 30, FIVE, CURRENT));
    survey.add(3, at(1, 30, FIVE, CURRENT));
    assertThat(survey.floor(0, 0)).isEmpty();
    survey.add(4, at(1, 31, FIVE, CURRENT));

    assertThat(survey.floor(35, 0)).contains(new Floor(1, new LogEnd(1, 31)));
  }

  @Test
  void aDamagedVoterDoesNotStandInForAnAbsentOne() {
    Survey survey = new Survey(1, at(1, 10, THREE, INCOMPLETE), GRACE);
    survey.add(2, at(1, 12, THREE, CURRENT));
    assertThat(survey.floor(0, 0)).isEmpty();

    assertThat(survey.floor(0, 100 * GRACE)).isEmpty();
  }

  @Test
  void noFloorLiesBelowAnEntryKnownToBeCommitted() {
    Survey survey = new Survey(1, at(1, 10, THREE, UNCHECKED), GRACE);
    survey.add(2, at(1, 12, THREE, UNCHECKED));
    assertThat(survey.floor(13, 0)).isEmpty();

    assertThat(survey.floor(13, 100 * GRACE)).isEmpty();
  }

  @Test
  void votersThatAnOldDiskDoesNotKnowAreAskedToo() {
    Voters now = Voters.of(List.of(1, 4, 5));
    Survey survey = new Survey(1, at(1, 10, THREE, UNCHECKED), GRACE);
    survey.add(2, at(1, 10, THREE, UNCHECKED));
    survey.add(3, at(2, 50, now, CURRENT));

    assertThat(survey.others()).contains(4, 5);
    assertThat(survey.floor(0, 100 * GRACE)).isEmpty();
  }

  @Test
  void theTailOfAVoterThatIsStillBeingAddedIsNoFloor() {
    Survey survey = new Survey(1, at(1, 10, Voters.of(List.of(1)), UNCHECKED), GRACE);
    survey.add(2, at(1, 11, new Voters(List.of(1, 2), List.of(1)), UNCHECKED));

    assertThat(survey.floor(10, 0)).contains(new Floor(1, new LogEnd(1, 10)));
  }
}
