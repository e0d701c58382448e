package winnow.base.row;

import org.jspecify.annotations.Nullable;

/** Values held as longs. {@code nulls} is null when there are none; a NULL's value is arbitrary. */
public record LongColumn(long[] values, boolean @Nullable [] nulls, int size) implements Column {
  public static LongColumn of(long... values) {
    return new LongColumn(values, null, values.length);
  }

  @Override
  public boolean isNull(int row) {
    return nulls != null && nulls[row];
  }

  @Override
  public LongColumn gather(int[] rows, int count) {
    long[] picked = new long[count];
    for (int i = 0; i < count; i++) {
      picked[i] = values[rows[i]];
    }
    return new LongColumn(picked, Column.gatherNulls(nulls, rows, count), count);
  }

  @Override
  public long sizeBytes() {
    return 8L * size;
  }
}
