package winnow.query.read;

import org.roaringbitmap.IntConsumer;
import org.roaringbitmap.RoaringBitmap;

/** The rows of one extent that a read of the latest leaves out. None of its sets is modified. */
record OutdatedRows(RoaringBitmap losers, RoaringBitmap cancels, SupersededSet superseded) {
  boolean contains(int offset) {
    return superseded.contains(offset) || cancels.contains(offset) || losers.contains(offset);
  }

  /** A bit for each of the offsets {@code [from, to)}. */
  long[] marks(int from, int to) {
    long[] marks = new long[Math.ceilDiv(to - from, Long.SIZE)];
    IntConsumer set = offset -> marks[(offset - from) >>> 6] |= 1L << (offset - from);
    IntConsumer flip = offset -> marks[(offset - from) >>> 6] ^= 1L << (offset - from);
    superseded.shared().forEachInRange(from, to - from, set);
    superseded.flipped().forEachInRange(from, to - from, flip);
    cancels.forEachInRange(from, to - from, set);
    losers.forEachInRange(from, to - from, set);
    return marks;
  }
}
