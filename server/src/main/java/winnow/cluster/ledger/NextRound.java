package winnow.cluster.ledger;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.OrderCommand.Joint;
import winnow.cluster.ledger.OrderCommand.Length;

/** Numbers the rows of one entry. An extent that it names twice gets only its first length. */
final class NextRound {
  private final List<Round.Slice> slices = new ArrayList<>();
  private final Set<Long> served = new HashSet<>();
  private LedgerState state;
  private long seq;
  private boolean joint;

  NextRound(LedgerState state) {
    this.state = state;
    this.seq = state.order().numbered();
  }

  /** Whether the round has rows of a {@link Joint}. */
  boolean isJoint() {
    return joint;
  }

  void add(Length length) {
    Extent extent = state.extents().unfrozen().get(length.extent());
    if (extent != null
        && !extent.closed()
        && length.rows() > extent.rows()
        && served.add(extent.id())) {
      slices.add(new Round.Slice(extent.id(), extent.table(), extent.rows(), length.rows(), seq));
      state =
          state.with(state.extents().with(extent.withSeqs(extent.seqs().plus(length.rows(), seq))));
      seq += length.rows() - extent.rows();
    }
  }

  void add(Joint whole) {
    if (whole.isSettled(state) || !whole.lengths().stream().allMatch(this::isFree)) {
      return;
    }
    LedgerState before = state;
    long firstSeq = seq;
    int firstSlice = slices.size();
    whole.lengths().forEach(this::add);
    try {
      state = whole.changes() == null ? state : whole.changes().apply(state, seq);
      joint = true;
    } catch (WinnowException conflict) {
      // The writer finds the same conflict in this state, and tells the client.
      state = before;
      seq = firstSeq;
      slices.subList(firstSlice, slices.size()).clear();
    }
  }

  private boolean isFree(Length length) {
    return !served.contains(length.extent())
        && state.extents().unfrozen().containsKey(length.extent());
  }

  LedgerState finish() {
    if (slices.isEmpty()) {
      return state;
    }
    Order old = state.order();
    List<Round> uncovered = new ArrayList<>(old.uncovered());
    uncovered.add(
        new Round(old.nextRound(), old.numbered(), seq, List.copyOf(slices), state.keyMap()));
    return state.with(
        new Order(
            seq,
            old.watermark(),
            old.excluded(),
            old.nextRound() + 1,
            List.copyOf(uncovered),
            old.doubted()));
  }
}
