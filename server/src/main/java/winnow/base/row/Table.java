package winnow.base.row;

import com.google.common.collect.ImmutableSortedMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table's schema. Fields are only ever appended, so rows stored with fewer fields read as NULL in
 * the rest. A {@linkplain Field#isDropped dropped} one keeps its position.
 *
 * @param id never reused, also after DROP TABLE
 * @param key positions in {@code fields} of the key's columns
 * @param options by {@link TableOption#sqlName}
 */
public record Table(
    long id,
    String name,
    List<Field> fields,
    List<Integer> key,
    Map<String, String> options,
    List<TableIndex> indexes) {
  public Table {
    fields = List.copyOf(fields);
    key = List.copyOf(key);
    options = ImmutableSortedMap.copyOf(options);
    indexes = List.copyOf(indexes);
  }

  /** One without indexes. */
  public Table(
      long id, String name, List<Field> fields, List<Integer> key, Map<String, String> options) {
    this(id, name, fields, key, options, List.of());
  }

  /** One without options. */
  public Table(long id, String name, List<Field> fields, List<Integer> key) {
    this(id, name, fields, key, Map.of());
  }

  public Table withName(String changed) {
    return new Table(id, changed, fields, key, options, indexes);
  }

  public Table withFields(List<Field> changed) {
    return new Table(id, name, changed, key, options, indexes);
  }

  public Table withField(int position, Field changed) {
    List<Field> all = new ArrayList<>(fields);
    all.set(position, changed);
    return withFields(all);
  }

  /**
   * With a type that holds all values of a column. If that has another form, the table also gains a
   * column that is dropped from the start. Rows of different widths never share a block or an
   * extent, so the width of each then tells its form.
   */
  public Table withWider(int position, Type type) {
    Field old = fields.get(position);
    if (type.form() == old.type().form()) {
      return withField(position, old.withType(type, old.longUpTo()));
    }
    return withFields(Stream.concat(fields.stream(), Stream.of(Field.SPACER)).toList())
        .withField(position, old.withType(type, fields.size()));
  }

  /** Whether a column of wide numerics holds longs in rows that are stored with this width. */
  public boolean holdsLongs(int position, int width) {
    return width <= fields.get(position).longUpTo();
  }

  /** The table of rows that are stored with only its first so many columns. */
  public Table asStoredWith(int width) {
    if (width >= fields.size()) {
      return this;
    }
    List<Field> first = new ArrayList<>(fields.subList(0, width));
    first.replaceAll(
        field ->
            width <= field.longUpTo()
                ? field.withType(Type.numeric(Type.MAX_LONG_DIGITS, field.type().scale()), 0)
                : field);
    return withFields(first);
  }

  /** Whether rows that were checked against an earlier state of it can be stored as they are. */
  public boolean takesRowsOf(Table earlier) {
    int width = earlier.fields.size();
    List<Field> own = asStoredWith(width).fields;
    return id == earlier.id
        && own.size() == width
        && IntStream.range(0, width)
            .allMatch(at -> own.get(at).takesValuesOf(earlier.fields.get(at)));
  }

  public boolean hasDroppedColumn() {
    return fields.stream().anyMatch(field -> field.isDropped() && !field.equals(Field.SPACER));
  }

  /** The positions of the columns that are not dropped. */
  public int[] columnsInUse() {
    int[] positions = new int[fields.size()];
    int count = 0;
    for (int at = 0; at < positions.length; at++) {
      positions[count] = at;
      count += fields.get(at).isDropped() ? 0 : 1;
    }
    return count == positions.length ? positions : Arrays.copyOf(positions, count);
  }

  /** As users see it: the dropped columns are gone, and later ones have moved up. */
  public Table visible() {
    int[] kept = columnsInUse();
    if (kept.length == fields.size()) {
      return this;
    }
    UnaryOperator<Integer> moved = at -> at < 0 ? at : Arrays.binarySearch(kept, at);
    Map<String, String> movedOptions = new HashMap<>(options);
    movedOptions.replaceAll(
        (option, value) ->
            namesColumn(option) ? moved.apply(Integer.valueOf(value)).toString() : value);
    return new Table(
        id,
        name,
        Arrays.stream(kept).mapToObj(fields::get).toList(),
        key.stream().map(moved).toList(),
        movedOptions,
        indexes.stream()
            .map(one -> new TableIndex(one.name(), one.columns().stream().map(moved).toList()))
            .toList());
  }

  /** With each dropped column back, under a name that no other has. */
  public Table withAllColumns() {
    Table all = this;
    for (int at = 0; at < fields.size(); at++) {
      if (fields.get(at).isDropped()) {
        int number = at;
        while (all.indexOf("dropped " + number) >= 0) {
          number += fields.size();
        }
        all = all.withField(at, fields.get(at).revived().withName("dropped " + number));
      }
    }
    return all;
  }

  public Table withOptions(Map<String, String> set, List<String> reset) {
    Map<String, String> changed = new HashMap<>(options);
    reset.forEach(changed::remove);
    changed.putAll(set);
    return new Table(id, name, fields, key, changed, indexes);
  }

  public Table withIndexes(List<TableIndex> changed) {
    return new Table(id, name, fields, key, options, changed);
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
            namesColumn(option) ? fields.get(Integer.parseInt(value)).name() : value);
    return shown;
  }

  private static boolean namesColumn(String option) {
    return Objects.requireNonNull(TableOption.named(option)).namesColumn();
  }

  /** The position of the named field, or -1. */
  public int indexOf(String fieldName) {
    for (int i = 0; i < fields.size(); i++) {
      if (fields.get(i).name().equals(fieldName) && !fields.get(i).isDropped()) {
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
