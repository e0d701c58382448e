package winnow.base.value;

import java.util.Locale;
import winnow.base.row.Kind;
import winnow.base.row.Type;

/** Integers and booleans from text. */
final class Integers {
  private Integers() {}

  static ValueReader reader(Type type) {
    Kind kind = type.kind();
    long max =
        kind == Kind.INT2
            ? Short.MAX_VALUE
            : kind == Kind.INT4 ? Integer.MAX_VALUE : Long.MAX_VALUE;
    return (bytes, from, to, into) -> {
      long value = parse(kind, bytes, from, to);
      if (value > max || value < -max - 1) {
        throw ValueErrors.range(kind, bytes, from, to);
      }
      into.addLong(value);
    };
  }

  private static long parse(Kind kind, byte[] bytes, int from, int to) {
    int first = from < to && bytes[from] == '-' ? from + 1 : from;
    long value = Digits.parse(bytes, first, to);
    if (value == Digits.INVALID) {
      return parseAnyForm(kind, bytes, from, to);
    }
    return first == from ? value : -value;
  }

  private static long parseAnyForm(Kind kind, byte[] bytes, int from, int to) {
    String text = Bytes.trimmed(bytes, from, to);
    int first = text.startsWith("-") || text.startsWith("+") ? 1 : 0;
    if (first == text.length() || !text.chars().skip(first).allMatch(c -> c >= '0' && c <= '9')) {
      throw ValueErrors.syntax(kind, bytes, from, to);
    }
    try {
      return Long.parseLong(text);
    } catch (NumberFormatException tooLarge) {
      throw ValueErrors.range(kind, bytes, from, to);
    }
  }

  static long parseBoolean(byte[] bytes, int from, int to) {
    if (to - from == 1 && (bytes[from] == 't' || bytes[from] == 'f')) {
      return bytes[from] == 't' ? 1 : 0;
    }
    return switch (Bytes.trimmed(bytes, from, to).toLowerCase(Locale.ROOT)) {
      case "t", "tr", "tru", "true", "y", "ye", "yes", "on", "1" -> 1;
      case "f", "fa", "fal", "fals", "false", "n", "no", "of", "off", "0" -> 0;
      default -> throw ValueErrors.syntax(Kind.BOOL, bytes, from, to);
    };
  }
}
