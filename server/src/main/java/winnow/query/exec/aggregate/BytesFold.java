package winnow.query.exec.aggregate;

import java.util.Arrays;
import winnow.base.row.BytesColumn;
import winnow.base.row.Column;
import winnow.base.row.ColumnBuilder;
import winnow.base.row.Effort;
import winnow.base.row.Type;
import winnow.query.exec.memory.QueryTask;
import winnow.query.exec.vector.Vectors;

/**
 * The least, the greatest or the first of values that order as their bytes do. All groups' values
 * share one array, since the collector would copy and trace a million small ones again and again.
 */
final class BytesFold implements Accumulator {
  private static final long UNSEEN = -1;
  private static final int CACHED_BYTES = 1 << 20;

  /** 1 keeps the greatest, -1 the least and 0 the first. */
  private final int sign;

  /** Where each group's value starts in the high half, and its length in the low. */
  private long[] spans = {};

  private byte[] data = {};
  private int end;
  private long liveBytes;

  /** Keeps the loads that only warm the cache from being optimised away. */
  long touched;

  BytesFold(int sign) {
    this.sign = sign;
  }

  @Override
  public void grow(int capacity) {
    int before = spans.length;
    spans = Arrays.copyOf(spans, capacity);
    Arrays.fill(spans, before, capacity, UNSEEN);
  }

  @Override
  public void add(Column[] inputs, int[] rows, int[] groups, int count) {
    BytesColumn values = Vectors.bytes(inputs[0]);
    int[] entries = Vectors.entries(inputs[0]);
    if (data.length > CACHED_BYTES) {
      warm(groups, count);
    }
    for (int i = 0; i < count; i++) {
      int entry = entries[rows[i]];
      int from = values.offsets()[entry];
      int to = values.offsets()[entry + 1];
      long span = spans[groups[i]];
      if (span == UNSEEN || (sign != 0 && sign * compare(values.data(), from, to, span) > 0)) {
        hold(groups[i], values.data(), from, to - from);
      }
    }
  }

  /** With no branch, these loads overlap their cache misses, which those of comparing do not. */
  private void warm(int[] groups, int count) {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      long span = spans[groups[i]];
      sum += data[Math.max(0, startOf(span) + (int) span / 2 - 1)];
    }
    touched += sum;
  }

  private int compare(byte[] value, int from, int to, long span) {
    return Arrays.compareUnsigned(value, from, to, data, startOf(span), startOf(span) + (int) span);
  }

  private void hold(int group, byte[] value, int from, int length) {
    int room = (int) spans[group];
    int start = startOf(spans[group]);
    liveBytes += length - Math.max(0, room);
    if (length > room) {
      spans[group] = UNSEEN;
      if (length > data.length - end) {
        compact();
      }
      start = end;
      end += length;
    }
    System.arraycopy(value, from, data, start, length);
    spans[group] = (long) start << Integer.SIZE | length;
  }

  /** Drops the replaced values, and leaves room enough to repay the visit to every group. */
  private void compact() {
    byte[] old = data;
    QueryTask.footprint().add(Math.max(0, liveBytes - old.length) * 3 / 2);
    int room = Math.toIntExact(liveBytes + liveBytes / 2 + 2L * spans.length);
    Effort.copying(room);
    data = new byte[room];
    end = 0;
    for (int group = 0; group < spans.length; group++) {
      if (spans[group] != UNSEEN) {
        int length = (int) spans[group];
        System.arraycopy(old, startOf(spans[group]), data, end, length);
        spans[group] = (long) end << Integer.SIZE | length;
        end += length;
      }
    }
  }

  private static int startOf(long span) {
    return (int) (span >> Integer.SIZE);
  }

  @Override
  public Column state(int from, int to) {
    ColumnBuilder out = new ColumnBuilder(Type.Form.BYTES, to - from);
    for (int group = from; group < to; group++) {
      if (spans[group] == UNSEEN) {
        out.addNull();
      } else {
        out.addBytes(data, startOf(spans[group]), (int) spans[group]);
      }
    }
    return out.build();
  }

  @Override
  public long sizeBytes() {
    return 8L * spans.length + data.length;
  }
}
