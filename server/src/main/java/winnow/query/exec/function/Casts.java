package winnow.query.exec.function;

import java.math.BigDecimal;
import java.util.EnumSet;
import java.util.List;
import winnow.base.row.BytesColumn;
import winnow.base.row.Column;
import winnow.base.row.ColumnBuilder;
import winnow.base.row.DictColumn;
import winnow.base.row.Kind;
import winnow.base.row.LongColumn;
import winnow.base.row.Type;
import winnow.base.value.Numerics;
import winnow.base.value.Times;
import winnow.base.value.ValueErrors;
import winnow.base.value.ValueReader;
import winnow.query.exec.vector.Decimals;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Expr;

/** Explicit casts. Implicit ones are a subset of them. */
public final class Casts {
  /** The function that reads text as its result's type, with nothing rounded or dropped. */
  public static final String EXACT = "read exactly";

  private static final Kernel SAME = (arguments, rows) -> arguments[0];

  private Casts() {}

  public static Expr explicit(Expr value, Type type) {
    Kind from = value.type().kind();
    Kind to = type.kind();
    if (!from.isText()
        && !to.isText()
        && Coercions.preferred(from) != Coercions.preferred(to)
        && !EnumSet.of(from, to).equals(EnumSet.of(Kind.BOOL, Kind.INT4))) {
      throw FunctionErrors.coded(
          "42846", "cannot cast type %s to %s".formatted(from.sqlName(), to.sqlName()));
    }
    if (value.type().element() != null && to.isText()) {
      return Coercions.toType(Calls.of("array text", value), type);
    }
    if (to == Kind.TIMESTAMPTZ && value instanceof Expr.Literal && from == Kind.TEXT) {
      // Unlike a quoted constant, which has this form without the step, a view does not fix it.
      return Coercions.toType(new Expr.Cast(value, Type.of(Kind.VARCHAR)), type);
    }
    if (to == Kind.DATE) {
      return Coercions.toKind(value, to);
    }
    if (type.equals(Type.NUMERIC)) {
      // Dropping the modifiers leaves each value's scale as it was.
      Expr number = Coercions.toKind(value, to);
      return Coercions.toType(number, Decimals.type(number.type().scale()));
    }
    return Coercions.toType(value, type);
  }

  static Kernel kernel(Type from, Type to, CallContext context) {
    if (to.kind().isText()) {
      return then(toText(from, to, context), fit(to));
    }
    if (from.kind().isText()) {
      return parse(to, context);
    }
    if (to.kind().isTime()) {
      return time(from.kind(), to.kind(), context);
    }
    if (to.kind() == Kind.NUMERIC) {
      return toNumeric(from, to, context);
    }
    if (to.kind().isFloat()) {
      return toFloat(from, to, context);
    }
    if (to.kind().isInteger()) {
      return toInteger(from, to.kind());
    }
    return from.kind() == to.kind() ? SAME : Kernel.unary(value -> value == 0 ? 0 : 1);
  }

  private static Kernel then(Kernel first, Kernel second) {
    return (arguments, rows) -> second.apply(new Column[] {first.apply(arguments, rows)}, rows);
  }

  private static Kernel byRow(Type from, Type to, CallContext context, Row.Scalar function) {
    return (arguments, rows) ->
        Row.map(arguments, List.of(from), to, rows, context, true, function);
  }

  private static Kernel toText(Type from, Type to, CallContext context) {
    if (from.kind() == Kind.CHAR && to.kind() != Kind.CHAR) {
      return Substrings.kernel(
          (cut, text, entry, arguments, row) -> cut.to = Vectors.trimmedEnd(text, entry));
    }
    if (from.kind().isText()) {
      return SAME;
    }
    if (from.kind() == Kind.BOOL) {
      return byRow(from, to, context, row -> Boolean.toString(row.word(0) != 0));
    }
    Kernel write =
        Generics.kernelFor(new Expr.Call("concat", Expr.refs(List.of(from)), to), context);
    return (arguments, rows) ->
        Vectors.withNulls(write.apply(arguments, rows), Vectors.nulls(arguments[0]));
  }

  /** Cuts text to a type's length, and pads a char. */
  private static Kernel fit(Type type) {
    if (type.precision() == Type.ANY) {
      return SAME;
    }
    return byRow(
        Type.TEXT,
        type,
        CallContext.NONE,
        row -> {
          String text = row.text(0);
          int missing = type.precision() - TextFunctions.length(text);
          return missing < 0
              ? text.substring(0, text.offsetByCodePoints(0, type.precision()))
              : type.kind() == Kind.CHAR ? text + " ".repeat(missing) : text;
        });
  }

  private static Kernel parse(Type to, CallContext context) {
    ValueReader reader = ValueReader.text(to, context.zone());
    return (arguments, rows) -> read(reader, arguments[0], to);
  }

  static Kernel parseExactly(Type to, CallContext context) {
    ValueReader reader = ValueReader.exactText(to, context.zone());
    return (arguments, rows) -> read(reader, arguments[0], to);
  }

  static Column read(ValueReader reader, Column texts, Type to) {
    BytesColumn text = DictColumn.plain(Vectors.bounded(texts));
    ColumnBuilder out = new ColumnBuilder(to.form(), text.size());
    for (int row = 0; row < text.size(); row++) {
      if (text.isNull(row)) {
        out.addNull();
      } else {
        reader.read(text.data(), text.offsets()[row], text.offsets()[row + 1], out);
      }
    }
    return out.build();
  }

  private static Kernel time(Kind from, Kind to, CallContext context) {
    if (from == to) {
      return SAME;
    }
    if (from != Kind.DATE && to != Kind.TIMESTAMPTZ) {
      return (arguments, rows) -> {
        Column local =
            from == Kind.TIMESTAMPTZ ? LocalTimes.of(arguments[0], context.zone()) : arguments[0];
        return to == Kind.DATE ? LocalTimes.byDay(local, day -> day) : local;
      };
    }
    return Kernel.unary(
        value -> {
          if (Times.isInfinite(value)) {
            return value;
          }
          long local = from == Kind.DATE ? TimeArithmetic.midnight(value) : value;
          return to == Kind.TIMESTAMPTZ ? context.toUtc(local) : local;
        });
  }

  private static Kernel toNumeric(Type from, Type to, CallContext context) {
    if (from.kind().isFloat()) {
      return then(
          byRow(from, Type.NUMERIC, context, row -> decimal(row.real(0), from.kind())),
          toNumeric(Type.NUMERIC, to, context));
    }
    Type source = from.kind().isInteger() ? Decimals.type(0) : from;
    return (arguments, rows) ->
        checkPrecision(DecimalArithmetic.atScale(arguments[0], source, to.scale()), to);
  }

  private static BigDecimal decimal(double value, Kind kind) {
    if (!Double.isFinite(value)) {
      throw FunctionErrors.unsupported("a numeric that is NaN or infinite");
    }
    BigDecimal rounded = Numerics.ofFloat(value, kind);
    return rounded.scale() < 0 ? rounded.setScale(0) : rounded;
  }

  private static Column checkPrecision(Column column, Type type) {
    if (type.precision() == Type.ANY) {
      return column;
    }
    if (column instanceof LongColumn longs
        && type.precision() <= Type.MAX_LONG_DIGITS
        && (1L << Math.min(62, Arithmetic.magnitudeBits(longs.values(), longs.size())))
            < Numerics.powerOfTen(type.precision())) {
      return column;
    }
    for (int row = 0; row < column.size(); row++) {
      if (!column.isNull(row) && Numerics.get(type, column, row).precision() > type.precision()) {
        throw ValueErrors.numericOverflow(type);
      }
    }
    return column;
  }

  private static Kernel toFloat(Type from, Type to, CallContext context) {
    boolean single = to.kind() == Kind.FLOAT4;
    if (from.kind() == Kind.NUMERIC) {
      Kernel exact =
          byRow(
              from,
              to,
              context,
              row -> {
                BigDecimal value = row.decimal(0);
                return Arithmetic.checked(
                    single ? value.floatValue() : value.doubleValue(), false, value.signum() == 0);
              });
      if (single || from.scale() == Type.ANY || from.scale() > Type.MAX_LONG_DIGITS) {
        return exact;
      }
      // When both are exact as doubles, their quotient is the nearest double to the value.
      double divisor = (double) Numerics.powerOfTen(from.scale());
      return (arguments, rows) ->
          arguments[0] instanceof LongColumn longs
                  && Arithmetic.magnitudeBits(longs.values(), rows) < Double.PRECISION
              ? Kernel.map(longs, value -> Double.doubleToRawLongBits((double) value / divisor))
              : exact.apply(arguments, rows);
    }
    if (from.kind().isInteger()) {
      return Kernel.unary(
          value -> Double.doubleToRawLongBits(single ? (double) (float) value : (double) value));
    }
    return single
        ? MathFunctions.real(
            value -> Arithmetic.checked((float) value, Double.isInfinite(value), value == 0))
        : SAME;
  }

  private static Kernel toInteger(Type from, Kind to) {
    if (from.kind().isFloat()) {
      return Kernel.unary(
          bits -> {
            double value = Math.rint(Double.longBitsToDouble(bits));
            if (!(value >= -0x1p63 && value < 0x1p63)) {
              throw FunctionErrors.outOfRange(to);
            }
            return Arithmetic.inRange((long) value, to);
          });
    }
    if (from.kind() == Kind.NUMERIC) {
      Kernel wide =
          byRow(
              Decimals.type(0),
              Type.of(to),
              CallContext.NONE,
              row -> {
                try {
                  return Arithmetic.inRange(row.decimal(0).longValueExact(), to);
                } catch (ArithmeticException tooLarge) {
                  throw FunctionErrors.outOfRange(to);
                }
              });
      Kernel narrow = toInteger(Type.INT8, to);
      return (arguments, rows) -> {
        Column[] whole = {DecimalArithmetic.atScale(arguments[0], from, 0)};
        return (whole[0] instanceof LongColumn ? narrow : wide).apply(whole, rows);
      };
    }
    return Coercions.isImplicit(from.kind(), to)
        ? SAME
        : Kernel.unary(value -> Arithmetic.inRange(value, to));
  }
}
