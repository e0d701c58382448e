package winnow.door.message;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import winnow.base.row.Field;
import winnow.base.row.Kind;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.door.copy.DecimalMarks;

/**
 * Kafka Connect writes -24044.89 as "2093". So a column with decimals takes such digits only from a
 * sender that has given it a number in quotes which cannot be Base64, as "12.50" or "150". For one
 * sender: a file, a request or a subscription.
 */
public final class QuotedNumbers {
  private static final Pattern BASE64 = Pattern.compile("[A-Za-z0-9+/]++={0,2}");
  private static final Pattern NUMBER =
      Pattern.compile("(?i)\\+?(?:\\d++(?:e\\+?\\d++)?|infinity)");

  /**
   * One bad message proves nothing, but so many different ones show that the sender has changed.
   */
  private static final int ENOUGH_BASE64 = 3;

  /** A value that has two readings. */
  public record Doubted(long line, String column, String value) {}

  private final BitSet shown = new BitSet();

  /** What the current input shows. It counts for later ones only if that is not refused. */
  private final BitSet showing = new BitSet();

  private final Map<Integer, Doubted> doubted = new LinkedHashMap<>();

  /**
   * By slot, the hashes of the values that were only Base64, since the last that was only digits.
   */
  private final Map<Integer, Set<Integer>> onlyBase64 = new LinkedHashMap<>();

  void weigh(int slot, Field field, byte[] bytes, int from, int to, long line) {
    if (!hasDecimals(field.type()) || from == to) {
      return;
    }
    if (!mayBeBase64(bytes, from, to)) {
      if (!showing.get(slot) && isNumber(text(bytes, from, to))) {
        showing.set(slot);
        doubted.remove(slot);
      }
      return;
    }
    String value = text(bytes, from, to);
    if (!NUMBER.matcher(value).matches()) {
      Set<Integer> seen = onlyBase64.computeIfAbsent(slot, _ -> new HashSet<>());
      if (seen.add(value.hashCode()) && seen.size() == ENOUGH_BASE64) {
        shown.clear(slot);
        onlyBase64.remove(slot);
      }
      throw refusal();
    }
    if (!shown.get(slot) && !showing.get(slot)) {
      doubted.putIfAbsent(slot, new Doubted(line, field.name(), value));
    }
  }

  private static boolean hasDecimals(Type type) {
    return type.kind().isFloat() || (type.kind() == Kind.NUMERIC && type.scale() != 0);
  }

  private static boolean isNumber(String value) {
    String number = value.strip();
    return !number.isEmpty()
        && Character.isDigit(number.charAt(number.length() - 1))
        && (DecimalMarks.WITH_POINT.matcher(number).matches()
            || DecimalMarks.WITH_COMMA.matcher(number).matches());
  }

  private static String text(byte[] bytes, int from, int to) {
    return new String(bytes, from, to - from, ISO_8859_1);
  }

  /** For the same sender's next input, of which only what it has shown is known. */
  void forgetDoubts() {
    doubted.clear();
    showing.clear();
  }

  /** For input that was read to its end without a doubt. */
  void keepShown() {
    shown.or(showing);
    onlyBase64.keySet().removeIf(showing::get);
  }

  /** At the end of the input: the first value whose column has shown nothing. */
  public Optional<Doubted> doubt() {
    return doubted.values().stream().findFirst();
  }

  static boolean mayBeBase64(byte[] bytes, int from, int to) {
    return from < to && (to - from) % 4 == 0 && BASE64.matcher(text(bytes, from, to)).matches();
  }

  public static WinnowException refusal() {
    return FieldValues.invalid(
        "this could be a decimal in Base64, as Kafka Connect and Debezium write it. If the sender"
            + " writes digits, say decimal_strings true (--decimal-strings). If not, have the"
            + " connector send schemas, or set its decimal.handling.mode to string");
  }
}
