package winnow.exec.aggregate;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import winnow.exec.vector.Vectors;
import winnow.row.BytesColumn;
import winnow.row.Column;
import winnow.row.ColumnBuilder;
import winnow.row.Type;

/** The least, the greatest or the first of values that order as their bytes do. */
final class BytesFold implements Accumulator {
  private static final int BYTES_PER_ARRAY = 24;

  /** 1 keeps the greatest, -1 the least and 0 the first. */
  private final int sign;

  private byte[] @Nullable [] held = {};
  private long bytes;

  BytesFold(int sign) {
    this.sign = sign;
  }

  @Override
  public void grow(int capacity) {
    held = Arrays.copyOf(held, capacity);
  }

  @Override
  public void add(Column[] inputs, int[] rows, int[] groups, int count) {
    BytesColumn values = Vectors.bytes(inputs[0]);
    int[] entries = Vectors.entries(inputs[0]);
    for (int i = 0; i < count; i++) {
      int entry = entries[rows[i]];
      int from = values.offsets()[entry];
      int to = values.offsets()[entry + 1];
      byte[] before = held[groups[i]];
      if (before == null
          || (sign != 0
              && sign * Arrays.compareUnsigned(values.data(), from, to, before, 0, before.length)
                  > 0)) {
        bytes += to - from + (before == null ? BYTES_PER_ARRAY : -before.length);
        held[groups[i]] = Arrays.copyOfRange(values.data(), from, to);
      }
    }
  }

  @Override
  public Column state(int from, int to) {
    ColumnBuilder out = new ColumnBuilder(Type.Form.BYTES, to - from);
    for (int group = from; group < to; group++) {
      byte[] value = held[group];
      if (value == null) {
        out.addNull();
      } else {
        out.addBytes(value, 0, value.length);
      }
    }
    return out.build();
  }

  @Override
  public long sizeBytes() {
    return 4L * held.length + bytes;
  }
}
