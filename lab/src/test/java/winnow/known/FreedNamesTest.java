package winnow.known;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import winnow.KnownBug;
import winnow.base.row.Field;
import winnow.base.row.Type;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.CatalogCommit;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.StagingCommand;

class FreedNamesTest {
  private static final int NAMES = 20_000;

  @Test
  void theLedgerDoesNotGrowWithTheTablesThatWereDropped() {
    LedgerState state = LedgerState.EMPTY;
    List<Field> fields = List.of(new Field("k", Type.INT8, true));
    for (int i = 0; i < NAMES; i++) {
      state = commit(state, new StagingCommand.Stage(0, i, fields, List.of(0), Map.of()));
      long table = state.index();
      state = commit(state, new StagingCommand.Publish(table, "t" + i));
      state = commit(state, new CatalogCommand.DropTable(table));
    }

    int kept = state.catalog().objects().items().size();
    assertThat(state.catalog().tables()).isEmpty();
    KnownBug.shows("what is kept", () -> assertThat(kept).as("what is kept").isLessThan(NAMES));
  }

  private static LedgerState commit(LedgerState state, CatalogCommand command) {
    return new CatalogCommit(List.of(new CatalogCommit.Step(command, null)), List.of())
        .apply(state.at(state.index() + 1));
  }
}
