package winnow.cluster.ledger;

import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.base.wire.StoredAs;

/**
 * All of a transaction's changes to the catalog. It is an entry by itself, or part of the {@link
 * OrderCommand.Joint} that numbers the transaction's rows.
 *
 * @param written the tables that have the transaction's rows, as it expects to leave them
 */
@StoredAs("winnow.ledger.CatalogCommit")
public record CatalogCommit(List<Step> steps, List<Table> written) implements Command {
  public static final SqlState CONFLICT = new SqlState("40001");

  /**
   * One change.
   *
   * @param tolerated the error that IF EXISTS or IF NOT EXISTS lets pass
   */
  public record Step(CatalogCommand command, @Nullable SqlState tolerated) {}

  public static WinnowException conflict(String what) {
    return new WinnowException(
        CONFLICT, "another connection changed the same table: " + what, "Try again.");
  }

  /** Insists that rows which were made for a table still fit what has its name. */
  public static void requireUnchanged(Catalog catalog, Table expected) {
    Table found = catalog.tables().get(expected.name());
    int width = expected.fields().size();
    if (found != expected
        && (found == null
            || found.id() != expected.id()
            || found.fields().size() < width
            || !found.fields().subList(0, width).equals(expected.fields()))) {
      throw conflict("\"" + expected.name() + "\" is not as it was");
    }
  }

  @Override
  public LedgerState apply(LedgerState state) {
    if (reusesAName(state)) {
      throw conflict("one of its names was dropped meanwhile");
    }
    return marked(state, 0);
  }

  /** Applies it along with rows that end at this sequence number. */
  LedgerState apply(LedgerState state, long endSeq) {
    LedgerState next = marked(state, endSeq);
    return next.with(new Barriers(next.barriers().fence(), endSeq));
  }

  /** Whether it can be applied only along with rows. See {@link Remakes}. */
  public boolean reusesAName(LedgerState state) {
    Reuses reuses = new Reuses();
    return Remakes.any(state.catalog(), change(state, reuses).catalog()) || reuses.any();
  }

  private LedgerState marked(LedgerState state, long endSeq) {
    Reuses reuses = new Reuses();
    LedgerState next = change(state, reuses);
    Catalog noted = Remakes.note(state.catalog(), next.catalog(), endSeq);
    next = next.with(reuses.noteIn(noted, endSeq, written));
    return statesPremises()
            && steps.stream().anyMatch(step -> step.command() instanceof RelationCommand.Rename)
        ? closeRenamed(state.catalog(), next)
        : next;
  }

  /**
   * Rows that were sent to the old name must not arrive once a reader has seen the new. Their
   * writer needs another extent, and learns of the new name before it has that.
   */
  private static LedgerState closeRenamed(Catalog before, LedgerState state) {
    Extents extents = state.extents();
    for (Extent extent : state.extents().unfrozen().values()) {
      Table old = before.table(extent.table());
      Table now = state.catalog().table(extent.table());
      if (!extent.closed() && old != null && now != null && !old.name().equals(now.name())) {
        extents = extents.close(extent);
      }
    }
    return state.with(extents);
  }

  /** Releases before 0.5.0 stated none, and their entries must replay as they first did. */
  private boolean statesPremises() {
    return !steps.isEmpty() && steps.getFirst().command() instanceof CatalogCommand.Require;
  }

  /** The state with the steps taken. Throws what the ledger would reject them with. */
  public LedgerState change(LedgerState state) {
    return change(state, new Reuses());
  }

  private LedgerState change(LedgerState state, Reuses reuses) {
    boolean followsNames = statesPremises();
    LedgerState next = state;
    boolean missedADrop = false;
    for (Step step : steps) {
      try {
        Catalog before = next.catalog();
        next = Restoration.apply(step.command(), next);
        if (followsNames) {
          reuses.see(step.command(), before);
        }
      } catch (WinnowException rejected) {
        if (!rejected.state().equals(step.tolerated())) {
          // What the transaction dropped has been replaced, so the name that it freed is in use.
          boolean replaced = missedADrop && rejected.state().equals(SqlState.DUPLICATE_TABLE);
          throw replaced ? conflict(rejected.getMessage()) : rejected;
        }
        missedADrop |= rejected.state().equals(SqlState.UNDEFINED_TABLE);
      }
    }
    for (Table table : written) {
      requireUnchanged(next.catalog(), table);
    }
    return next;
  }
}
