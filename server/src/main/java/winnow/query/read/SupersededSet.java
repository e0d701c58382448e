package winnow.query.read;

import org.roaringbitmap.RoaringBitmap;

/**
 * The rows of one extent that are superseded at a watermark: those in just one of two bitmaps,
 * neither of which is ever modified. The sets of nearby watermarks share the large one.
 *
 * @param cancels the extent's, which all its sets share
 */
record SupersededSet(long watermark, OffsetSet shared, RoaringBitmap flipped, Cancels cancels) {
  private static final int FEW_FLIPPED = 256;
  private static final int SHARED_PER_FLIPPED = 32;

  static SupersededSet empty(long watermark) {
    return new SupersededSet(watermark, OffsetSet.EMPTY, new RoaringBitmap(), new Cancels());
  }

  /** The set at an earlier or later watermark, given the rows that were superseded in between. */
  SupersededSet at(long other, RoaringBitmap between) {
    RoaringBitmap changed = between.isEmpty() ? flipped : RoaringBitmap.xor(flipped, between);
    if (changed.getCardinality() <= FEW_FLIPPED + shared.size() / SHARED_PER_FLIPPED) {
      return new SupersededSet(other, shared, changed, cancels);
    }
    OffsetSet all = new OffsetSet(RoaringBitmap.xor(shared.asBitmap(), changed));
    return new SupersededSet(other, all, new RoaringBitmap(), cancels);
  }

  boolean contains(int offset) {
    return shared.contains(offset) != flipped.contains(offset);
  }

  /** The rows that only one of two sets has, in a new bitmap. */
  RoaringBitmap differences(SupersededSet other) {
    RoaringBitmap rows = RoaringBitmap.xor(flipped, other.flipped);
    if (!sharesWith(other)) {
      rows.xor(shared.asBitmap());
      rows.xor(other.shared.asBitmap());
    }
    return rows;
  }

  @SuppressWarnings("ReferenceEquality")
  boolean sharesWith(SupersededSet other) {
    return shared == other.shared;
  }

  long heapBytes() {
    return shared.heapBytes() + flipped.getLongSizeInBytes();
  }
}
