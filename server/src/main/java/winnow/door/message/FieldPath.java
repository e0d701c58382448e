package winnow.door.message;

import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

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

  /** Whether the row is one of Debezium's deletions. See {@link Deletions}. */
  public static final FieldPath DELETED = new FieldPath(List.of("$deleted"), true);

  /** From it on, every node knows the {@linkplain #isComputed computed} fields. */
  public static final int COMPUTED_LEVEL = 4;

  private static final String CONSTANT = "$const";

  /** The text of {@code $const.TEXT}; null for any other field. */
  public @Nullable String constant() {
    return outside && names.getFirst().equals(CONSTANT) ? names.getLast() : null;
  }

  /** Whether the map itself gives its value, so that rows of any source have it. */
  public boolean isComputed() {
    return constant() != null || equals(DELETED);
  }

  static FieldPath parse(String text) {
    List<String> names = ONE_NAME.matcher(text).results().map(n -> unmarked(n.group())).toList();
    Mapping.require(names.size() <= MAX_NAMES, "a field lies at most " + MAX_NAMES + " deep");
    if (!text.strip().startsWith("$")) {
      return new FieldPath(names, false);
    }
    if (List.of("$header", CONSTANT).contains(names.getFirst()) && names.size() > 1) {
      return new FieldPath(
          List.of(names.getFirst(), String.join(".", names.subList(1, names.size()))), true);
    }
    Mapping.require(
        text.strip().matches("\\$(key|partition|offset|time|deleted)"),
        text.strip()
            + " is none of $key, $header.NAME, $partition, $offset, $time, $const.TEXT and $deleted. A field of that name needs double quotes");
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
