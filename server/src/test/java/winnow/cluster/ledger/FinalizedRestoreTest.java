package winnow.cluster.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.cluster.ledger.TableSources.Link;
import winnow.cluster.ledger.catalog.CatalogItem;
import winnow.cluster.ledger.catalog.OldRows;

/** An upgrade from level 2 may be finalized between any two entries of a restore. */
class FinalizedRestoreTest {
  private static final String BACKUP = "backup";
  private static final long SAVED = 1000;
  private static final Link COPY = new Link(8, 7, 100);

  private final List<UnaryOperator<LedgerState>> entries =
      new ArrayList<>(
          List.of(
              new RestorationCommand.Begin(BACKUP)::apply,
              new RestorationCommand.Define(BACKUP, Map.of(COPY.name(), "100"))::apply,
              new RestorationCommand.Reach(BACKUP, SAVED / 2)::apply,
              new RestorationCommand.Reach(BACKUP, SAVED)::apply,
              new RestorationCommand.Finish(BACKUP, SAVED, 0, 1L << 40)::apply));

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void theRowsAndCopiesOfAnOldBackupAreOld(int entriesBefore) {
    entries.add(entriesBefore, finalizing(Release.OWN));

    LedgerState state = applied();

    assertThat(state.catalog().objects().past().oldRows())
        .extracting(OldRows::below)
        .isEqualTo(SAVED);
    assertThat(TableSources.all(state.catalog())).containsExactly(COPY.doubted());
  }

  @Test
  void aBackupsOwnRecordStands() {
    OldRows own = OldRows.allBelow(7);
    entries.add(1, finalizing(Release.OWN));
    entries.add(
        2, new RestorationCommand.AddItems(BACKUP, List.of(new CatalogItem.OfOldRows(own)))::apply);

    LedgerState state = applied();

    assertThat(state.catalog().objects().past().oldRows()).isEqualTo(own);
    assertThat(TableSources.all(state.catalog())).containsExactly(COPY);
  }

  @Test
  void theEntriesOfLevel3HaveTheEffectThatTheyHad() {
    entries.add(3, finalizing(new Release("0.8.0-SNAPSHOT", 3)));

    assertThat(applied().catalog().objects().past().oldRows())
        .isEqualTo(new OldRows(0, false, 0, SAVED / 2));
  }

  private static UnaryOperator<LedgerState> finalizing(Release release) {
    return state ->
        new ReleaseCommand.FinalizeUpgrade(release.level())
            .apply(new ReleaseCommand.Announce(1, release).apply(state));
  }

  private LedgerState applied() {
    LedgerState state =
        new MemberCommand.Found(1, 1, 0, 1, new Member.Place("a", "a", "a", ""), 2)
            .apply(LedgerState.EMPTY);
    for (UnaryOperator<LedgerState> entry : entries) {
      state = entry.apply(state);
    }
    return state;
  }
}
