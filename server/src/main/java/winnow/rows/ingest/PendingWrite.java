package winnow.rows.ingest;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.CatalogCommit;
import winnow.cluster.ledger.EntrySize;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.catalog.Catalog;

/** A {@link RowWrite} until it is answered. Once it is made, only the writer's loop uses it. */
final class PendingWrite {
  private final long feed;
  private final long arrivalMillis;
  private final boolean whole;
  private final long heapBytes;
  private final @Nullable CatalogCommit changes;
  private final RowWrite.Permit permit;
  private final RowWrite.Listener listener;
  private final List<WritePart> parts;
  private final CompletableFuture<Long> acknowledgement = new CompletableFuture<>();
  private @Nullable Catalog vetted;
  private long vettedAt = Long.MIN_VALUE;
  private @Nullable WinnowException refusal;
  private int openParts;
  private long endSeq;
  private long admittedMillis;
  private long costUnderWay;
  private boolean eager;
  private boolean reported;
  private boolean unobserved;

  PendingWrite(RowWrite write, long nowMillis) {
    EntrySize.requireAtomicWriteFits(write.parts().size(), write.changes());
    feed = write.feed();
    arrivalMillis = nowMillis;
    whole = write.whole();
    changes = write.changes();
    permit = write.permit();
    listener = write.listener();
    vetted = changes == null ? permit.known() : null;
    openParts = write.parts().size();
    parts = new ArrayList<>(openParts);
    long bytes = 0;
    for (RowWrite.Part part : write.parts()) {
      parts.add(new WritePart(this, part));
      bytes += parts.getLast().heapBytes();
    }
    heapBytes = bytes;
  }

  /** About what it holds while it waits. For narrow rows that is far less than its cost. */
  long heapBytes() {
    return heapBytes;
  }

  long feed() {
    return feed;
  }

  String role() {
    return permit.role();
  }

  long arrivalMillis() {
    return arrivalMillis;
  }

  void noteAdmitted(long nowMillis, long admittedCost) {
    admittedMillis = nowMillis;
    costUnderWay = admittedCost;
  }

  long admittedMillis() {
    return admittedMillis;
  }

  /** Of all writes that were unnumbered when it was admitted, itself included. */
  long costUnderWay() {
    return costUnderWay;
  }

  /** See {@link EagerFeeds}. Call it before the writer's loop has the write. */
  void setEager(boolean isEager) {
    eager = isEager;
  }

  boolean isEager() {
    return eager;
  }

  boolean isWhole() {
    return whole;
  }

  @Nullable CatalogCommit changes() {
    return changes;
  }

  /** Whether any new row in a table that it has copied can refuse it. */
  boolean reliesOnCopies() {
    return changes != null && !changes.copies().isEmpty();
  }

  List<WritePart> parts() {
    return parts;
  }

  CompletableFuture<Long> acknowledgement() {
    return acknowledgement;
  }

  int rows() {
    int rows = 0;
    for (WritePart part : parts) {
      rows += part.rows();
    }
    return rows;
  }

  long cost() {
    long cost = 0;
    for (WritePart part : parts) {
      cost += part.cost();
    }
    return cost;
  }

  /** Why its rows must not be reported any more. An earlier report may still number them. */
  @Nullable WinnowException refusal() {
    return refusal;
  }

  /** Checks it against a later catalog than the last. Says whether it may go on. */
  boolean vet(LedgerState state) {
    if (refusal == null && state.index() > vettedAt) {
      try {
        if (state.catalog() != vetted || reliesOnCopies() || mayMeetBacklog(state)) {
          permit.require(state, Lists.transform(parts, WritePart::table), changes);
          vetted = state.catalog();
        }
        for (WritePart part : parts) {
          part.minima().requireOpen(state.catalog(), part.table());
        }
      } catch (WinnowException refused) {
        refuse(refused);
      }
    }
    vettedAt = Math.max(vettedAt, state.index());
    return refusal == null;
  }

  /** A large transaction bars renames and drops when it commits, with no change to the catalog. */
  private boolean mayMeetBacklog(LedgerState state) {
    return changes != null && !state.order().backlog().isEmpty();
  }

  /** From now on the ledger may number a whole write's rows. */
  void noteReported() {
    reported = true;
  }

  /** This node has skipped entries, which may have numbered the rows and dropped their tables. */
  void noteSkippedEntries() {
    unobserved |= reported;
  }

  /** Whether a part that has been sent may be numbered, for all that its writer knows. */
  boolean mayBeNumbered() {
    return !whole || reported;
  }

  /** Whether some of its parts are still with their tables' writers. */
  boolean isOpen() {
    return openParts > 0;
  }

  boolean isNumbered() {
    return endSeq > 0;
  }

  RowWrite.Listener listener() {
    return listener;
  }

  void partNumbered(long partEndSeq) {
    openParts--;
    endSeq = Math.max(endSeq, partEndSeq);
  }

  void acknowledge() {
    acknowledgement.complete(endSeq);
  }

  /** One part that fails decides for all, since the ledger numbers none without it. */
  void partFailed(WinnowException failure) {
    openParts--;
    fail(failure);
  }

  void fail(WinnowException failure) {
    refuse(failure);
    acknowledgement.completeExceptionally(unobserved ? unknown(failure.getMessage()) : failure);
  }

  private void refuse(WinnowException cause) {
    refusal = refusal == null ? cause : refusal;
  }

  static WinnowException unknown(String cause) {
    return new WinnowException(
        SqlState.OUTCOME_UNKNOWN,
        "the rows may or may not have been stored: " + cause,
        "Send them again. Repeated keys are excluded.");
  }
}
