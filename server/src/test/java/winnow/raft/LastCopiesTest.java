package winnow.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.pcollections.TreePMap;
import winnow.ledger.Command;
import winnow.ledger.Extents;
import winnow.ledger.Frozen;
import winnow.ledger.LastCopies;
import winnow.ledger.LedgerState;
import winnow.ledger.Member;
import winnow.ledger.MemberCommand;

class LastCopiesTest {
  @Test
  void neitherAnOperatorNorAnEmptyFolderRetiresTheLastHolderOfRows() {
    Frozen segment = new Frozen(40, List.of(2, 3), 10, 0, 0, 10, 1);
    LedgerState state =
        Clusters.inZones("aaaa")
            .with(
                new Extents(
                    TreePMap.empty(), TreePMap.singleton(7L, TreePMap.singleton(40L, segment))));
    LedgerState oneLeft = LastCopies.spare(state, retire(2)).apply(state);
    Command emptied = new MemberCommand.Join(99, oneLeft.cluster().member(3).place());

    for (Command last : List.of(retire(3), emptied)) {
      assertThatThrownBy(() -> LastCopies.spare(oneLeft, last)).hasMessageContaining("extent 40");
    }
    assertThat(LastCopies.spare(oneLeft, retire(4))).isEqualTo(retire(4));
    assertThat(LastCopies.spare(retire(3).apply(oneLeft), retire(4))).isEqualTo(retire(4));
  }

  private static Command retire(int member) {
    return new MemberCommand.SetPhase(member, Member.Phase.RETIRED);
  }
}
