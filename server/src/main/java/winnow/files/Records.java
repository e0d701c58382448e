package winnow.files;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.row.Type;

/** The rows of a file, each value as text. */
interface Records extends Closeable {
  /**
   * One row.
   *
   * @param line where it starts, counted from 1; in a Parquet file, the row's number
   * @param cells one for each name; null is NULL
   */
  record Line(long line, @Nullable String[] cells) {}

  /** The columns' names as the file spells them; none if the file goes by position. */
  List<String> names();

  /** The type that the file declares for a column, if it declares types. */
  default @Nullable Type type(int column) {
    return null;
  }

  /** The decimal mark that the format dictates (.), or that its delimiter hints at (,), or 0. */
  char decimalMark();

  @Nullable Line next() throws IOException;

  /** How much of the file has been read, from 0 to 1. */
  double progress();
}
