package winnow.query.sql.syntax;

import java.util.List;
import java.util.Map;
import java.util.Set;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.value.Identifiers;
import winnow.query.sql.syntax.Term.TypeName;
import winnow.query.sql.syntax.Token.Sort;

/** Reads the name of a type in any of its spellings. */
public final class TypeParser {
  private static final int FLOAT4_BITS = 24;
  private static final Map<String, String> SPELLINGS =
      Map.of(
          "int", "int4",
          "integer", "int4",
          "smallint", "int2",
          "bigint", "int8",
          "real", "float4",
          "boolean", "bool",
          "decimal", "numeric",
          "dec", "numeric");

  private static final Set<String> INTERVAL_UNITS =
      Identifiers.words("year month day hour minute second");

  private TypeParser() {}

  /** The name that pg_type has for a type's unquoted one-word spelling. */
  private static String usualName(String word) {
    return SPELLINGS.getOrDefault(word, word);
  }

  public static TypeName type(Tokens in) {
    TypeName element = element(in, false);
    if (seesQualifier(element, in)) {
      throw Tokens.unsupported("an interval qualifier in a cast");
    }
    boolean array = in.accept("array");
    while (in.accept("[")) {
      if (!in.sees("]")) {
        in.expect(Sort.NUMBER);
      }
      in.expect("]");
      array = true;
    }
    return new TypeName(element.name(), element.modifiers(), array);
  }

  /** Whether a unit follows, as in {@code interval '3' day}. */
  static boolean seesQualifier(TypeName type, Tokens in) {
    return type.name().equals("interval")
        && in.peek().sort() == Sort.WORD
        && INTERVAL_UNITS.contains(in.peek().text());
  }

  /** A bare {@code char} is char(1), except before a string, where it has no limit. */
  public static TypeName element(Tokens in, boolean beforeString) {
    if (in.peek(1).is(".")) {
      in.take();
      in.take();
      return new TypeName(in.label(), modifiers(in), false);
    }
    if (in.accept("double", "precision")) {
      return TypeName.of("float8");
    }
    in.accept("national");
    in.refuse("type varbit", "bit", "varying");
    boolean quoted = in.peek().sort() == Sort.QUOTED_NAME;
    String word = in.name();
    boolean character =
        !quoted && (word.equals("char") || word.equals("character") || word.equals("nchar"));
    String name = quoted ? word : usualName(word);
    if (character) {
      name = in.accept("varying") ? "varchar" : "bpchar";
    }
    List<Integer> modifiers = modifiers(in);
    if (name.equals("float")) {
      boolean single = !modifiers.isEmpty() && modifiers.getFirst() <= FLOAT4_BITS;
      return TypeName.of(single ? "float4" : "float8");
    }
    if (character && name.equals("bpchar") && modifiers.isEmpty() && !beforeString) {
      modifiers = List.of(1);
    }
    if ((name.equals("timestamp") || name.equals("time"))
        && !in.accept("without", "time", "zone")
        && in.accept("with", "time", "zone")) {
      name += "tz";
    }
    return new TypeName(name, modifiers, false);
  }

  static List<Integer> modifiers(Tokens in) {
    return in.sees("(") ? in.inParentheses(() -> in.list(() -> integer(in))) : List.of();
  }

  private static int integer(Tokens in) {
    String text = (in.accept("-") ? "-" : "") + in.expect(Sort.NUMBER).text();
    try {
      return Integer.parseInt(text);
    } catch (NumberFormatException invalid) {
      throw new WinnowException(
          SqlState.INVALID_PARAMETER, "invalid type modifier " + text, null, invalid);
    }
  }
}
