package winnow.cluster.raft.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.base.row.Field;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.base.wire.ClusterLevel;
import winnow.base.wire.Codec;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.Command;
import winnow.cluster.ledger.MemberCommand;
import winnow.cluster.ledger.Premise;
import winnow.cluster.raft.TestNode;

class HistoryTest {
  private static final Leadership FIRST = new Leadership(11, 1, Lineage.Tip.NONE);
  private static final Command FOUND = new MemberCommand.Found(7, 7, 0, 1, TestNode.place("a", ""));

  private final History history = founded();

  private static History founded() {
    History history = new History(1000, _ -> {});
    history.offer(entry(FIRST, 0, new Proposal.Decree(FOUND)));
    return history;
  }

  private static LedgerEntry entry(Leadership leadership, long index, Proposal proposal) {
    return new LedgerEntry(
        leadership.term(), index, LedgerEntry.seal(leadership, proposal.encode()));
  }

  private static LedgerEntry begin(Leadership leadership, long index) {
    return entry(leadership, index, new Proposal.Begin());
  }

  private static Proposal setUp(long number, long oldestPending, boolean up) {
    byte[] command = Codec.encode(Command.class, new MemberCommand.SetUp(1, up));
    return new Proposal.Submission(5, number, oldestPending, command);
  }

  @Test
  void aRepeatedProposalIsAppliedOnceEvenAfterItsOutcomeIsForgotten() {
    history.offer(entry(FIRST, 1, setUp(0, 0, false)));
    history.offer(entry(FIRST, 2, setUp(1, 0, true)));
    history.offer(entry(FIRST, 3, setUp(0, 0, false)));
    assertThat(history.image().sessions().get(5L).outcomes().get(0L).index()).isEqualTo(1);
    history.offer(entry(FIRST, 4, setUp(2, 2, true)));
    history.offer(entry(FIRST, 5, setUp(0, 0, false)));

    assertThat(history.index()).isEqualTo(5);
    assertThat(history.image().state().cluster().isUp(1)).isTrue();
    assertThat(history.image().sessions().get(5L).outcomes()).containsOnlyKeys(2L);
  }

  /** Below the first level all fields wait, also those of which a premise takes its digest. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLevelsRefusalWithinAnEntryIsNotItsRejection(boolean decreed) {
    List<Field> fields = List.of(new Field("k", Type.INT8, true));
    Command create = new CatalogCommand.CreateTable("t", fields, List.of(0));
    history.offer(entry(FIRST, 1, new Proposal.Decree(create)));
    Table table = history.image().state().catalog().tables().get("t");
    Command drop =
        new Command.Provided(
            List.of(Premise.table(table, false)), new CatalogCommand.DropTable(table.id()));
    Proposal submitted = new Proposal.Submission(5, 0, 0, Codec.encode(Command.class, drop));
    LedgerEntry entry = entry(FIRST, 2, decreed ? new Proposal.Decree(drop) : submitted);

    ClusterLevel.begin(ClusterLevel.FIRST - 1, _ -> {});
    try {
      assertThatIllegalStateException()
          .isThrownBy(() -> history.offer(entry))
          .withMessageContaining("OldField needs level 1");
      assertThat(history.index()).isEqualTo(1);
      assertThatThrownBy(() -> Premise.table(table, false)).isInstanceOf(WinnowException.class);
    } finally {
      ClusterLevel.begin(ClusterLevel.highest(), _ -> {});
    }
    history.offer(entry);
    assertThat(history.image().state().catalog().tables()).isEmpty();
  }

  @Test
  void theTipAtAnEntryIsContainedOnlyInHistoriesThatHaveIt() {
    Lineage common = Lineage.EMPTY.extendedTo(new Lineage.Tip(11, 5));
    Lineage lost = common.extendedTo(new Lineage.Tip(11, 9)).extendedTo(new Lineage.Tip(12, 20));
    Lineage kept = common.extendedTo(new Lineage.Tip(13, 30));

    for (long index = 0; index <= 21; index++) {
      assertThat(lost.contains(lost.tipAt(index))).isTrue();
      assertThat(kept.contains(lost.tipAt(index))).isEqualTo(index <= 5);
    }
  }

  @Test
  void raftsOwnEntriesAndThoseOfAnEndedLeadershipOnlyAdvanceTheIndex() {
    history.offer(new LedgerEntry(2, 1, new byte[0]));
    history.offer(new LedgerEntry(2, 2, LedgerEntry.seal(FIRST, setUp(0, 0, false).encode())));

    assertThat(history.index()).isEqualTo(2);
    assertThat(history.image().state().cluster().isUp(1)).isTrue();
    assertThat(history.isContradicted()).isFalse();
  }

  @Test
  void entriesMayComeTwiceOrEarly() {
    LedgerEntry second = begin(new Leadership(22, 2, new Lineage.Tip(11, 1)), 2);
    List.of(second, begin(FIRST, 1), second, begin(FIRST, 1)).forEach(history::offer);

    assertThat(history.index()).isEqualTo(2);
    assertThat(history.isContradicted()).isFalse();
  }

  @Test
  void aLeaderThatLacksAnAppliedEntryIsFoundOutEvenInTheSameTerm() {
    Leadership amnesiac = new Leadership(22, 1, new Lineage.Tip(11, 0));
    for (int index = 1; index <= 2; index++) {
      History ahead = founded();
      ahead.offer(begin(FIRST, 1));
      ahead.offer(begin(amnesiac, index));

      assertThat(ahead.isContradicted()).isTrue();
      assertThat(ahead.index()).isEqualTo(1);
    }
  }

  @Test
  void aSnapshotThatLacksAnAppliedEntryIsNotInstalled() {
    History other = founded();
    Leadership amnesiac = new Leadership(22, 2, new Lineage.Tip(11, 0));
    other.offer(begin(amnesiac, 1));
    other.offer(begin(amnesiac, 2));
    history.offer(begin(FIRST, 1));
    history.install(other.image());

    assertThat(history.isContradicted()).isTrue();
    assertThat(history.index()).isEqualTo(1);
  }

  @Test
  void recentEntriesAreKeptWithinTheirBudget() {
    for (int index = 1; index <= 100; index++) {
      history.offer(begin(FIRST, index));
    }

    List<LedgerEntry> kept = history.after(history.reach());
    assertThat(kept.stream().mapToInt(entry -> entry.bytes().length).sum()).isBetween(900, 1000);
    assertThat(kept.getFirst().index()).isEqualTo(history.reach() + 1);
    assertThat(kept.getLast().index()).isEqualTo(100);
  }
}
