package winnow.door.session.transaction;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Field;
import winnow.base.row.LongColumn;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Backlog;
import winnow.cluster.ledger.BacklogWait;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.CatalogCommit;
import winnow.cluster.ledger.CatalogCommit.Step;
import winnow.cluster.ledger.ColumnCommand;
import winnow.cluster.ledger.EntrySize;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.LoadPause;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.Conflicts;
import winnow.door.session.backend.Outcomes;
import winnow.door.session.setting.Variables;
import winnow.door.session.transaction.PendingRows.Chunk;
import winnow.rows.ingest.RowWrite;

/**
 * Stores one transaction. One ledger entry commits its rows and makes its changes. Only the rows
 * that a large one has for its own new tables are stored before that, out of sight, so that such a
 * table shows whole at any size.
 */
final class Commit {
  private static final List<Field> MARKER = List.of(new Field("marker", Type.INT8, true));

  private final WriteServices node;
  private final Changes changes;
  private final @Nullable PendingRows rows;
  private final RowCommit writer;
  private final boolean atomic;
  private final BacklogWait backlog;
  private @Nullable Table marker;
  private boolean visible;

  /**
   * @param atomic see {@link Variables#atomic}
   */
  Commit(
      WriteServices node,
      Changes changes,
      @Nullable PendingRows rows,
      RowCommit writer,
      boolean atomic) {
    this.node = node;
    this.changes = changes;
    this.rows = rows;
    this.writer = writer;
    this.atomic = atomic;
    backlog = new BacklogWait(node.ledger());
  }

  /**
   * Returns one more than the highest sequence number given, or 0.
   *
   * @param block whether the client asked for a transaction, with BEGIN
   */
  long run(boolean block) {
    try {
      long endSeq = 0;
      if (changes.size() > 0) {
        try {
          endSeq = storeWithChanges();
        } finally {
          backlog.release();
        }
        visible = true;
        showAndEnforce(endSeq);
      } else if (rows != null) {
        Map<Table, List<Chunk>> tables = tables();
        if (RowsSize.of(tables.values()).isLarge()) {
          endSeq = writeLarge(tables, null);
        } else if (!tables.isEmpty()) {
          boolean whole = tables.size() > 1 || (block && rows.statements() > 1);
          endSeq = writer.writeSmall(tables, List.of(), whole, null);
        }
      }
      return endSeq;
    } catch (RuntimeException thrown) {
      WinnowException failure = WinnowException.of(thrown);
      if (!visible && failure.state().equals(SqlState.UNDEFINED_TABLE)) {
        // Each table was there when its statement ran, so the transaction is worth another try.
        throw Conflicts.conflict(failure.getMessage());
      }
      throw visible && !failure.state().equals(SqlState.OUTCOME_UNKNOWN)
          ? partlyDone(failure)
          : failure;
    }
  }

  private long storeWithChanges() {
    changes.adoptEquals(node.ledger().state().catalog());
    Map<Table, List<Chunk>> tables = tables();
    Set<Long> stored = RowsSize.of(tables.values()).isLarge() ? fillNewTables(tables) : Set.of();
    while (true) {
      Stopwatch tried = Stopwatch.createStarted();
      try {
        Map<Table, List<Chunk>> rest = Maps.filterKeys(tables, one -> !stored.contains(one.id()));
        return finish(changes.steps(), rest, List.copyOf(tables.keySet()));
      } catch (WinnowException failure) {
        if (failure.state().equals(Backlog.BUSY)) {
          backlog.awaitAndHold(tried.elapsed().toMillis());
        } else if (failure.state().equals(Conflicts.CONFLICT)
            && stored.isEmpty()
            && changes.adoptEquals(node.ledger().state().catalog())) {
          tables = tables();
        } else {
          throw failure;
        }
      }
    }
  }

  /** Stores the rows of the tables that the transaction makes, and returns their ids. */
  private Set<Long> fillNewTables(Map<Table, List<Chunk>> tables) {
    Map<Table, List<Chunk>> made = Maps.filterKeys(tables, table -> isStaged(node, table.id()));
    // With room for a marker and its drop.
    CatalogCommit commit = changes.commit(changes.steps(), List.copyOf(tables.keySet()));
    EntrySize.requireAtomicWriteFits(tables.size() + 2, commit);
    if (!made.isEmpty()) {
      writer.writeOutOfSight(Pieces.inOrder(made));
    }
    return made.keySet().stream().map(Table::id).collect(Collectors.toSet());
  }

  /** Each table that has rows, as the transaction leaves it. */
  private Map<Table, List<Chunk>> tables() {
    if (rows == null) {
      return Map.of();
    }
    Map<Table, List<Chunk>> tables = new LinkedHashMap<>();
    LedgerState seen = changes.over(node.ledger().state());
    rows.chunks()
        .forEach(
            (id, chunks) -> {
              if (!changes.drops(id)) {
                tables.put(CatalogCommand.find(seen, changes.realId(id)), chunks);
              }
            });
    return tables;
  }

  private long writeLarge(Map<Table, List<Chunk>> tables, @Nullable CatalogCommit commit) {
    List<Pieces.Piece> pieces = pieces(tables);
    if ((pieces.size() > 1 || pieces.getFirst().divisible()) && !backlog.holdsPause()) {
      LoadPause.await(node.ledger());
    }
    return writer.writeLarge(pieces, commit);
  }

  private List<Pieces.Piece> pieces(Map<Table, List<Chunk>> tables) {
    RowsSize size = RowsSize.of(tables.values());
    boolean several = changes.size() > 0 || (rows != null && rows.statements() > 1);
    if (several && atomic) {
      size.requireShowsAtOnce(node.host());
    }
    return size.showsAtOnce(node.host(), several) ? Pieces.one(tables) : Pieces.inOrder(tables);
  }

  static boolean isStaged(WriteServices node, long id) {
    Table table = node.ledger().state().catalog().table(id);
    return table != null && Catalog.isStaged(table);
  }

  /**
   * Commits the changes, with the rows that are still to be stored. If there are none but readers
   * need a watermark that tells before from after, one row in a table of its own makes it.
   */
  private long finish(List<Step> steps, Map<Table, List<Chunk>> tables, List<Table> written) {
    CatalogCommit commit = changes.commit(steps, written);
    if (RowsSize.of(tables.values()).isLarge()) {
      return writeLarge(tables, commit);
    }
    if (!tables.isEmpty()) {
      return writer.writeSmall(tables, List.of(), true, commit);
    }
    if (written.isEmpty() && !commit.needsNumber(node.ledger().state())) {
      propose(commit);
      return 0;
    }
    marker = marker == null ? changes.stage(MARKER, List.of(0), Map.of()) : marker;
    List<Step> all = new ArrayList<>(steps);
    all.add(new Step(new CatalogCommand.DropTable(marker.id()), null));
    RowWrite.Part row = RowWrite.Part.of(marker, Batch.of(LongColumn.of(0)));
    return writer.writeSmall(Map.of(), List.of(row), true, changes.commit(all, written));
  }

  private void propose(CatalogCommit commit) {
    try {
      WinnowException.await(node.ledger().propose(commit));
    } catch (WinnowException failure) {
      visible |= Outcomes.UNANSWERED.contains(failure.state());
      throw failure;
    }
  }

  /** Readers wait for these rows' verdicts, so one who commits again and again waits too. */
  private void showAndEnforce(long endSeq) {
    node.linger(endSeq);
    List<CatalogCommand> commands = changes.steps().stream().map(Step::command).toList();
    if (commands.stream().anyMatch(ColumnCommand::changesValues)) {
      node.lease().enforceColumns();
    } else if (commands.stream().noneMatch(CatalogCommand::canForbidWrites)) {
      node.lease().outlastLeases();
    } else {
      node.lease().enforce();
    }
  }

  private static WinnowException partlyDone(WinnowException cause) {
    return new WinnowException(
        SqlState.OUTCOME_UNKNOWN,
        "some or all of the transaction may have taken effect: " + cause.getMessage(),
        "It is safe to send rows again. Check whether its changes to tables and roles were made.");
  }
}
