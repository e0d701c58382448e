package winnow.query.read;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.BytesColumn;
import winnow.base.row.LittleEndian;

/**
 * Bounds the sums of very many groups from above, in fixed memory. Each group has two counters, and
 * each row adds the positive part of its value to both, rounding up. No sum exceeds either counter.
 *
 * <p>With no {@code wanted}, a fragment's plan yields keys and then a value, and the fragment makes
 * the counters. Otherwise its aggregate takes only groups both of whose counters are wanted.
 *
 * @param bits the logarithm of the number of counters
 * @param negated whether the values' negatives are summed
 * @param nullsFirst whether a NULL value leaves its group with no bound
 * @param wanted a bit for each counter
 */
public record Sketch(int bits, boolean negated, boolean nullsFirst, long @Nullable [] wanted) {
  /** A counter travels as the top half of its float. */
  private static final int LEVELS = 1 << 15;

  private static final int MAX_GAP = 0xFFFF;

  /** Both of a group's counters lie in one run of this many, so they cost one cache miss. */
  private static final int LINE = 16;

  public int size() {
    return 1 << bits;
  }

  /** The sketch that wants the counters above a bound. */
  public Sketch above(float[] counters, double bound) {
    long[] marks = new long[size() / Long.SIZE];
    // Floats that are not negative are ordered as their bits are. Rounding down only wants more.
    int limit =
        Float.floatToRawIntBits(
            (float) bound > bound ? Math.nextDown((float) bound) : (float) bound);
    for (int word = 0; word < marks.length; word++) {
      long above = 0;
      for (int i = 0; i < Long.SIZE; i++) {
        above |=
            (long) ((limit - Float.floatToRawIntBits(counters[word * Long.SIZE + i])) >>> 31) << i;
      }
      marks[word] = above;
    }
    return new Sketch(bits, negated, nullsFirst, marks);
  }

  /** How many counters are how high, to within 1%. */
  public static final class Levels {
    private final int[] counts = new int[LEVELS];

    public Levels(float[] counters) {
      for (float counter : counters) {
        counts[levelOf(counter)]++;
      }
    }

    /** A low bound that at most this many counters exceed. */
    public float boundLeaving(int most) {
      int level = levelOf(Float.POSITIVE_INFINITY);
      for (int above = counts[level]; level > 0 && above <= most; above += counts[level]) {
        level--;
      }
      return valueOf(level);
    }

    public int countAbove(double bound) {
      return Arrays.stream(counts, levelOf((float) Math.max(0, bound)) + 1, LEVELS).sum();
    }
  }

  /** Adds up what a fragment made of several subsets, each as it comes. */
  public float[] sum(Batches made) {
    float[] counters = new float[size()];
    for (Batch batch = made.next(); batch != null; batch = made.next()) {
      BytesColumn levels = (BytesColumn) batch.column(0);
      byte[] data = levels.data();
      int at = levels.offsets()[0];
      int ints = levels.length(0) / Integer.BYTES;
      if (ints == counters.length / 2) {
        for (int i = 0; i < ints; i++) {
          int two = LittleEndian.getInt(data, at + Integer.BYTES * i);
          counters[i] = roundUp(counters[i] + valueOf(two & 0xFFFF));
          counters[ints + i] = roundUp(counters[ints + i] + valueOf(two >>> Short.SIZE));
        }
      } else {
        for (int i = 0, counter = 0; i < ints; i++) {
          int two = LittleEndian.getInt(data, at + Integer.BYTES * i);
          counter += two >>> Short.SIZE;
          counters[counter] = roundUp(counters[counter] + valueOf(two & 0xFFFF));
        }
      }
    }
    return counters;
  }

  /**
   * All the levels or, if that is much shorter, those in use, each with its distance from the one
   * before. A holder of few rows so sends little.
   */
  static Batch toBatch(float[] counters) {
    int used = 0;
    for (float counter : counters) {
      used += -Float.floatToRawIntBits(counter) >>> 31;
    }
    int half = counters.length / 2;
    boolean sparse = used < half / 2;
    byte[] data = new byte[Integer.BYTES * (sparse ? used + counters.length / MAX_GAP : half)];
    int size = sparse ? 0 : data.length;
    for (int i = 0, last = 0; sparse && i < counters.length; i++) {
      if (counters[i] != 0 || i - last == MAX_GAP) {
        LittleEndian.putInt(data, size, levelOf(counters[i]) | ((i - last) << Short.SIZE));
        size += Integer.BYTES;
        last = i;
      }
    }
    for (int i = 0; !sparse && i < half; i++) {
      int two = levelOf(counters[i]) | (levelOf(counters[half + i]) << Short.SIZE);
      LittleEndian.putInt(data, Integer.BYTES * i, two);
    }
    return Batch.of(new BytesColumn(data, new int[] {0, size}, null, 1));
  }

  /** Adds an amount that is not negative to a group's counters. */
  void add(float[] counters, long hash, float amount) {
    int first = first(hash);
    int second = second(hash);
    counters[first] = roundUp(counters[first] + amount);
    counters[second] = roundUp(counters[second] + amount);
  }

  /**
   * Adds the magnitudes of the values at {@code rows[0..count)}, whose hashes are in that order.
   */
  void add(float[] counters, long[] hashes, long[] values, int[] rows, int count) {
    for (int i = 0; i < count; i++) {
      add(counters, hashes[i], Math.abs((float) values[rows[i]]));
    }
  }

  /** Lists the rows whose groups are wanted, and counts them. */
  int select(long[] hashes, int rows, int[] selected) {
    long[] marks = Objects.requireNonNull(wanted);
    int count = 0;
    for (int row = 0; row < rows; row++) {
      int first = first(hashes[row]);
      long word = marks[first / Long.SIZE];
      selected[count] = row;
      count += (int) ((word >>> first) & (word >>> second(hashes[row])) & 1);
    }
    return count;
  }

  /** More than makes up for rounding a number to a float, and then a sum. */
  private static float roundUp(float value) {
    return value * (1 + 0x1p-22f);
  }

  private int first(long hash) {
    return (int) (hash >>> (Long.SIZE - bits));
  }

  private int second(long hash) {
    return first(hash) ^ (1 + ((((int) hash & 0xFFFF) * (LINE - 1)) >>> Short.SIZE));
  }

  private static int levelOf(float counter) {
    return (Float.floatToRawIntBits(counter) + 0xFFFF) >>> Short.SIZE;
  }

  private static float valueOf(int level) {
    return Float.intBitsToFloat(level << Short.SIZE);
  }
}
