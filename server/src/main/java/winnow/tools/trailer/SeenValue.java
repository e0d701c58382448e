package winnow.tools.trailer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import winnow.door.copy.Doubts;

/**
 * A value in COPY's text form, without the spaces around it, and how it looks.
 *
 * @param traits a set of the bits below; none for NULL or an empty text
 * @param number NaN unless it is a plain number
 * @param place the power of ten of that number's last digit that is not 0
 */
public record SeenValue(byte[] bytes, int from, int to, int traits, double number, int place) {
  static final int DIGIT = 1;
  static final int LETTER = 2;
  static final int LOWER_CASE = 4;
  static final int SPACE = 8;
  static final int PUNCTUATION = 16;
  static final int NOT_ASCII = 32;

  /**
   * All 0, four or more digits and all 9, or in the year 9999, as programs fill a trailer's key.
   */
  static final int FILLER = 64;

  static final int TRAIT_SETS = 128;
  public static final SeenValue EMPTY = new SeenValue(new byte[0], 0, 0, 0, Double.NaN, 0);

  private static final Pattern NUMBERED = Pattern.compile("(.*?)(\\d{1,15})");
  private static final int DIGITS_IN_GROUP = 3;
  private static final int LEAST_NINES = 4;
  private static final byte[] TRAITS_OF_BYTE = new byte[256];
  private static final double[] POWERS_OF_TEN = new double[48];

  static {
    for (int c = 0; c < TRAITS_OF_BYTE.length; c++) {
      TRAITS_OF_BYTE[c] = (byte) traitsOf(c);
    }
    Arrays.setAll(POWERS_OF_TEN, power -> Math.pow(10, power));
  }

  private static int traitsOf(int c) {
    if (c >= 0x80) {
      return LETTER | NOT_ASCII;
    } else if (Character.isLetter(c)) {
      return Character.isLowerCase(c) ? LETTER | LOWER_CASE : LETTER;
    }
    return Character.isDigit(c) ? DIGIT : c == ' ' ? SPACE : PUNCTUATION;
  }

  public static SeenValue of(byte[] bytes, int start, int end) {
    int from = start;
    int to = end;
    while (from < to && bytes[from] == ' ') {
      from++;
    }
    while (from < to && bytes[to - 1] == ' ') {
      to--;
    }
    if (from == to || Doubts.isNullMark(bytes, from, to)) {
      return EMPTY;
    }
    int traits = 0;
    for (int at = from; at < to; at++) {
      traits |= TRAITS_OF_BYTE[bytes[at] & 0xff];
    }
    if ((traits & DIGIT) != 0 && isFiller(bytes, from, to)) {
      traits |= FILLER;
    }
    return (traits & (DIGIT | LETTER | SPACE)) == DIGIT && to - from < POWERS_OF_TEN.length
        ? withNumber(bytes, from, to, traits)
        : new SeenValue(bytes, from, to, traits, Double.NaN, 0);
  }

  private static boolean isFiller(byte[] bytes, int from, int to) {
    int nines = 0;
    int zeros = 0;
    for (int at = from; at < to; at++) {
      if (bytes[at] == '-' && nines == LEAST_NINES && at - from == nines) {
        return true;
      }
      if (bytes[at] > '0' && bytes[at] < '9') {
        return false;
      }
      nines += bytes[at] == '9' ? 1 : 0;
      zeros += bytes[at] == '0' ? 1 : 0;
    }
    return nines == 0 || (zeros == 0 && nines >= LEAST_NINES);
  }

  private static SeenValue withNumber(byte[] bytes, int from, int to, int traits) {
    double digits = 0;
    int point = to;
    int lastFigure = from;
    for (int at = bytes[from] == '-' || bytes[from] == '+' ? from + 1 : from; at < to; at++) {
      int digit = bytes[at] - '0';
      if (digit >= 0 && digit <= 9) {
        digits = digits * 10 + digit;
        lastFigure = digit == 0 ? lastFigure : at;
      } else if (bytes[at] == '.' && point == to) {
        point = at;
      } else if (bytes[at] == ',') {
        // A text column keeps its amounts as the file writes them.
        point = to - at > DIGITS_IN_GROUP ? point : at;
      } else {
        return new SeenValue(bytes, from, to, traits, Double.NaN, 0);
      }
    }
    double size = digits / POWERS_OF_TEN[Math.max(0, to - point - 1)];
    int place = point - lastFigure - (lastFigure < point ? 1 : 0);
    return new SeenValue(bytes, from, to, traits, bytes[from] == '-' ? -size : size, place);
  }

  public boolean isEmpty() {
    return traits == 0;
  }

  boolean has(int trait) {
    return (traits & trait) != 0;
  }

  public boolean isNumber() {
    return !Double.isNaN(number);
  }

  /** Whether it is a number other than 0. */
  boolean isAmount() {
    return isNumber() && number != 0;
  }

  /** Of the letters that it begins with. */
  int prefixHash() {
    int hash = 0;
    for (int at = from; at < to && (TRAITS_OF_BYTE[bytes[at] & 0xff] & LETTER) != 0; at++) {
      hash = 31 * hash + bytes[at];
    }
    return hash;
  }

  /** How far apart two keys of a series are, as B9 and B11, or a and c. Else it is infinite. */
  double stepsFrom(SeenValue other) {
    if (length() == 1 && other.length() == 1) {
      return Math.abs(bytes[from] - other.bytes[other.from]);
    }
    Matcher own = NUMBERED.matcher(text());
    Matcher theirs = NUMBERED.matcher(other.text());
    return own.matches() && theirs.matches() && own.group(1).equals(theirs.group(1))
        ? Math.abs(Double.parseDouble(own.group(2)) - Double.parseDouble(theirs.group(2)))
        : Double.POSITIVE_INFINITY;
  }

  int length() {
    return to - from;
  }

  public String text() {
    return new String(bytes, from, length(), UTF_8);
  }
}
