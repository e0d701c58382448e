package winnow.query.exec.function;

import java.util.List;
import java.util.LongSummaryStatistics;
import winnow.base.row.LittleEndian;
import winnow.base.row.LongColumn;
import winnow.base.row.Type;
import winnow.query.exec.vector.Hashes;
import winnow.query.plan.Datum;
import winnow.query.plan.Expr;

/**
 * A compact test that passes each of some integers or times, and few others: a bit for every value
 * in their range if that is dense enough, and otherwise a Bloom filter with one word for a value.
 * SQL cannot call it. A join makes it a term of the filter of its larger side's scans.
 *
 * @param low with {@code high}, the range of the values
 * @param atLeast how many of them differ, or a few less
 */
public record KeyFilter(long low, long high, int atLeast, byte[] bits) {
  private static final String FUNCTION = "among keys";

  private static final int EXACT_BITS_PER_VALUE = 128;
  private static final int EXACT_BITS = 1 << 18;
  private static final int MAX_EXACT_BITS = 1 << 24;

  /** With three bits set for each value, this lets about 1% of other values pass. */
  private static final int HASHED_BITS_PER_VALUE = 16;

  /** The columns must hold at least one value, and no NULL. */
  public static KeyFilter of(List<LongColumn> columns) {
    LongSummaryStatistics range = new LongSummaryStatistics();
    for (LongColumn column : columns) {
      for (int row = 0; row < column.size(); row++) {
        range.accept(column.values()[row]);
      }
    }
    long low = range.getMin();
    long span = range.getMax() - low;
    boolean exact =
        span >= 0
            && span
                < Math.clamp(EXACT_BITS_PER_VALUE * range.getCount(), EXACT_BITS, MAX_EXACT_BITS);
    long size = exact ? span : HASHED_BITS_PER_VALUE * range.getCount();
    byte[] bits = new byte[Math.toIntExact((size / Long.SIZE + 1) * Long.BYTES)];
    boolean direct = isExact(low, range.getMax(), bits);
    int added = 0;
    for (LongColumn column : columns) {
      for (int row = 0; row < column.size(); row++) {
        long value = column.values()[row];
        long hash = Hashes.mix(value);
        int at = direct ? (int) ((value - low) >>> 6) * Long.BYTES : placeOf(hash, bits);
        long mask = direct ? 1L << (value - low) : maskOf(hash);
        long word = LittleEndian.getLong(bits, at);
        added += (word & mask) == mask ? 0 : 1;
        LittleEndian.putLong(bits, at, word | mask);
      }
    }
    return new KeyFilter(low, range.getMax(), added, bits);
  }

  private static boolean isExact(long low, long high, byte[] bits) {
    return Long.compareUnsigned(high - low, (long) Byte.SIZE * bits.length) < 0;
  }

  private static int placeOf(long hash, byte[] bits) {
    return (int) (((hash >>> 32) * (bits.length / Long.BYTES)) >>> 32) * Long.BYTES;
  }

  private static long maskOf(long hash) {
    return (1L << hash) | (1L << (hash >>> 6)) | (1L << (hash >>> 12));
  }

  /** The share of its range that the values fill. */
  public double density() {
    return atLeast / ((double) high - (double) low + 1);
  }

  public Expr test(Expr operand) {
    return new Expr.Call(
        FUNCTION,
        List.of(
            operand,
            Expr.Literal.of(low, Type.INT8),
            Expr.Literal.of(high, Type.INT8),
            new Expr.Literal(new Datum.Bytes(bits), Type.BYTEA)),
        Type.BOOL);
  }

  public static boolean isTest(Expr expr) {
    return expr instanceof Expr.Call call && call.function().equals(FUNCTION);
  }

  /** Lists those of the rows whose values pass a test, NULL or not, and counts them. */
  static int select(Expr.Call test, long[] values, int[] rows, int count, int[] passed) {
    long low = ((Datum.Word) constant(test, 1)).value();
    long high = ((Datum.Word) constant(test, 2)).value();
    byte[] bits = ((Datum.Bytes) constant(test, 3)).value();
    boolean exact = isExact(low, high, bits);
    int kept = 0;
    // Marks are gathered a word at a time, so that no row waits for the count of those before it.
    for (int from = 0; from < count; from += Long.SIZE) {
      int to = Math.min(count, from + Long.SIZE);
      long marks =
          exact
              ? markExactly(values, rows, from, to, low, high - low, bits)
              : markByHash(values, rows, from, to, bits);
      for (; marks != 0; marks &= marks - 1) {
        passed[kept++] = rows[from + Long.numberOfTrailingZeros(marks)];
      }
    }
    return kept;
  }

  private static long markExactly(
      long[] values, int[] rows, int from, int to, long low, long span, byte[] bits) {
    long marks = 0;
    for (int i = from; i < to; i++) {
      long offset = values[rows[i]] - low;
      if (Long.compareUnsigned(offset, span) <= 0) {
        marks |=
            ((LittleEndian.getLong(bits, (int) (offset >>> 6) * Long.BYTES) >>> offset) & 1) << i;
      }
    }
    return marks;
  }

  private static long markByHash(long[] values, int[] rows, int from, int to, byte[] bits) {
    long marks = 0;
    for (int i = from; i < to; i++) {
      long hash = Hashes.mix(values[rows[i]]);
      long missing = maskOf(hash) & ~LittleEndian.getLong(bits, placeOf(hash, bits));
      marks |= (~(missing | -missing) >>> 63) << i;
    }
    return marks;
  }

  private static Datum constant(Expr.Call test, int position) {
    return ((Expr.Literal) test.arguments().get(position)).value();
  }
}
