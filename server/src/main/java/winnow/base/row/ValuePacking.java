package winnow.base.row;

import org.jspecify.annotations.Nullable;

/** A shorter way to write some byte values than end to end. Their lengths are kept elsewhere. */
sealed interface ValuePacking permits WordPlanes, CompressedValues {
  /** Fewer bytes than this are not worth a look. */
  int LEAST_BYTES = 512;

  /** Shorter values have too little to lose. */
  int LEAST_MEAN_BYTES = 5;

  /** The packing for rows {@code [from, to)}, or null if none repays the time of unpacking. */
  static @Nullable ValuePacking choose(
      BytesColumn column, int from, int to, int shortest, int longest) {
    int bytes = column.offsets()[to] - column.offsets()[from];
    if (bytes < LEAST_BYTES || bytes / (to - from) < LEAST_MEAN_BYTES) {
      return null;
    }
    int worthwhile = bytes - bytes / 4;
    WordPlanes planes = WordPlanes.of(column, from, to, shortest, longest);
    return planes != null && planes.sizeBytes() <= worthwhile
        ? planes
        : CompressedValues.of(column, from, to);
  }

  /** Its form in {@link ColumnEncoder}'s layout. */
  int form();

  int sizeBytes();

  /** Writes the values at {@code start} and returns their end. May overwrite 8 bytes past that. */
  int write(byte[] out, int start);
}
