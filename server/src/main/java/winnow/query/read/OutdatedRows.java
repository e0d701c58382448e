package winnow.query.read;

import org.roaringbitmap.RoaringBitmap;

/** The rows of one extent that a read of the latest leaves out. None of its sets is modified. */
record OutdatedRows(RoaringBitmap losers, RoaringBitmap cancels, SupersededSet superseded) {
  boolean contains(int offset) {
    return superseded.contains(offset) || cancels.contains(offset) || losers.contains(offset);
  }

  /**
   * A bit for each of the offsets {@code [from, to)}, counted from the last multiple of 64 up to
   * them.
   */
  long[] marks(int base, int from, int to) {
    long[] marks = new long[Math.ceilDiv(to - base, Long.SIZE)];
    superseded.shared().copyTo(marks, base);
    OffsetSet.mark(superseded.flipped(), marks, base, true);
    OffsetSet.mark(cancels, marks, base, false);
    OffsetSet.mark(losers, marks, base, false);
    marks[0] &= -1L << from;
    marks[marks.length - 1] &= -1L >>> -to;
    return marks;
  }
}
