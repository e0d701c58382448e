package winnow.query.rewrite;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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
public final class KeySearch {
  private static final int MAX_KEYS = 1 << 16;
  private static final long MAX_BYTES = 8 << 20;

  private KeySearch() {}

  /**
   * The encoded keys that a scan of winners is limited to, or null if it is not. Those of the
   * latest rows have any version.
   */
  public static @Nullable BytesColumn keysOf(Plan.Scan scan) {
    return keysOf(scan, Pushdown.of(scan));
  }

  public static @Nullable BytesColumn keysOf(Plan.Scan scan, Pushdown pushdown) {
    return keysOf(scan, pushdown, Map.of());
  }

  /** {@code together} has rows of values for some columns of the key, by their positions. */
  public static @Nullable BytesColumn keysOf(
      Plan.Scan scan, Pushdown pushdown, Map<Integer, Column> together) {
    boolean latest = scan.mode() == Plan.Mode.LATEST;
    if ((scan.mode() != Plan.Mode.WINNERS && !latest)
        || scan.columns().contains(Plan.Scan.REPLACED_VERSION)) {
      return null;
    }
    List<Column> choices = new ArrayList<>();
    int[] strides = new int[scan.table().key().size()];
    long keys = together.values().stream().mapToInt(Column::size).findAny().orElse(1);
    for (int column : scan.key()) {
      boolean given = together.containsKey(column);
      Column values = given ? together.get(column) : fewestValues(pushdown, column);
      strides[choices.size()] = given ? 1 : (int) keys;
      keys *= given || values == null ? 1 : values.size();
      if (values == null || keys > MAX_KEYS) {
        return null;
      }
      choices.add(values);
    }
    double keyBytes = choices.stream().mapToDouble(KeySearch::meanBytes).sum();
    if (keys > 1 && keyBytes * (double) keys > MAX_BYTES) {
      return null;
    }
    if (latest) {
      strides[choices.size()] = 1;
      choices.add(LongColumn.of(0));
    }
    return KeyEncoding.encode(combinations(choices, strides, (int) keys));
  }

  private static double meanBytes(Column values) {
    return (double) values.sizeBytes() / Math.max(1, values.size());
  }

  public static @Nullable Column fewestValues(Pushdown pushdown, int column) {
    Column fewest = null;
    for (Condition condition : pushdown.conditions()) {
      Column values = condition.column() == column ? valuesOf(condition) : null;
      if (values != null && (fewest == null || values.size() < fewest.size())) {
        fewest = values;
      }
    }
    return fewest;
  }

  private static @Nullable Column valuesOf(Condition condition) {
    return switch (condition) {
      case Condition.Between(_, long low, long high) -> low == high ? LongColumn.of(low) : null;
      case Condition.AnyLong(_, long[] values) -> LongColumn.of(values);
      case Condition.AnyBit _ -> null;
      case Condition.AnyBytes(_, List<byte[]> values) -> {
        ColumnBuilder builder = new ColumnBuilder(Type.Form.BYTES, values.size());
        values.forEach(value -> builder.addBytes(value, 0, value.length));
        yield builder.build();
      }
    };
  }

  private static Batch combinations(List<Column> choices, int[] strides, int count) {
    List<Column> columns = new ArrayList<>();
    int[] picked = new int[count];
    for (Column values : choices) {
      int stride = strides[columns.size()];
      for (int key = 0; key < count; key++) {
        picked[key] = key / stride % values.size();
      }
      columns.add(values.gather(picked, count));
    }
    return new Batch(count, columns);
  }
}
