package winnow.tools.trailer;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Table;
import winnow.base.value.ByteSink;
import winnow.base.value.Bytes;
import winnow.door.doubt.TotalWords;

/**
 * Finds the lines that could be trailers, totals or opening records, in one pass over the files of
 * a load. It keeps what the rows look like and add up to, and {@link TrailerCheck} weighs a line
 * against that.
 */
public final class Trailers {
  private static final int ROWS_AHEAD = 16;
  private static final int MAX_OPENING_LINES = 3;
  private static final int MAX_CLOSING_LINES = 2;

  /** It reports no more lines of one file. */
  public static final int MAX_DOUBTS = 10_000;

  /** Even one that is left out, or said to be real, counts among the others. */
  private record Row(long line, SeenValue[] values, boolean mayBeDoubted) {
    Row widened(int width) {
      SeenValue[] more = Arrays.copyOf(values, width);
      Arrays.fill(more, values.length, width, SeenValue.EMPTY);
      return new Row(line, more, mayBeDoubted);
    }
  }

  /** What some rows look like and add up to, apart from all others. */
  public static final class Survey {
    private final long[] lines;
    private final Consumer<Trailers> oneByOne;
    private final List<SeenColumn> columns;
    private final List<RunningSum> sums;
    private SeenValue[] last;
    private boolean hasTotalWords;

    /**
     * @param oneByOne adds the same rows, for when some of them have to be weighed
     */
    private Survey(int width, long[] lines, Consumer<Trailers> oneByOne) {
      this.lines = lines;
      this.oneByOne = oneByOne;
      columns = Stream.generate(SeenColumn::new).limit(width).toList();
      sums = newSums(width);
      last = new SeenValue[0];
    }

    /** Takes the row of the next line. The last row's array must not change. */
    private void add(SeenValue[] values) {
      for (int column = 0; column < values.length; column++) {
        columns.get(column).add(values[column]);
        sums.get(column).add(values[column]);
      }
      last = values;
    }
  }

  private final List<Integer> key;

  /** The column in which a word for totals is cause enough, or -1. */
  private final int wordColumn;

  private final List<SeenColumn> columns;
  private final List<RunningSum> loadSums;
  private final Deque<Row> ahead = new ArrayDeque<>();
  private final List<Doubt> doubts = new ArrayList<>();
  private long seenRows;
  private long loadRows;
  private List<RunningSum> fileSums;
  private long fileRows;
  private @Nullable Row previous;

  /** The file's first rows. They are weighed last, when the sums are known. */
  private List<Row> first = List.of();

  /** How many of those stand out. They must not make a trailer look usual. */
  private int openingLines;

  public Trailers(Table table) {
    this(table.fields().size(), table.key(), TotalWords.column(table));
  }

  /** Finds what would be in doubt under any key, and words for totals in one column. */
  public Trailers(int width, int wordColumn) {
    this(width, List.of(), wordColumn < width ? wordColumn : -1);
  }

  private Trailers(int width, List<Integer> key, int wordColumn) {
    this.wordColumn = wordColumn;
    this.key = key;
    this.columns = new ArrayList<>(Stream.generate(SeenColumn::new).limit(width).toList());
    this.loadSums = newSums(width);
    this.fileSums = newSums(width);
  }

  private static List<RunningSum> newSums(int width) {
    return new ArrayList<>(Stream.generate(RunningSum::new).limit(width).toList());
  }

  private void addOneByOne(ByteSink text, long[] lines, int[] places) {
    int at = 0;
    for (long line : lines) {
      SeenValue[] values = emptyRow();
      at = read(text, at, places, values);
      add(line, values, true);
    }
  }

  /** Adds one row, which may have more columns than those before it. */
  public void add(long line, SeenValue[] values, boolean mayBeDoubted) {
    Row row = new Row(line, values, mayBeDoubted);
    if (row.values.length > columns.size()) {
      widen(row.values.length);
    }
    ahead.add(row);
    if (ahead.size() > ROWS_AHEAD) {
      advance(false, false);
    }
  }

  private void widen(int width) {
    while (columns.size() < width) {
      columns.add(SeenColumn.emptyIn(seenRows));
      fileSums.add(new RunningSum());
      loadSums.add(new RunningSum());
    }
    for (int left = ahead.size(); left > 0; left--) {
      ahead.add(ahead.removeFirst().widened(width));
    }
    first = first.stream().map(row -> row.widened(width)).toList();
    previous = previous == null ? null : previous.widened(width);
  }

  /** Reads the row that starts at a byte, and returns where the next does. */
  private static int read(ByteSink rows, int start, int[] places, SeenValue[] values) {
    byte[] text = rows.array();
    int at = start;
    for (int cell = 0; cell < places.length; cell++) {
      byte after = (byte) (cell + 1 < places.length ? '\t' : '\n');
      int end = Bytes.indexOf(text, at, rows.size(), after);
      if (places[cell] >= 0) {
        values[places[cell]] = SeenValue.of(text, at, end);
      }
      at = end + 1;
    }
    return at;
  }

  /**
   * Looks at rows in COPY's text form. Any thread may call it, at any time.
   *
   * @param places for each value of a row its column, or -1 to ignore it
   * @param alsoTo gets each row and its line, in an array that is then used again
   */
  public Survey survey(
      ByteSink text, long[] lines, int[] places, ObjLongConsumer<SeenValue[]> alsoTo) {
    SeenValue[] values = emptyRow();
    Survey survey = new Survey(values.length, lines, all -> all.addOneByOne(text, lines, places));
    for (int row = 0, at = 0; row < lines.length; row++) {
      at = read(text, at, places, values);
      survey.add(values);
      survey.hasTotalWords |= hasTotalWords(values);
      alsoTo.accept(values, lines[row]);
    }
    return survey;
  }

  /**
   * Adds the surveyed rows, all at once if none of them would be weighed.
   *
   * @param rowsAfter at least so many follow them in the file
   */
  public void add(Survey survey, int rowsAfter) {
    long[] lines = survey.lines;
    boolean inTheMiddle =
        fileRows > MAX_OPENING_LINES && lines.length > 0 && rowsAfter >= ROWS_AHEAD;
    while (inTheMiddle && !ahead.isEmpty()) {
      advance(false, false);
    }
    if (!inTheMiddle || (doubts.size() < MAX_DOUBTS && !knowsAll(survey))) {
      survey.oneByOne.accept(this);
      return;
    }
    for (int column = 0; column < columns.size(); column++) {
      columns.get(column).addAll(survey.columns.get(column));
      fileSums.get(column).addAll(survey.sums.get(column));
      loadSums.get(column).addAll(survey.sums.get(column));
    }
    seenRows += lines.length;
    fileRows += lines.length;
    loadRows += lines.length;
    previous = new Row(lines[lines.length - 1], survey.last, true);
  }

  private boolean knowsAll(Survey survey) {
    return !survey.hasTotalWords
        && IntStream.range(0, columns.size())
            .allMatch(
                column ->
                    columns.get(column).knowsAll(survey.columns.get(column))
                        && fileSums.get(column).knowsAll(survey.sums.get(column)));
  }

  private boolean hasTotalWords(SeenValue[] row) {
    return wordColumn >= 0
        && TotalWords.areIn(row[wordColumn].bytes(), row[wordColumn].from(), row[wordColumn].to());
  }

  private SeenValue[] emptyRow() {
    SeenValue[] values = new SeenValue[columns.size()];
    Arrays.fill(values, SeenValue.EMPTY);
    return values;
  }

  /** Ends a file, and returns its lines in doubt. */
  public List<Doubt> endFile(boolean lastIsRow) {
    if (lastIsRow && !ahead.isEmpty()) {
      Row last = ahead.removeLast();
      ahead.add(new Row(last.line(), last.values(), false));
    }
    if (loadRows == 0 && ahead.size() == 1) {
      Row only = ahead.getFirst();
      if (new TrailerCheck(only.values(), emptyRow(), others(), true).endsEmptyFile()) {
        doubt(only, "it holds only zeros, as for a file without rows");
      }
    }
    while (!ahead.isEmpty()) {
      Row row = ahead.getFirst();
      String figure = lastIsRow ? null : closingFigure();
      int before = doubts.size();
      advance(true, !lastIsRow && onlyOddLinesFollow());
      if (figure != null && doubts.size() == before) {
        doubt(row, "it comes after the other rows and holds their " + figure);
      }
    }
    for (int place = 0; place < Math.max(1, openingLines) && fileRows > 2; place++) {
      weighFirst(first.get(place), first.get(place + 1));
    }
    List<Doubt> found = List.copyOf(doubts);
    doubts.clear();
    fileSums = newSums(columns.size());
    fileRows = 0;
    return found;
  }

  /** What the next line has of the rows above, if each line that is left has their sum or count. */
  private @Nullable String closingFigure() {
    Row above = previous;
    if (above == null || ahead.size() > Math.min(MAX_CLOSING_LINES, fileRows)) {
      return null;
    }
    String figure = null;
    for (Row row : ahead.reversed()) {
      figure = new TrailerCheck(row.values(), above.values(), others(), true).closingFigure();
      if (figure == null) {
        break;
      }
    }
    return figure;
  }

  private boolean onlyOddLinesFollow() {
    return ahead.size() - 1 <= seenRows + 1
        && ahead.stream().skip(1).allMatch(row -> standsOut(row, others()));
  }

  private static boolean standsOut(Row row, TrailerCheck.Others others) {
    return new TrailerCheck(row.values(), row.values(), others, true).standsOut();
  }

  private void advance(boolean nearEnd, boolean atEnd) {
    if (fileRows == 0) {
      first = List.copyOf(ahead);
      openingLines = countOpeningLines();
      first = first.stream().limit(MAX_OPENING_LINES + 1).toList();
    }
    Row row = ahead.removeFirst();
    boolean opening = fileRows < openingLines;
    if (hasTotalWords(row.values())) {
      doubt(row, TotalWords.REASON);
    } else if (previous != null && !opening && (nearEnd || isWorthWeighing(row))) {
      weigh(row, new TrailerCheck(row.values(), previous.values(), others(), atEnd));
    }
    for (int column = 0; column < columns.size(); column++) {
      SeenValue value = row.values()[column];
      if (!opening) {
        columns.get(column).add(value);
      }
      fileSums.get(column).add(value);
      loadSums.get(column).add(value);
    }
    seenRows += opening ? 0 : 1;
    fileRows++;
    loadRows++;
    previous = row;
  }

  /** Far from the end, only a line with a value of a new look is weighed. */
  private boolean isWorthWeighing(Row row) {
    for (int column = 0; column < columns.size(); column++) {
      if (columns.get(column).isNew(row.values()[column])) {
        return true;
      }
    }
    return false;
  }

  /** They are compared with only half of the rows after them, since the last may be trailers. */
  private int countOpeningLines() {
    for (int lines = Math.min(MAX_OPENING_LINES, (first.size() - 1) / 2); lines > 0; lines--) {
      List<Row> next = first.subList(lines, (lines + first.size() + 1) / 2);
      List<SeenColumn> usual = Stream.generate(SeenColumn::new).limit(columns.size()).toList();
      for (Row row : next) {
        IntStream.range(0, usual.size()).forEach(at -> usual.get(at).add(row.values()[at]));
      }
      // Under any key, so that an export, which knows none, sees the same rows as usual.
      TrailerCheck.Others others =
          new TrailerCheck.Others(next.size(), usual, List.of(), List.of());
      if (first.stream().limit(lines).allMatch(row -> standsOut(row, others))) {
        return lines;
      }
    }
    return 0;
  }

  private TrailerCheck.Others others() {
    TrailerCheck.Scope file = scope(fileRows, fileSums);
    return new TrailerCheck.Others(
        seenRows,
        columns,
        key,
        loadRows == fileRows ? List.of(file) : List.of(file, scope(loadRows, loadSums)));
  }

  private TrailerCheck.Scope scope(long rows, List<RunningSum> sums) {
    return new TrailerCheck.Scope(rows - openingLines, rows + 2, sums);
  }

  private void weighFirst(Row row, Row next) {
    List<RunningSum> rest =
        IntStream.range(0, columns.size())
            .mapToObj(column -> fileSums.get(column).without(row.values()[column]))
            .toList();
    List<TrailerCheck.Scope> scopes =
        Collections.nCopies(others().scopes().size(), scope(fileRows - 1, rest));
    TrailerCheck.Others others = new TrailerCheck.Others(seenRows, columns, key, scopes);
    weigh(row, new TrailerCheck(row.values(), next.values(), others, true));
  }

  private void weigh(Row row, TrailerCheck suspect) {
    String reason = suspect.doubt();
    if (reason != null) {
      doubt(row, "it is unlike the others" + reason);
    }
  }

  private void doubt(Row row, String reason) {
    if (row.mayBeDoubted() && doubts.size() < MAX_DOUBTS) {
      List<String> values = Arrays.stream(row.values()).map(SeenValue::text).toList();
      doubts.add(new Doubt(row.line(), reason, values));
    }
  }
}
