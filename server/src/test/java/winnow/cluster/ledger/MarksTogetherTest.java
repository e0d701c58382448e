package winnow.cluster.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import winnow.cluster.ledger.MemberCommand.SetRestarting;
import winnow.cluster.ledger.MemberCommand.SetUp;
import winnow.cluster.ledger.MemberCommand.Together;
import winnow.cluster.raft.Clusters;

class MarksTogetherTest {
  private final LedgerState state = Clusters.inZones("abcabc");
  private final List<MemberCommand> zone = List.of(new SetUp(3, false), new SetUp(6, false));

  @Test
  void aZoneTakesOneEntry() {
    List<MemberCommand> entries = Together.entries(zone, state);

    assertThat(entries).hasSize(1);
    assertThat(entries.getFirst().apply(state).cluster().missing()).containsExactly(3, 6);
  }

  @Test
  void aClusterThatMayRunAnEarlierReleaseTakesOneForEachMember() {
    assertThat(Together.entries(zone, state.with(state.releases().at(3)))).isEqualTo(zone);
  }

  @Test
  void aChangeThatIsRejectedLeavesTheOthers() {
    var changes = new Together(List.of(new SetRestarting(9, true), new SetUp(3, false)));

    assertThat(changes.apply(state).cluster().missing()).containsExactly(3);
  }
}
