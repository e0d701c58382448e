package winnow.query.read;

import org.roaringbitmap.BitSetUtil;
import org.roaringbitmap.PeekableIntIterator;
import org.roaringbitmap.RoaringBitmap;

/**
 * Some offsets of an extent. Where they are many it keeps a bit for each row, so that a scan takes
 * 64 at a time. Immutable.
 */
final class OffsetSet {
  static final OffsetSet EMPTY = new OffsetSet(new RoaringBitmap());

  private static final int SPARSE_GAP = 64;

  // One of the two is empty.
  private final RoaringBitmap sparse;
  private final long[] words;

  private final int size;

  /** It takes the bitmap over. */
  OffsetSet(RoaringBitmap offsets) {
    size = offsets.getCardinality();
    boolean dense = size > 0 && offsets.last() / SPARSE_GAP < size;
    sparse = dense ? new RoaringBitmap() : offsets;
    sparse.trim();
    words = dense ? BitSetUtil.toLongArray(offsets) : new long[0];
  }

  int size() {
    return size;
  }

  boolean contains(int offset) {
    return offset >>> 6 < words.length
        ? (words[offset >>> 6] & (1L << offset)) != 0
        : sparse.contains(offset);
  }

  /** It must not be modified. */
  RoaringBitmap asBitmap() {
    return words.length == 0 ? sparse : BitSetUtil.bitmapOf(words);
  }

  /** Sets its bits in empty marks, which begin at a multiple of 64. */
  void copyTo(long[] marks, int from) {
    int first = Math.min(from >>> 6, words.length);
    System.arraycopy(words, first, marks, 0, Math.min(marks.length, words.length - first));
    mark(sparse, marks, from, false);
  }

  /** Sets or flips the marks of a bitmap's offsets. They begin at a multiple of 64. */
  static void mark(RoaringBitmap offsets, long[] marks, int from, boolean flips) {
    if (offsets.isEmpty()) {
      return;
    }
    PeekableIntIterator rest = offsets.getIntIterator();
    rest.advanceIfNeeded(from);
    for (int end = from + marks.length * Long.SIZE; rest.hasNext() && rest.peekNext() < end; ) {
      int place = rest.next() - from;
      long old = marks[place >>> 6];
      marks[place >>> 6] = flips ? old ^ (1L << place) : old | (1L << place);
    }
  }

  long heapBytes() {
    return sparse.getLongSizeInBytes() + (long) Long.BYTES * words.length;
  }
}
