package winnow.base.value;

import java.util.Set;
import java.util.regex.Pattern;

/** Names in SQL: which words PostgreSQL 15 keeps for itself, and how a name is written out. */
public final class Identifiers {
  public static final int MAX_BYTES = 63;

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

  private static final Set<String> COLUMNS_ONLY =
      words(
          """
          between bigint bit boolean char character coalesce dec decimal exists extract float
          greatest grouping inout int integer interval least national nchar none normalize nullif
          numeric out overlay position precision real row setof smallint substring time timestamp
          treat trim values varchar xmlattributes xmlconcat xmlelement xmlexists xmlforest
          xmlnamespaces xmlparse xmlpi xmlroot xmlserialize xmltable""");

  private static final Set<String> LABELS_AFTER_AS_ONLY =
      words(
          """
          array as char character create day except fetch filter for from grant group having hour
          intersect into isnull limit minute month notnull offset on order over overlaps precision
          returning second to union varying where window with within without year""");

  private static final Pattern PLAIN = Pattern.compile("[a-z_][a-z0-9_]*");

  private Identifiers() {}

  public static Set<String> words(String text) {
    return Set.of(text.split("\\s+"));
  }

  public static boolean isReserved(String word) {
    return RESERVED.contains(word) || FUNCTIONS_ONLY.contains(word);
  }

  public static boolean mayNameFunction(String word) {
    return !RESERVED.contains(word);
  }

  public static boolean mayLabelWithoutAs(String word) {
    return !LABELS_AFTER_AS_ONLY.contains(word);
  }

  public static String quote(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  /** The name as PostgreSQL's {@code quote_ident} writes it. */
  public static String quoteIfNeeded(String name) {
    return PLAIN.matcher(name).matches() && !isReserved(name) && !COLUMNS_ONLY.contains(name)
        ? name
        : quote(name);
  }
}
