package winnow.query.exec.aggregate;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import winnow.base.row.BytesColumn;
import winnow.base.row.Column;
import winnow.base.row.ColumnBuilder;
import winnow.base.row.Effort;
import winnow.base.row.LittleEndian;
import winnow.base.row.Type;
import winnow.query.exec.memory.QueryTask;
import winnow.query.exec.vector.Vectors;

/**
 * Joins values in the order in which they come. The inputs are the value and the separator before
 * it. A state is the length of the first separator as a little-endian int, then all that was added.
 */
final class Concatenation implements Accumulator {
  private static final int BYTES_PER_ARRAY = 24;

  private byte[] @Nullable [] states = {};
  private int[] sizes = {};
  private long bytes;

  @Override
  public void grow(int capacity) {
    states = Arrays.copyOf(states, capacity);
    sizes = Arrays.copyOf(sizes, capacity);
  }

  @Override
  public void add(Column[] inputs, int[] rows, int[] groups, int count) {
    BytesColumn values = Vectors.bytes(inputs[0]);
    BytesColumn separators = Vectors.bytes(inputs[1]);
    int[] ofValues = Vectors.entries(inputs[0]);
    int[] ofSeparators = Vectors.entries(inputs[1]);
    for (int i = 0; i < count; i++) {
      int value = ofValues[rows[i]];
      int separator = ofSeparators[rows[i]];
      int lead = inputs[1].isNull(rows[i]) ? 0 : separators.length(separator);
      makeRoom(groups[i], lead, lead + values.length(value));
      append(groups[i], separators.data(), separators.offsets()[separator], lead);
      append(groups[i], values.data(), values.offsets()[value], values.length(value));
    }
  }

  @Override
  public void merge(Column others, int[] rows, int[] groups, int count) {
    BytesColumn values = Vectors.bytes(others);
    int[] entries = Vectors.entries(others);
    for (int i = 0; i < count; i++) {
      int at = values.offsets()[entries[rows[i]]];
      int length = values.length(entries[rows[i]]) - Integer.BYTES;
      makeRoom(groups[i], LittleEndian.getInt(values.data(), at), length);
      append(groups[i], values.data(), at + Integer.BYTES, length);
    }
  }

  private void makeRoom(int group, int lead, int more) {
    byte[] state = states[group];
    if (state == null) {
      QueryTask.footprint().add(more);
      Effort.copying(more);
      state = new byte[Integer.BYTES + more];
      LittleEndian.putInt(state, 0, lead);
      sizes[group] = Integer.BYTES;
      bytes += BYTES_PER_ARRAY + state.length;
    } else if (more > state.length - sizes[group]) {
      QueryTask.footprint().add(Math.max(more, sizes[group] / 2));
      bytes -= state.length;
      int room = Math.addExact(sizes[group], Math.max(more, sizes[group] / 2));
      Effort.copying(room);
      state = Arrays.copyOf(state, room);
      bytes += state.length;
    }
    states[group] = state;
  }

  private void append(int group, byte[] source, int from, int length) {
    System.arraycopy(source, from, requireNonNull(states[group]), sizes[group], length);
    sizes[group] += length;
  }

  @Override
  public Column state(int from, int to) {
    return column(from, to, _ -> 0);
  }

  @Override
  public Column result(int from, int to) {
    return column(from, to, state -> Integer.BYTES + LittleEndian.getInt(state, 0));
  }

  private Column column(int from, int to, ToIntFunction<byte[]> start) {
    ColumnBuilder out = new ColumnBuilder(Type.Form.BYTES, to - from);
    for (int group = from; group < to; group++) {
      byte[] state = states[group];
      if (state == null) {
        out.addNull();
      } else {
        int skipped = start.applyAsInt(state);
        out.addBytes(state, skipped, sizes[group] - skipped);
      }
    }
    return out.build();
  }

  /** Counts the text twice, for the copy that is handed on. */
  @Override
  public long sizeBytes() {
    return 8L * sizes.length + 2 * bytes;
  }
}
