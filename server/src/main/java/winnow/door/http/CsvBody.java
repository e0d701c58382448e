package winnow.door.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.base.host.MemoryPool;
import winnow.base.row.Field;
import winnow.base.row.Kind;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.door.copy.CopyOptions;
import winnow.door.copy.DecimalMarks;
import winnow.door.copy.Doubts;
import winnow.door.copy.FileWatcher;
import winnow.door.copy.RowScanner;
import winnow.door.copy.Target;
import winnow.door.doubt.Doubt;
import winnow.door.doubt.SeenDecimals;
import winnow.door.doubt.SeenValue;
import winnow.door.doubt.Trailers;
import winnow.door.message.ColumnNames;

/** Refuses a body of CSV in which {@code winnow load} would find something to doubt. */
final class CsvBody implements FileWatcher {
  static final String SAY_ALL_ROWS =
      "Remove it, or its amounts would count twice. If it is a row, say all_rows=true in the URL.";

  /** What the URL has settled. */
  record Stated(boolean allRows, boolean point, boolean nullText) {}

  private final Table table;
  private final ColumnNames names;
  private final CopyOptions options;
  private final Stated stated;
  private final MemoryPool memory;
  private @Nullable WatchedRows<Findings> watched;
  private final BitSet bare = new BitSet();
  private List<Field> fields = List.of();
  private Trailers trailers = new Trailers(0, List.of());
  private SeenDecimals decimals = new SeenDecimals(List.of());
  private HeaderForm header = HeaderForm.NONE;

  /** Whether every value has quotes, which then say nothing about it. */
  private boolean allQuoted;

  private boolean widerThanHeader;
  private boolean hasRowNames = true;
  private boolean commaLikely;
  private long rows;
  private long unendedLine;
  private @Nullable WinnowException refusal;

  CsvBody(Table table, CopyOptions options, Stated stated, MemoryPool memory) {
    this.memory = memory;
    this.table = table;
    this.names = new ColumnNames(table);
    this.options = options;
    this.stated = stated;
  }

  @Override
  public String column(String name) {
    int column = names.find(name);
    return column < 0 ? name : table.fields().get(column).name();
  }

  @Override
  public void begin(Target target, HeaderForm header) {
    this.header = header;
    List<String> quotedNames = header.quotedNames();
    List<Integer> places = IntStream.range(0, target.width()).boxed().toList();
    fields = places.stream().map(target::field).toList();
    trailers = new Trailers(fields.size(), places.stream().filter(target::isKey).toList());
    decimals = new SeenDecimals(fields);
    int[] needed = places.stream().mapToInt(this::neededBytes).toArray();
    watched = new WatchedRows<>(needed, memory, Findings::new, this::take);
    allQuoted =
        fields.size() > 1
            && quotedNames.size() >= fields.size()
            && Doubts.someNeedNoQuotes(quotedNames, (char) options.delimiter());
  }

  private int neededBytes(int cell) {
    boolean isCheckedWhole = fields.get(cell).type().kind() == Kind.BYTEA;
    return isCheckedWhole ? Integer.MAX_VALUE : SeenValue.MAX_COPIED_BYTES;
  }

  @Override
  public void row(long line, RowScanner row, byte[] bytes, IntPredicate isNull) {
    Objects.requireNonNull(watched).add(line, row, bytes, isNull);
  }

  private void take(Findings later, int rowsAfter) {
    bare.or(later.bare);
    decimals.addAll(later.decimals);
    commaLikely |= later.commaLikely;
    hasRowNames &= later.hasRowNames;
    refusal = refusal == null ? later.refusal : refusal;
    WatchedRows.Row last = later.rows.getLast();
    unendedLine = last.endsBare() ? last.line() : 0;
    widerThanHeader = isWiderThanHeader(last);
    rows += later.rows.size();
    if (!stated.allRows && refusal == null) {
      trailers.add(later.survey, rowsAfter);
    }
  }

  private boolean isWiderThanHeader(WatchedRows.Row row) {
    return row.hasMoreValues() && !header.endsWithDelimiter();
  }

  @Override
  public void end() {
    Objects.requireNonNull(watched).deliverAll();
    if (refusal != null) {
      throw refusal;
    }
    if (rows > 0 && hasRowNames && !header.quotedNames().isEmpty()) {
      throw Doubts.rowNames();
    }
    if (rows == 1 && widerThanHeader) {
      // Only a second row shows that the delimiter is a habit, and not part of a value.
      throw new WinnowException(
          SqlState.BAD_FILE,
          "extra data after last expected column: the only row has an empty value too many",
          "A value that holds the delimiter needs quotes. Otherwise remove the last delimiter.");
    }
    if (rows == 1 && !allQuoted) {
      // A lone row has no others to differ from.
      bare.set(0, fields.size());
    }
    for (Doubt doubt : trailers.endFile(false)) {
      if (!doubt.isMarkedAsRow(bare)) {
        throw doubt.refusal("line", SAY_ALL_ROWS);
      }
    }
    if (!stated.point) {
      decimals.requireClearPoint(
          commaLikely,
          "If it is the mark, say decimal_mark=. in the URL. Otherwise use winnow load.");
    }
    decimals.requireWhole(
        unendedLine, fields.size() - 1, "If that line is whole, give it a line end.");
  }

  @Override
  public void close() {
    if (watched != null) {
      watched.close();
    }
  }

  /** What some consecutive rows show by themselves. Any thread may make it. */
  private final class Findings {
    final List<WatchedRows.Row> rows;
    final BitSet bare = new BitSet();
    final SeenDecimals decimals = new SeenDecimals(fields);
    final Trailers.Survey survey;
    boolean hasRowNames = true;
    boolean commaLikely;
    @Nullable WinnowException refusal;

    Findings(List<WatchedRows.Row> rows) {
      this.rows = rows;
      long[] lines = rows.stream().mapToLong(WatchedRows.Row::line).toArray();
      survey = new Trailers.Survey(fields.size(), lines, this::addOneByOne);
      rows.forEach(this::look);
    }

    private void addOneByOne(Trailers all) {
      for (WatchedRows.Row row : rows) {
        BitSet quoted = new BitSet(0);
        for (int cell = 0; cell < fields.size(); cell++) {
          quoted.set(cell, isInTellingQuotes(row, cell));
        }
        all.add(row.line(), valuesOf(row), quoted);
      }
    }

    private SeenValue[] valuesOf(WatchedRows.Row row) {
      SeenValue[] values = new SeenValue[fields.size()];
      for (int cell = 0; cell < values.length; cell++) {
        int from = row.start(cell);
        int to = Math.min(row.end(cell), from + SeenValue.MAX_COPIED_BYTES);
        values[cell] = row.isNull(cell) ? SeenValue.EMPTY : SeenValue.of(row.bytes(), from, to);
      }
      return values;
    }

    private boolean isInTellingQuotes(WatchedRows.Row row, int cell) {
      return !row.isNull(cell) && row.isQuoted(cell) && !allQuoted;
    }

    private void look(WatchedRows.Row row) {
      SeenValue[] values = valuesOf(row);
      for (int cell = 0; cell < values.length; cell++) {
        if (!row.isNull(cell)) {
          bare.set(cell, bare.get(cell) || !isInTellingQuotes(row, cell));
          checkValue(row, cell, values[cell]);
        }
      }
      hasRowNames &=
          isWiderThanHeader(row) && row.isQuoted(0) && Doubts.isRowNumber(values[0].text());
      decimals.add(values, row.line());
      if (!stated.allRows) {
        refuseTotals(row, values);
        survey.add(values);
      }
    }

    private void checkValue(WatchedRows.Row row, int cell, SeenValue value) {
      Field field = fields.get(cell);
      byte[] bytes = row.bytes();
      int from = row.start(cell);
      int to = row.end(cell);
      try {
        if (!stated.nullText && !row.isQuoted(cell) && Doubts.isNullMark(bytes, from, to)) {
          throw new WinnowException(
              SqlState.BAD_FILE,
              "\\N could be NULL or text",
              "Say null=\\N in the URL, or null= if it is text.");
        }
        switch (field.type().kind()) {
          case NUMERIC -> {
            if (!value.isNumber()) {
              Doubts.refuseIfShortened(value.text());
            }
          }
          case BYTEA -> Doubts.requireClearBytes(new String(bytes, from, to - from, UTF_8));
          case TEXT, VARCHAR, CHAR ->
              commaLikely |=
                  value.isPunctuatedDigits() && DecimalMarks.isDateWithPoints(value.text());
          default -> {}
        }
      } catch (WinnowException doubt) {
        refuse(
            "line " + row.line() + ", column " + field.name() + ": " + doubt.getMessage(),
            doubt.hint());
      }
    }

    private void refuseTotals(WatchedRows.Row row, SeenValue[] values) {
      int first = 0;
      while (first < values.length - 1 && values[first].isEmpty()) {
        first++;
      }
      if (values[first].namesTotals()
          && !isInTellingQuotes(row, first)
          && Doubts.isBesideAmounts(
              Arrays.stream(values).map(SeenValue::text).toArray(String[]::new),
              first,
              row.isQuoted(0) && !IntStream.range(0, values.length).allMatch(row::isQuoted))) {
        refuse("line " + row.line() + " looks like a row of totals", SAY_ALL_ROWS);
      }
    }

    private void refuse(String cause, @Nullable String remedy) {
      refusal = refusal == null ? new WinnowException(SqlState.BAD_FILE, cause, remedy) : refusal;
    }
  }
}
