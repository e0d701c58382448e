package winnow.sql.syntax;

import java.util.Set;
import java.util.regex.Pattern;

/** The words that PostgreSQL keeps from being used as names. */
public final class Keywords {
  private static final Set<String> RESERVED =
      words(
          """
          all analyse analyze and any array as asc asymmetric both case cast check collate column
          constraint create current_catalog current_date current_role current_time
          current_timestamp current_user default deferrable desc distinct do else end except false
          fetch for foreign from grant group having in initially intersect into lateral leading
          limit localtime localtimestamp not null offset on only or order placing primary
          references returning select session_user some symmetric table then to trailing true
          union unique user using variadic when where window with""");

  private static final Set<String> FUNCTIONS_ONLY =
      words(
          """
          authorization binary collation concurrently cross current_schema freeze full ilike inner
          is isnull join left like natural notnull outer overlaps right similar tablesample
          verbose""");

  private static final Set<String> LABELS_AFTER_AS_ONLY =
      words(
          """
          array as char character create day except fetch filter for from grant group having hour
          intersect into isnull limit minute month notnull offset on order over overlaps precision
          returning second to union varying where window with within without year""");

  private static final Pattern PLAIN = Pattern.compile("[a-z_][a-z0-9_]*");

  private Keywords() {}

  static Set<String> words(String text) {
    return Set.of(text.split("\\s+"));
  }

  static boolean isReserved(String word) {
    return RESERVED.contains(word) || FUNCTIONS_ONLY.contains(word);
  }

  static boolean mayNameFunction(String word) {
    return !RESERVED.contains(word);
  }

  static boolean mayLabelWithoutAs(String word) {
    return !LABELS_AFTER_AS_ONLY.contains(word);
  }

  /** The name as it must be written in a statement. */
  public static String quoteIfNeeded(String name) {
    return PLAIN.matcher(name).matches() && !isReserved(name)
        ? name
        : '"' + name.replace("\"", "\"\"") + '"';
  }
}
