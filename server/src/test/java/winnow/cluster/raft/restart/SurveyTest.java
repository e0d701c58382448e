package winnow.cluster.raft.restart;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.cluster.raft.log.LogStatus.Trust.CURRENT;
import static winnow.cluster.raft.log.LogStatus.Trust.INCOMPLETE;
import static winnow.cluster.raft.log.LogStatus.Trust.UNCHECKED;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import winnow.cluster.raft.log.Incarnations;
import winnow.cluster.raft.log.LogEnd;
import winnow.cluster.raft.log.LogStatus;
import winnow.cluster.raft.log.Voters;

class SurveyTest {
  private static final Voters THREE = Voters.of(List.of(1, 2, 3));
  private static final Voters FIVE = Voters.of(List.of(1, 2, 3, 4, 5));

  private static LogStatus at(long term, long index, Voters voters, LogStatus.Trust trust) {
    return new LogStatus(term, new LogEnd(term, index), voters, trust);
  }

  @Test
  void theFloorIsTheLatestTermAndTheMostRecentLogOfAll() {
    Survey survey = new Survey(1, at(1, 500, THREE, UNCHECKED));
    survey.add(2, new LogStatus(7, new LogEnd(1, 400), THREE, UNCHECKED));
    survey.add(3, at(2, 450, THREE, UNCHECKED));

    RecoveryPoint floor = survey.floor(0, false).orElseThrow();
    assertThat(floor).isEqualTo(new RecoveryPoint(7, new LogEnd(2, 450)));
    assertThat(floor.permits(new LogEnd(1, 500))).isFalse();
    assertThat(floor.permits(new LogEnd(2, 449))).isFalse();
    assertThat(floor.permits(new LogEnd(2, 450))).isTrue();
  }

  @Test
  void anAbsentVoterIsAwaitedUntilItIsGivenUp() {
    Survey survey = new Survey(1, at(1, 10, THREE, UNCHECKED));
    survey.addLeader(2, at(1, 12, THREE, CURRENT));

    assertThat(survey.floor(0, false)).isEmpty();
    assertThat(survey.absent()).containsExactly(3);
    survey.giveUpOn(3);
    assertThat(survey.floor(0, false)).contains(new RecoveryPoint(1, new LogEnd(1, 12)));
  }

  @Test
  void thereIsNoWaitWhenAMajorityOfTheOthersIsCurrentAndItsLeaderAnswers() {
    Survey survey = new Survey(1, at(1, 10, FIVE, UNCHECKED));
    survey.addLeader(2, at(1, 30, FIVE, CURRENT));
    survey.add(3, at(1, 30, FIVE, CURRENT));
    assertThat(survey.floor(0, false)).isEmpty();
    survey.add(4, at(2, 31, FIVE, CURRENT));
    assertThat(survey.floor(0, false)).as("without the leader of term 2").isEmpty();
    survey.addLeader(4, at(2, 31, FIVE, CURRENT));

    assertThat(survey.floor(35, true)).contains(new RecoveryPoint(2, new LogEnd(2, 31)));
  }

  /** Each of five voters is current, restarted, restored, emptied or absent. */
  @Test
  void noFloorLiesBelowACommittedEntryWhileAtMostTwoOfFiveHaveLostIt() {
    int concluded = 0;
    for (int holders = 0; holders < 32; holders++) {
      for (int fates = 0; fates < 3125 && Integer.bitCount(holders) >= 3; fates++) {
        String fate = Integer.toString(3125 + fates, 5).substring(1);
        if ("04".indexOf(fate.charAt(0)) < 0 && fate.replaceAll("[^23]", "").length() <= 2) {
          Optional<RecoveryPoint> floor = surveyOfFive(holders, fate).floor(0, false);
          concluded += floor.isPresent() ? 1 : 0;
          floor.ifPresent(found -> assertThat(found.end().index()).as(fate).isEqualTo(11));
          assertThat(floor.isPresent() || fate.contains("4")).as(fate).isTrue();
        }
      }
    }
    assertThat(concluded).isPositive();
  }

  /** The same with an F of 1, where a voter that has not answered may be spare. */
  @Test
  void noneDoesWhileOneHasLostItAndTheSpareOneIsSilent() {
    int concluded = 0;
    for (int holders = 0; holders < 32; holders++) {
      for (int fates = 0; fates < 3125 && Integer.bitCount(holders) >= 3; fates++) {
        String fate = Integer.toString(3125 + fates, 5).substring(1);
        if (fate.matches("[123][1-4]*") && fate.replaceAll("[^23]", "").length() <= 1) {
          Survey survey = surveyOfFive(holders, fate);
          SurveyRounds rounds = new SurveyRounds(survey, new Incarnations(1));
          rounds.spare(survey.spare(FIVE.current(), 1));
          rounds.review(FIVE.current(), Set.of(), _ -> false);
          Optional<RecoveryPoint> floor = survey.floor(0, false);
          concluded += floor.isPresent() && fate.contains("4") ? 1 : 0;
          floor.ifPresent(found -> assertThat(found.end().index()).as(fate).isEqualTo(11));
          assertThat(floor.isPresent()).as(fate).isEqualTo(!fate.matches(".*4.*4.*"));
        }
      }
    }
    assertThat(concluded).isPositive();
  }

  @Test
  void aSparedVoterIsAwaitedAgainIfFTurnsOutToBeHigher() {
    Survey survey = surveyOfFive(31, "11114");
    SurveyRounds rounds = new SurveyRounds(survey, new Incarnations(1));
    rounds.spare(survey.spare(FIVE.current(), 1));
    rounds.review(FIVE.current(), Set.of(), _ -> false);
    assertThat(survey.absent()).isEmpty();

    rounds.limitSpared(survey.spare(FIVE.current(), 2));
    rounds.review(FIVE.current(), Set.of(), _ -> false);

    assertThat(survey.absent()).containsExactly(5);
  }

  @Test
  void noVoterIsSpareIfTheLogsHaveOthersThanTheRecordOrAMajorityIsCurrent() {
    assertThat(surveyOfFive(31, "11114").spare(THREE.current(), 1)).isZero();
    assertThat(surveyOfFive(31, "10004").spare(FIVE.current(), 1)).isZero();
  }

  private static Survey surveyOfFive(int holders, String fates) {
    Survey survey = new Survey(1, LogStatus.EMPTY);
    for (int i = 0; i < 5; i++) {
      long index = 10L + (holders >> i & 1);
      switch (fates.charAt(i)) {
        case '0' -> survey.addLeader(i + 1, at(1, index, FIVE, CURRENT));
        case '1' -> survey.add(i + 1, at(1, index, FIVE, UNCHECKED));
        case '2' -> survey.add(i + 1, at(1, 5, FIVE, UNCHECKED));
        case '3' -> survey.add(i + 1, LogStatus.EMPTY);
        default -> {}
      }
    }
    return survey;
  }

  @Test
  void aDamagedVoterDoesNotStandInForAnAbsentOne() {
    Survey survey = new Survey(1, at(1, 10, THREE, INCOMPLETE));
    survey.add(2, at(1, 12, THREE, CURRENT));
    survey.giveUpOn(3);
    assertThat(survey.floor(0, false)).isEmpty();

    survey.add(3, at(1, 12, THREE, UNCHECKED));
    assertThat(survey.floor(0, false)).isPresent();
  }

  @Test
  void noFloorLiesBelowAnEntryKnownToBeCommitted() {
    Survey survey = new Survey(1, at(1, 10, THREE, UNCHECKED));
    survey.add(2, at(1, 12, THREE, UNCHECKED));
    survey.giveUpOn(3);

    assertThat(survey.floor(13, false)).isEmpty();
    assertThat(survey.floor(12, false)).isPresent();
  }

  @Test
  void votersThatAnOldDiskDoesNotKnowAreAskedToo() {
    Voters now = Voters.of(List.of(1, 4, 5));
    Survey survey = new Survey(1, at(1, 10, THREE, UNCHECKED));
    survey.add(2, at(1, 10, THREE, UNCHECKED));
    survey.add(3, at(2, 50, now, CURRENT));

    assertThat(survey.others()).contains(4, 5);
    assertThat(survey.absent()).containsExactly(4, 5);
    survey.giveUpOn(4);
    survey.giveUpOn(5);
    assertThat(survey.floor(0, false)).as("with one log of the newer voters' three").isEmpty();
  }

  @Test
  void theTailOfAVoterThatIsStillBeingAddedIsNoFloor() {
    Survey survey = new Survey(1, at(1, 10, Voters.of(List.of(1)), UNCHECKED));
    survey.add(2, at(1, 11, new Voters(List.of(1, 2), List.of(1)), UNCHECKED));

    assertThat(survey.floor(10, false)).contains(new RecoveryPoint(1, new LogEnd(1, 10)));
  }
}
