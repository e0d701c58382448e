package winnow.verdict.shard;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import winnow.cluster.ledger.Round;
import winnow.verdict.index.HeldKeys;
import winnow.verdict.index.Stretch;

/**
 * The keys of one range and round that have arrived, and are not judged yet. A round may have more
 * than fit in the heap, so they can be taken up to the first gap. Slices are named by their
 * position in the round.
 */
final class RangeKeys {
  private final Round round;
  private final LongConsumer onResize;

  /** The slices that have arrived whole, with keys or without. */
  private final BitSet whole = new BitSet();

  /** For each slice of which only the start has arrived, the number at which that ends. */
  private final Map<Integer, Long> begun = new HashMap<>();

  private final List<HeldKeys> pieces = new ArrayList<>();
  private long bytes;
  private boolean partlyTaken;

  /**
   * @param onResize is told by how many bytes it grows or shrinks
   */
  RangeKeys(Round round, LongConsumer onResize) {
    this.round = round;
    this.onResize = onResize;
  }

  long bytes() {
    return bytes;
  }

  boolean has(int slice) {
    return whole.get(slice);
  }

  boolean isComplete() {
    return firstLacked() == round.slices().size();
  }

  int firstLacked() {
    return whole.nextClearBit(0);
  }

  /** The number from which on an incomplete slice's keys are lacked. */
  long lackedFrom(int slice) {
    return begun.getOrDefault(slice, round.slices().get(slice).firstSeq());
  }

  /** Adds some keys of a slice that is delivered whole, unless it has come another way. */
  void deliver(int slice, HeldKeys piece) {
    if (!has(slice) && !begun.containsKey(slice)) {
      hold(piece);
    }
  }

  void endDelivery(int slice) {
    if (!begun.containsKey(slice)) {
      whole.set(slice);
    }
  }

  /** Adds keys that were read from a number on, and says whether they were the ones lacked. */
  boolean extend(int slice, long fromSeq, Stretch keys) {
    if (has(slice) || fromSeq != lackedFrom(slice)) {
      return false;
    }
    keys.pieces().forEach(this::hold);
    Round.Slice rows = round.slices().get(slice);
    if (keys.endSeq() < rows.firstSeq() + rows.rows()) {
      begun.put(slice, keys.endSeq());
    } else {
      whole.set(slice);
    }
    return true;
  }

  /** Whether {@link #take} would give any. */
  boolean hasKeysBeforeGap() {
    long gap = gapSeq();
    return pieces.stream().anyMatch(piece -> piece.position() < gap);
  }

  /**
   * Removes the keys up to the first gap, and returns them in sequence order. If there is no gap,
   * it lacks the whole round afterwards.
   */
  List<HeldKeys> take() {
    long gap = gapSeq();
    pieces.sort(Comparator.comparingLong(HeldKeys::position));
    List<HeldKeys> taken = pieces.stream().takeWhile(piece -> piece.position() < gap).toList();
    pieces.subList(0, taken.size()).clear();
    taken.forEach(piece -> resize(-piece.sizeBytes()));
    partlyTaken = true;
    if (isComplete()) {
      rewind();
    }
    return taken;
  }

  /** Makes the next keys that are taken the round's first. */
  void rewind() {
    if (partlyTaken) {
      partlyTaken = false;
      whole.clear();
      begun.clear();
      pieces.clear();
      resize(-bytes);
    }
  }

  private long gapSeq() {
    return isComplete() ? round.endSeq() : lackedFrom(firstLacked());
  }

  private void hold(HeldKeys piece) {
    pieces.add(piece);
    resize(piece.sizeBytes());
  }

  private void resize(long change) {
    bytes += change;
    onResize.accept(change);
  }
}
