package winnow.rows.ingest;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Replica;
import winnow.verdict.round.credit.Pace;

/**
 * The writes between admission and their answers. Each has passed its check against the catalog as
 * of {@link #vettedAt}, or is refused and never reported again.
 */
final class AdmittedWrites {
  private final Admission admission;
  private final Set<PendingWrite> open = new LinkedHashSet<>();
  private final Set<PendingWrite> changing = new LinkedHashSet<>();
  private final List<PendingWrite> numbered = new ArrayList<>();
  private long wholeNumberedMillis = Long.MIN_VALUE;
  private boolean anyRefused;
  private boolean rationed;
  private LedgerState state;

  AdmittedWrites(Admission admission, LedgerState state) {
    this.admission = admission;
    this.state = state;
    admission.startNarrow(Pace.isLarge(state.cluster()));
  }

  /** The last state that the writer has followed. */
  LedgerState state() {
    return state;
  }

  long vettedAt() {
    return state.index();
  }

  /** When a whole write was last numbered. */
  long wholeNumberedMillis() {
    return wholeNumberedMillis;
  }

  void add(PendingWrite write) {
    open.add(write);
    if (write.changes() != null) {
      changing.add(write);
    }
  }

  /** Says whether the ledger may have left rows waiting when it numbered the next ones. */
  void noteRationed(boolean mayHave) {
    rationed = mayHave;
  }

  /**
   * @param durableMillis how long its holders took
   */
  void numbered(WritePart part, long endSeq, long durableMillis, long nowMillis) {
    PendingWrite write = part.write();
    if (!write.isNumbered()) {
      numbered.add(write);
      admission.learn(write, durableMillis, rationed, nowMillis);
      wholeNumberedMillis = write.isWhole() ? nowMillis : wholeNumberedMillis;
    }
    write.partNumbered(endSeq);
    release(part);
  }

  void failed(WritePart part, WinnowException failure) {
    part.write().partFailed(failure);
    release(part);
    anyRefused |= part.write().isOpen();
  }

  /**
   * Answers the writes that a state has numbered, once all their parts have been noted, and checks
   * the others against its catalog.
   *
   * @return whether the ledger needs to hear again of the rows that were reported
   */
  boolean follow(LedgerState next, Replica replica) {
    numbered.forEach(PendingWrite::acknowledge);
    numbered.clear();
    LedgerState before = state;
    state = next;
    admission.startNarrow(Pace.isLarge(next.cluster()));
    if (next.catalog() == before.catalog()) {
      for (PendingWrite write : changing) {
        anyRefused |= !write.vet(next);
      }
      return next.barriers().fence() != before.barriers().fence();
    }
    for (PendingWrite write : open) {
      if (replica.hasSkippedSince(before)) {
        write.noteSkippedEntries();
      }
      anyRefused |= !write.vet(next);
    }
    return true;
  }

  /** Whether, since the last call, a write has been refused that still has parts in a table. */
  boolean takeRefusals() {
    boolean any = anyRefused;
    anyRefused = false;
    return any;
  }

  private void release(WritePart part) {
    admission.release(part);
    if (!part.write().isOpen()) {
      open.remove(part.write());
      changing.remove(part.write());
    }
  }
}
