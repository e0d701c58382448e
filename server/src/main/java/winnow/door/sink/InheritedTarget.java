package winnow.door.sink;

import java.util.List;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.SinkHistory;
import winnow.cluster.ledger.SinkHistory.Copy;
import winnow.cluster.ledger.StoredSink;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.PastNames;
import winnow.door.sink.SinkOutlet.Impasse;
import winnow.door.sink.SinkOutlet.Mark;

/**
 * Where a sink begins in a target that has the rows of another table of this cluster, as after a
 * swap. One number must part the rows that the target has from those that it lacks: all below it
 * are copies of rows that the target has, and none above it is a copy or came before the swap.
 *
 * @param found the target's position
 */
record InheritedTarget(
    Ledger ledger, SinkRows.Source source, StoredSink.Settings settings, Mark found) {
  private static final String REMEDY =
      ". Use a new topic or URL. Or create it again with start latest or earliest, if the target has"
          + " all of this table's rows or none";

  /** Throws unless it can show the start to be right, or has been told not to look. */
  long start(LedgerState state, long given) {
    boolean checks = settings.resumes() || settings.hasStartToCheck();
    List<Copy> copies = copies(state);
    long start = checks ? checked(state, copies, given) : given;
    WinnowException.await(
        ledger.propose(SinkHistory.goingOnAfter(settings.table(), found.table())));
    if (checks && !copies(ledger.state()).equals(copies)) {
      throw new WinnowException(SqlState.WRONG_STATE, "rows are being copied into its table");
    }
    return start;
  }

  private long checked(LedgerState state, List<Copy> copies, long given) {
    if (copies.contains(Copy.UNKNOWN) || (copies.isEmpty() && settings.resumes())) {
      throw stop("and nothing shows which rows of this one are copies of those" + REMEDY);
    }
    if (copies.stream().anyMatch(copy -> copy.sourceEndSeq() > found.seq())) {
      throw stop(
          "but later ones were copied into this one. First create it for that table, until it has"
              + " written all. Or use a new topic or URL");
    }
    Table table = CatalogCommand.find(state, settings.table());
    long least = Math.max(found.seq(), PastNames.namedSince(state.catalog(), table.name()));
    for (Copy copy : copies) {
      least = Math.max(least, copy.endSeq());
    }
    if (least > state.watermark()) {
      throw new WinnowException(SqlState.UNAVAILABLE, "it waits for the watermark " + least);
    }
    long copied = copies.stream().mapToLong(Copy::rows).sum();
    if (source.rawRowsBelow(table.id(), least) != copied) {
      throw stop(
          "and this one got other rows than copies of those before the swap, or before the last copy"
              + REMEDY);
    }
    if (!settings.resumes() && source.rawRowsBelow(table.id(), given) != copied) {
      throw stop(
          "and its start would skip or repeat rows. Create it again with start %d"
              .formatted(least));
    }
    return settings.resumes() ? least : given;
  }

  /** The target may also have rows of still earlier tables, but nothing tells which. */
  private List<Copy> copies(LedgerState state) {
    Catalog catalog = state.catalog();
    for (long other : SinkHistory.sourcesOf(catalog, settings.table())) {
      if (other != found.table()
          && SinkHistory.mayHaveInherited(catalog, found.table(), settings.tableName(), other)) {
        return List.of(Copy.UNKNOWN);
      }
    }
    return SinkHistory.copies(catalog, settings.table(), found.table());
  }

  private Impasse stop(String reason) {
    return new Impasse(
        "its target has the rows below %d of another table, %s".formatted(found.seq(), reason));
  }
}
