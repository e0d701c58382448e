package winnow.cluster.ledger;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.pcollections.PVector;
import org.pcollections.TreePVector;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.OrderCommand.AtomicWrite;
import winnow.cluster.ledger.OrderCommand.Length;
import winnow.cluster.ledger.OrderCommand.Numbering;
import winnow.cluster.ledger.OrderCommand.Progress;

/**
 * Numbers the rows of one entry. An extent that it names twice gets only its first length, unless
 * both are of one atomic write.
 */
final class NextRound {
  private final List<Round.Slice> slices = new ArrayList<>();
  private final Set<Long> served = new HashSet<>();
  private LedgerState state;
  private long seq;
  private boolean atomicWrite;

  NextRound(LedgerState state) {
    this.state = state;
    this.seq = state.order().numbered();
  }

  /** Whether the round has rows of a {@link AtomicWrite}. */
  boolean isAtomicWrite() {
    return atomicWrite;
  }

  /** Whether a number among these rows could fall inside a statement or a transaction. */
  boolean isDivisible() {
    return atomicWrite || seq - state.order().numbered() > slices.size();
  }

  void add(Numbering numbering) {
    // An atomic write that closes a period is a fence to all that follows it.
    for (AtomicWrite whole : numbering.atomicWrites()) {
      if (numbering.vettedAt() >= state.barriers().fence()) {
        add(whole);
      }
    }
    if (numbering.vettedAt() >= state.barriers().fence()) {
      numbering.lengths().forEach(this::add);
    }
    numbering.backlog().forEach(this::add);
  }

  void add(Length length) {
    Extent extent = state.extents().unfrozen().get(length.extent());
    if (extent != null
        && !extent.closed()
        && length.rows() > extent.rows()
        && served.add(extent.id())) {
      number(length);
    }
  }

  private void number(Length length) {
    Extent extent = extent(length);
    slices.add(new Round.Slice(extent.id(), extent.table(), extent.rows(), length.rows(), seq));
    state =
        state.with(state.extents().with(extent.withSeqs(extent.seqs().plus(length.rows(), seq))));
    seq += length.rows() - extent.rows();
  }

  private Extent extent(Length length) {
    return requireNonNull(state.extents().unfrozen().get(length.extent()));
  }

  void add(AtomicWrite whole) {
    if (whole.isSettled(state) || !whole.lengths().stream().allMatch(this::isFree)) {
      return;
    }
    LedgerState before = state;
    long firstSeq = seq;
    int firstSlice = slices.size();
    for (Length length : whole.lengths()) {
      if (length.rows() > extent(length).rows()) {
        served.add(length.extent());
        number(length);
      }
    }
    Remainder remainder = whole.remainder();
    for (Length end : remainder == null ? List.<Length>of() : remainder.lengths()) {
      state = state.with(state.extents().with(extent(end).closeAt(end.rows())));
    }
    try {
      state = whole.changes() == null ? state : whole.changes().apply(before, state, seq);
      // After the changes, which need not wait for their own transaction's rows.
      if (remainder != null) {
        state = state.with(state.order().with(whole.id(), remainder));
        state = Backlog.begun(state, remainder, firstSeq);
      }
      atomicWrite = true;
    } catch (WinnowException conflict) {
      // The writer finds the same conflict in this state, and tells the client.
      state = before;
      seq = firstSeq;
      slices.subList(firstSlice, slices.size()).clear();
    }
  }

  private void add(Progress progress) {
    Remainder left = state.order().backlog().get(progress.atomicWrite());
    if (left == null) {
      return;
    }
    if (left.tables().stream().anyMatch(table -> state.catalog().table(table) == null)) {
      abandon(progress.atomicWrite(), left);
      return;
    }
    for (long wanted = left.rows() - progress.rowsLeft(); wanted > 0; ) {
      Remainder.Piece piece = left.first(wanted);
      piece.lengths().forEach(this::number);
      atomicWrite |= piece.lengths().size() > 1;
      wanted -= piece.rows();
      left = left.after(piece);
    }
    state = state.with(state.order().with(progress.atomicWrite(), left));
    if (left.isEmpty()) {
      state = Backlog.ended(state, left, seq);
    }
  }

  /** Only staged tables are dropped before their last piece, once their transaction has failed. */
  private void abandon(long id, Remainder left) {
    Extents extents = state.extents();
    for (Length length : left.lengths()) {
      Extent cut = extent(length).closeAt(0);
      boolean dropped = state.catalog().table(cut.table()) == null;
      extents =
          dropped && cut.isCovered(state.watermark()) ? extents.without(cut) : extents.close(cut);
    }
    state = state.with(extents).with(state.order().with(id, null));
  }

  private boolean isFree(Length length) {
    return !served.contains(length.extent())
        && state.extents().unfrozen().containsKey(length.extent());
  }

  /** Adds the rows to the order's tail, and may make a round of that. */
  LedgerState finish(boolean seal) {
    Order order = state.order();
    if (!slices.isEmpty()) {
      PVector<Round.Slice> tail = TreePVector.from(order.tail());
      for (Round.Slice slice : slices) {
        Round.Slice last = tail.isEmpty() ? null : tail.getLast();
        tail =
            last != null && last.extent() == slice.extent()
                ? tail.with(tail.size() - 1, last.upTo(slice.to()))
                : tail.plus(slice);
      }
      order = order.withTail(tail, seq);
    }
    return state.with(seal ? order.seal(state.keyMap()) : order);
  }
}
