package winnow.query.engine;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.BytesColumn;
import winnow.base.row.Column;
import winnow.base.row.ColumnBuilder;
import winnow.base.row.KeyEncoding;
import winnow.base.row.LongColumn;
import winnow.base.row.Type;
import winnow.query.plan.Plan;
import winnow.query.read.Pushdown;
import winnow.rows.segment.Condition;

/** Recognises scans that the key index can answer. */
final class KeySearch {
  private static final int MAX_KEYS = 1 << 16;

  private KeySearch() {}

  /** The encoded keys that a scan of winners is limited to, or null if it is not. */
  static @Nullable BytesColumn keysOf(Plan.Scan scan) {
    return keysOf(scan, Pushdown.of(scan));
  }

  static @Nullable BytesColumn keysOf(Plan.Scan scan, Pushdown pushdown) {
    if (scan.mode() != Plan.Mode.WINNERS) {
      return null;
    }
    List<Condition> conditions = pushdown.conditions();
    List<Column> choices = new ArrayList<>();
    long keys = 1;
    for (int column : scan.table().key()) {
      Column fewest = null;
      for (Condition condition : conditions) {
        Column values = condition.column() == column ? valuesOf(condition) : null;
        if (values != null && (fewest == null || values.size() < fewest.size())) {
          fewest = values;
        }
      }
      if (fewest == null || keys * fewest.size() > MAX_KEYS) {
        return null;
      }
      keys *= fewest.size();
      choices.add(fewest);
    }
    return KeyEncoding.encode(combinations(choices, (int) keys));
  }

  private static @Nullable Column valuesOf(Condition condition) {
    return switch (condition) {
      case Condition.Between(_, long low, long high) -> low == high ? LongColumn.of(low) : null;
      case Condition.AnyLong(_, long[] values) -> LongColumn.of(values);
      case Condition.AnyBytes(_, List<byte[]> values) -> {
        ColumnBuilder builder = new ColumnBuilder(Type.Form.BYTES, values.size());
        values.forEach(value -> builder.addBytes(value, 0, value.length));
        yield builder.build();
      }
    };
  }

  private static Batch combinations(List<Column> choices, int count) {
    List<Column> columns = new ArrayList<>();
    int[] picked = new int[count];
    int stride = 1;
    for (Column values : choices) {
      for (int key = 0; key < count; key++) {
        picked[key] = key / stride % values.size();
      }
      columns.add(values.gather(picked, count));
      stride *= values.size();
    }
    return new Batch(count, columns);
  }
}
