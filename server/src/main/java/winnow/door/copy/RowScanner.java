package winnow.door.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.value.Bytes;
import winnow.door.copy.CopyOptions.Quoting;

/**
 * The grammar of CSV, TSV and PostgreSQL's text format, for COPY, HTTP, Kafka and files: finds the
 * values of one row, and undoes their quotes and escapes.
 */
public final class RowScanner {
  /** Further values of a row are only counted. No table is as wide. */
  public static final int MAX_VALUES = 4096;

  private static final int INCOMPLETE = -1;
  private static final int NOT_QUOTED = -2;
  private static final String SAY_WHICH =
      "Say how the file is written: quoting csv (quotes around values), backslash (as databases write it) or none. That is --quoting for winnow load, and ?quoting= over HTTP.";

  private final boolean csv;
  private final byte delimiter;
  private final byte quote;
  private final byte escape;
  private final byte[] nullText;
  private Quoting quoting;
  private boolean firstRow = true;

  private int[] starts = new int[16];
  private int[] ends = new int[16];
  private boolean[] encoded = new boolean[16];
  private int values;
  private int lines;
  private int end;
  private int next;

  /** Whether the value that was last found has quotes or escapes. */
  private boolean marked;

  public RowScanner(CopyOptions options) {
    csv = options.format() == CopyOptions.Format.CSV;
    delimiter = options.delimiter();
    quote = options.quote();
    escape = csv ? options.escape() : (byte) '\\';
    nullText = options.nullText().getBytes(UTF_8);
    quoting = options.quoting();
  }

  /**
   * Finds the row that begins at {@code from}, and changes no byte.
   *
   * @param last whether the input ends at {@code to}
   * @return false if the row is not whole yet
   * @throws WinnowException if it is malformed or has two readings
   */
  public boolean scan(byte[] bytes, int from, int to, boolean last) {
    values = 0;
    lines = 1;
    int at = from - 1;
    do {
      int start = at + 1;
      marked = false;
      at = valueEnd(bytes, start, to, last);
      if (at == INCOMPLETE || (!last && (at == to || (at + 1 == to && bytes[at] == '\r')))) {
        return false;
      }
      add(start, at);
    } while (at < to && bytes[at] == delimiter);
    end = at;
    next =
        at + 1 < to && bytes[at] == '\r' && bytes[at + 1] == '\n' ? at + 2 : Math.min(to, at + 1);
    if (quoting == Quoting.UNSTATED) {
      requireOneReading(bytes, from);
    }
    return true;
  }

  public int values() {
    return values;
  }

  /** How many lines the row lies on. */
  public int lines() {
    return lines;
  }

  /** Where the row ends, before its line end. */
  public int end() {
    return end;
  }

  /** Where the next row begins. */
  public int next() {
    return next;
  }

  public int start(int value) {
    return starts[value];
  }

  public int end(int value) {
    return ends[value];
  }

  public boolean isQuoted(int value) {
    return csv && encoded[value];
  }

  /** Whether a value, not yet decoded, is written as NULL is. */
  public boolean isNull(byte[] bytes, int value) {
    return isNullText(bytes, starts[value], ends[value]);
  }

  /** Whether the row is one value of only blanks, or none. */
  public boolean isBlank(byte[] bytes) {
    return values == 1 && new String(bytes, starts[0], ends[0] - starts[0], UTF_8).isBlank();
  }

  /** Throws if a value, not yet decoded, is NULL only under a quoting that nobody has stated. */
  public void requireClearNulls(byte[] bytes) {
    for (int value = 0; quoting == Quoting.UNSTATED && value < values; value++) {
      if (Doubts.isNullMark(bytes, starts[value], ends[value]) && !isNull(bytes, value)) {
        throw twoReadings(bytes, value, "could be NULL or text");
      }
    }
  }

  /** For a file with a space after each delimiter: takes it off the values, not yet decoded. */
  void dropSpaces(byte[] bytes) {
    for (int value = 1; value < Math.min(values, MAX_VALUES); value++) {
      if (!encoded[value] && starts[value] < ends[value] && bytes[starts[value]] == ' ') {
        String rest = new String(bytes, ++starts[value], ends[value] - starts[value], UTF_8);
        if (rest.startsWith("\"")) {
          throw new WinnowException(
              SqlState.BAD_FILE,
              "there is a space before a quoted value",
              "Remove the spaces after the delimiters.");
        }
        starts[value] = rest.isBlank() ? ends[value] : starts[value];
      }
    }
  }

  boolean isNullText(byte[] bytes, int from, int to) {
    return to - from == nullText.length
        && Arrays.equals(bytes, from, to, nullText, 0, nullText.length);
  }

  /** Undoes a value's quotes or escapes in place, which moves its end. Once for each value. */
  public void decode(byte[] bytes, int value) {
    if (encoded[value]) {
      ends[value] = decode(bytes, starts[value], ends[value]);
    }
  }

  int decode(byte[] bytes, int from, int to) {
    return !csv
        ? unescape(bytes, from, to)
        : escape == quote ? unquote(bytes, from, to) : unquoteEscaped(bytes, from, to);
  }

  private void add(int start, int stop) {
    if (values < MAX_VALUES) {
      if (values == starts.length) {
        starts = Arrays.copyOf(starts, 4 * values);
        ends = Arrays.copyOf(ends, 4 * values);
        encoded = Arrays.copyOf(encoded, 4 * values);
      }
      starts[values] = start;
      ends[values] = stop;
      encoded[values] = marked;
    }
    values++;
  }

  private int valueEnd(byte[] bytes, int from, int to, boolean last) {
    if (quoting == Quoting.ANYWHERE) {
      return postgresEnd(bytes, from, to, last);
    }
    if (quoting != Quoting.NOWHERE && from < to && bytes[from] == quote) {
      int stop = quotedEnd(bytes, from, to, last);
      if (stop != NOT_QUOTED) {
        return stop;
      }
    }
    int at = from;
    while (at < to && !endsValue(bytes[at])) {
      at++;
    }
    return at;
  }

  private boolean endsValue(byte c) {
    return c == delimiter || (c <= '\r' && CopyOptions.isLineEnd(c));
  }

  private int postgresEnd(byte[] bytes, int from, int to, boolean last) {
    int at = from;
    while (at < to && !endsValue(bytes[at])) {
      if (bytes[at] == (csv ? quote : escape)) {
        marked = true;
        int close = csv ? closingQuote(bytes, at, to) : at + 1;
        if (csv && close == to && last) {
          throw unterminated(bytes, from, to);
        }
        lines += csv ? count(bytes, at, close, '\n') : 0;
        at = close;
      }
      at++;
    }
    return Math.min(at, to);
  }

  private int quotedEnd(byte[] bytes, int from, int to, boolean last) {
    int close = closingQuote(bytes, from, to);
    if (close + 1 >= to && !last) {
      return INCOMPLETE;
    }
    if (close < to && (close + 1 == to || endsValue(bytes[close + 1]))) {
      marked = true;
      lines += count(bytes, from, close, '\n');
      return close + 1;
    }
    if (quoting == Quoting.UNSTATED && (close == to || bytes[close - 1] != '\\')) {
      return NOT_QUOTED;
    }
    throw close == to
        ? unterminated(bytes, from, to)
        : new WinnowException(
            SqlState.BAD_FILE,
            "text follows the closing quote of " + Bytes.quoted(bytes, from, close + 2),
            "A quote inside a quoted value is written twice. If the file's quotes are only text, say quoting none: --quoting for winnow load, ?quoting= over HTTP.");
  }

  /** The position of the quote that closes the one at {@code open}, or {@code to}. */
  private int closingQuote(byte[] bytes, int open, int to) {
    for (int at = open + 1; at < to; at++) {
      if (escapes(bytes, at, to)) {
        at++;
      } else if (bytes[at] == quote) {
        return at;
      }
    }
    return to;
  }

  private boolean escapes(byte[] bytes, int at, int to) {
    return bytes[at] == escape
        && at + 1 < to
        && (bytes[at + 1] == quote || bytes[at + 1] == escape);
  }

  private static WinnowException unterminated(byte[] bytes, int from, int to) {
    return new WinnowException(
        SqlState.BAD_FILE,
        "unterminated CSV quoted field: " + Bytes.quoted(bytes, from, to),
        "Every opening quote needs a closing one.");
  }

  /**
   * A first line that is all in quotes shows how the file is written, and a later one how it is
   * itself.
   */
  private void requireOneReading(byte[] bytes, int from) {
    int known = Math.min(values, MAX_VALUES);
    int quoted = 0;
    int bare = 0;
    for (int value = 0; value < known; value++) {
      quoted += encoded[value] ? 1 : 0;
      bare += !encoded[value] && ends[value] > starts[value] ? 1 : 0;
    }
    if (firstRow && lines == 1 && quoted == known) {
      quoting = Quoting.AROUND;
      return;
    }
    for (int value = 0; value < known && (bare > 0 || quoted < 2); value++) {
      String doubt = doubt(bytes, from, value);
      if (doubt != null) {
        throw twoReadings(bytes, value, doubt);
      }
    }
    firstRow = false;
  }

  private @Nullable String doubt(byte[] bytes, int rowStart, int value) {
    int from = starts[value];
    int to = ends[value];
    if (!encoded[value]) {
      return Doubts.mayBeEscaped(bytes, from, to)
          ? "has backslashes, which could be escapes or text"
          : null;
    }
    if (mayHoldRows(bytes, rowStart, from, to)) {
      return "begins with a quote that could be text, or could join several lines in one value";
    }
    for (int at = from + 1; at < to - 1; at++) {
      // Spreadsheets put commas and semicolons in quotes even between tabs.
      if (endsValue(bytes[at]) || bytes[at] == quote || ",;\\".indexOf(bytes[at]) >= 0) {
        return null;
      }
    }
    return Doubts.about(bytes, from + 1, to - 1) || isNullText(bytes, from + 1, to - 1)
        ? null
        : "has quotes that it does not need, so they could be text";
  }

  /** Whether the lines on which a quoted value begins and ends would each be a whole row. */
  private boolean mayHoldRows(byte[] bytes, int rowStart, int from, int to) {
    int firstEnd = from;
    while (firstEnd < to && !CopyOptions.isLineEnd(bytes[firstEnd])) {
      firstEnd++;
    }
    if (firstEnd == to || values == 1) {
      return false;
    }
    int lastStart = to;
    while (!CopyOptions.isLineEnd(bytes[lastStart - 1])) {
      lastStart--;
    }
    return count(bytes, rowStart, firstEnd, delimiter) == values - 1
        && count(bytes, lastStart, end, delimiter) == values - 1;
  }

  private WinnowException twoReadings(byte[] bytes, int value, String doubt) {
    return new WinnowException(
        SqlState.BAD_FILE,
        "the value " + Bytes.quoted(bytes, starts[value], ends[value]) + " " + doubt,
        SAY_WHICH);
  }

  static int count(byte[] bytes, int from, int to, int sought) {
    int count = 0;
    for (int at = from; at < to; at++) {
      count += bytes[at] == sought ? 1 : 0;
    }
    return count;
  }

  /**
   * For quotes that are escaped by doubling. A quote stays if it opens just where one closed. JSON
   * has too many for a branch on each.
   */
  private int unquote(byte[] bytes, int from, int to) {
    int out = from;
    int inside = 0;
    int justClosed = 0;
    for (int at = from; at < to; at++) {
      byte c = bytes[at];
      int isQuote = (((c ^ quote) & 0xff) - 1) >>> 31;
      bytes[out] = c;
      out += (isQuote ^ 1) | justClosed;
      justClosed = isQuote & inside;
      inside ^= isQuote;
    }
    return out;
  }

  private int unquoteEscaped(byte[] bytes, int from, int to) {
    int out = from;
    boolean quoted = false;
    for (int at = from; at < to; at++) {
      if (quoted && escapes(bytes, at, to)) {
        bytes[out++] = bytes[++at];
      } else if (bytes[at] == quote) {
        quoted = !quoted;
      } else {
        bytes[out++] = bytes[at];
      }
    }
    return out;
  }

  private int unescape(byte[] bytes, int from, int to) {
    int out = from;
    int at = from;
    while (at < to) {
      int c = bytes[at++];
      if (c == escape && at < to) {
        c = bytes[at++];
        if (c >= '0' && c <= '7') {
          c -= '0';
          for (int more = 2; more > 0 && at < to && (bytes[at] & ~7) == '0'; more--) {
            c = c * 8 + bytes[at++] - '0';
          }
        } else if (c == 'x' && at < to && HexFormat.isHexDigit(bytes[at])) {
          c = HexFormat.fromHexDigit(bytes[at++]);
          if (at < to && HexFormat.isHexDigit(bytes[at])) {
            c = c * 16 + HexFormat.fromHexDigit(bytes[at++]);
          }
        } else if (CopyWriter.CONTROL_LETTERS.indexOf(c) >= 0) {
          c = '\b' + CopyWriter.CONTROL_LETTERS.indexOf(c);
        }
      }
      bytes[out++] = (byte) c;
    }
    return out;
  }
}
