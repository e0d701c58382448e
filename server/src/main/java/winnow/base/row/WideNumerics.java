package winnow.base.row;

import java.nio.ByteBuffer;
import java.util.List;

/** Converts between the two stored forms of a {@linkplain Kind#NUMERIC numeric}. */
public final class WideNumerics {
  private static final int BYTES = 2 * Long.BYTES;

  private WideNumerics() {}

  /** A stored column in the form of its type, which may have been widened since. */
  public static Column inFormOf(Type type, Column stored) {
    if (!(stored instanceof LongColumn longs) || type.form() != Type.Form.BYTES) {
      return stored;
    }
    ByteBuffer data = ByteBuffer.allocate(longs.size() * BYTES);
    int[] offsets = new int[longs.size() + 1];
    for (int row = 0; row < longs.size(); row++) {
      if (!longs.isNull(row)) {
        data.putLong(longs.values()[row] >> (Long.SIZE - 1)).putLong(longs.values()[row]);
      }
      offsets[row + 1] = data.position();
    }
    return new BytesColumn(data.array(), offsets, longs.nulls(), longs.size());
  }

  /** Those of the values that a long can hold, ascending. */
  public static long[] asLongs(List<byte[]> values) {
    return values.stream()
        .map(ByteBuffer::wrap)
        .filter(wide -> wide.getLong(0) == wide.getLong(Long.BYTES) >> (Long.SIZE - 1))
        .mapToLong(wide -> wide.getLong(Long.BYTES))
        .sorted()
        .toArray();
  }
}
