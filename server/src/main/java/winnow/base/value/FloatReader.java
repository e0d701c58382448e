package winnow.base.value;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.core.io.NumberInput;
import java.math.BigDecimal;
import java.util.Locale;
import winnow.base.row.Kind;
import winnow.base.row.Type;

/** Reals and doubles from text. */
final class FloatReader extends LongReader {
  /** Up to here a double holds every whole number, so one division rounds correctly. */
  static final int EXACT_DIGITS = 15;

  private static final int EXACT_SINGLE_DIGITS = 7;

  /** So many digits neither overflow a real nor vanish in it. */
  private static final int IN_RANGE_DIGITS = 30;

  /** No double needs more characters, even without an exponent. */
  private static final int MAX_EXACT_LENGTH = 400;

  private final Kind kind;

  /** A double reaches a key only as a time's seconds, of which no digit may then be lost. */
  private final boolean exact;

  FloatReader(Kind kind, boolean key) {
    this.kind = kind;
    this.exact = key && kind == Kind.FLOAT8;
  }

  @Override
  void usual(byte[] bytes, long[] spans, long[] values) {
    for (int row = 0; row < values.length; row++) {
      values[row] = usual(bytes, Spans.from(spans[row]), Spans.to(spans[row]));
    }
  }

  @Override
  long usual(byte[] bytes, int from, int to) {
    if (exact && to - from > EXACT_DIGITS) {
      return UNUSUAL;
    }
    double value = from < to ? plain(kind == Kind.FLOAT4, bytes, from, to) : Double.NaN;
    return Double.isNaN(value) ? UNUSUAL : Double.doubleToRawLongBits(value);
  }

  @Override
  long anyForm(byte[] bytes, int from, int to) {
    double value = parse(kind, bytes, from, to);
    if (exact && dropsDigits(value, Bytes.trimmed(bytes, from, to))) {
      throw ValueErrors.keyLoss(
          Type.TIMESTAMPTZ, "the last digits of " + Bytes.quoted(bytes, from, to) + " seconds");
    }
    return Double.doubleToLongBits(value);
  }

  private static boolean dropsDigits(double value, String text) {
    return Double.isFinite(value)
        && value != 0
        && (text.length() > MAX_EXACT_LENGTH
            || new BigDecimal(text).compareTo(BigDecimal.valueOf(value)) != 0);
  }

  /** The value of digits with no exponent, else NaN. */
  private static double plain(boolean single, byte[] bytes, int from, int to) {
    int first = from + Digits.isMinus(bytes[from]);
    int point = -1;
    long digits = 0;
    for (int at = first; at < to; at++) {
      if (bytes[at] >= '0' && bytes[at] <= '9') {
        digits = digits * 10 + bytes[at] - '0';
      } else if (bytes[at] == '.' && point < 0) {
        point = at;
      } else {
        return Double.NaN;
      }
    }
    int count = point < 0 ? to - first : to - first - 1;
    if (count == 0 || count > IN_RANGE_DIGITS) {
      return Double.NaN;
    }
    if (count > (single ? EXACT_SINGLE_DIGITS : EXACT_DIGITS)) {
      String text = new String(bytes, from, to - from, ISO_8859_1);
      return single ? NumberInput.parseFloat(text, true) : NumberInput.parseDouble(text, true);
    }
    long divisor = Numerics.powerOfTen(point < 0 ? 0 : to - point - 1);
    double value = single ? (float) digits / (float) divisor : (double) digits / (double) divisor;
    return first == from ? value : -value;
  }

  private static double parse(Kind kind, byte[] bytes, int from, int to) {
    String text = Bytes.trimmed(bytes, from, to).toLowerCase(Locale.ROOT);
    if (NumericReader.NOT_FINITE.matcher(text).matches()) {
      if (text.endsWith("nan")) {
        return Double.NaN;
      }
      return text.startsWith("-") ? Double.NEGATIVE_INFINITY : Double.POSITIVE_INFINITY;
    }
    if (!NumericReader.DECIMAL.matcher(text).matches()) {
      throw ValueErrors.syntax(kind, bytes, from, to);
    }
    double value = kind == Kind.FLOAT4 ? Float.parseFloat(text) : Double.parseDouble(text);
    boolean vanished =
        value == 0 && text.chars().takeWhile(c -> c != 'e').anyMatch(c -> c >= '1' && c <= '9');
    if (vanished || Double.isInfinite(value)) {
      throw ValueErrors.range(kind, bytes, from, to);
    }
    return value;
  }
}
