package winnow.base.row;

import java.util.List;

/**
 * A table's schema. Fields are only ever appended, so rows stored with fewer fields read as NULL in
 * the rest.
 *
 * @param id never reused, also after DROP TABLE
 * @param key positions in {@code fields} of the key's columns
 */
public record Table(long id, String name, List<Field> fields, List<Integer> key) {
  public Table {
    fields = List.copyOf(fields);
    key = List.copyOf(key);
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
