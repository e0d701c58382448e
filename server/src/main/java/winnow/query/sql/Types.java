package winnow.query.sql;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Kind;
import winnow.base.row.SqlState;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.query.sql.syntax.Term.TypeName;
import winnow.query.sql.syntax.Tokens;

/** Finds the type that a name stands for. */
public final class Types {
  private static final int MAX_NUMERIC_DIGITS = 1000;
  private static final int MAX_CHARACTERS = 10_485_760;
  private static final int TIME_DIGITS = 6;
  private static final Set<String> LACKING =
      Set.of(
          "time",
          "timetz",
          "json",
          "jsonb",
          "xml",
          "money",
          "bit",
          "varbit",
          "inet",
          "cidr",
          "macaddr",
          "point",
          "serial",
          "bigserial",
          "smallserial",
          "tsvector",
          "tsquery");

  private Types() {}

  public static Type resolve(TypeName name) {
    if (name.array()) {
      throw Tokens.unsupported("an array type");
    }
    Kind kind = kind(name.name());
    if (kind == null) {
      throw LACKING.contains(name.name())
          ? Tokens.unsupported("type " + name.name())
          : new WinnowException(
              SqlState.UNDEFINED_OBJECT, "type \"" + name.name() + "\" does not exist");
    }
    List<Integer> modifiers = name.modifiers();
    if (modifiers.isEmpty()) {
      return Type.of(kind);
    }
    int first = modifiers.getFirst();
    if (kind == Kind.NUMERIC && modifiers.size() <= 2) {
      int scale = modifiers.size() == 2 ? modifiers.get(1) : 0;
      requireBetween(first, MAX_NUMERIC_DIGITS, "NUMERIC precision");
      if (scale < 0 || scale > first) {
        throw Tokens.unsupported("a NUMERIC scale below 0 or above the precision");
      }
      return Type.numeric(first, scale);
    }
    if ((kind == Kind.VARCHAR || kind == Kind.CHAR) && modifiers.size() == 1) {
      requireBetween(first, MAX_CHARACTERS, "length for type " + kind.sqlName());
      return new Type(kind, first, Type.ANY);
    }
    if (kind == Kind.TIMESTAMP || kind == Kind.TIMESTAMPTZ || kind == Kind.INTERVAL) {
      if (first < TIME_DIGITS) {
        throw Tokens.unsupported("a " + name.name() + " precision below " + TIME_DIGITS);
      }
      return Type.of(kind);
    }
    throw new WinnowException(
        SqlState.SYNTAX_ERROR, "invalid type modifier for type \"" + name.name() + "\"");
  }

  private static void requireBetween(int value, int most, String what) {
    if (value < 1 || value > most) {
      throw new WinnowException(
          SqlState.INVALID_PARAMETER, what + " " + value + " must be between 1 and " + most);
    }
  }

  /** The kind that has this name in pg_type. */
  public static @Nullable Kind kind(String name) {
    return switch (name) {
      case "bool" -> Kind.BOOL;
      case "int2" -> Kind.INT2;
      case "int4" -> Kind.INT4;
      case "int8" -> Kind.INT8;
      case "numeric" -> Kind.NUMERIC;
      case "float4" -> Kind.FLOAT4;
      case "float8" -> Kind.FLOAT8;
      case "text" -> Kind.TEXT;
      case "varchar" -> Kind.VARCHAR;
      case "bpchar" -> Kind.CHAR;
      case "uuid" -> Kind.UUID;
      case "date" -> Kind.DATE;
      case "timestamp" -> Kind.TIMESTAMP;
      case "timestamptz" -> Kind.TIMESTAMPTZ;
      case "bytea" -> Kind.BYTEA;
      case "interval" -> Kind.INTERVAL;
      default -> null;
    };
  }
}
