package winnow.door.copy;

import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import winnow.base.row.Column;
import winnow.base.row.ColumnBuilder;
import winnow.base.row.Field;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.base.value.ValueReader;

/** The values of a table's columns in a row that gives them none. A NULL is a given value. */
public final class Defaults {
  static final Defaults NONE = new Defaults(Map.of());

  /** Each has one row. */
  private final Map<Integer, Column> byPosition;

  private Defaults(Map<Integer, Column> byPosition) {
    this.byPosition = byPosition;
  }

  static Defaults of(Table table) {
    Map<Integer, Column> values = new HashMap<>();
    for (int at = 0; at < table.fields().size(); at++) {
      Field field = table.fields().get(at);
      if (field.defaultValue() != null) {
        values.put(at, ValueReader.parse(field.type(), ZoneOffset.UTC, field.defaultValue()));
      }
    }
    return values.isEmpty() ? NONE : new Defaults(values);
  }

  /** Of the columns that have one. */
  public Set<Integer> positions() {
    return byPosition.keySet();
  }

  /** About the most that they add to a row. */
  long bytes() {
    return this == NONE ? 0 : byPosition.values().stream().mapToLong(Column::sizeBytes).sum();
  }

  /** Adds nothing for a column that has none. */
  public void addTo(ColumnBuilder column, int position) {
    Column value = byPosition.get(position);
    if (value != null) {
      column.add(value, 0);
    }
  }

  /** The column at a position, for so many rows. */
  Column column(int position, Type type, int rows) {
    Column value = byPosition.get(position);
    return value == null ? Column.allNull(type, rows) : value.gather(new int[rows], rows);
  }
}
