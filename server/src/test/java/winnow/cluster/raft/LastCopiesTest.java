package winnow.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.pcollections.TreePMap;
import winnow.base.wire.Codec;
import winnow.cluster.ledger.Command;
import winnow.cluster.ledger.Extents;
import winnow.cluster.ledger.Frozen;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Member;
import winnow.cluster.ledger.MemberCommand;
import winnow.cluster.ledger.MemberCommand.RelyingOn;
import winnow.cluster.ledger.MemberCommand.SparingLastCopies;

class LastCopiesTest {
  @Test
  void neitherAnOperatorNorAnEmptyFolderRetiresTheLastHolderOfRows() {
    Frozen segment = new Frozen(40, List.of(2, 3), 10, 0, 0, 10, 1);
    LedgerState state =
        Clusters.inZones("aaaa")
            .with(
                new Extents(
                    TreePMap.empty(), TreePMap.singleton(7L, TreePMap.singleton(40L, segment))));
    LedgerState oneLeft = commitSparing(retire(2), state);
    MemberCommand emptied = new MemberCommand.Join(99, oneLeft.cluster().member(3).place());

    for (MemberCommand last : List.of(retire(3), emptied)) {
      assertThatThrownBy(() -> commitSparing(last, oneLeft)).hasMessageContaining("extent 40");
    }
    assertThat(commitSparing(retire(4), oneLeft).cluster().isRetired(4)).isTrue();
    LedgerState noneLeft = retire(3).apply(oneLeft);
    assertThat(commitSparing(retire(4), noneLeft).cluster().isRetired(4)).isTrue();
  }

  @Test
  void twoRetirementsCannotRelyOnEachOther() {
    Frozen segment = new Frozen(40, List.of(1, 2, 3), 10, 0, 0, 10, 1);
    LedgerState state =
        Clusters.inZones("aaaa")
            .with(
                new Extents(
                    TreePMap.empty(), TreePMap.singleton(7L, TreePMap.singleton(40L, segment))));
    LedgerState after = new RelyingOn(List.of(3), retire(2)).apply(state);

    for (List<Integer> keepers : List.of(List.of(2), List.of(1, 2), List.of(4))) {
      assertThatThrownBy(() -> new RelyingOn(keepers, retire(3)).apply(after))
          .hasMessageContaining("extent 40");
    }
    assertThat(new RelyingOn(List.of(1), retire(3)).apply(after).cluster().isRetired(3)).isTrue();
  }

  /** The check travels in the entry, so it sees the entries that were committed just before. */
  private static LedgerState commitSparing(MemberCommand change, LedgerState state) {
    byte[] entry = Codec.encode(Command.class, new SparingLastCopies(change));
    return Codec.decode(Command.class, entry).apply(state);
  }

  private static MemberCommand retire(int member) {
    return new MemberCommand.SetPhase(member, Member.Phase.RETIRED);
  }
}
