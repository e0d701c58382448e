package winnow.door.doubt;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import winnow.base.row.Field;
import winnow.base.row.Kind;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/**
 * The values with which the lines of a delimited file end. If the last line has no line end, only
 * the others can show that its value was cut.
 */
public final class LastValues {
  private static final int KEPT_BYTES = 64;
  private static final int NONE = Integer.MAX_VALUE;
  private static final int MANY_KEYS = 64;
  private static final int YEAR_DIGITS = 4;
  private static final int FRACTION_AT = "2026-01-31 14:30:00".length();

  /** The beginnings of the last two values. */
  private byte[] last = new byte[KEPT_BYTES];

  private byte[] previous = new byte[KEPT_BYTES];
  private int length;
  private long rows;

  // These are of the values before the last.
  private int shortest = Integer.MAX_VALUE;
  private int longest;
  private int shortestTime = NONE;
  private int fewestAfterPoint = NONE;
  private int fewestAfterComma = NONE;

  /** Takes the last value of the next line, which is empty for NULL. */
  public void add(byte[] bytes, int from, int to) {
    if (rows++ > 0) {
      shortest = Math.min(shortest, length);
      longest = Math.max(longest, length);
      shortestTime = Math.min(shortestTime, timeLength());
      if (length > 0 && (fewestAfterPoint > 0 || fewestAfterComma > 0)) {
        fewestAfterPoint = Math.min(fewestAfterPoint, decimals('.'));
        fewestAfterComma = Math.min(fewestAfterComma, decimals(','));
      }
    }
    byte[] spare = previous;
    previous = last;
    last = spare;
    length = to - from;
    System.arraycopy(bytes, from, last, 0, kept());
  }

  private int kept() {
    return Math.min(length, KEPT_BYTES);
  }

  private int decimals(char mark) {
    int end = kept();
    while (end > 0 && last[end - 1] == ' ') {
      end--;
    }
    int at = end;
    while (at > 0 && last[at - 1] >= '0' && last[at - 1] <= '9') {
      at--;
    }
    return at > 0 && last[at - 1] == mark ? end - at : 0;
  }

  /**
   * For a value that begins with its year: its length without the fraction of a second, which many
   * programs trim. A cut in any other form of time makes it no time.
   */
  private int timeLength() {
    if (length < YEAR_DIGITS || endOfDigits(0) < YEAR_DIGITS) {
      return NONE;
    }
    boolean hasFraction = kept() > FRACTION_AT && last[FRACTION_AT] == '.';
    return length - (hasFraction ? endOfDigits(FRACTION_AT + 1) - FRACTION_AT : 0);
  }

  /** Nothing follows Z or an offset with its minutes. */
  private boolean endsWithZone() {
    return new String(last, 0, kept(), UTF_8).matches(".*(?:Z|[-+]\\d\\d:\\d\\d)");
  }

  private int endOfDigits(int from) {
    int at = from;
    while (at < kept() && last[at] >= '0' && last[at] <= '9') {
      at++;
    }
    return at;
  }

  /** Whether the last value is shorter than another, so that nothing shows it to be a whole key. */
  public boolean mayBeCutKey() {
    return length < longest;
  }

  /**
   * Whether all others also have one length, and either are many or it begins the one above. A
   * feed's batch hardly ever ends so by chance.
   */
  public boolean isPlainlyCutKey() {
    return mayBeCutKey()
        && shortest == longest
        && (rows > MANY_KEYS || Arrays.equals(last, 0, kept(), previous, 0, kept()));
  }

  /** For a file that ends in its key, without a line end or a quote. */
  public WinnowException cutKey(long line, Field field, String remedy) {
    return cut(line, field, "is shorter than the keys above it", remedy);
  }

  /** For a file that ends without a line end or a quote. Only numbers and times show a cut. */
  public void requireWhole(long line, Field field, char mark, String remedy) {
    Kind kind = field.type().kind();
    if (kind.isTime() && shortestTime != NONE && timeLength() < shortestTime && !endsWithZone()) {
      throw cut(line, field, "is shorter than all others", remedy);
    }
    int fewest = mark == ',' ? fewestAfterComma : fewestAfterPoint;
    if (kind.isNumber()
        && fewest != NONE
        && decimals(mark) < fewest
        && (length > 0 || shortest > 0)) {
      throw cut(line, field, "lacks decimals that all others have", remedy);
    }
  }

  private WinnowException cut(long line, Field field, String sign, String remedy) {
    String value = length == 0 ? "empty" : new String(last, 0, kept(), UTF_8).strip();
    return new WinnowException(
        SqlState.BAD_FILE,
        "line %d has no line end, and its %s (%s) %s, so the file may have been cut"
            .formatted(line, field.name(), value, sign),
        remedy);
  }
}
