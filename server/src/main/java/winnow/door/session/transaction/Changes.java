package winnow.door.session.transaction;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Field;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.CatalogCommand.AddColumn;
import winnow.cluster.ledger.CatalogCommand.CreateTable;
import winnow.cluster.ledger.CatalogCommand.DropTable;
import winnow.cluster.ledger.CatalogCommit;
import winnow.cluster.ledger.CatalogCommit.Step;
import winnow.cluster.ledger.ColumnCommand;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Premise;
import winnow.cluster.ledger.RelationCommand;
import winnow.cluster.ledger.StagingCommand.Publish;
import winnow.cluster.ledger.TableCopy;
import winnow.cluster.ledger.TableSources;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.Conflicts;
import winnow.cluster.ledger.catalog.OldCatalog;

/**
 * A transaction's changes to the catalog. One ledger entry makes them all when it commits. Until
 * then the transaction sees them laid over the real catalog, and its new tables are staged.
 */
public final class Changes implements AutoCloseable {
  /** Far above any ledger index, for the versions that exist only on this node. */
  private static final AtomicLong PROVISIONAL = new AtomicLong(Long.MAX_VALUE / 2);

  private static final int MAX_CHANGES = 10_000;

  private final WriteServices node;
  private final List<Change> changes = new ArrayList<>();
  private final List<Table> staged = new ArrayList<>();
  private final Map<Long, Long> adopted = new HashMap<>();
  private final Premises premises = new Premises();
  private List<TableCopy> copies = List.of();
  private @Nullable Catalog laidOver;
  private @Nullable Catalog overlay;

  /**
   * One command.
   *
   * @param name of its table, if it is about one
   * @param position of the column that it adds, which the transaction's rows rely on
   */
  private record Change(Step step, String name, int position) {}

  Changes(WriteServices node) {
    this.node = node;
  }

  public int size() {
    return changes.size();
  }

  boolean isUsed() {
    return !changes.isEmpty() || !staged.isEmpty() || !premises.isEmpty();
  }

  /**
   * Adds one change.
   *
   * @param tolerated the error that IF EXISTS or IF NOT EXISTS lets pass
   */
  public void add(CatalogCommand command, String name, @Nullable SqlState tolerated) {
    if (changes.size() == MAX_CHANGES) {
      throw new WinnowException(
          SqlState.LIMIT_EXCEEDED, "a transaction may make at most " + MAX_CHANGES + " changes");
    }
    CatalogCommand kept =
        command instanceof CreateTable create
            ? new Publish(
                stage(create.fields(), create.key(), create.options()).id(), create.name())
            : command;
    int position = 0;
    Long altered = alteredBy(command);
    if (altered != null) {
      position = CatalogCommand.find(over(node.ledger().state()), altered).fields().size();
      changes.replaceAll(change -> insisting(change, altered));
    }
    changes.add(new Change(new Step(kept, tolerated), name, position));
    laidOver = null;
  }

  /** The table whose columns a command changes, and perhaps adds to. */
  private static @Nullable Long alteredBy(CatalogCommand command) {
    return switch (command) {
      case AddColumn add -> add.table();
      case ColumnCommand change -> change.table();
      default -> null;
    };
  }

  /** Notes what a statement has read, after its changes have been added. */
  public void relyOn(Collection<Premise> read) {
    premises.add(read, changes.size());
  }

  /**
   * Notes, just before the commit, where the transaction's rows may have come from.
   *
   * @param checked whether no table may give way to a copy that lacks some of it, or leave a view
   *     behind
   */
  void relyOn(CopiedTables sources, boolean checked) {
    LedgerState real = node.ledger().state();
    copies = new ArrayList<>(checked ? sources.leaving(steps(), real.catalog()) : List.of());
    boolean passesName = changes.stream().anyMatch(change -> mayPassName(change, real.catalog()));
    if (checked && passesName) {
      relyOn(ViewsLeftBehind.refuse(real, steps(), over(real).catalog()));
    }
    for (TableSources.Link link : sources.added().lowered(real.catalog())) {
      relyOn(List.of(link.unchangedSince(real.catalog())));
      add(link.storing(), "", null);
    }
    List<TableSources.Link> links = sources.added().over(TableSources.all(real.catalog()));
    if (!passesName && (links.isEmpty() || CopiedTables.leaving(steps()).isEmpty())) {
      return;
    }
    Catalog after = over(real).catalog();
    Swaps swaps = new Swaps(real, after, links);
    OvertakenCopies overtaken = new OvertakenCopies(real.catalog(), after, links);
    if (checked) {
      List<TableSources.Link> implied = overtaken.linksToHolders(CatalogCommit.relations(steps()));
      copies.addAll(swaps.toCheck(copies));
      copies.addAll(new Swaps(real, after, implied).toCheck(copies));
      swaps.checkNewHolders(steps());
    }
    swaps.ended().forEach(link -> add(link.removal(), "", null));
    overtaken.upkeep().forEach(command -> add(command, "", null));
  }

  /** Whether it is a rename, or makes a table under a name that a living one has left. */
  private static boolean mayPassName(Change change, Catalog catalog) {
    return change.step.command() instanceof RelationCommand.SetName
        || (change.step.command() instanceof Publish
            && catalog
                .objects()
                .past()
                .names()
                .earlierTargets(change.name)
                .anyMatch(earlier -> catalog.table(earlier) != null));
  }

  /**
   * That the tables which have the transaction's rows stay as the rows found them. One that it has
   * made is its own, and one that it has altered has its premise already.
   */
  List<Premise> premisesOfRows(List<Table> written) {
    if (written.isEmpty()) {
      return List.of();
    }
    Set<Long> known = new HashSet<>(premises.tables());
    staged.forEach(table -> known.add(table.id()));
    return written.stream()
        .filter(table -> !known.contains(table.id()))
        .map(table -> Premise.table(table, false))
        .toList();
  }

  /** Another connection's table of the same name cannot stand in for one that has been altered. */
  private static Change insisting(Change change, long altered) {
    return change.step.command() instanceof Publish publish && publish.table() == altered
        ? new Change(new Step(publish, null), change.name, 0)
        : change;
  }

  /** A hidden table that lasts as long as the transaction, unless a change publishes it. */
  Table stage(List<Field> fields, List<Integer> key, Map<String, String> options) {
    staged.add(node.staged().stage(fields, key, options));
    return staged.getLast();
  }

  void dropSince(int size) {
    changes.subList(size, changes.size()).clear();
    premises.dropSince(size);
    laidOver = null;
  }

  /** The state as the transaction sees it: with its own changes, and no staged tables. */
  public LedgerState over(LedgerState real) {
    if (changes.isEmpty() && real.catalog().staged().isEmpty()) {
      return real;
    }
    if (real.catalog() != laidOver || overlay == null) {
      overlay = lay(real);
      laidOver = real.catalog();
    }
    return real.with(overlay);
  }

  private Catalog lay(LedgerState real) {
    if (changes.isEmpty()) {
      return real.catalog().published();
    }
    // A state from before the last table was staged would lack it.
    boolean recent = staged.isEmpty() || real.index() >= staged.getLast().id();
    LedgerState state = recent ? real : node.ledger().state();
    premises.check(state.catalog());
    state = state.with(OldCatalog.converted(state.catalog()));
    for (Change change : changes) {
      try {
        Long altered = alteredBy(change.step.command());
        if (altered != null
            && CatalogCommand.find(state, altered).fields().size() != change.position) {
          throw new WinnowException(SqlState.DUPLICATE_COLUMN, "it has added a column");
        }
        state = change.step.command().apply(state);
      } catch (WinnowException conflict) {
        throw Conflicts.conflict(conflict.getMessage());
      }
    }
    return state.catalog().published().at(provisionalVersion());
  }

  public static long provisionalVersion() {
    return PROVISIONAL.incrementAndGet();
  }

  /**
   * Leaves out what IF NOT EXISTS asked for and another connection has since made just the same, so
   * that the transaction's rows go there. Says whether there was any.
   */
  boolean adoptEquals(Catalog real) {
    laidOver = null;
    return changes.removeIf(change -> change.step.tolerated() != null && adopt(change, real));
  }

  private boolean adopt(Change change, Catalog real) {
    Table existing = real.tables().get(change.name);
    if (existing == null || drops(existing.id())) {
      return false;
    }
    if (change.step.command() instanceof Publish publish) {
      Table own = real.table(publish.table());
      boolean same =
          own != null
              && own.fields().equals(existing.fields())
              && own.key().equals(existing.key())
              && own.options().equals(existing.options());
      if (same) {
        adopted.put(publish.table(), existing.id());
      }
      return same;
    }
    return change.step.command() instanceof AddColumn add
        && add.table() == existing.id()
        && existing.fields().indexOf(add.field()) == change.position;
  }

  /** The id of the table that takes the rows which were written to this one. */
  long realId(long table) {
    return adopted.getOrDefault(table, table);
  }

  boolean drops(long table) {
    return changes.stream()
        .anyMatch(one -> one.step.command() instanceof DropTable drop && drop.table() == table);
  }

  public List<Step> steps() {
    return changes.stream().map(Change::step).toList();
  }

  /** The entry that takes these steps, provided that all which the transaction read is still so. */
  CatalogCommit commit(List<Step> steps, List<Table> written) {

    return new CatalogCommit(steps, written, new CatalogCommit.Basis(premises.all(), copies));
  }

  @Override
  public void close() {
    staged.forEach(node.staged()::release);
  }
}
