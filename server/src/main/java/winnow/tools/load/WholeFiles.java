package winnow.tools.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import winnow.base.row.Table;
import winnow.door.copy.DecimalMarks;
import winnow.door.copy.PointCheck;
import winnow.door.message.SkippedFields;
import winnow.tools.files.FileOptions;
import winnow.tools.files.Headers;
import winnow.tools.files.Input;
import winnow.tools.files.Numbers;
import winnow.tools.files.Records;
import winnow.tools.files.Records.Line;
import winnow.tools.files.Records.WholeRow;
import winnow.tools.trailer.Doubt;
import winnow.tools.trailer.SeenValue;
import winnow.tools.trailer.Trailers;

/**
 * Reads the files of a load that leaves out rows or fields, with all of those. A file's decimal
 * mark and its totals are those of the whole file, whichever part of it is stored.
 */
final class WholeFiles {
  /** Fields may be named by their data, and so be without number. */
  private static final int MAX_SKIPPED_COLUMNS = 200;

  /** How much text waits to be summed, so that later numbers can show its decimal mark. */
  private static final int MAX_WAITING_CHARS = 1 << 20;

  /** What one file has shown. */
  record Findings(Numbers.Known decimalMark, List<Doubt> doubts, PointCheck points) {}

  /** A value, with the place of its column: in the table, or after the table's. */
  private record Value(int column, String text, boolean isNumber) {}

  private record Row(long line, boolean kept, List<Value> values) {}

  private final Table table;
  private final FileOptions reading;
  private final Trailers trailers;
  private final Map<String, Integer> skippedColumns = new HashMap<>();

  WholeFiles(Table table, FileOptions reading) {
    this.table = table;
    this.reading = reading;
    trailers = new Trailers(table);
  }

  Findings read(Input input) throws IOException {
    try (Records records = input.open(reading, table)) {
      PointCheck points = Numbers.pointCheck(reading, records);
      if (records.hasOnlyRows()) {
        return new Findings(Numbers.Known.NOTHING, List.of(), points);
      }
      int[] columns = columnsOfCells(input, records);
      Marks marks = new Marks(records.hintsAtDecimalComma());
      Deque<Row> waiting = new ArrayDeque<>();
      long chars = 0;
      for (WholeRow whole = records.nextWhole(); whole != null; whole = records.nextWhole()) {
        Row row = new Row(whole.line().line(), whole.kept(), values(whole, columns));
        for (Value value : row.values) {
          marks.add(value, row.kept);
          if (!points.isKnown() && !isSkipped(value) && mayHaveMark(value)) {
            byte[] text = value.text.getBytes(UTF_8);
            points.weigh(
                value.column, table.fields().get(value.column), text, 0, text.length, row.line);
          }
          chars += value.text.length();
        }
        waiting.add(row);
        if (++chars > MAX_WAITING_CHARS) {
          sum(waiting, marks);
        }
      }
      sum(waiting, marks);
      return new Findings(marks.known(), trailers.endFile(reading.lastIsRow()), points);
    }
  }

  /** A folder's value is in every row, and so says nothing about any. Its cell has -1. */
  private int[] columnsOfCells(Input input, Records records) {
    List<String> names = records.names();
    int[] columns = new int[names.isEmpty() ? table.fields().size() : names.size()];
    for (int cell = 0; cell < columns.length; cell++) {
      int column = names.isEmpty() ? cell : Headers.column(table, names.get(cell));
      columns[cell] =
          column < 0
              ? skippedColumn(names.get(cell).isBlank() ? "column " + cell : names.get(cell))
              : input.isPartitionedBy(table, column) ? -1 : column;
    }
    return columns;
  }

  /** Those beyond the limit have a place after all others, which is not summed. */
  private int skippedColumn(String name) {
    if (skippedColumns.size() < MAX_SKIPPED_COLUMNS) {
      skippedColumns.putIfAbsent(name, width());
    }
    return skippedColumns.getOrDefault(name, width());
  }

  private int width() {
    return table.fields().size() + skippedColumns.size();
  }

  private List<Value> values(WholeRow row, int[] columns) {
    Line line = row.line();
    List<Value> values = new ArrayList<>();
    for (int cell = 0; cell < Math.min(columns.length, line.cells().length); cell++) {
      String text = line.cells()[cell];
      if (text != null && columns[cell] >= 0) {
        values.add(new Value(columns[cell], text.strip(), Numbers.isNumber(line.given()[cell])));
      }
    }
    for (SkippedFields.Value skipped : row.skipped()) {
      values.add(
          new Value(skippedColumn(skipped.path()), skipped.text().strip(), skipped.isNumber()));
    }
    return values;
  }

  /** Whether it would be read with the file's decimal mark, if it is a number. */
  private boolean mayHaveMark(Value value) {
    return !value.isNumber
        && (isSkipped(value) || table.fields().get(value.column).type().kind().isNumber());
  }

  private boolean isSkipped(Value value) {
    return value.column >= table.fields().size();
  }

  private void sum(Deque<Row> rows, Marks marks) {
    char mark = reading.decimalMark != null ? reading.decimalMark : marks.likeliest();
    for (Row row = rows.poll(); row != null; row = rows.poll()) {
      SeenValue[] seen = new SeenValue[width()];
      Arrays.fill(seen, SeenValue.EMPTY);
      for (Value value : row.values) {
        if (value.column < seen.length) {
          byte[] text =
              (mayHaveMark(value) ? Numbers.plain(value.text, mark) : value.text).getBytes(UTF_8);
          seen[value.column] = SeenValue.of(text, 0, text.length);
        }
      }
      trailers.add(row.line, seen, row.kept);
    }
  }

  /**
   * The decimal marks that a file's numbers show. A skipped field has no type, and its 1,2 may be a
   * list, so it can only cast doubt on a point.
   */
  private final class Marks {
    private char ofKeptRows;
    private boolean pointLeftOut;
    private boolean commaLeftOut;
    private boolean commaLikely;

    Marks(boolean commaLikely) {
      this.commaLikely = commaLikely;
    }

    void add(Value value, boolean kept) {
      char mark = ofKeptRows == 0 && mayHaveMark(value) ? DecimalMarks.of(value.text) : 0;
      if (isSkipped(value)) {
        commaLikely |= mark == ',';
      } else if (!kept) {
        pointLeftOut |= mark == '.';
        commaLeftOut |= mark == ',';
      } else if (mark != 0) {
        ofKeptRows = mark;
      }
    }

    /** Rows that are left out are not checked, so they decide only if nothing contradicts them. */
    Numbers.Known known() {
      boolean anyComma = commaLikely || commaLeftOut;
      char ofOthers = pointLeftOut ? (anyComma ? 0 : '.') : (commaLeftOut ? ',' : 0);
      return new Numbers.Known(ofKeptRows != 0 ? ofKeptRows : ofOthers, anyComma);
    }

    char likeliest() {
      Numbers.Known known = known();
      return known.mark() != 0 ? known.mark() : known.commaLikely() ? ',' : '.';
    }
  }
}
