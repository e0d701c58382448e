package winnow.base.row;

import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** Computed values that fit no primitive form: BigDecimal or {@link Interval}; null is NULL. */
public record ObjectColumn(@Nullable Object[] values, int size) implements Column {
  private static final int BYTES_PER_VALUE = 64;

  @Override
  public boolean isNull(int row) {
    return values[row] == null;
  }

  @Override
  public ObjectColumn gather(int[] rows, int count) {
    @Nullable Object[] picked = new Object[count];
    for (int i = 0; i < count; i++) {
      picked[i] = values[rows[i]];
    }
    return new ObjectColumn(picked, count);
  }

  @Override
  public long sizeBytes() {
    long bytes = (long) BYTES_PER_VALUE * size;
    for (int row = 0; row < size; row++) {
      bytes += values[row] instanceof BigDecimal number ? number.precision() / 2 : 0;
    }
    return bytes;
  }
}
