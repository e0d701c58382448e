package winnow.door.message;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.BitSet;
import java.util.regex.Pattern;
import winnow.base.row.WinnowException;

/**
 * Refuses a number in quotes whose sender is seen to write Base64, as Kafka Connect writes
 * -24044.89 as "2093". Any other is digits: an ordinary sender's 2093 has the same bytes.
 */
final class QuotedNumbers {
  private static final Pattern BASE64 = Pattern.compile("[A-Za-z0-9+/]++={0,2}");
  private static final Pattern NUMBER =
      Pattern.compile("(?i)\\+?(?:\\d++(?:e\\+?\\d++)?|inf|infinity)");

  /** The slots whose last value with only one reading was Base64. */
  private final BitSet inBase64 = new BitSet();

  void require(int slot, byte[] bytes, int from, int to) {
    if (!mayBeBase64(bytes, from, to)) {
      if (from < to && Character.isDigit(bytes[to - 1])) {
        inBase64.clear(slot);
      }
      return;
    }
    if (!NUMBER.matcher(new String(bytes, from, to - from, ISO_8859_1)).matches()) {
      inBase64.set(slot);
    }
    if (inBase64.get(slot)) {
      throw refusal();
    }
  }

  static boolean mayBeBase64(byte[] bytes, int from, int to) {
    return from < to
        && (to - from) % 4 == 0
        && BASE64.matcher(new String(bytes, from, to - from, ISO_8859_1)).matches();
  }

  static WinnowException refusal() {
    return FieldValues.invalid(
        "this could be a decimal in Base64, as Kafka Connect and Debezium write it. If the sender"
            + " writes digits, say decimal_strings true (--decimal-strings). If not, have the"
            + " connector send schemas, or set its decimal.handling.mode to string");
  }
}
