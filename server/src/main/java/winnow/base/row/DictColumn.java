package winnow.base.row;

import org.jspecify.annotations.Nullable;

/**
 * Byte values held as positions in a dictionary of distinct, non-NULL values. It may stand wherever
 * a {@link BytesColumn} may. A NULL row's code is still valid. Batches of one scan share the
 * dictionary object, so work per entry can be cached by its identity.
 */
public record DictColumn(int[] codes, BytesColumn dictionary, boolean @Nullable [] nulls, int size)
    implements Column {
  /** The column as plain bytes, whichever of the two forms it has. */
  public static BytesColumn plain(Column column) {
    if (column instanceof DictColumn coded) {
      BytesColumn values = coded.dictionary.gather(coded.codes, coded.size);
      return new BytesColumn(values.data(), values.offsets(), coded.nulls, coded.size);
    }
    return (BytesColumn) column;
  }

  @Override
  public boolean isNull(int row) {
    return nulls != null && nulls[row];
  }

  @Override
  public DictColumn gather(int[] rows, int count) {
    int[] picked = new int[count];
    for (int i = 0; i < count; i++) {
      picked[i] = codes[rows[i]];
    }
    return new DictColumn(picked, dictionary, Column.gatherNulls(nulls, rows, count), count);
  }

  @Override
  public long sizeBytes() {
    return 4L * size;
  }
}
