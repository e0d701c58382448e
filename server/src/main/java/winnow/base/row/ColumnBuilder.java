package winnow.base.row;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Collects the values of one column. Only the add methods of its form may be called. */
public final class ColumnBuilder {
  private static final long[] NO_LONGS = {};
  private static final int[] NO_INTS = {};
  private static final Object[] NO_OBJECTS = {};

  private final Type.Form form;
  private long[] longs = NO_LONGS;
  private int[] offsets = NO_INTS;
  private byte[] data;
  private @Nullable Object[] objects = NO_OBJECTS;
  private boolean @Nullable [] nulls;
  private int capacity;
  private int size;

  public ColumnBuilder(Type.Form form, int expectedRows) {
    this.form = form;
    this.data = new byte[form == Type.Form.BYTES ? 8 * expectedRows : 0];
    resize(Math.max(1, expectedRows));
  }

  public int size() {
    return size;
  }

  public void addLong(long value) {
    makeRoom();
    longs[size++] = value;
  }

  public void addBytes(byte[] source, int from, int length) {
    makeRoom();
    int start = offsets[size];
    int end = Math.addExact(start, length);
    if (end > data.length) {
      Effort.allocating(end);
      data = Arrays.copyOf(data, Math.max(end, data.length * 2));
    }
    System.arraycopy(source, from, data, start, length);
    offsets[++size] = end;
  }

  public void addString(String value) {
    byte[] bytes = value.getBytes(UTF_8);
    addBytes(bytes, 0, bytes.length);
  }

  public void addObject(Object value) {
    makeRoom();
    objects[size++] = value;
  }

  public void addNull() {
    makeRoom();
    if (nulls == null) {
      nulls = new boolean[capacity];
    }
    nulls[size] = true;
    if (form == Type.Form.BYTES) {
      offsets[size + 1] = offsets[size];
    }
    size++;
  }

  /** Adds one value of a column of the same form. */
  public void add(Column source, int row) {
    if (source.isNull(row)) {
      addNull();
      return;
    }
    switch (source) {
      case LongColumn column -> addLong(column.values()[row]);
      case BytesColumn column -> addBytes(column.data(), column.offsets()[row], column.length(row));
      case DictColumn column -> add(column.dictionary(), column.codes()[row]);
      case ObjectColumn column -> addObject(column.values()[row]);
    }
  }

  /** Adds rows {@code [from, to)} of a column of the same form. */
  public void addAll(Column source, int from, int to) {
    for (int row = from; row < to; row++) {
      add(source, row);
    }
  }

  /** The column so far. It shares the builder's arrays; later additions do not change it. */
  public Column build() {
    return switch (form) {
      case LONG -> new LongColumn(longs, nulls, size);
      case BYTES -> new BytesColumn(data, offsets, nulls, size);
      case OBJECT -> new ObjectColumn(objects, size);
    };
  }

  private void makeRoom() {
    if (size == capacity) {
      resize(capacity * 2);
    }
  }

  private void resize(int rows) {
    capacity = rows;
    switch (form) {
      case LONG -> longs = Arrays.copyOf(longs, rows);
      case BYTES -> offsets = Arrays.copyOf(offsets, rows + 1);
      case OBJECT -> objects = Arrays.copyOf(objects, rows);
    }
    if (nulls != null) {
      nulls = Arrays.copyOf(nulls, rows);
    }
  }
}
