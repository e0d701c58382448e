package winnow.cluster.ledger;

import java.util.List;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.CatalogCommit.Step;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.CatalogObjects;
import winnow.cluster.ledger.catalog.Conflicts;
import winnow.cluster.ledger.catalog.OldCatalog;
import winnow.cluster.ledger.catalog.OldRelations;
import winnow.cluster.ledger.catalog.OldTableMarks;
import winnow.cluster.ledger.catalog.OldView;
import winnow.cluster.ledger.catalog.Revision;

/** Replays a {@link CatalogCommit} of a release up to 0.5.0. */
public record OldCommit(List<Step> steps, List<Table> written) {
  /** Applies it along with rows that end at this sequence number, or without rows if that is 0. */
  public LedgerState apply(LedgerState state, long endSeq) {
    OldNameMarks marks = new OldNameMarks();
    LedgerState next = change(state, marks);
    if (endSeq == 0 && (OldTableMarks.any(state.catalog(), next.catalog()) || marks.any())) {
      throw Conflicts.conflict("one of its names was dropped meanwhile");
    }
    Catalog noted = OldTableMarks.note(state.catalog(), next.catalog(), endSeq);
    return next.with(OldCatalog.read(marks.noteIn(noted, endSeq, written)));
  }

  /** Only 0.5.0 began a commit with its premises. */
  public boolean statesPremises() {
    return !steps.isEmpty() && steps.getFirst().command() instanceof CatalogCommand.Require;
  }

  private LedgerState change(LedgerState state, OldNameMarks marks) {
    LedgerState next = state;
    for (Step step : steps) {
      try {
        Catalog before = next.catalog();
        next = take(step.command(), next);
        if (statesPremises()) {
          marks.see(step.command(), before);
        }
      } catch (WinnowException rejected) {
        if (!rejected.state().equals(step.tolerated())) {
          throw rejected;
        }
      }
    }
    for (Table table : written) {
      CatalogCommit.requireUnchanged(next.catalog(), table);
    }
    return next;
  }

  /** After the premises the steps go by the properties alone, so they see no objects. */
  private static LedgerState take(CatalogCommand step, LedgerState state) {
    if (step instanceof CatalogCommand.SetProperty(String name, String value)) {
      return state.with(state.catalog().withProperty(name, value));
    }
    Restoration.requireNone(state.catalog());
    Catalog bare = state.catalog().with(CatalogObjects.NONE);
    Catalog later = bare.at(state.index());
    return switch (step) {
      case CatalogCommand.Require require -> require.apply(state);
      case CatalogCommand.CreateTable create -> named(create.name(), step, state.with(bare));
      case StagingCommand.Publish publish -> named(publish.name(), step, state.with(bare));
      case CatalogCommand.DropTable(long id) ->
          step.apply(state.with(OldRelations.release(bare, CatalogCommand.find(state, id).name())));
      case OldRelationCommand.DefineView(OldView view, boolean replace) ->
          state.with(OldRelations.define(later, view, replace));
      case OldRelationCommand.DropView(String name) ->
          state.with(OldRelations.dropView(later, name));
      case OldRelationCommand.Rename(String from, String to) ->
          state.with(OldRelations.rename(later, from, to));
      case OldRelationCommand.Grant(String relation, List<String> texts, boolean granted) -> {
        OldRelations.require(bare, relation);
        yield state.with(OldRelations.grant(later, relation, texts, granted));
      }
      case RelationCommand unchanged ->
          state.with(unchanged.change(bare, Revision.NONE).at(state.index()));
      default -> step.apply(state.with(bare));
    };
  }

  /** Takes a step that gives a table this name, which no view may have. */
  private static LedgerState named(String name, CatalogCommand step, LedgerState state) {
    LedgerState next = step.apply(state);
    OldRelations.requireFree(state.catalog(), name);
    return next;
  }
}
