package winnow.segment;

import java.util.Arrays;
import java.util.List;
import winnow.row.BytesColumn;
import winnow.row.Column;
import winnow.row.DictColumn;
import winnow.row.LongColumn;

/** A test of one stored column that summaries can help with. NULL passes none. */
public sealed interface Condition {
  int column();

  /** Lists the rows that pass in {@code places}, and returns their count. */
  int test(Column values, int[] places);

  /** A condition on longs. */
  sealed interface OnLongs extends Condition {
    boolean passes(long value);

    boolean passesAny(long min, long max);

    boolean passesAll(long min, long max);

    @Override
    default int test(Column values, int[] places) {
      LongColumn longs = (LongColumn) values;
      int count = 0;
      for (int row = 0; row < longs.size(); row++) {
        places[count] = row;
        count += passes(longs.values()[row]) ? 1 : 0;
      }
      return withoutNulls(longs, places, count);
    }
  }

  /** From {@code low} to {@code high}, both included. None passes if low is the greater. */
  record Between(int column, long low, long high) implements OnLongs {
    @Override
    public boolean passes(long value) {
      return low <= high && Long.compareUnsigned(value - low, high - low) <= 0;
    }

    @Override
    public boolean passesAny(long min, long max) {
      return Math.max(low, min) <= Math.min(high, max);
    }

    @Override
    public boolean passesAll(long min, long max) {
      return low <= min && max <= high;
    }
  }

  /** One of these ascending, distinct longs. */
  record AnyLong(int column, long[] values) implements OnLongs {
    @Override
    public boolean passes(long value) {
      return Arrays.binarySearch(values, value) >= 0;
    }

    @Override
    public boolean passesAny(long min, long max) {
      int found = Arrays.binarySearch(values, min);
      int next = found >= 0 ? found : -found - 1;
      return next < values.length && values[next] <= max;
    }

    @Override
    public boolean passesAll(long min, long max) {
      return min == max && passes(min);
    }
  }

  /** One of these byte strings, which are distinct and in {@code Arrays.compareUnsigned} order. */
  record AnyBytes(int column, List<byte[]> values) implements Condition {
    @Override
    public int test(Column tested, int[] places) {
      BytesColumn bytes = DictColumn.plain(tested);
      int count = 0;
      if (values.size() == 1 && values.getFirst().length > 0) {
        count = findOnly(bytes, values.getFirst(), places);
      } else {
        for (int row = 0; row < bytes.size(); row++) {
          places[count] = row;
          count += holds(bytes.data(), bytes.offsets()[row], bytes.offsets()[row + 1]) ? 1 : 0;
        }
      }
      return withoutNulls(bytes, places, count);
    }

    /** Identifiers tend to differ in their last bytes, so those are compared first. */
    private static int findOnly(BytesColumn bytes, byte[] wanted, int[] places) {
      byte[] data = bytes.data();
      int[] offsets = bytes.offsets();
      int length = wanted.length;
      int back = Math.min(2, length);
      int count = 0;
      for (int row = 0; row < bytes.size(); row++) {
        int end = offsets[row + 1];
        if (end - offsets[row] == length
            && ((data[end - 1] ^ wanted[length - 1]) | (data[end - back] ^ wanted[length - back]))
                == 0
            && Arrays.equals(data, end - length, end, wanted, 0, length)) {
          places[count++] = row;
        }
      }
      return count;
    }

    private boolean holds(byte[] data, int from, int to) {
      for (int low = 0, high = values.size() - 1; low <= high; ) {
        int middle = (low + high) >>> 1;
        byte[] value = values.get(middle);
        int order = Arrays.compareUnsigned(value, 0, value.length, data, from, to);
        if (order == 0) {
          return true;
        } else if (order < 0) {
          low = middle + 1;
        } else {
          high = middle - 1;
        }
      }
      return false;
    }
  }

  private static int withoutNulls(Column values, int[] places, int count) {
    int kept = 0;
    for (int i = 0; i < count; i++) {
      places[kept] = places[i];
      kept += values.isNull(places[i]) ? 0 : 1;
    }
    return kept;
  }
}
