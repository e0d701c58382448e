package winnow.door.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.function.UnaryOperator;
import winnow.base.row.Field;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;

/** Knows the header of a second, joined file, by the stream's own and by the table's columns. */
final class HeaderLine {
  private final Table table;

  /** As for the names of the first header. */
  private final UnaryOperator<String> columnFor;

  private final NameFilter columnNames;

  /** How many names the header has. */
  private final int width;

  private final Set<ByteBuffer> names;

  /** Of the row that was scanned last, and is not yet decoded. */
  HeaderLine(Table table, UnaryOperator<String> columnFor, RowScanner row, byte[] bytes) {
    this.columnFor = columnFor;
    this.table = table;
    columnNames = new NameFilter(table.fields().stream().map(Field::name));
    names = valuesOf(row, bytes);
    int last = Math.min(row.values(), RowScanner.MAX_VALUES) - 1;
    width = row.start(last) == row.end(last) ? last : last + 1;
  }

  /** Throws if a row that is not yet decoded could be a header. */
  void refuseRepeat(RowScanner row, byte[] bytes) {
    if (hasSameNames(row, bytes) || namesSeveralColumns(row, bytes)) {
      throw new WinnowException(
          SqlState.BAD_FILE,
          "the line has only names of columns, and so may be the header of another file",
          "Send each file by itself. If the line is a row, send it without a header, or as JSON.");
    }
  }

  private boolean hasSameNames(RowScanner row, byte[] bytes) {
    return names.contains(ByteBuffer.wrap(bytes, row.start(0), row.end(0) - row.start(0)))
        && names.equals(valuesOf(row, bytes));
  }

  /**
   * Whether each value names another column, or all are words, most do and the key is among those.
   * A lone value may well do so by chance.
   */
  private boolean namesSeveralColumns(RowScanner row, byte[] bytes) {
    if (row.values() < 2
        || !(columnNames.mayHave(bytes, row.start(0), row.end(0))
            || columnNames.mayHave(bytes, row.start(1), row.end(1)))) {
      return false;
    }
    Set<Integer> columns = new HashSet<>();
    for (int at = 0; at < row.values(); at++) {
      int quotes = row.isQuoted(at) && row.end(at) - row.start(at) > 1 ? 1 : 0;
      int from = row.start(at) + quotes;
      String name = new String(bytes, from, row.end(at) - quotes - from, UTF_8);
      int column = table.indexOf(columnFor.apply(name));
      boolean afterLastDelimiter = name.isEmpty() && at == row.values() - 1 && at >= width;
      if (column < 0 && !afterLastDelimiter && name.chars().noneMatch(Character::isLetter)) {
        return false;
      }
      columns.add(column);
    }
    columns.remove(-1);
    return columns.size() == row.values()
        || (2 * columns.size() > row.values() && columns.containsAll(table.key()));
  }

  private static Set<ByteBuffer> valuesOf(RowScanner row, byte[] bytes) {
    Set<ByteBuffer> values = new HashSet<>();
    for (int at = 0; at < Math.min(row.values(), RowScanner.MAX_VALUES); at++) {
      values.add(ByteBuffer.wrap(Arrays.copyOfRange(bytes, row.start(at), row.end(at))));
    }
    return values;
  }
}
