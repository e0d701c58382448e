package winnow.door.message;

import java.util.List;
import java.util.regex.Pattern;

/**
 * Names a field, such as {@code after.cash.amount}.
 *
 * @param outside whether it lies outside a message's value, as {@code $key} does
 */
public record FieldPath(List<String> names, boolean outside) {
  /** A name or a value: any text in double quotes, or one without the signs that part them. */
  static final String NAME = "\\s*+(?:\"(?:[^\"]|\"\")*+\"\\s*+|[^\".,=]++)";

  private static final Pattern ONE_NAME = Pattern.compile(NAME);
  private static final int MAX_NAMES = 32;

  static FieldPath parse(String text) {
    List<String> names = ONE_NAME.matcher(text).results().map(n -> unmarked(n.group())).toList();
    Mapping.require(names.size() <= MAX_NAMES, "a field lies at most " + MAX_NAMES + " deep");
    if (!text.strip().startsWith("$")) {
      return new FieldPath(names, false);
    }
    if (names.getFirst().equals("$header") && names.size() > 1) {
      return new FieldPath(
          List.of("$header", String.join(".", names.subList(1, names.size()))), true);
    }
    Mapping.require(
        text.strip().matches("\\$(key|partition|offset|time)"),
        text.strip()
            + " is none of $key, $header.NAME, $partition, $offset and $time. A field of that name needs double quotes");
    return new FieldPath(names, true);
  }

  /** A misplaced question mark would match nothing, and so lose values or rows silently. */
  static String unmarked(String text) {
    Mapping.require(
        !text.strip().endsWith("?"),
        text.strip()
            + " needs double quotes. To say that rows may lack a field, write one ? after its whole name");
    return unquoted(text);
  }

  static String unquoted(String text) {
    String bare = text.strip();
    return bare.startsWith("\"")
        ? bare.substring(1, bare.length() - 1).replace("\"\"", "\"")
        : bare;
  }

  @Override
  public String toString() {
    return String.join(".", names);
  }
}
