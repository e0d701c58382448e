package winnow.query.exec.aggregate;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Column;
import winnow.base.row.DecimalWords;
import winnow.base.row.Effort;
import winnow.base.row.LongColumn;
import winnow.base.row.ObjectColumn;
import winnow.base.row.Type;
import winnow.query.exec.function.Arithmetic;
import winnow.query.exec.memory.QueryTask;
import winnow.query.exec.vector.Decimals;
import winnow.query.exec.vector.Vectors;

/**
 * Sums integers and numerics exactly. A group's sum is a long at the input's scale, plus a
 * BigDecimal that takes whatever would overflow it.
 */
final class ExactSum implements Accumulator {
  private static final int BYTES_PER_EXCESS = 80;

  /** Sums of up to this size take so little that the operator may count them after each batch. */
  private static final int ORDINARY_BYTES = 256;

  private final int scale;
  private long[] sums = {};
  private boolean[] seen = {};
  private @Nullable BigDecimal[] excess = {};
  private long excessBytes;

  /** No sum is farther from 0 than this. */
  private double reach;

  ExactSum(int scale) {
    this.scale = scale;
  }

  @Override
  public void grow(int capacity) {
    sums = Arrays.copyOf(sums, capacity);
    seen = Arrays.copyOf(seen, capacity);
  }

  @Override
  public void add(Column[] inputs, int[] rows, int[] groups, int count) {
    if (Decimals.narrow(inputs[0], scale) instanceof LongColumn longs) {
      long[] values = longs.values();
      reach =
          Vectors.isAscending(rows)
              ? reach + Math.scalb((double) count, Arithmetic.magnitudeBits(values, count))
              : Double.POSITIVE_INFINITY;
      if (reach < 0x1p62) {
        addUnchecked(values, groups, count);
        return;
      }
      for (int i = 0; i < count; i++) {
        add(groups[i], values[rows[i]]);
      }
    } else {
      for (int i = 0; i < count; i++) {
        addExcess(groups[i], Decimals.get(inputs[0], rows[i], scale));
      }
    }
  }

  /**
   * Reads four groups ahead, since a load may wait until the places of earlier stores are known.
   */
  private void addUnchecked(long[] values, int[] groups, int count) {
    long[] totals = sums;
    boolean[] marks = seen;
    int fours = count & ~3;
    for (int i = 0; i < fours; i += 4) {
      int first = groups[i];
      int second = groups[i + 1];
      int third = groups[i + 2];
      int fourth = groups[i + 3];
      totals[first] += values[i];
      totals[second] += values[i + 1];
      totals[third] += values[i + 2];
      totals[fourth] += values[i + 3];
      marks[first] = true;
      marks[second] = true;
      marks[third] = true;
      marks[fourth] = true;
    }
    for (int i = fours; i < count; i++) {
      totals[groups[i]] += values[i];
      marks[groups[i]] = true;
    }
  }

  /** Sums the values' halves apart, which no batch can overflow, so the loops have no branch. */
  @Override
  public void addToFirst(Column[] inputs, int[] rows, int count) {
    DecimalWords words = ObjectColumn.wordsOf(inputs[0]);
    if (count > 0 && words != null) {
      addExcess(0, words.sum(rows, count));
      return;
    }
    if (count == 0 || !(Decimals.narrow(inputs[0], scale) instanceof LongColumn longs)) {
      add(inputs, rows, Vectors.zeros(count), count);
      return;
    }
    long[] values = longs.values();
    long high = 0;
    long low = 0;
    if (count == longs.size()) {
      for (int row = 0; row < count; row++) {
        high += values[row] >> 32;
        low += values[row] & 0xffffffffL;
      }
    } else {
      for (int i = 0; i < count; i++) {
        high += values[rows[i]] >> 32;
        low += values[rows[i]] & 0xffffffffL;
      }
    }
    reach = Double.POSITIVE_INFINITY;
    add(0, low);
    if (high == (int) high) {
      add(0, high << 32);
    } else {
      addExcess(0, new BigDecimal(BigInteger.valueOf(high).shiftLeft(32), scale));
    }
  }

  private void add(int group, long value) {
    long before = sums[group];
    long sum = before + value;
    if (((before ^ sum) & (value ^ sum)) < 0) {
      addExcess(group, BigDecimal.valueOf(before, scale));
      sum = value;
    }
    sums[group] = sum;
    seen[group] = true;
  }

  private void addExcess(int group, BigDecimal value) {
    if (excess.length < sums.length) {
      excess = Arrays.copyOf(excess, sums.length);
    }
    BigDecimal before = excess[group];
    BigDecimal sum = before == null ? value : before.add(value);
    int bytes = bytesOf(sum);
    int moreBytes = bytes - bytesOf(before);
    if (bytes > ORDINARY_BYTES && moreBytes > 0) {
      QueryTask.footprint().add(moreBytes);
    }
    excess[group] = sum;
    excessBytes += moreBytes;
    seen[group] = true;
  }

  private static int bytesOf(@Nullable BigDecimal sum) {
    return sum == null ? 0 : BYTES_PER_EXCESS + sum.unscaledValue().bitLength() / Byte.SIZE;
  }

  private @Nullable BigDecimal excessOf(int group) {
    return group < excess.length ? excess[group] : null;
  }

  @Override
  public void combine(int into, int from) {
    reach = Double.POSITIVE_INFINITY;
    if (seen[from]) {
      add(into, sums[from]);
    }
    BigDecimal more = excessOf(from);
    if (more != null) {
      addExcess(into, more);
    }
  }

  @Override
  public Column state(int from, int to) {
    if (scale != Type.ANY && excessBytes == 0) {
      return new LongColumn(
          Arrays.copyOfRange(sums, from, to), Accumulator.unseen(seen, from, to), to - from);
    }
    @Nullable Object[] values = new Object[to - from];
    long copiedBytes = 0;
    for (int group = from; group < to; group++) {
      BigDecimal small = BigDecimal.valueOf(sums[group], Math.max(0, scale));
      BigDecimal more = excessOf(group);
      int bytes = bytesOf(more);
      if (bytes > ORDINARY_BYTES) {
        copiedBytes += bytes;
        Effort.allocating(copiedBytes);
      }
      values[group - from] = !seen[group] ? null : more == null ? small : more.add(small);
    }
    return Decimals.narrow(new ObjectColumn(values, values.length), scale);
  }

  @Override
  public long sizeBytes() {
    return 9L * sums.length + 4L * excess.length + excessBytes;
  }
}
