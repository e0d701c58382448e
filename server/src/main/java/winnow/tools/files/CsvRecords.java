package winnow.tools.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Field;
import winnow.base.row.Kind;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.base.value.ByteSink;
import winnow.door.copy.Doubts;
import winnow.door.doubt.LastValues;
import winnow.door.message.ColumnNames;
import winnow.rows.segment.Rows;
import winnow.tools.client.Problems;

/**
 * Delimited text, as programs write it and as spreadsheets save it. Finds the header, and passes
 * over the lines that cannot be rows.
 */
final class CsvRecords implements Records {
  private static final int FIRST_LINES = 30;

  private final TextFile file;
  private final FileOptions reading;
  private final @Nullable Table table;
  private final char delimiter;
  private final ScannedRows rows;
  private final Deque<Line> ahead = new ArrayDeque<>();
  private final @Nullable Line header;
  private final List<String> names;
  private final @Nullable OtherHeaders otherHeaders;
  private final int width;
  private final boolean spaced;

  /** Whether every value has quotes, which then say nothing about it. */
  private final boolean allQuoted;

  /** Where each column of the key is in a line, or -1. */
  private final List<Integer> keyCells;

  /** The places of bytea values, in which only quotes tell blanks from padding. */
  private final List<Integer> byteCells;

  /** Whether the header's words could be a row, in a file that writes bytea as plain text. */
  private final boolean headerFitsBytes;

  private final ByteSink scratch = new ByteSink(0);
  private final LastValues lastValues = new LastValues();
  private @Nullable PlainLines plain;

  /** Whether the last line so far was a row. */
  private boolean endsInRow;

  CsvRecords(TextFile file, FileOptions reading, @Nullable Table table) throws IOException {
    this.file = file;
    this.reading = reading;
    this.table = table;
    String firstLine = new String(file.beginning(), UTF_8).lines().findFirst().orElse("");
    boolean declared = firstLine.matches("(?i)sep=.");
    this.delimiter =
        reading.delimiter != null
            ? reading.delimiter
            : declared
                ? firstLine.charAt(4)
                : namesTheKey(firstLine, reading)
                    ? (file.isNamedTsv() ? '\t' : ',')
                    : Delimiters.likeliest(file.beginning(), file.isNamedTsv());
    this.rows = new ScannedRows(file.text(), delimiter, reading);
    List<Line> first = new ArrayList<>();
    while (first.size() < FIRST_LINES && rows.advance()) {
      Line line = rows.toLine();
      if (Arrays.stream(line.cells()).anyMatch(Objects::nonNull)
          && !(declared && line.line() == 1)) {
        first.add(line);
      }
    }
    List<Line> filled = first.stream().filter(line -> !isBlank(line)).toList();
    this.header = reading.noHeader || filled.isEmpty() ? null : Headers.find(filled, table);
    long headerLine = header == null ? 0 : header.line();
    first.stream().filter(line -> line.line() > headerLine).forEach(ahead::add);
    Line model = header != null ? header : filled.isEmpty() ? ahead.peekFirst() : filled.getFirst();
    List<String> named = header == null ? List.of() : Headers.names(header);
    this.allQuoted =
        header != null
            && !Arrays.asList(header.given()).contains(null)
            && (delimiter != '\t'
                || ahead.stream().allMatch(line -> hasQuotes(line) || isBlank(line)))
            && Doubts.someNeedNoQuotes(named, delimiter);
    this.spaced =
        header != null
            && named.size() > 1
            && IntStream.range(1, named.size())
                .allMatch(cell -> named.get(cell).startsWith(" ") && header.given()[cell] == null);
    this.names =
        header == null
            ? named
            : fitToRows(header, filled.stream().filter(line -> line.line() > headerLine).toList());
    this.otherHeaders =
        header == null || reading.allRows
            ? null
            : new OtherHeaders(header, delimiter, table, reading.leavesOut());
    this.width = header != null ? names.size() : model == null ? 0 : model.cells().length;
    this.keyCells =
        table == null
            ? List.of()
            : table.key().stream().map(column -> cellOf(table, column)).toList();
    this.byteCells =
        table == null || reading.quoting == FileOptions.Quotes.BACKSLASH
            ? List.of()
            : IntStream.range(0, table.fields().size())
                .filter(this::isBytes)
                .mapToObj(column -> cellOf(table, column))
                .filter(cell -> cell >= 0)
                .toList();
    this.headerFitsBytes = header != null && table != null && fitsBytes(header, table);
  }

  private boolean fitsBytes(Line header, Table table) {
    List<Integer> columns = names.stream().map(name -> Headers.column(table, name)).toList();
    List<Line> below =
        ahead.stream().filter(line -> !Arrays.equals(line.cells(), header.cells())).toList();
    return columns.stream().allMatch(column -> isText(column) || isBytes(column))
        && IntStream.range(0, width)
            .filter(cell -> !isText(columns.get(cell)))
            .anyMatch(cell -> !Headers.values(below, cell).stream().allMatch(Headers::isHex));
  }

  private int cellOf(Table table, int column) {
    if (header == null) {
      return column < width ? column : -1;
    }
    return Iterables.indexOf(names, name -> Headers.column(table, name) == column);
  }

  /** A file of one column has no delimiter, whatever its values hold. */
  private boolean namesTheKey(String line, FileOptions reading) {
    List<String> key =
        table == null
            ? reading.key
            : table.key().stream().map(table.fields()::get).map(Field::name).toList();
    if (key.size() != 1) {
      return false;
    }
    String name = key.getFirst();
    return line.matches("[^,;|\t]*")
        ? ColumnNames.plain(line).equals(ColumnNames.plain(name))
        : table != null
            && table.fields().size() == 1
            && (line.equals(name) || line.equals('"' + name.replace("\"", "\"\"") + '"'));
  }

  /** Some programs end each row with the delimiter, and not the header, or the other way round. */
  private static List<String> fitToRows(Line header, List<Line> rows) {
    List<String> names = Headers.names(header);
    int width = names.size();
    if (!rows.isEmpty()
        && rows.stream()
            .allMatch(row -> row.cells().length == width + 1 && row.cells()[width] == null)) {
      if (hasQuotes(header) && rows.stream().allMatch(CsvRecords::beginsWithRowName)) {
        throw Doubts.rowNames();
      }
      return Stream.concat(names.stream(), Stream.of("")).toList();
    }
    boolean spare =
        names.getLast().isEmpty() && rows.stream().allMatch(row -> row.cells().length == width - 1);
    return spare ? names.subList(0, width - 1) : names;
  }

  private static boolean beginsWithRowName(Line row) {
    return row.given()[0] != null && Doubts.isRowNumber(Headers.names(row).getFirst());
  }

  private static boolean hasQuotes(Line line) {
    return Arrays.stream(line.given()).anyMatch(Objects::nonNull);
  }

  private static boolean isBlank(Line line) {
    return Arrays.stream(line.cells()).allMatch(CsvRecords::isBlank);
  }

  private static boolean isBlank(@Nullable String cell) {
    return cell == null || Doubts.isBlank(cell);
  }

  @Override
  public List<String> names() {
    return names;
  }

  @Override
  public boolean hintsAtDecimalComma() {
    return delimiter == ';';
  }

  @Override
  public boolean isDelimited() {
    return true;
  }

  @Override
  public void requireWholeEnd(char decimalMark) {
    if (table == null || reading.skipFooter != null || !endsInRow || !rows.endsOpenly()) {
      return;
    }
    int column = header == null ? width - 1 : Headers.column(table, names.getLast());
    if (column < 0 || column >= table.fields().size()) {
      return;
    }
    String remedy = "If that line is whole, give it a line end, or say --skip-footer 0.";
    Field field = table.fields().get(column);
    if (table.key().contains(column) && lastValues.mayBeCutKey()) {
      throw lastValues.cutKey(rows.line(), field, remedy);
    }
    lastValues.requireWhole(rows.line(), field, decimalMark, remedy);
  }

  @Override
  public @Nullable Line next() throws IOException {
    while (!ahead.isEmpty() || rows.advance()) {
      Line line = ahead.isEmpty() ? rows.toLine() : ahead.removeFirst();
      @Nullable Type[] quoted = line.given().clone();
      if (allQuoted && width > 1) {
        Arrays.fill(line.given(), null);
      }
      endsInRow = isRow(line);
      if (endsInRow) {
        refuseTotals(line, quoted[0] != null && Arrays.asList(quoted).contains(null));
        byte[] last =
            Objects.requireNonNullElse(line.cells()[line.cells().length - 1], "").getBytes(UTF_8);
        lastValues.add(last, 0, last.length);
        return unpadded(checked(line), quoted);
      }
    }
    return null;
  }

  @Override
  public @Nullable Rows next(RowEncoder encoder) throws IOException {
    if (spaced || !ahead.isEmpty() || (otherHeaders != null && otherHeaders.awaitsLine())) {
      return next();
    }
    if (plain == null) {
      plain =
          new PlainLines(rows, encoder, width, otherHeaders == null ? names : otherHeaders.names());
    }
    scratch.truncate(0);
    long firstLine = 0;
    int count = 0;
    try {
      while (scratch.size() < PlainCells.BYTES_AT_ONCE && rows.advance()) {
        if (!plain.write(scratch)) {
          ahead.add(rows.toLine());
          break;
        }
        int from = rows.start(width - 1);
        lastValues.add(rows.bytes(), from, rows.isNull(width - 1) ? from : rows.end(width - 1));
        endsInRow = true;
        firstLine = count++ == 0 ? rows.line() : firstLine;
      }
    } catch (WinnowException malformed) {
      // After the rows before it, the next call meets it again.
      if (count == 0 || rows.line() >= firstLine + count) {
        throw malformed;
      }
    }
    return count == 0 ? next() : new Encoded(firstLine, count, scratch.toBytes());
  }

  /** Spreadsheets add blank rows, and files that were joined end to end repeat their header. */
  private boolean isRow(Line line) {
    boolean quoted = hasQuotes(line);
    if (isBlank(line)) {
      return line.cells().length == width
          && !(allQuoted && width > 1)
          && hasTextKey(line, quoted || width == 1);
    }
    if (header == null) {
      return true;
    }
    if (otherHeaders != null) {
      otherHeaders.refuse(line);
    }
    boolean same = Arrays.equals(line.cells(), header.cells());
    if (!same && (otherHeaders == null || width == 1 || !otherHeaders.isRepeat(line))) {
      return true;
    }
    if (headerFitsBytes && reading.allRows) {
      return true;
    }
    if (headerFitsBytes) {
      throw Problems.of(
          "line " + line.line() + " could be the header again, or a row",
          "Remove it, or write its bytea values in hexadecimal if it is a row.");
    }
    boolean allText =
        table == null || names.stream().allMatch(name -> isText(Headers.column(table, name)));
    if (!allText && !names.stream().allMatch(this::couldBeItsOwnValue)) {
      return false;
    }
    if (reading.allRows
        || (allText && width == 1)
        || (quoted
            && !Arrays.equals(line.given(), header.given())
            && (otherHeaders == null || !otherHeaders.isQuotedAsHeader(line)))) {
      return true;
    }
    if (table == null) {
      return false;
    }
    throw Problems.of(
        "line " + line.line() + " could be the header again, or a row",
        "Remove it. If it is a row, say --all-rows.");
  }

  /** Whether a column could hold its own name, as a column of numbers named 2024 could. */
  private boolean couldBeItsOwnValue(String name) {
    int column = table == null ? -1 : Headers.column(table, name);
    if (table == null || isText(column)) {
      return true;
    }
    if (isBytes(column)) {
      return Headers.isHex(name);
    }
    return Headers.isValue(name, table.fields().get(column).type());
  }

  /**
   * Whether a blank line still has all of a key. Without a table, only the line's form can tell.
   */
  private boolean hasTextKey(Line line, boolean likely) {
    if (table == null) {
      return likely && Arrays.stream(line.cells()).anyMatch(Objects::nonNull);
    }
    return !spaced
        && table.key().stream().allMatch(column -> isText(column) || isBytes(column))
        && keyCells.stream().allMatch(cell -> cell >= 0 && line.cells()[cell] != null);
  }

  private boolean isText(int column) {
    return table == null || column < 0 || table.fields().get(column).type().kind().isText();
  }

  private boolean isBytes(int column) {
    return table != null && table.fields().get(column).type().kind() == Kind.BYTEA;
  }

  /** Quotes around a full row's first value, and not around all others, show that it is real. */
  private void refuseTotals(Line line, boolean onlyFirstQuoted) throws IOException {
    @Nullable String[] cells = line.cells();
    int place = Math.max(0, Iterables.indexOf(Arrays.asList(cells), cell -> !isBlank(cell)));
    String first = cells[place];
    if (first != null
        && !reading.allRows
        && line.given()[place] == null
        && Doubts.namesTotals(first)
        && Doubts.isBesideAmounts(cells, place, onlyFirstQuoted)
        && !(reading.lastIsRow() && skipToEnd())) {
      throw Problems.of(
          "line " + line.line() + " looks like a row of totals",
          "Remove it or say --skip-footer, or its amounts would count twice. If it is a real row, say --all-rows, or put %s in quotes%s."
              .formatted(first.strip(), allQuoted ? ", and take them off the header" : ""));
    }
  }

  /** Whether only blank lines are left. If not, a line is lost, so the reading must end. */
  private boolean skipToEnd() throws IOException {
    while (!ahead.isEmpty() || rows.advance()) {
      Line line = ahead.isEmpty() ? rows.toLine() : ahead.removeFirst();
      if (isRow(line)) {
        return false;
      }
    }
    return true;
  }

  private Line unpadded(Line line, @Nullable Type[] quoted) {
    for (int cell : byteCells) {
      String value = line.cells()[cell];
      if (value != null && quoted[cell] == null && Doubts.isBlank(value)) {
        if (keyCells.contains(cell)) {
          throw Problems.of(
              "line " + line.line() + " has only blanks for a key of type bytea",
              "If they are the key, put them in quotes. Otherwise remove the line.");
        }
        line.cells()[cell] = value.isBlank() ? null : value;
      }
    }
    return line;
  }

  private Line checked(Line line) {
    @Nullable String[] cells = line.cells();
    if (cells.length != width) {
      throw Problems.of(
          "line " + line.line() + " has " + cells.length + " values, but the first has " + width,
          "A value that holds the delimiter ("
              + delimiter
              + ") needs quotes. --delimiter sets another. "
              + Footer.SAY);
    }
    for (int i = 1; spaced && i < width; i++) {
      String cell = cells[i];
      if (cell != null && cell.startsWith(" \"")) {
        throw Problems.of(
            "line " + line.line() + " has a space before a quoted value",
            "Remove the spaces after the delimiters.");
      }
      cells[i] =
          cell == null || cell.isBlank() ? null : cell.startsWith(" ") ? cell.substring(1) : cell;
    }
    return line;
  }

  @Override
  public double progress() {
    return file.progress();
  }

  @Override
  public void close() throws IOException {
    file.text().close();
  }
}
