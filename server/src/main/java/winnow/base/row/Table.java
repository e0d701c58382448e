package winnow.base.row;

import com.google.common.collect.ImmutableSortedMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A table's schema. Fields are only ever appended, so rows stored with fewer fields read as NULL in
 * the rest.
 *
 * @param id never reused, also after DROP TABLE
 * @param key positions in {@code fields} of the key's columns
 * @param options by {@link TableOption#sqlName}
 */
public record Table(
    long id, String name, List<Field> fields, List<Integer> key, Map<String, String> options) {
  public Table {
    fields = List.copyOf(fields);
    key = List.copyOf(key);
    options = ImmutableSortedMap.copyOf(options);
  }

  /** One without options. */
  public Table(long id, String name, List<Field> fields, List<Integer> key) {
    this(id, name, fields, key, Map.of());
  }

  public Table withName(String changed) {
    return new Table(id, changed, fields, key, options);
  }

  public Table withFields(List<Field> changed) {
    return new Table(id, name, changed, key, options);
  }

  public Table withOptions(Map<String, String> set, List<String> reset) {
    Map<String, String> changed = new HashMap<>(options);
    reset.forEach(changed::remove);
    changed.putAll(set);
    return new Table(id, name, fields, key, changed);
  }

  public @Nullable String option(TableOption option) {
    return options.get(option.sqlName());
  }

  /** The position of the column that an option names, or -1. */
  public int column(TableOption option) {
    String position = option(option);
    return position == null ? -1 : Integer.parseInt(position);
  }

  /** Whether the key's last column is a version, so that a row can supersede another. */
  public boolean isVersioned() {
    return option(TableOption.VERSION_COLUMN) != null;
  }

  /** The options as a user gives them, with columns by name. */
  public Map<String, String> shownOptions() {
    Map<String, String> shown = new TreeMap<>(options);
    shown.replaceAll(
        (option, value) ->
            Objects.requireNonNull(TableOption.named(option)).namesColumn()
                ? fields.get(Integer.parseInt(value)).name()
                : value);
    return shown;
  }

  /** The position of the named field, or -1. */
  public int indexOf(String fieldName) {
    for (int i = 0; i < fields.size(); i++) {
      if (fields.get(i).name().equals(fieldName)) {
        return i;
      }
    }
    return -1;
  }

  public List<Type> types() {
    return fields.stream().map(Field::type).toList();
  }

  public int[] keyColumns() {
    return key.stream().mapToInt(Integer::intValue).toArray();
  }

  /**
   * Insists that a batch has every column, in its stored form. A misshapen one would be stored and
   * numbered, and then stop the watermark for good.
   */
  public void requireStored(Batch rows) {
    boolean fits = rows.columns().size() == fields.size();
    for (int i = 0; fits && i < fields.size(); i++) {
      Column column = rows.column(i);
      boolean longs = fields.get(i).type().form() == Type.Form.LONG;
      fits =
          column.size() == rows.rows()
              && !(column instanceof ObjectColumn)
              && longs == column instanceof LongColumn;
    }
    if (!fits) {
      throw new IllegalArgumentException("the batch does not fit table " + name);
    }
  }
}
