package winnow.door.copy;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.time.ZoneId;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Kind;
import winnow.base.row.WinnowException;
import winnow.base.value.Bytes;
import winnow.base.value.Spans;

/**
 * Reads the first rows of an INSERT's VALUES as COPY reads its own, a column at a time, for as long
 * as they hold only strings, and numbers, truth values and NULLs that suit their columns. It never
 * fails: what it does not take, errors included, is left to the grammar.
 */
public final class PlainValues {
  private static final int BATCH_BYTES = 64 << 10;
  private static final int MOST_CELLS = 8 << 10;
  private static final int DECLINED = -1;
  private static final byte[] NULL = "null".getBytes(US_ASCII);
  private static final byte[] TRUE = "true".getBytes(US_ASCII);
  private static final byte[] FALSE = "false".getBytes(US_ASCII);

  private final byte[] sql;
  private final int to;
  private final Kind[] kinds;
  private final Cells cells;
  private final CellConverter converter;

  /** A copy of a stretch of the text, in which quotes are undone. A zero byte ends it. */
  private final byte[] bytes;

  private int position;
  private boolean begun;

  /** The text is checked UTF-8 without a zero byte, and begins with the first row. */
  public PlainValues(byte[] sql, int from, int to, Target target, ZoneId zone) {
    this.sql = sql;
    this.to = to;
    position = from;
    kinds = new Kind[target.width()];
    for (int column = 0; column < kinds.length; column++) {
      kinds[column] = target.field(column).type().kind();
    }
    long rows = Math.min(MOST_CELLS / kinds.length, 2 * BATCH_BYTES / target.overheadBytes());
    cells = new Cells(kinds.length, (int) Math.max(1, rows));
    converter = new CellConverter(target, false, zone);
    bytes = new byte[Math.min(BATCH_BYTES, to - from) + RowSplitter.SLACK_BYTES];
  }

  /** Where the last row that has been returned ends, or the text begins. */
  public int position() {
    return position;
  }

  /** Some more checked rows, or null if it can take no more. */
  public @Nullable Batch next() {
    int end = Math.min(BATCH_BYTES, to - position);
    System.arraycopy(sql, position, bytes, 0, end);
    bytes[end] = 0;
    cells.clear();
    cells.ascii = false;
    int at = 0;
    for (int next; cells.makeRoom(at, end - at) && (next = row(at, end)) != DECLINED; at = next) {
      cells.rows++;
    }
    if (cells.rows == 0) {
      return null;
    }
    try {
      Batch rows = converter.convert(bytes, cells);
      position += at;
      begun = true;
      return rows;
    } catch (WinnowException leftToTheGrammar) {
      return null;
    }
  }

  private int row(int from, int end) {
    int at = skipBlanks(from);
    if (begun || cells.rows > 0) {
      if (bytes[at] != ',') {
        return DECLINED;
      }
      at = skipBlanks(at + 1);
    }
    for (int column = 0; column < kinds.length; column++) {
      if (bytes[at] != (column == 0 ? '(' : ',')) {
        return DECLINED;
      }
      at = skipBlanks(at + 1);
      at = bytes[at] == '\'' ? string(at + 1, end, column) : bare(at, column);
      if (at == DECLINED) {
        return DECLINED;
      }
      at = skipBlanks(at);
    }
    return bytes[at] == ')' ? at + 1 : DECLINED;
  }

  private int string(int from, int end, int column) {
    int close = Bytes.indexOf(bytes, from, end, (byte) '\'');
    int valueEnd = close;
    while (close < end && bytes[close + 1] == '\'') {
      int next = Bytes.indexOf(bytes, close + 2, end, (byte) '\'');
      System.arraycopy(bytes, close + 1, bytes, valueEnd, next - close - 1);
      valueEnd += next - close - 1;
      close = next;
    }
    cells.columns[column][cells.rows] = Spans.of(from, valueEnd);
    return close < end ? close + 1 : DECLINED;
  }

  /** A number in another kind of column would be cast, and not read. */
  private int bare(int from, int column) {
    int at = bytes[from] == '-' ? from + 1 : from;
    while ((bytes[at] >= '0' && bytes[at] <= '9') || bytes[at] == '.') {
      at++;
    }
    if (at > from && !kinds[column].isNumber()) {
      return DECLINED;
    }
    if (at == from && startsWith(from, NULL)) {
      cells.columns[column][cells.rows] = Spans.NULL;
      return from + NULL.length;
    }
    if (kinds[column] == Kind.BOOL) {
      at += startsWith(from, TRUE) ? TRUE.length : startsWith(from, FALSE) ? FALSE.length : 0;
    }
    cells.columns[column][cells.rows] = Spans.of(from, at);
    return at > from ? at : DECLINED;
  }

  private boolean startsWith(int from, byte[] lowerCase) {
    for (int i = 0; i < lowerCase.length; i++) {
      if ((bytes[from + i] | 0x20) != lowerCase[i]) {
        return false;
      }
    }
    return true;
  }

  private int skipBlanks(int from) {
    int at = from;
    while (bytes[at] <= ' ' && (bytes[at] == ' ' || (bytes[at] >= '\t' && bytes[at] <= '\r'))) {
      at++;
    }
    return at;
  }
}
