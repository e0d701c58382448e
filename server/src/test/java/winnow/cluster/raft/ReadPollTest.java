package winnow.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import winnow.cluster.raft.ReadPoll.Answer;
import winnow.cluster.raft.ReadPoll.Claim;
import winnow.cluster.raft.ReadPoll.Mark;

class ReadPollTest {
  private final ReadPoll poll = new ReadPoll();

  private static Claim claim(long index, Voters voters) {
    return new Claim(new Mark(index, Lineage.Tip.NONE, index), voters);
  }

  @Test
  void aDeposedLeaderIsNotBelieved() {
    Voters voters = Voters.of(List.of(1, 2, 3));

    assertThat(poll.add(1, new Answer(4, claim(10, voters)))).isNull();
    assertThat(poll.add(2, new Answer(5, null))).isNull();
    assertThat(poll.add(3, new Answer(5, claim(20, voters)))).isEqualTo(claim(20, voters));
  }

  @Test
  void onlyRunningVotersBackALeader() {
    poll.add(1, new Answer(4, claim(10, Voters.of(List.of(1, 2, 3)))));

    assertThat(poll.add(2, Answer.ABSTAIN)).isNull();
    assertThat(poll.add(9, new Answer(4, null))).isNull();
    assertThat(poll.add(3, new Answer(3, null))).isNotNull();
  }

  @Test
  void aChangeOfVotersNeedsBothMajorities() {
    poll.add(1, new Answer(4, claim(10, new Voters(List.of(1, 2, 4), List.of(1, 2, 3)))));

    assertThat(poll.add(4, new Answer(4, null))).isNull();
    assertThat(poll.add(3, new Answer(4, null))).isNotNull();
  }
}
