package winnow.base.row;

import org.jspecify.annotations.Nullable;

/** A shorter way to write some byte values than end to end. Their lengths are kept elsewhere. */
sealed interface ValuePacking permits WordPlanes, HexValues, CompressedValues {
  /** Fewer bytes than this are not worth a look. */
  int LEAST_BYTES = 512;

  /** Shorter values have too little to lose. */
  int LEAST_MEAN_BYTES = 5;

  /** For longer values a pass for each plane is slow. */
  int LONG_MEAN_BYTES = 128;

  /** The packing for rows {@code [from, to)}, or null if none repays the time of unpacking. */
  static @Nullable ValuePacking choose(
      BytesColumn column, int from, int to, int shortest, int longest) {
    int bytes = column.offsets()[to] - column.offsets()[from];
    if (bytes < LEAST_BYTES || bytes / (to - from) < LEAST_MEAN_BYTES) {
      return null;
    }
    HexValues hex = bytes / (to - from) < LONG_MEAN_BYTES ? null : HexValues.of(column, from, to);
    // Halving is all that it does, and the other two do far more for digits that repeat.
    if (hex != null && CompressedValues.lookRandom(column, from, to)) {
      return hex;
    }
    int worthwhile = bytes - bytes / 4;
    WordPlanes planes = WordPlanes.of(column, from, to, shortest, longest);
    if (planes != null && planes.sizeBytes() <= worthwhile) {
      return planes;
    }
    CompressedValues compressed = CompressedValues.of(column, from, to);
    return compressed != null ? compressed : hex;
  }

  /** Its form in {@link ColumnEncoder}'s layout. */
  int form();

  int sizeBytes();

  /** Writes the values at {@code start} and returns their end. May overwrite 8 bytes past that. */
  int write(byte[] out, int start);
}
