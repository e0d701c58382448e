package winnow.query.exec;

import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;

/** A condition that is ready to test batches. */
public interface RowFilter {
  /**
   * Finds which of {@code rows[0..count)} pass. Other rows raise no error, and columns that the
   * condition does not read are not touched.
   *
   * @param rows ascending, or null for the first {@code count} rows
   * @param passed receives them, and has room for {@code count}; it may be {@code rows}
   * @return how many passed
   */
  int select(Batch batch, int @Nullable [] rows, int count, int[] passed);
}
