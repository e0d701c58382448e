package winnow.door.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Field;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.base.value.Bytes;
import winnow.door.copy.CopyOptions;
import winnow.door.copy.DecimalMarks;
import winnow.door.copy.Doubts;
import winnow.door.copy.FileWatcher;
import winnow.door.copy.PointCheck;
import winnow.door.copy.RowScanner;
import winnow.door.copy.Target;
import winnow.door.doubt.LastValues;
import winnow.door.doubt.TotalWords;
import winnow.door.message.ColumnNames;

/**
 * Refuses a body of CSV that could be read in two ways. It keeps no rows and no sums, so its size
 * does not grow with the body or the table.
 */
final class CsvBody implements FileWatcher {
  /** A longer text is no date. */
  private static final int MAX_DATE_BYTES = 40;

  /** What the URL has settled. */
  record Stated(boolean allRows, boolean nullText) {}

  private final Table table;

  /** Made late, so that a request which waits for memory does not hold it. */
  private final Supplier<ColumnNames> names;

  private final CopyOptions options;
  private final Stated stated;
  private final PointCheck points;
  private final LastValues lastValues = new LastValues();
  private @Nullable Target target;
  private HeaderForm header = HeaderForm.NONE;

  /** The place of the value in which a word for totals is refused, or -1. */
  private int keyCell = -1;

  /** Whether every value has quotes, which then say nothing about it. */
  private boolean allQuoted;

  private boolean hasBareKey;

  /** For the first line that only its quotes tell from a total. */
  private @Nullable WinnowException ofQuotedTotal;

  private boolean widerThanHeader;
  private boolean hasRowNames = true;
  private long rows;
  private long unendedLine;
  private @Nullable WinnowException refusal;

  CsvBody(Table table, CopyOptions options, Stated stated, PointCheck points) {
    this.table = table;
    this.names = Suppliers.memoize(() -> new ColumnNames(table));
    this.options = options;
    this.stated = stated;
    this.points = points;
  }

  @Override
  public String column(String name) {
    int column = names.get().find(name);
    return column < 0 ? name : table.fields().get(column).name();
  }

  @Override
  public void begin(Target target, HeaderForm header) {
    this.target = target;
    this.header = header;
    int key = stated.allRows ? -1 : TotalWords.column(table);
    for (int cell = 0; cell < target.width(); cell++) {
      keyCell = target.position(cell) == key ? cell : keyCell;
    }
    allQuoted =
        target.width() > 1
            && header.quotedNames().size() >= target.width()
            && Doubts.someNeedNoQuotes(header.quotedNames(), (char) options.delimiter());
  }

  @Override
  public void row(long line, RowScanner row, byte[] bytes, IntPredicate isNull) {
    Target columns = Objects.requireNonNull(target);
    int last = columns.width() - 1;
    for (int cell = 0; cell <= last && refusal == null; cell++) {
      if (!isNull.test(cell)) {
        checkValue(line, columns.field(cell), row, bytes, cell);
      }
    }
    if (keyCell >= 0 && refusal == null) {
      checkKey(line, row, bytes, isNull);
    }
    boolean more = row.values() > columns.width();
    widerThanHeader = more && !header.endsWithDelimiter();
    hasRowNames =
        hasRowNames
            && widerThanHeader
            && row.isQuoted(0)
            && Doubts.isRowNumber(text(row, bytes, 0).strip());
    lastValues.add(bytes, row.start(last), isNull.test(last) ? row.start(last) : row.end(last));
    unendedLine = row.end() == row.next() && !more && !row.isQuoted(last) ? line : 0;
    rows++;
  }

  private static String text(RowScanner row, byte[] bytes, int cell) {
    return new String(bytes, row.start(cell), row.end(cell) - row.start(cell), UTF_8);
  }

  private void checkValue(long line, Field field, RowScanner row, byte[] bytes, int cell) {
    int from = row.start(cell);
    int to = row.end(cell);
    try {
      if (!stated.nullText && Doubts.isNullMark(bytes, from, to) && !row.isQuoted(cell)) {
        throw new WinnowException(
            SqlState.BAD_FILE,
            "\\N could be NULL or text",
            "Say null=\\N in the URL, or null= if it is text.");
      }
      switch (field.type().kind()) {
        case NUMERIC -> {
          if (Bytes.indexOf(bytes, from, to, (byte) 'E') < to) {
            Doubts.refuseIfShortened(text(row, bytes, cell).strip());
          }
        }
        case BYTEA -> Doubts.requireClearBytes(text(row, bytes, cell));
        case TEXT, VARCHAR, CHAR -> {
          if (!points.isKnown()
              && to - from <= MAX_DATE_BYTES
              && Bytes.indexOf(bytes, from, to, (byte) '.') < to
              && DecimalMarks.isDateWithPoints(text(row, bytes, cell).strip())) {
            points.doubtPoint();
          }
        }
        default -> {}
      }
    } catch (WinnowException doubt) {
      refusal =
          new WinnowException(
              SqlState.BAD_FILE,
              "line " + line + ", column " + field.name() + ": " + doubt.getMessage(),
              doubt.hint());
    }
  }

  /** An export marks a row that has such a key by quotes which other rows lack. */
  private void checkKey(long line, RowScanner row, byte[] bytes, IntPredicate isNull) {
    boolean quoted = row.isQuoted(keyCell) && !allQuoted;
    hasBareKey |= !quoted;
    if (!TotalWords.areIn(bytes, row.start(keyCell), row.end(keyCell))) {
      return;
    }
    boolean marked =
        quoted
            && (Doubts.namesTotals(text(row, bytes, keyCell))
                || isQuotedByChoice(row, bytes, isNull));
    if (!marked) {
      refusal = TotalWords.refusal(line, bytes, row.start(keyCell), row.end(keyCell));
    } else if (ofQuotedTotal == null) {
      ofQuotedTotal = TotalWords.refusal(line, bytes, row.start(keyCell), row.end(keyCell));
    }
  }

  private boolean isQuotedByChoice(RowScanner row, byte[] bytes, IntPredicate isNull) {
    int[] filled =
        IntStream.range(0, Objects.requireNonNull(target).width())
            .filter(isNull.negate())
            .toArray();
    return Arrays.stream(filled).allMatch(row::isQuoted)
        && Doubts.hasNeedlessQuotes(
            Arrays.stream(filled).mapToObj(cell -> text(row, bytes, cell)).toList());
  }

  @Override
  public void end() {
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
    // A lone row has no others to differ from.
    if (ofQuotedTotal != null && !hasBareKey && rows > 1) {
      throw ofQuotedTotal;
    }
    if (unendedLine > 0) {
      requireWholeEnd(Objects.requireNonNull(target));
    }
  }

  private void requireWholeEnd(Target columns) {
    String remedy = "If that line is whole, give it a line end.";
    Field last = columns.field(columns.width() - 1);
    if (columns.isKey(columns.width() - 1) && lastValues.isPlainlyCutKey()) {
      throw lastValues.cutKey(unendedLine, last, remedy);
    }
    lastValues.requireWhole(unendedLine, last, '.', remedy);
  }
}
