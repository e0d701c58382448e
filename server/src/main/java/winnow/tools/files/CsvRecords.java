package winnow.tools.files;

import de.siegmar.fastcsv.reader.CloseableIterator;
import de.siegmar.fastcsv.reader.CsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import de.siegmar.fastcsv.reader.RecordType;
import java.io.IOException;
import java.io.Reader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.base.value.ByteSink;

/** Delimited text, as programs write it and as spreadsheets save it. */
final class CsvRecords implements Records {
  private static final int FIRST_LINES = 30;
  private static final int MAX_CELLS = 4096;
  private static final int PAUSE_LINES = 256;
  private static final Pattern TOTAL =
      Pattern.compile("(?i)\\s*(?:(?:grand |sub-?)?totals?|sum):?\\s*");

  private final TextFile file;
  private final char delimiter;
  private final CloseableIterator<Line> lines;
  private final Deque<Line> ahead = new ArrayDeque<>();
  private final @Nullable Line header;
  private final int width;
  private final boolean spaced;
  private final @Nullable String nullText;
  private final LineFeed feed;
  private final ByteSink scratch = new ByteSink(0);
  private @Nullable PlainLines plain;

  /** How many lines in a row have not been plain. */
  private long declined;

  CsvRecords(TextFile file, Reading reading, @Nullable Table table) throws IOException {
    this.file = file;
    String beginning = file.beginning();
    boolean declared = beginning.matches("(?is)sep=.\\R.*");
    this.delimiter =
        reading.delimiter != null
            ? reading.delimiter
            : declared ? beginning.charAt(4) : delimiter(beginning);
    this.nullText = reading.nullText;
    this.feed = new LineFeed(file.reader());
    this.lines = parse(feed, delimiter, nullText);
    for (Line line = read(); line != null; line = ahead.size() < FIRST_LINES ? read() : null) {
      if (!declared || line.line() > 1) {
        ahead.add(line);
      }
    }
    this.header =
        reading.noHeader || ahead.isEmpty() ? null : Headers.find(List.copyOf(ahead), table);
    while (header != null && !ahead.isEmpty() && ahead.getFirst().line() <= header.line()) {
      ahead.removeFirst();
    }
    this.width =
        header != null
            ? header.cells().length
            : ahead.isEmpty() ? 0 : ahead.getFirst().cells().length;
    this.spaced =
        width > 1
            && header != null
            && names().stream().skip(1).allMatch(name -> name.startsWith(" "));
  }

  /** The one that splits the most of the first lines alike, into the most cells. */
  private static char delimiter(String beginning) {
    return Collections.max(
        List.of(',', '\t', ';', '|'), Comparator.comparingLong(each -> evenness(beginning, each)));
  }

  private static long evenness(String beginning, char delimiter) {
    List<Integer> widths =
        beginning
            .replaceAll("\"[^\"]*+\"", "x")
            .lines()
            .filter(line -> !line.isBlank())
            .limit(FIRST_LINES)
            .map(line -> (int) line.chars().filter(c -> c == delimiter).count())
            .toList();
    return widths.stream()
        .filter(width -> width > 0)
        .mapToLong(width -> (long) Collections.frequency(widths, width) * MAX_CELLS + width)
        .max()
        .orElse(0);
  }

  private static CloseableIterator<Line> parse(
      Reader text, char delimiter, @Nullable String nullText) {
    return CsvReader.builder()
        .fieldSeparator(delimiter)
        .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
        .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
        .allowUnclosedQuote(false)
        .build(new Cells(nullText), text)
        .iterator();
  }

  /** The next line that is not blank. */
  private @Nullable Line read() throws IOException {
    try {
      while (lines.hasNext()) {
        Line line = lines.next();
        if (!isBlank(line.cells(), 0)) {
          return line;
        }
      }
      return null;
    } catch (CsvParseException malformed) {
      Throwable cause = Objects.requireNonNullElse(malformed.getCause(), malformed);
      if (cause instanceof WinnowException named) {
        throw named;
      }
      throw Problems.of(
          malformed.getMessage() + (cause == malformed ? "" : ": " + cause.getMessage()),
          "A quote inside a quoted value is written twice, and every opening quote needs a closing one.");
    }
  }

  private static boolean isBlank(@Nullable String[] cells, int from) {
    for (int i = from; i < cells.length; i++) {
      String cell = cells[i];
      if (cell != null && !cell.isBlank() && !cell.equals("\u001a")) {
        return false;
      }
    }
    return true;
  }

  @Override
  public List<String> names() {
    return header == null ? List.of() : Headers.names(header);
  }

  @Override
  public char decimalMark() {
    return delimiter == ';' ? ',' : 0;
  }

  /** Files that were joined end to end repeat their header. */
  @Override
  public @Nullable Line next() throws IOException {
    Line line;
    do {
      line = ahead.isEmpty() ? read() : ahead.removeFirst();
    } while (line != null && header != null && Arrays.equals(line.cells(), header.cells()));
    return line == null ? null : checked(line);
  }

  /** In a file whose lines all need restating, few are tried as plain ones. */
  @Override
  public @Nullable Rows next(RowEncoder encoder) throws IOException {
    if (!spaced && ahead.isEmpty() && (declined < FIRST_LINES || declined % PAUSE_LINES == 0)) {
      if (plain == null) {
        String firstName = header == null ? null : names().getFirst();
        plain = new PlainLines(encoder, width, delimiter, nullText, firstName);
      }
      Encoded rows = feed.takePlain(plain, scratch);
      if (rows != null) {
        declined = 0;
        return rows;
      }
    }
    declined++;
    return next();
  }

  static boolean mayNameTotals(CharSequence first) {
    return first.length() < 16 && !first.isEmpty() && "tTgGsS".indexOf(first.charAt(0)) >= 0;
  }

  private Line checked(Line line) {
    @Nullable String[] cells = line.cells();
    String first = cells[0];
    if (first != null
        && mayNameTotals(first)
        && TOTAL.matcher(first).matches()
        && Arrays.stream(cells).anyMatch(cell -> cell == null || cell.isEmpty())) {
      throw Problems.of(
          "line " + line.line() + " looks like a row of totals",
          "Remove it, or its amounts would count twice. A real row with this key can go in by COPY.");
    }
    if (cells.length != width) {
      throw Problems.of(
          "line %d has %d values, but the first has %d".formatted(line.line(), cells.length, width),
          "A value that holds the delimiter ("
              + delimiter
              + ") needs quotes. --delimiter sets another.");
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
    lines.close();
  }

  /** As in COPY, an empty value is NULL unless it is quoted. */
  private static final class Cells extends CsvCallbackHandler<Line> {
    private final @Nullable String nullText;
    private final List<@Nullable String> cells = new ArrayList<>();
    private long line;

    Cells(@Nullable String nullText) {
      this.nullText = nullText;
    }

    @Override
    protected void beginRecord(long startingLine) {
      line = startingLine;
      cells.clear();
    }

    @Override
    protected void addField(char[] buffer, int offset, int length, boolean quoted) {
      if (cells.size() == MAX_CELLS) {
        throw new CsvParseException("more than " + MAX_CELLS + " values");
      }
      String cell = new String(buffer, offset, length);
      if (!quoted && nullText == null && cell.equals("\\N")) {
        throw Problems.of(
            "line " + line + " has \\N, which could be NULL or text",
            "Say --null '\\N' or --null ''.");
      }
      cells.add(!quoted && (length == 0 || cell.equals(nullText)) ? null : cell);
    }

    @Override
    protected void setComment(char[] buffer, int offset, int length) {
      throw new IllegalStateException("comments are off");
    }

    @Override
    protected void setEmpty() {
      cells.clear();
    }

    @Override
    protected RecordType getRecordType() {
      return cells.isEmpty() ? RecordType.EMPTY : RecordType.DATA;
    }

    @Override
    protected int getFieldCount() {
      return cells.size();
    }

    @Override
    protected Line buildRecord() {
      return new Line(line, cells.toArray(new String[0]));
    }
  }
}
