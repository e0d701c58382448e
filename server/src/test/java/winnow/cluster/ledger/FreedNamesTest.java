package winnow.cluster.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import winnow.base.row.Field;
import winnow.base.row.Type;
import winnow.base.wire.Codec;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.ForgottenNames;
import winnow.cluster.ledger.catalog.PastNames;

class FreedNamesTest {
  private static final int NAMES = 20_000;

  private LedgerState state = LedgerState.EMPTY.with(Releases.NONE.at(ForgottenNames.LEVEL));
  private long seq;

  @Test
  void theLedgerDoesNotGrowWithTheTablesThatWereDropped() {
    makeAndDrop(NAMES);

    assertThat(state.catalog().tables()).isEmpty();
    assertThat(state.catalog().objects().items()).hasSizeLessThan(5200);
  }

  @Test
  void noNameIsForgottenBeforeTheUpgradeIsFinalized() {
    state = state.with(Releases.NONE.at(ForgottenNames.LEVEL - 1));
    makeAndDrop(7000);

    assertThat(state.catalog().objects().items()).hasSizeGreaterThan(7000);
  }

  @Test
  void aForgottenNameThatIsUsedAgainRefusesItsPastAlsoAfterASnapshot() {
    makeAndDrop(NAMES);
    byte[] snapshot = Codec.encode(Catalog.class, state.catalog());
    assertThat(Codec.decode(Catalog.class, snapshot)).isEqualTo(state.catalog());
    state = state.with(Codec.decode(Catalog.class, snapshot));
    assertThat(state.catalog().objects().past().names().byName()).doesNotContainKey("t0");
    assertThat(relationAt("t0", 1)).isNull();

    assertThat(commitOf(new StagingCommand.Publish(stage(), "t0")).needsNumber(state)).isTrue();
    make("t0");

    assertThatThrownBy(() -> relationAt("t0", 1)).hasMessageContaining("was made after");
    assertThat(relationAt("t0", seq)).isEqualTo("t0");
  }

  @Test
  void newNamesAndThoseOfTablesThatAreLeftKeepTheirPast() {
    long kept = make("first");
    commit(new RelationCommand.SetName(kept, "second"));
    makeAndDrop(NAMES);
    IntStream.range(0, 100).forEach(i -> make("new" + i));

    assertThat(relationAt("first", 1)).isEqualTo("second");
    IntStream.range(0, 100).forEach(i -> assertThat(relationAt("new" + i, 1)).isEqualTo("new" + i));
  }

  private @Nullable String relationAt(String name, long watermark) {
    return new PastNames(state.catalog(), new PastNames.Moment(watermark, true)).relation(name);
  }

  private void makeAndDrop(int names) {
    IntStream.range(0, names).forEach(i -> commit(new CatalogCommand.DropTable(make("t" + i))));
  }

  private long make(String name) {
    long table = stage();
    commit(new StagingCommand.Publish(table, name));
    return table;
  }

  private long stage() {
    List<Field> fields = List.of(new Field("k", Type.INT8, true));
    state =
        commitOf(new StagingCommand.Stage(0, state.index(), fields, List.of(0), Map.of()))
            .apply(state.at(state.index() + 1));
    return state.index();
  }

  /** Each takes a number. */
  private void commit(CatalogCommand command) {
    LedgerState next = state.at(state.index() + 1);
    state = commitOf(command).apply(next, next, ++seq);
  }

  private static CatalogCommit commitOf(CatalogCommand command) {
    return new CatalogCommit(List.of(new CatalogCommit.Step(command, null)), List.of());
  }
}
