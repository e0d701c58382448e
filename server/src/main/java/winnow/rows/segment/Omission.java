package winnow.rows.segment;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import winnow.base.row.Batch;
import winnow.base.row.BytesColumn;
import winnow.base.row.Column;
import winnow.base.row.DictColumn;
import winnow.base.row.LittleEndian;
import winnow.base.row.LongColumn;

/**
 * The sums of some rows by their values, to be taken out of the groups of {@link Totals} that count
 * them. For one thread at a time.
 */
public final class Omission {
  private static final int FIRST_GROUPS = 8;
  private static final Hasher64 HASHER = Hashing.komihash5_0();

  /** Numbers of a group: its rows, and for each measure its sum and its NULLs. */
  private final int width;

  /** A group plus one, or zero. */
  private int[] slots = new int[2 * FIRST_GROUPS];

  /** Where each group's value lies in {@link #values}. Group 0 is that of NULL. */
  private int[] starts = new int[FIRST_GROUPS + 1];

  private byte[] values = {};
  private long[] numbers;
  private int groups = 1;

  public Omission(int measures) {
    width = 1 + 2 * measures;
    numbers = new long[FIRST_GROUPS * width];
  }

  /** About the heap that a group takes, apart from its value. */
  public static long groupBytes(int measures) {
    return Long.BYTES * (3L + 2L * measures);
  }

  public long heapBytes() {
    return (long) Integer.BYTES * (slots.length + starts.length)
        + values.length
        + (long) Long.BYTES * numbers.length;
  }

  /**
   * Adds rows, or takes back some that were added. Each has a value, and a number or NULL for each
   * measure.
   */
  void change(Column rowValues, Batch measures, IntPredicate isAdded) {
    Column plain = plain(rowValues);
    BytesColumn bytes = asBytes(plain);
    for (int row = 0; row < plain.size(); row++) {
      int at = width * (plain.isNull(row) ? 0 : enter(bytes, row));
      int sign = isAdded.test(row) ? 1 : -1;
      numbers[at] += sign;
      for (int i = 0; i < measures.columns().size(); i++) {
        if (measures.column(i).isNull(row)) {
          numbers[at + 2 + 2 * i] += sign;
        } else {
          numbers[at + 1 + 2 * i] += sign * numbers(measures, i)[row];
        }
      }
    }
  }

  /** The groups that still have rows. It changes the arrays of those given. */
  public List<Batch> takeFrom(List<Batch> batches) {
    List<Batch> rest = new ArrayList<>();
    for (Batch totals : batches) {
      Column keys = plain(totals.column(0));
      BytesColumn bytes = asBytes(keys);
      long[] rows = numbers(totals, 1);
      int[] kept = new int[totals.rows()];
      int count = 0;
      for (int row = 0; row < totals.rows(); row++) {
        int group = keys.isNull(row) ? 0 : slots[slotOf(bytes.data(), bytes.offsets(), row)] - 1;
        for (int i = 0; group >= 0 && i < width; i++) {
          numbers(totals, 1 + i)[row] -= numbers[group * width + i];
        }
        if (rows[row] < 0) {
          throw Totals.lackRows();
        }
        kept[count] = row;
        count += rows[row] > 0 ? 1 : 0;
      }
      if (count > 0) {
        rest.add(count == totals.rows() ? totals : totals.gather(kept, count));
      }
    }
    return rest;
  }

  /** The group of a value, which is made if need be. */
  private int enter(BytesColumn keys, int row) {
    int slot = slotOf(keys.data(), keys.offsets(), row);
    if (slots[slot] > 0) {
      return slots[slot] - 1;
    }
    int end = starts[groups] + keys.length(row);
    values = end > values.length ? Arrays.copyOf(values, end + end / 4) : values;
    System.arraycopy(keys.data(), keys.offsets()[row], values, starts[groups], keys.length(row));
    starts[++groups] = end;
    slots[slot] = groups;
    if (groups == starts.length - 1) {
      starts = Arrays.copyOf(starts, groups + groups / 4 + 1);
      numbers = Arrays.copyOf(numbers, (starts.length - 1) * width);
    }
    if (3 * groups > 2 * slots.length) {
      slots = new int[2 * slots.length];
      for (int group = 1; group < groups; group++) {
        slots[slotOf(values, starts, group)] = group + 1;
      }
    }
    return groups - 1;
  }

  private int slotOf(byte[] data, int[] offsets, int row) {
    int from = offsets[row];
    int to = offsets[row + 1];
    for (int slot = (int) HASHER.hashBytesToLong(data, from, to - from); ; slot++) {
      int group = slots[slot & (slots.length - 1)] - 1;
      if (group < 0 || Arrays.equals(values, starts[group], starts[group + 1], data, from, to)) {
        return slot & (slots.length - 1);
      }
    }
  }

  private static BytesColumn asBytes(Column plain) {
    if (plain instanceof BytesColumn bytes) {
      return bytes;
    }
    byte[] data = new byte[plain.size() * Long.BYTES];
    int[] offsets = new int[plain.size() + 1];
    for (int row = 0; row < plain.size(); row++) {
      LittleEndian.putLong(data, offsets[row], ((LongColumn) plain).values()[row]);
      offsets[row + 1] = offsets[row] + Long.BYTES;
    }
    return new BytesColumn(data, offsets, null, plain.size());
  }

  private static long[] numbers(Batch batch, int column) {
    return ((LongColumn) batch.column(column)).values();
  }

  private static Column plain(Column column) {
    return column instanceof DictColumn ? DictColumn.plain(column) : column;
  }
}
