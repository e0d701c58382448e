package winnow.cluster.raft.relay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import winnow.cluster.raft.log.Incarnation;
import winnow.cluster.raft.log.Lineage;
import winnow.cluster.raft.log.Voters;
import winnow.cluster.raft.relay.ReadPoll.Answer;
import winnow.cluster.raft.relay.ReadPoll.Claim;
import winnow.cluster.raft.relay.ReadPoll.Mark;

class ReadPollTest {
  private static final Incarnation EARLIER = new Incarnation(1, 9);
  private static final Incarnation LATER = new Incarnation(2, 0);

  private final ReadPoll poll = new ReadPoll();

  private static Claim claim(long index, Voters voters) {
    return new Claim(new Mark(index, Lineage.Tip.NONE, index), voters, Map.of(2, LATER));
  }

  private static Answer answer(long term, Claim claim) {
    return new Answer(term, LATER, LATER, claim);
  }

  @Test
  void aDeposedLeaderIsNotBelieved() {
    Voters voters = Voters.of(List.of(1, 2, 3));

    assertThat(poll.add(1, answer(4, claim(10, voters)))).isNull();
    assertThat(poll.add(2, answer(5, null))).isNull();
    assertThat(poll.add(3, answer(5, claim(20, voters)))).isEqualTo(claim(20, voters));
  }

  @Test
  void onlyRunningVotersBackALeader() {
    poll.add(1, answer(4, claim(10, Voters.of(List.of(1, 2, 3)))));

    assertThat(poll.add(2, Answer.ABSTAIN)).isNull();
    assertThat(poll.add(9, answer(4, null))).isNull();
    assertThat(poll.add(3, answer(3, null))).isNotNull();
  }

  @Test
  void anOutrankedProcessNeitherBacksNorIsBacked() {
    Claim claim = claim(10, Voters.of(List.of(1, 2, 3)));
    poll.add(1, new Answer(4, EARLIER, EARLIER, claim));

    assertThat(poll.add(2, new Answer(4, EARLIER, EARLIER, null))).isNull();
    assertThat(poll.add(3, new Answer(4, LATER, LATER, null))).isNull();
    assertThat(poll.add(3, new Answer(4, LATER, null, null))).isNull();
    assertThat(poll.add(2, new Answer(4, LATER, EARLIER, null))).isEqualTo(claim);
  }

  @Test
  void aChangeOfVotersNeedsBothMajorities() {
    poll.add(1, answer(4, claim(10, new Voters(List.of(1, 2, 4), List.of(1, 2, 3)))));

    assertThat(poll.add(4, answer(4, null))).isNull();
    assertThat(poll.add(3, answer(4, null))).isNotNull();
  }
}
