package winnow.cluster.ledger.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import winnow.base.row.Field;
import winnow.base.row.Type;
import winnow.base.wire.Codec;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.CatalogCommit;
import winnow.cluster.ledger.CatalogCommit.Step;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.OldCommit;
import winnow.cluster.ledger.OldRelationCommand;
import winnow.cluster.ledger.RelationCommand;

/** A log of 0.5.0, in which a column's name is given again, and other names are freed. */
class OldCatalogTest {
  private static final long TABLE = 0;
  private static final List<Field> FIELDS = List.of(field("k"), field("net"), field("fee"));
  private static final List<CatalogCommand> LOG =
      List.of(
          new CatalogCommand.CreateTable("t", FIELDS, List.of(0)),
          new OldRelationCommand.DefineView(
              new OldView(
                  "v",
                  "TABLE t",
                  FIELDS,
                  Map.of("t", new OldView.Source("t", List.of("k", "net", "fee"))),
                  "UTC"),
              false),
          new CatalogCommand.SetProperty("role/ann", "1;7;feed"),
          new OldRelationCommand.Grant("v", List.of("SELECT/7/\"ann\"/"), true),
          new OldRelationCommand.Grant("t", List.of("SELECT/6/\"ann\"/"), true),
          new OldRelationCommand.Rename("v", "w"),
          new RelationCommand.RenameColumn(TABLE, "net", "gross"),
          new RelationCommand.RenameColumn(TABLE, "fee", "net"));

  private static Field field(String name) {
    return new Field(name, Type.INT8, false);
  }

  /** Each entry has one row. */
  private static LedgerState replay(LedgerState from, List<CatalogCommand> entries) {
    LedgerState state = from;
    for (CatalogCommand entry : entries) {
      List<Step> steps =
          List.of(new Step(new CatalogCommand.Require(List.of()), null), new Step(entry, null));
      state = new OldCommit(steps, List.of()).apply(state.at(state.index() + 1), state.index() + 2);
    }
    return state;
  }

  private static PastNames early(Catalog catalog) {
    return new PastNames(catalog, new PastNames.Moment(3, true));
  }

  @Test
  void aNodeGetsTheSameCatalogWhereverItsSnapshotWasTaken() {
    Catalog replayed = replay(LedgerState.EMPTY, LOG).catalog();
    for (int saved = 0; saved <= LOG.size(); saved++) {
      LedgerState state = replay(LedgerState.EMPTY, LOG.subList(0, saved));
      byte[] snapshot = Codec.encode(Catalog.class, state.catalog().with(CatalogObjects.NONE));
      LedgerState loaded = state.with(Codec.decode(Catalog.class, snapshot));

      assertThat(replay(loaded, LOG.subList(saved, LOG.size())).catalog()).isEqualTo(replayed);
    }
  }

  @Test
  void aGrantToAnEarlierRoleOfTheNameIsNotKept() {
    Catalog catalog = OldCatalog.converted(replay(LedgerState.EMPTY, LOG).catalog());

    assertThat(catalog.properties()).isEmpty();
    assertThat(catalog.grants().byGrantee())
        .containsExactly(
            new Grant(
                Grant.Power.SELECT,
                catalog.views().get("w").id(),
                catalog.roles().get("ann").id()));
  }

  @Test
  void aNameThatWasFreedBeforeTheUpgradeGetsNoSecondAnswerAfterIt() {
    LedgerState old = replay(LedgerState.EMPTY, LOG);
    View view = new View(99, "v", Revision.NONE, "SELECT", List.of(), Map.of(), "UTC", false);
    List<Step> steps =
        List.of(
            new Step(new RelationCommand.PutView(view), null),
            new Step(new CatalogCommand.AddColumn(TABLE, field("fee")), null));
    Catalog changed = new CatalogCommit(steps, List.of()).change(old).catalog();
    Catalog now =
        new NameChanges(
                old.catalog(), changed, CatalogCommit.relations(steps), old.releases().level())
            .numbered(100, Set.of());

    assertThatThrownBy(() -> early(now).relation("v")).hasMessageContaining("after watermark 3");
    assertThat(early(now).columns(now.table(TABLE)))
        .map(PastNames.ColumnName::name)
        .containsExactly("k", "gross", "net");
    assertThatThrownBy(() -> early(now).requireReadable(now.table(TABLE), 2))
        .hasMessageContaining("t.net");
  }
}
