package winnow.base.value;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Locale;
import winnow.base.row.Kind;

/** Booleans from text. */
final class BooleanReader extends LongReader {
  private static final int TRUE = Bytes.getInt("true".getBytes(US_ASCII), 0);
  private static final int FALS = Bytes.getInt("fals".getBytes(US_ASCII), 0);

  /** Only a letter's upper and lower case become its lower case by this bit. */
  private static final int LOWER_CASE = 0x20;

  @Override
  void usual(byte[] bytes, long[] spans, long[] values) {
    for (int row = 0; row < values.length; row++) {
      values[row] = usual(bytes, Spans.from(spans[row]), Spans.to(spans[row]));
    }
  }

  @Override
  long usual(byte[] bytes, int from, int to) {
    int length = to - from;
    if (length == 1) {
      byte c = bytes[from];
      return c == 't' || c == '1' ? 1 : c == 'f' || c == '0' ? 0 : UNUSUAL;
    }
    int start = length < Integer.BYTES ? 0 : Bytes.getInt(bytes, from) | (LOWER_CASE * 0x01010101);
    if (length == 4 && start == TRUE) {
      return 1;
    }
    return length == 5 && start == FALS && (bytes[to - 1] | LOWER_CASE) == 'e' ? 0 : UNUSUAL;
  }

  @Override
  long anyForm(byte[] bytes, int from, int to) {
    return switch (Bytes.trimmed(bytes, from, to).toLowerCase(Locale.ROOT)) {
      case "t", "tr", "tru", "true", "y", "ye", "yes", "on", "1" -> 1;
      case "f", "fa", "fal", "fals", "false", "n", "no", "of", "off", "0" -> 0;
      default -> throw ValueErrors.syntax(Kind.BOOL, bytes, from, to);
    };
  }
}
