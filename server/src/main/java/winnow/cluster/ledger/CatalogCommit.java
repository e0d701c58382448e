package winnow.cluster.ledger;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.Conflicts;
import winnow.cluster.ledger.catalog.NameChanges;
import winnow.cluster.ledger.catalog.OldCatalog;

/**
 * All of a transaction's changes to the catalog. It is an entry by itself, or part of the {@link
 * OrderCommand.Atomic write} that numbers the transaction's rows.
 *
 * @param written the tables that have the transaction's rows, as it expects to leave them
 * @param basis null if a release up to 0.5.0 wrote it, and it is an {@link OldCommit}
 */
public record CatalogCommit(List<Step> steps, List<Table> written, @Nullable Basis basis)
    implements Command {

  /**
   * One change.
   *
   * @param tolerated the error that IF EXISTS or IF NOT EXISTS lets pass
   */
  public record Step(CatalogCommand command, @Nullable SqlState tolerated) {}

  /** What the transaction has read, which must still be so before its first step. */
  public record Basis(List<Premise> premises, List<TableCopy> copies) {}

  /** One that relies on nothing. */
  public CatalogCommit(List<Step> steps, List<Table> written) {
    this(steps, written, new Basis(List.of(), List.of()));
  }

  /** Insists that rows which were made for a table still fit what has its name. */
  public static void requireUnchanged(Catalog catalog, Table expected) {
    Table found = catalog.tables().get(expected.name());
    if (found != expected && (found == null || !found.takesRowsOf(expected))) {
      throw Conflicts.conflict("\"" + expected.name() + "\" is not as it was");
    }
  }

  /**
   * The ids of the tables and views whose names, columns, queries or floors these steps may change.
   */
  public static SortedSet<Long> relations(List<Step> steps) {
    SortedSet<Long> ids = new TreeSet<>();
    for (Step step : steps) {
      switch (step.command) {
        case StagingCommand.Publish publish -> ids.add(publish.table());
        case CatalogCommand.DropTable drop -> ids.add(drop.table());
        case CatalogCommand.AddColumn add -> ids.add(add.table());
        case ColumnCommand change -> ids.add(change.table());
        case RelationCommand.PutView put -> ids.add(put.view().id());
        case RelationCommand.RemoveView remove -> ids.add(remove.view());
        case RelationCommand.SetName rename -> ids.add(rename.relation());
        case RelationCommand.RenameColumn rename -> ids.add(rename.table());
        case LifetimeCommand.Expire expire -> ids.add(expire.table());
        default -> {}
      }
    }
    return ids;
  }

  public List<TableCopy> copies() {
    return basis == null ? List.of() : basis.copies;
  }

  @Override
  public LedgerState apply(LedgerState state) {
    if (basis == null) {
      return replay(state, 0);
    }
    LedgerState next = change(state);
    NameChanges names = names(state, next);
    if (names.needsNumber()) {
      throw Conflicts.conflict("one of its names was used meanwhile");
    }
    return closeRenamed(state.catalog(), next.with(names.unnumbered(state.order().numbered())));
  }

  /**
   * Applies it along with rows that end at this sequence number.
   *
   * @param before the state without those rows
   */
  LedgerState apply(LedgerState before, LedgerState withRows, long endSeq) {
    Barriers old = withRows.barriers();
    LedgerState state =
        withRows.with(new Barriers(old.fence(), endSeq, old.outvotedAt(), old.rewoundAt()));
    if (basis == null) {
      return replay(state, endSeq);
    }
    requireBasis(before);
    LedgerState next = takeSteps(state);
    Set<Long> filled = written.stream().map(Table::id).collect(Collectors.toSet());
    Catalog numbered = names(state, next).numbered(endSeq, filled);
    if (Markers.isAmong(steps, state.catalog())) {
      numbered = Markers.withOneMore(numbered, state.watermark(), endSeq);
    }
    return closeRenamed(state.catalog(), next.with(numbered));
  }

  /** Whether it can be applied only along with rows. See {@link NameChanges#needsNumber}. */
  public boolean needsNumber(LedgerState state) {
    return names(state, change(state)).needsNumber()
        || steps.stream().anyMatch(step -> step.command instanceof LifetimeCommand.TakeNumber);
  }

  /** The state with the steps taken. Throws what the ledger would reject them with. */
  public LedgerState change(LedgerState state) {
    requireBasis(state);
    return takeSteps(state);
  }

  private void requireBasis(LedgerState state) {
    Premise.require(Objects.requireNonNull(basis).premises, state.catalog());
    copies().forEach(copy -> copy.requireWhole(state));
  }

  private LedgerState takeSteps(LedgerState state) {
    LedgerState next = state.with(OldCatalog.converted(state.catalog()));
    boolean missedADrop = false;
    for (Step step : steps) {
      try {
        next = Restoration.apply(step.command(), next);
      } catch (WinnowException rejected) {
        if (!rejected.state().equals(step.tolerated())) {
          // What the transaction dropped has been replaced, so the name that it freed is in use.
          boolean replaced = missedADrop && rejected.state().equals(SqlState.DUPLICATE_TABLE);
          throw replaced ? Conflicts.conflict(rejected.getMessage()) : rejected;
        }
        missedADrop |= rejected.state().equals(SqlState.UNDEFINED_TABLE);
      }
    }
    for (Table table : written) {
      requireUnchanged(next.catalog(), table);
    }
    Backlog.requireTablesKept(state, next.catalog());
    return next;
  }

  private NameChanges names(LedgerState before, LedgerState after) {
    return new NameChanges(
        before.catalog(), after.catalog(), relations(steps), before.releases().level());
  }

  private LedgerState replay(LedgerState state, long endSeq) {
    OldCommit old = new OldCommit(steps, written);
    LedgerState next = old.apply(state, endSeq);
    return old.statesPremises() ? closeRenamed(state.catalog(), next) : next;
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
}
