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

  /** Or as a byte, in steps of 3 to 6%. */
  private static final int STEP_LEVELS = 8;

  private static final int UNBOUNDED_STEP = 0xFF;

  /** A counter is sent as unbounded if it is 64 times the highest thousandth. */
  private static final int GIANT_SHARE = 1024;

  private static final int GIANT_LEVELS = 6 << 7;

  private static final int SAMPLE_COUNTERS = 1 << 15;

  /**
   * A loop over this many counters is called often enough to be compiled during the first query.
   */
  private static final int RUN = 256;

  private static final int MAX_GAP = 0xFFFF;

  /** Both of a group's counters lie in one run of this many, so they cost one cache miss. */
  private static final int LINE = 16;

  public int size() {
    return 1 << bits;
  }

  /** What it takes to make the counters, and send them. */
  public long heapBytes() {
    return wanted == null ? (Float.BYTES + 2L) * size() : 0;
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

  /** The same sketch, for making counters. */
  public Sketch counting() {
    return new Sketch(bits, negated, nullsFirst, null);
  }

  /** The highest of the counters that are not wanted. */
  public float highestUnwanted(float[] counters) {
    long[] marks = Objects.requireNonNull(wanted);
    float highest = 0;
    for (int i = 0; i < counters.length; i++) {
      if (counters[i] > highest && ((marks[i / Long.SIZE] >>> i) & 1) == 0) {
        highest = counters[i];
      }
    }
    return highest;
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
      if (levels.length(0) == Integer.BYTES + counters.length) {
        addAll(levels.data(), levels.offsets()[0], counters);
      } else {
        addListed(levels.data(), levels.offsets()[0], levels.offsets()[1], counters);
      }
    }
    return counters;
  }

  private static void addAll(byte[] data, int at, float[] counters) {
    int floor = LittleEndian.getInt(data, at);
    float[] values = new float[UNBOUNDED_STEP + 1];
    for (int step = 1; step < UNBOUNDED_STEP; step++) {
      values[step] =
          valueOf(Math.min(floor + step * STEP_LEVELS, levelOf(Float.POSITIVE_INFINITY)));
    }
    values[UNBOUNDED_STEP] = Float.POSITIVE_INFINITY;
    for (int from = 0; from < counters.length; from += RUN) {
      addSteps(data, at + Integer.BYTES, values, counters, from);
    }
  }

  private static void addSteps(byte[] data, int at, float[] values, float[] counters, int from) {
    for (int i = from; i < from + RUN; i++) {
      counters[i] = roundUp(counters[i] + values[data[at + i] & 0xFF]);
    }
  }

  private static void addListed(byte[] data, int from, int to, float[] counters) {
    for (int at = from, counter = 0; at < to; at += Integer.BYTES) {
      int two = LittleEndian.getInt(data, at);
      counter += two >>> Short.SIZE;
      float value = valueOf(two & 0xFFFF);
      // A kept counter passes through here again and again, and must not creep up.
      counters[counter] = counters[counter] == 0 ? value : roundUp(counters[counter] + value);
    }
  }

  /**
   * All the counters or, if that is shorter, those in use. A holder of few rows so sends little.
   */
  public static Batch toBatch(float[] counters) {
    int used = 0;
    for (int from = 0; from < counters.length && used < counters.length / 5; from += RUN) {
      used += countUsed(counters, from);
    }
    byte[] data = used < counters.length / 5 ? listed(counters, used) : all(counters);
    return Batch.of(new BytesColumn(data, new int[] {0, data.length}, null, 1));
  }

  private static int countUsed(float[] counters, int from) {
    int used = 0;
    for (int i = from; i < from + RUN; i++) {
      used += -Float.floatToRawIntBits(counters[i]) >>> 31;
    }
    return used;
  }

  /** Each level with its distance from the one before. */
  private static byte[] listed(float[] counters, int used) {
    byte[] data = new byte[Integer.BYTES * (used + counters.length / MAX_GAP)];
    int size = 0;
    for (int i = 0, last = 0; i < counters.length; i++) {
      if (counters[i] != 0 || i - last == MAX_GAP) {
        LittleEndian.putInt(data, size, levelOf(counters[i]) | ((i - last) << Short.SIZE));
        size += Integer.BYTES;
        last = i;
      }
    }
    return Arrays.copyOf(data, size);
  }

  /**
   * A level, and each counter as a byte of steps above it. The steps span sixteen doublings, and
   * end not far above nearly all counters, so that a few giants do not lift the others.
   */
  private static byte[] all(float[] counters) {
    // The counters are in the order of their hashes, so the first are a fair sample.
    float[] sample = Arrays.copyOf(counters, Math.min(counters.length, SAMPLE_COUNTERS));
    Levels levels = new Levels(sample);
    int unbounded = levels.counts[levelOf(Float.POSITIVE_INFINITY)];
    int top =
        Math.min(
            highestBoundedLevel(counters),
            levelOf(levels.boundLeaving(unbounded + sample.length / GIANT_SHARE)) + GIANT_LEVELS);
    int floor = Math.max(0, top - (UNBOUNDED_STEP - 1) * STEP_LEVELS);
    byte[] data = new byte[Integer.BYTES + counters.length];
    LittleEndian.putInt(data, 0, floor);
    for (int from = 0; from < counters.length; from += RUN) {
      putSteps(counters, from, floor, data);
    }
    return data;
  }

  private static int highestBoundedLevel(float[] counters) {
    int highest = 0;
    for (int from = 0; from < counters.length; from += RUN) {
      highest = highestBoundedLevel(counters, from, highest);
    }
    return highest;
  }

  private static int highestBoundedLevel(float[] counters, int from, int least) {
    int highest = least;
    for (int i = from; i < from + RUN; i++) {
      int level = levelOf(counters[i]);
      if (level > highest && level < levelOf(Float.POSITIVE_INFINITY)) {
        highest = level;
      }
    }
    return highest;
  }

  private static void putSteps(float[] counters, int from, int floor, byte[] data) {
    for (int i = from; i < from + RUN; i++) {
      int level = levelOf(counters[i]);
      int steps =
          Math.min(UNBOUNDED_STEP, (Math.max(level - floor, 1) + STEP_LEVELS - 1) / STEP_LEVELS);
      data[Integer.BYTES + i] = (byte) (steps & (-level >> 31));
    }
  }

  /** Adds an amount that is not negative to a group's counters. */
  void add(float[] counters, long hash, float amount) {
    int first = first(hash);
    int second = first ^ distance(hash);
    counters[first] = roundUp(counters[first] + amount);
    counters[second] = roundUp(counters[second] + amount);
  }

  /**
   * Adds the magnitudes of the values at {@code rows[0..count)}.
   *
   * @return nothing of use, but it keeps the loads that warm the cache from being optimised away
   */
  int add(float[] counters, long[] hashes, long[] values, int[] rows, int count) {
    int touched = 0;
    for (int from = 0; from < count; from += RUN) {
      touched += warm(counters, hashes, rows, from, Math.min(count, from + RUN));
      add(counters, hashes, values, rows, from, Math.min(count, from + RUN));
    }
    return touched;
  }

  /** With no stores between them, these loads overlap their cache misses. */
  private int warm(float[] counters, long[] hashes, int[] rows, int from, int to) {
    int touched = 0;
    for (int i = from; i < to; i++) {
      touched += Float.floatToRawIntBits(counters[first(hashes[rows[i]])]);
    }
    return touched;
  }

  private void add(float[] counters, long[] hashes, long[] values, int[] rows, int from, int to) {
    for (int i = from; i < to; i++) {
      add(counters, hashes[rows[i]], Math.abs((float) values[rows[i]]));
    }
  }

  /** Sets each row's flag to 1 if its group is wanted, and else to 0. */
  void markWanted(long[] hashes, int rows, int[] flags) {
    long[] marks = Objects.requireNonNull(wanted);
    for (int row = 0; row < rows; row++) {
      int first = first(hashes[row]);
      long word = marks[first >>> 6];
      flags[row] = (int) ((word >>> first) & (word >>> (first ^ distance(hashes[row]))) & 1);
    }
  }

  /** More than makes up for rounding a number to a float, and then a sum. */
  private static float roundUp(float value) {
    return value * (1 + 0x1p-22f);
  }

  private int first(long hash) {
    return (int) (hash >>> (Long.SIZE - bits));
  }

  /** The bits in which a group's second counter differs from its first. */
  private static int distance(long hash) {
    return 1 + ((((int) hash & 0xFFFF) * (LINE - 1)) >>> Short.SIZE);
  }

  private static int levelOf(float counter) {
    return (Float.floatToRawIntBits(counter) + 0xFFFF) >>> Short.SIZE;
  }

  private static float valueOf(int level) {
    return Float.intBitsToFloat(level << Short.SIZE);
  }
}
