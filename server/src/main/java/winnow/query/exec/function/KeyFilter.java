package winnow.query.exec.function;

import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.base.row.LittleEndian;
import winnow.base.row.LongColumn;
import winnow.base.row.Type;
import winnow.query.exec.vector.Hashes;
import winnow.query.plan.Datum;
import winnow.query.plan.Expr;
import winnow.rows.segment.Condition;

/**
 * A compact test that passes each of some integers or times, and few others: a bit for every value
 * in their range if that is dense enough, and otherwise a Bloom filter with one word for a value.
 * SQL cannot call it. A join makes it a term of the filter of its larger side's scans.
 *
 * @param low with {@code high}, the range of the values
 * @param atLeast how many of them differ, or a few less
 */
public record KeyFilter(long low, long high, int atLeast, byte[] bits) {
  static final String FUNCTION = "among keys";

  private static final int EXACT_BITS_PER_VALUE = 256;
  private static final int EXACT_BITS = 1 << 18;
  private static final int MAX_EXACT_BITS = 1 << 24;

  /** With three bits set for each value, this lets about 1% of other values pass. */
  private static final int HASHED_BITS_PER_VALUE = 16;

  /** The columns must hold at least one value, and no NULL. */
  public static KeyFilter of(List<LongColumn> columns) {
    long low = Long.MAX_VALUE;
    long high = Long.MIN_VALUE;
    long count = 0;
    for (LongColumn column : columns) {
      long[] values = column.values();
      for (int row = 0; row < column.size(); row++) {
        low = Math.min(low, values[row]);
        high = Math.max(high, values[row]);
      }
      count += column.size();
    }
    long span = high - low;
    boolean exact =
        span >= 0 && span < Math.clamp(EXACT_BITS_PER_VALUE * count, EXACT_BITS, MAX_EXACT_BITS);
    long size = exact ? span + 1 : HASHED_BITS_PER_VALUE * count;
    byte[] bits = new byte[Math.toIntExact((size / Long.SIZE + 1) * Long.BYTES)];
    int added = 0;
    for (LongColumn column : columns) {
      added += fits(low, high, bits) ? addExactly(column, low, bits) : addByHash(column, bits);
    }
    return new KeyFilter(low, high, added, bits);
  }

  private static int addExactly(LongColumn column, long low, byte[] bits) {
    int added = 0;
    for (int row = 0; row < column.size(); row++) {
      long offset = column.values()[row] - low;
      added += set(bits, (int) (offset >>> 6) * Long.BYTES, 1L << offset);
    }
    return added;
  }

  private static int addByHash(LongColumn column, byte[] bits) {
    int added = 0;
    for (int row = 0; row < column.size(); row++) {
      long hash = Hashes.mix(column.values()[row]);
      added += set(bits, placeOf(hash, bits), maskOf(hash));
    }
    return added;
  }

  /** Gives 1 if any of the mask's bits is new. */
  private static int set(byte[] bits, int at, long mask) {
    long word = LittleEndian.getLong(bits, at);
    LittleEndian.putLong(bits, at, word | mask);
    return Integer.signum(Long.bitCount(mask & ~word));
  }

  private static boolean fits(long low, long high, byte[] bits) {
    return Long.compareUnsigned(high - low, (long) Byte.SIZE * bits.length - 1) < 0;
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

  /** A test as a condition on a stored column; null if it is a Bloom filter. */
  public static @Nullable Condition asCondition(Expr.Call test, int column) {
    KeyFilter filter = behind(test);
    return filter.isExact()
        ? new Condition.AnyBit(column, filter.low, filter.high, filter.bits)
        : null;
  }

  private static KeyFilter behind(Expr.Call test) {
    return new KeyFilter(
        ((Datum.Word) constant(test, 1)).value(),
        ((Datum.Word) constant(test, 2)).value(),
        1,
        ((Datum.Bytes) constant(test, 3)).value());
  }

  /** Whether it passes no other value. */
  public boolean isExact() {
    return fits(low, high, bits);
  }

  /** Lists those of the rows whose values pass a test, NULL or not, and counts them. */
  static int select(Expr.Call test, long[] values, int[] rows, int count, int[] passed) {
    KeyFilter filter = behind(test);
    boolean exact = filter.isExact();
    int kept = 0;
    // Marks are gathered a word at a time, so that no row waits for the count of those before it.
    for (int from = 0; from < count; from += Long.SIZE) {
      int to = Math.min(count, from + Long.SIZE);
      long marks =
          exact
              ? markExactly(
                  values, rows, from, to, filter.low, filter.high - filter.low, filter.bits)
              : markByHash(values, rows, from, to, filter.bits);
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
