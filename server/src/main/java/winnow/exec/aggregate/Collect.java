package winnow.exec.aggregate;

import java.util.Arrays;
import java.util.List;
import winnow.exec.vector.Appender;
import winnow.exec.vector.Sorter;
import winnow.exec.vector.Vectors;
import winnow.plan.SortKey;
import winnow.row.Batch;
import winnow.row.BatchCodec;
import winnow.row.BytesColumn;
import winnow.row.Column;
import winnow.row.ColumnBuilder;
import winnow.row.DictColumn;
import winnow.row.Type;
import winnow.value.ByteSink;

/**
 * Keeps every input row of string_agg, to join them in order. The inputs are the value, the
 * separator, and the sort keys. A state is a group's rows in {@link BatchCodec}'s layout.
 */
final class Collect implements Accumulator {
  private static final int KEYS_FROM = 2;

  private final List<Type> types;
  private final List<SortKey> order;
  private final List<Appender> kept;
  private int[] latest = {};
  private int[] earlier = new int[16];
  private int size;

  Collect(List<Type> types, List<SortKey> order) {
    this.types = types;
    this.order = order;
    this.kept = types.stream().map(type -> new Appender(type, 16)).toList();
  }

  @Override
  public void grow(int capacity) {
    latest = Arrays.copyOf(latest, capacity);
  }

  @Override
  public void add(Column[] inputs, int[] rows, int[] groups, int count) {
    for (int i = 0; i < count; i++) {
      add(inputs, rows[i], groups[i]);
    }
  }

  /** A group's rows are chained backwards, by their numbers plus one. */
  private void add(Column[] inputs, int row, int group) {
    for (int column = 0; column < inputs.length; column++) {
      kept.get(column).add(inputs[column], row);
    }
    if (size == earlier.length) {
      earlier = Arrays.copyOf(earlier, 2 * size);
    }
    earlier[size] = latest[group];
    latest[group] = ++size;
  }

  @Override
  public void merge(Column states, int[] rows, int[] groups, int count) {
    BytesColumn bytes = DictColumn.plain(states);
    for (int i = 0; i < count; i++) {
      Batch batch = BatchCodec.decode(bytes.copy(rows[i]));
      Column[] inputs = batch.columns().toArray(Column[]::new);
      for (int row = 0; row < batch.rows(); row++) {
        add(inputs, row, groups[i]);
      }
    }
  }

  private Batch rowsOf(int group) {
    int count = 0;
    for (int link = latest[group]; link != 0; link = earlier[link - 1]) {
      count++;
    }
    int[] rows = new int[count];
    for (int link = latest[group]; link != 0; link = earlier[link - 1]) {
      rows[--count] = link - 1;
    }
    return new Batch(size, kept.stream().map(Appender::build).toList()).gather(rows, rows.length);
  }

  @Override
  public Column state(int from, int to) {
    ColumnBuilder out = new ColumnBuilder(Type.Form.BYTES, to - from);
    for (int group = from; group < to; group++) {
      byte[] bytes = BatchCodec.encode(rowsOf(group));
      out.addBytes(bytes, 0, bytes.length);
    }
    return out.build();
  }

  @Override
  public Column result(int from, int to) {
    Appender out = new Appender(types.getFirst(), to - from);
    for (int group = from; group < to; group++) {
      Batch rows = rowsOf(group);
      int[] sorted = Sorter.sort(order, Vectors.columns(rows, KEYS_FROM, types.size()));
      Column values = rows.column(0).gather(sorted, sorted.length);
      Column arguments = rows.column(1).gather(sorted, sorted.length);
      if (sorted.length == 0) {
        out.addNull();
      } else {
        out.add(join(DictColumn.plain(values), DictColumn.plain(arguments)), 0);
      }
    }
    return out.build();
  }

  private static Column join(BytesColumn values, BytesColumn separators) {
    ByteSink text = new ByteSink(64);
    for (int row = 0; row < values.size(); row++) {
      if (row > 0 && !separators.isNull(row)) {
        text.put(separators.data(), separators.offsets()[row], separators.length(row));
      }
      text.put(values.data(), values.offsets()[row], values.length(row));
    }
    return new BytesColumn(text.array(), new int[] {0, text.size()}, null, 1);
  }

  /** Counts the rows three times over, for the arrays' slack and the copy that is sorted. */
  @Override
  public long sizeBytes() {
    return 4L * (latest.length + earlier.length)
        + 3 * kept.stream().mapToLong(column -> column.build().sizeBytes()).sum();
  }
}
