package winnow.door.doubt;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import winnow.base.row.Field;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/**
 * The values with which the lines of a delimited file end. If the last line has no line end, only
 * the others can show that its value was cut.
 */
public final class LastValues {
  private static final int KEPT_BYTES = 64;
  private static final int NO_NUMBERS = Integer.MAX_VALUE;

  /** The beginnings of the last two values. */
  private byte[] last = new byte[KEPT_BYTES];

  private byte[] previous = new byte[KEPT_BYTES];
  private int length;
  private long rows;

  // These are of the values before the last.
  private int shortest = Integer.MAX_VALUE;
  private int longest;
  private int fewestAfterPoint = NO_NUMBERS;
  private int fewestAfterComma = NO_NUMBERS;

  /** Takes the last value of the next line, which is empty for NULL. */
  public void add(byte[] bytes, int from, int to) {
    if (rows++ > 0) {
      shortest = Math.min(shortest, length);
      longest = Math.max(longest, length);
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

  /** Whether the last value is shorter than another, so that nothing shows it to be a whole key. */
  public boolean mayBeCutKey() {
    return length < longest;
  }

  /**
   * Whether it is also the beginning of the key above, and all others have one length. A feed's
   * batch does not end so by chance.
   */
  public boolean isPlainlyCutKey() {
    return mayBeCutKey()
        && shortest == longest
        && Arrays.equals(last, 0, kept(), previous, 0, kept());
  }

  /** For a file that ends in its key, without a line end or a quote. */
  public WinnowException cutKey(long line, Field field, String remedy) {
    return cut(line, field, "is shorter than the keys above it", remedy);
  }

  /** For a file that ends in a column of numbers, without a line end or a quote. */
  public void requireWholeNumber(long line, Field field, char mark, String remedy) {
    int fewest = mark == ',' ? fewestAfterComma : fewestAfterPoint;
    if (fewest != NO_NUMBERS && decimals(mark) < fewest && (length > 0 || shortest > 0)) {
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
