package winnow.door.session.syntax;

import org.jspecify.annotations.Nullable;
import winnow.base.row.Kind;
import winnow.base.row.SqlState;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.query.sql.Types;
import winnow.query.sql.syntax.Token.Sort;
import winnow.query.sql.syntax.TypeParser;

/** The names of the types that a column may have. */
final class TypeGrammar {
  private static final int MAX_LENGTH = 1 << 20;
  private static final int TIME_DIGITS = 6;

  private TypeGrammar() {}

  /** Takes a type. If none is next it returns null, perhaps having taken some tokens. */
  static @Nullable Type type(ScriptTokens in) {
    if (in.lexer.sort() != Sort.WORD) {
      return null;
    }
    String name = in.value();
    if (name.equals("pg_catalog") && in.take('.')) {
      name = in.name();
    }
    return switch (name) {
      case "double" -> in.take("precision") ? Type.FLOAT8 : null;
      case "float" -> modifier(in, 53) <= 24 ? Type.FLOAT4 : Type.FLOAT8;
      case "character", "char" -> text(in, in.take("varying") ? Kind.VARCHAR : Kind.CHAR);
      default -> modified(in, Types.kind(TypeParser.usualName(name)));
    };
  }

  private static @Nullable Type modified(ScriptTokens in, @Nullable Kind kind) {
    if (kind == null) {
      return null;
    }
    return switch (kind) {
      case CHAR, INTERVAL -> null;
      case NUMERIC -> numeric(in);
      case VARCHAR -> text(in, kind);
      case TIMESTAMP, TIMESTAMPTZ -> timestamp(in, kind == Kind.TIMESTAMPTZ);
      default -> Type.of(kind);
    };
  }

  private static int modifier(ScriptTokens in, int fallback) {
    if (!in.take('(')) {
      return fallback;
    }
    int value = in.integer();
    in.expect(')');
    return value;
  }

  private static @Nullable Type numeric(ScriptTokens in) {
    if (!in.take('(')) {
      return Type.NUMERIC;
    }
    int precision = in.integer();
    int scale = in.take(',') ? in.integer() : 0;
    in.expect(')');
    return precision < 1 || scale > precision ? null : Type.numeric(precision, scale);
  }

  private static Type text(ScriptTokens in, Kind kind) {
    int length = modifier(in, kind == Kind.CHAR ? 1 : Type.ANY);
    if (length == 0 || length > MAX_LENGTH) {
      throw new WinnowException(
          SqlState.INVALID_PARAMETER,
          "length for type " + kind.sqlName() + " must be from 1 to " + MAX_LENGTH);
    }
    return new Type(kind, length, Type.ANY);
  }

  private static @Nullable Type timestamp(ScriptTokens in, boolean zoned) {
    if (modifier(in, TIME_DIGITS) < TIME_DIGITS) {
      return null;
    }
    if (zoned || in.takeAll("with", "time", "zone")) {
      return Type.TIMESTAMPTZ;
    }
    in.takeAll("without", "time", "zone");
    return Type.TIMESTAMP;
  }
}
