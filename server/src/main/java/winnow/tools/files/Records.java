package winnow.tools.files;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Type;
import winnow.door.message.FieldNode;
import winnow.door.message.SkippedFields;

/** The rows of a file, each value as text. */
public interface Records extends Closeable {
  /** One row as values, or several that are ready to be sent. */
  sealed interface Rows {}

  /** Rows of one line each, in COPY's text form. */
  record Encoded(long firstLine, int rows, byte[] text) implements Rows {}

  /**
   * One row.
   *
   * @param line where it starts, counted from 1; in a Parquet file, the row's number
   * @param cells one for each name; null is NULL
   * @param given for each cell, the type that the file gives it, if any: a Parquet column's,
   *     numeric for a JSON number, or text for a value in quotes
   */
  record Line(long line, @Nullable String[] cells, @Nullable Type[] given) implements Rows {}

  /**
   * A row before anything is left out.
   *
   * @param kept whether it meets the conditions of {@code --where}
   * @param skipped its values that have no cell
   */
  record WholeRow(Line line, boolean kept, List<SkippedFields.Value> skipped) {}

  /** The columns' names as the file spells them; none if the file goes by position. */
  List<String> names();

  /** Those of the names that the file has not used so far, but may in a later row. */
  default List<String> unusedNames() {
    return List.of();
  }

  /** The type that the file declares for a column, if it declares types. */
  default @Nullable Type type(int column) {
    return null;
  }

  default boolean hintsAtDecimalComma() {
    return false;
  }

  /** Whether it is CSV or the like, the one format that does not say how numbers are written. */
  default boolean isDelimited() {
    return false;
  }

  /** After the last row: throws if the file may have been cut inside its last value. */
  default void requireWholeEnd(char decimalMark) {}

  /** What the mapping wants of the rows, if they go through one. */
  default @Nullable FieldNode root() {
    return null;
  }

  /** Whether it cannot have a trailer, as when it says that Winnow wrote it. */
  default boolean hasOnlyRows() {
    return false;
  }

  /** The names on the way to a cell's value, from the outermost. */
  default List<String> path(int cell) {
    return List.of(names().get(cell));
  }

  /** How many rows so far did not meet the conditions of {@code --where}. */
  default long leftOut() {
    return 0;
  }

  @Nullable Line next() throws IOException;

  /** The next row, even if it is left out. One reading uses either only this, or never. */
  default @Nullable WholeRow nextWhole() throws IOException {
    Line line = next();
    return line == null ? null : new WholeRow(line, true, List.of());
  }

  /** The next row, or several if the format can tell that {@code encoder} would only copy them. */
  default @Nullable Rows next(RowEncoder encoder) throws IOException {
    return next();
  }

  /** How much of the file has been read, from 0 to 1. */
  double progress();
}
