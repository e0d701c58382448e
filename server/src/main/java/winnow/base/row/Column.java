package winnow.base.row;

import org.jspecify.annotations.Nullable;

/**
 * The values of one column of a batch. Its arrays may be longer than {@link #size}, and are never
 * changed once it is handed on. {@link Kind} says how each type is held.
 */
public sealed interface Column permits LongColumn, BytesColumn, DictColumn, ObjectColumn {
  int size();

  boolean isNull(int row);

  /** The values at {@code rows[0..count)}, in that order. */
  Column gather(int[] rows, int count);

  /** About how much heap the values take. */
  long sizeBytes();

  /** A column of NULLs in the type's form. */
  static Column allNull(Type type, int size) {
    ColumnBuilder builder = new ColumnBuilder(type.form(), size);
    for (int row = 0; row < size; row++) {
      builder.addNull();
    }
    return builder.build();
  }

  static boolean @Nullable [] gatherNulls(boolean @Nullable [] nulls, int[] rows, int count) {
    if (nulls == null) {
      return null;
    }
    boolean[] picked = new boolean[count];
    for (int i = 0; i < count; i++) {
      picked[i] = nulls[rows[i]];
    }
    return picked;
  }
}
