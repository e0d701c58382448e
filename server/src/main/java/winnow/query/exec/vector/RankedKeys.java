package winnow.query.exec.vector;

import org.jspecify.annotations.Nullable;
import winnow.base.row.Column;
import winnow.base.row.LongColumn;
import winnow.base.row.Type;

/**
 * Numbers a fixed set of longs by their order, through a bit for each value in their range. It
 * needs no hashing, is far smaller than a hash table, and neighbours share cache lines. Once built,
 * any thread may read it.
 */
public final class RankedKeys {
  public static final int MAX_BITS_PER_ROW = 128;
  private static final int FEW_BITS = 1 << 12;

  private final long low;
  private final long span;

  /** Each word of bits, followed by the number of bits that are set before it. */
  private final long[] words;

  private final int size;

  private RankedKeys(LongColumn keys, long low, long span) {
    this.low = low;
    this.span = span;
    this.words = new long[2 * (int) (span / Long.SIZE + 1)];
    for (int row = 0; row < keys.size(); row++) {
      if (!keys.isNull(row)) {
        long offset = keys.values()[row] - low;
        words[2 * (int) (offset >>> 6)] |= 1L << offset;
      }
    }
    int before = 0;
    for (int at = 0; at < words.length; at += 2) {
      words[at + 1] = before;
      before += Long.bitCount(words[at]);
    }
    this.size = before;
  }

  public static boolean suit(Type type) {
    return type.kind().isInteger() || type.kind().isTime();
  }

  /** Null if the values lie too far apart, or there is none. NULLs are left out. */
  public static @Nullable RankedKeys of(LongColumn keys) {
    long low = Long.MAX_VALUE;
    long high = Long.MIN_VALUE;
    for (int row = 0; row < keys.size(); row++) {
      if (!keys.isNull(row)) {
        low = Math.min(low, keys.values()[row]);
        high = Math.max(high, keys.values()[row]);
      }
    }
    long most = Math.min(Integer.MAX_VALUE, FEW_BITS + (long) MAX_BITS_PER_ROW * keys.size());
    return low <= high && Long.compareUnsigned(high - low, most) < 0
        ? new RankedKeys(keys, low, high - low)
        : null;
  }

  public int size() {
    return size;
  }

  /** Gives each row's number, or {@link KeyTable#ABSENT} for a NULL or any other value. */
  public void find(LongColumn keys, int[] ids) {
    long[] values = keys.values();
    if (size == span + 1) {
      findInFullRange(values, ids);
    } else {
      findRanks(values, ids);
    }
    dropNulls(keys, ids);
  }

  private void findInFullRange(long[] values, int[] ids) {
    for (int row = 0; row < ids.length; row++) {
      long offset = values[row] - low;
      ids[row] = (int) (offset | ((offset | (span - offset)) >> 63));
    }
  }

  private void findRanks(long[] values, int[] ids) {
    for (int row = 0; row < ids.length; row++) {
      long offset = values[row] - low;
      long inside = ~(offset | (span - offset)) >> 63;
      int at = 2 * (int) ((offset & inside) >>> 6);
      long word = words[at];
      int rank = (int) words[at + 1] + Long.bitCount(word & ~(-1L << offset));
      ids[row] = rank | ((int) ((word >>> offset) & inside & 1) - 1);
    }
  }

  /** Makes the numbers of a column's NULLs {@link KeyTable#ABSENT}. */
  public static void dropNulls(Column keys, int[] ids) {
    boolean[] nulls = Vectors.nulls(keys);
    for (int row = 0; nulls != null && row < ids.length; row++) {
      ids[row] = nulls[row] ? KeyTable.ABSENT : ids[row];
    }
  }
}
