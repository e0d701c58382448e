package winnow.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ElectionTimerTest {
  private final ElectionTimer timer = new ElectionTimer(750);

  @Test
  void quickVotesChangeNothing() {
    timer.noteVote(2, 375);

    assertThat(timer.millis()).isEqualTo(750);
  }

  @Test
  void oneStallCountsOnlySoMuchButSlownessInEveryTermCountsInFull() {
    timer.noteVote(2, 100_000);
    timer.noteVote(2, 100_000);
    assertThat(timer.millis()).isEqualTo(6000);

    timer.noteVote(3, 100_000);
    timer.noteVote(4, 100_000);
    assertThat(timer.millis()).isEqualTo(200_000);
  }
}
