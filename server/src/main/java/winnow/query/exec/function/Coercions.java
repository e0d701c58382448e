package winnow.query.exec.function;

import java.time.ZoneOffset;
import java.util.List;
import java.util.Objects;
import winnow.base.row.Column;
import winnow.base.row.ColumnBuilder;
import winnow.base.row.Kind;
import winnow.base.row.SqlState;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.base.value.Numerics;
import winnow.base.value.ValueReader;
import winnow.query.exec.vector.Decimals;
import winnow.query.plan.Expr;

/** PostgreSQL's implicit casts, and its choice of one type for several values. */
public final class Coercions {
  private static final List<Kind> NUMBERS =
      List.of(Kind.INT2, Kind.INT4, Kind.INT8, Kind.NUMERIC, Kind.FLOAT4, Kind.FLOAT8);
  private static final List<Kind> TIMES = List.of(Kind.DATE, Kind.TIMESTAMP, Kind.TIMESTAMPTZ);

  /**
   * The type in which a quoted constant with a time of day waits to become a date that no cast has
   * asked for. A key must see what that drops, and tells it by this type from a cast of a text.
   */
  public static final Type UNCUT_DATE = Type.of(Kind.CHAR);

  private Coercions() {}

  public static boolean isUntyped(Expr value) {
    return value instanceof Expr.Untyped || value instanceof Expr.UntypedParameter;
  }

  /** The preferred type of a kind's category. */
  static Kind preferred(Kind kind) {
    if (kind.isText()) {
      return Kind.TEXT;
    }
    return kind.isNumber() ? Kind.FLOAT8 : kind.isTime() ? Kind.TIMESTAMPTZ : kind;
  }

  public static boolean isImplicit(Kind from, Kind to) {
    List<Kind> ladder = from.isNumber() ? NUMBERS : TIMES;
    return from == to
        || (from.isText() && to.isText())
        || (ladder.contains(from) && ladder.indexOf(from) < ladder.indexOf(to));
  }

  /** The value as some type of a kind, keeping the modifiers that still hold. */
  public static Expr toKind(Expr value, Kind kind) {
    Type type = value.type();
    if (isUntyped(value)) {
      return settle(value, Type.of(kind));
    }
    if (type.kind() == kind || (type.kind() == Kind.VARCHAR && kind == Kind.TEXT)) {
      return value;
    }
    return new Expr.Cast(
        value, kind == Kind.NUMERIC && type.kind().isInteger() ? Decimals.type(0) : Type.of(kind));
  }

  /** The value as exactly this type. */
  public static Expr toType(Expr value, Type type) {
    Expr array = ArrayCasts.implicit(value, type);
    if (array != null) {
      return array;
    }
    Expr typed = isUntyped(value) ? settle(value, Type.of(type.kind())) : value;
    if (type.kind() == Kind.DATE
        && value instanceof Expr.Untyped(String text)
        && text != null
        && !isWhole(type, text)) {
      return new Expr.Cast(new Expr.Literal(Expr.Literal.of(text).value(), UNCUT_DATE), type);
    }
    return typed.type().equals(type) ? typed : new Expr.Cast(typed, type);
  }

  /** The value as text if nothing else has given it a type. */
  public static Expr typed(Expr value) {
    return isUntyped(value) ? settle(value, Type.TEXT) : value;
  }

  private static Expr settle(Expr untyped, Type type) {
    if (untyped instanceof Expr.UntypedParameter parameter) {
      return new Expr.Parameter(parameter.index(), type);
    }
    String text = ((Expr.Untyped) untyped).text();
    if (text == null) {
      return Expr.Literal.ofNull(type.kind() == Kind.NUMERIC ? Decimals.type(0) : type);
    }
    Column value = ValueReader.parse(type, ZoneOffset.UTC, text);
    return switch (type.kind()) {
      case NUMERIC -> Expr.Literal.of(Numerics.get(type, value, 0));
      // Its meaning depends on the session's zone, and plans are shared between sessions.
      case TIMESTAMPTZ -> {
        QuotedTimes.note(text);
        yield new Expr.Cast(Expr.Literal.of(text), type);
      }
      // It may be on its way into a key, which must see what reading it drops.
      case TIMESTAMP, INTERVAL, FLOAT8 ->
          isWhole(type, text)
              ? Expr.Literal.of(value, 0, type)
              : new Expr.Cast(Expr.Literal.of(text), type);
      default -> Expr.Literal.of(value, 0, type);
    };
  }

  /** Whether a key would take it in any session. No offset is that of two fixed zones. */
  private static boolean isWhole(Type type, String text) {
    try {
      for (ZoneOffset zone : List.of(ZoneOffset.UTC, ZoneOffset.MAX)) {
        ValueReader.exactText(type, zone).read(text, new ColumnBuilder(type.form(), 1));
      }
      return true;
    } catch (WinnowException losesPart) {
      return false;
    }
  }

  public static Kind commonKind(List<Expr> values, String construct) {
    Kind common = null;
    for (Expr value : values) {
      Kind kind = value.type().kind();
      if (isUntyped(value)) {
        continue;
      }
      if (common != null && preferred(common) != preferred(kind)) {
        throw new WinnowException(
            SqlState.DATATYPE_MISMATCH,
            "%s %s and %s cannot be matched"
                .formatted(construct, common.sqlName(), kind.sqlName()));
      }
      if (common == null || !isImplicit(kind, common)) {
        common = kind;
      }
    }
    return common == null ? Kind.TEXT : common;
  }

  public static Type commonType(List<Expr> values, String construct) {
    Kind kind = commonKind(values, construct);
    Type first = values.getFirst().type();
    if (first.kind() == kind
        && values.stream().allMatch(value -> !isUntyped(value) && value.type().equals(first))) {
      return first;
    }
    if (kind != Kind.NUMERIC) {
      return Objects.requireNonNullElse(ArrayCasts.commonType(values, construct), Type.of(kind));
    }
    List<Integer> scales =
        values.stream()
            .map(value -> toKind(value, kind))
            .filter(value -> !(value instanceof Expr.Literal literal && literal.isNull()))
            .map(value -> value.type().scale())
            .distinct()
            .toList();
    return scales.size() == 1 ? Decimals.type(scales.getFirst()) : Type.NUMERIC;
  }
}
