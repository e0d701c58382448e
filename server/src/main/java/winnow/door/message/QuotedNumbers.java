package winnow.door.message;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import winnow.base.row.WinnowException;
import winnow.base.value.Bytes;

/**
 * Tells whether the numbers that JSON gives one column in quotes are digits or Base64. Kafka
 * Connect writes -24044.89 as "2093", so such a value says nothing by itself.
 */
final class QuotedNumbers {
  /** At most one value of Base64 in 1,000 looks like a number, so this many are beyond chance. */
  private static final int ENOUGH_VALUES = 3;

  private static final Pattern BASE64 = Pattern.compile("[A-Za-z0-9+/]++={0,2}");
  private static final Pattern NUMBER =
      Pattern.compile("(?i)\\+?(?:\\d++(?:e\\+?\\d++)?|inf|infinity)");

  private final Set<String> ambiguous = new HashSet<>();
  private boolean areDigits;
  private boolean hadBase64;
  private boolean hadPoint;

  /** Why the values since the last {@link #requireKnown} may be misread. */
  private @Nullable String doubt;

  void add(String field, byte[] bytes, int from, int to) {
    if (!mayBeBase64(bytes, from, to)) {
      if (from < to && Character.isDigit(bytes[to - 1])) {
        areDigits = true;
        hadPoint |= Bytes.indexOf(bytes, from, to, (byte) '.') < to;
      }
      return;
    }
    String value = new String(bytes, from, to - from, ISO_8859_1);
    if (!NUMBER.matcher(value).matches()) {
      hadBase64 = true;
      areDigits = false;
    } else if (!areDigits && !hadBase64) {
      ambiguous.add(value);
      areDigits = ambiguous.size() >= ENOUGH_VALUES || Character.isLetter(bytes[to - 1]);
    }
    if (!areDigits && doubt == null) {
      doubt = "\"" + value + "\" in the field " + field;
    }
  }

  /**
   * Throws unless the values so far show how they are written. A sender has one way for all
   * decimals.
   */
  static void requireKnown(Collection<QuotedNumbers> columns) {
    boolean anyPoint = columns.stream().anyMatch(column -> column.hadPoint);
    for (QuotedNumbers column : columns) {
      if (column.doubt != null && !column.areDigits && (column.hadBase64 || !anyPoint)) {
        throw refusal(column.doubt);
      }
      column.forgetDoubt();
    }
  }

  void forgetDoubt() {
    doubt = null;
  }

  static boolean mayBeBase64(byte[] bytes, int from, int to) {
    return from < to
        && (to - from) % 4 == 0
        && BASE64.matcher(new String(bytes, from, to - from, ISO_8859_1)).matches();
  }

  static WinnowException refusal(String value) {
    return FieldValues.invalid(
        value
            + " could be digits, or a decimal in Base64 as Kafka Connect and Debezium write it. If"
            + " it is digits, say decimal_strings true (--decimal-strings). If not, have the"
            + " connector send schemas, or set its decimal.handling.mode to string");
  }
}
