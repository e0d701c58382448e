package winnow.query.exec;

import java.util.List;
import winnow.base.row.Kind;
import winnow.base.row.SqlState;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.query.exec.aggregate.Aggregates;
import winnow.query.exec.function.AnyOf;
import winnow.query.exec.function.ArrayFunctions;
import winnow.query.exec.function.ArraySearch;
import winnow.query.exec.function.Calls;
import winnow.query.exec.function.Casts;
import winnow.query.exec.function.Coercions;
import winnow.query.exec.function.SessionFunctions;
import winnow.query.exec.vector.Decimals;
import winnow.query.exec.window.WindowFunctions;
import winnow.query.plan.AggregateCall;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.plan.SortKey;
import winnow.query.plan.WindowCall;

/** PostgreSQL's type rules. Each method inserts implicit casts, or fails as PostgreSQL would. */
public final class Typing {
  private Typing() {}

  /** A function or operator, by its lower-case PostgreSQL name. */
  public static Expr call(String name, List<Expr> arguments) {
    return Calls.of(name, arguments);
  }

  /** An explicit cast. */
  public static Expr cast(Expr value, Type type) {
    return Casts.explicit(value, type);
  }

  /**
   * An implicit cast to exactly this type, as of a WHERE clause to boolean or a LIMIT to bigint.
   */
  public static Expr coerce(Expr value, Type type) {
    Kind from = value.type().kind();
    boolean numbers =
        Coercions.isImplicit(from, Kind.FLOAT8) && Coercions.isImplicit(type.kind(), Kind.FLOAT8);
    if (!Coercions.isUntyped(value) && !numbers && !Coercions.isImplicit(from, type.kind())) {
      throw new WinnowException(
          SqlState.DATATYPE_MISMATCH,
          "argument must be type %s, not type %s".formatted(type.kind().sqlName(), from.sqlName()));
    }
    return Coercions.toType(value, type);
  }

  /** A cast from text that refuses what it would round or drop, as a key must. */
  public static Expr exactly(Expr.Cast fromText) {
    return new Expr.Call(Casts.EXACT, fromText.operands(), fromText.type());
  }

  /** Whether an operator may turn values of one type into the other's kind by itself. */
  public static boolean widens(Type from, Type to) {
    return Coercions.isImplicit(from.kind(), to.kind());
  }

  /** Whether it is a quoted literal, a NULL or a parameter that its use has yet to give a type. */
  public static boolean isUntyped(Expr value) {
    return Coercions.isUntyped(value);
  }

  /** What nothing gave a type is text. */
  public static Expr typed(Expr value) {
    return Coercions.typed(value);
  }

  /** A value that a clause or an operator needs to be boolean. */
  public static Expr truth(Expr value, String construct) {
    return Calls.truth(value, construct);
  }

  /** The type that CASE, COALESCE, VALUES and UNION give to these alternatives. */
  public static Type commonType(List<Expr> values) {
    return Coercions.commonType(values, "types");
  }

  public static Expr caseOf(List<Expr> conditions, List<Expr> results, Expr otherwise) {
    return Calls.caseOf(conditions, results, otherwise);
  }

  public static Expr in(Expr operand, List<Expr> list) {
    return Calls.in(operand, list);
  }

  /** The elements of {@code ARRAY[...]}, all of one kind. If none has a type, none gets one. */
  public static List<Expr> elements(List<Expr> written) {
    return AnyOf.elements(written);
  }

  /** {@code operand = ANY (array)}, for the {@link #elements} of an array. */
  public static Expr equalsAny(Expr operand, List<Expr> elements) {
    return AnyOf.test(operand, elements);
  }

  /**
   * The same for a constant array or its text, whose elements are cast to each of some types in
   * turn.
   */
  public static Expr equalsAnyOfText(Expr operand, Expr text, List<Type> casts) {
    return AnyOf.deferred(operand, text, casts);
  }

  /** The same for an array that may differ between rows, and a key that {@link #joinKey} made. */
  public static Expr equalsAnyOfArray(Expr key, Expr array, List<Type> casts) {
    return ArraySearch.of(key, array, casts);
  }

  /** Both sides get one type, in which equal values have equal bits wherever that is possible. */
  public static Plan.JoinKey joinKey(Expr left, Expr right, boolean nullsMatch) {
    List<Expr> sides = Calls.of("=", left, right).operands();
    Type a = sides.get(0).type();
    Type b = sides.get(1).type();
    Type type =
        a.equals(b)
            ? a
            : a.kind() == Kind.NUMERIC
                ? widerNumeric(a, b)
                : Type.of(a.kind() == Kind.VARCHAR ? Kind.TEXT : a.kind());
    return new Plan.JoinKey(
        Coercions.toType(sides.get(0), type), Coercions.toType(sides.get(1), type), nullsMatch);
  }

  private static Type widerNumeric(Type a, Type b) {
    if (a.scale() == Type.ANY || b.scale() == Type.ANY) {
      return Type.NUMERIC;
    }
    int scale = Math.max(a.scale(), b.scale());
    int digits = Math.max(a.precision() - a.scale(), b.precision() - b.scale()) + scale;
    return a.precision() == Type.ANY || b.precision() == Type.ANY
        ? Decimals.type(scale)
        : Type.numeric(digits, scale);
  }

  public static boolean isAggregate(String name) {
    return Aggregates.exists(name);
  }

  /** An aggregate. {@code count(*)} has no arguments. */
  public static AggregateCall aggregate(
      String name, List<Expr> arguments, boolean distinct, Expr filter, List<SortKey> order) {
    return Aggregates.resolve(name, arguments, distinct, filter, order);
  }

  /** An aggregate of all rows, in any order. */
  public static AggregateCall aggregate(String name, Expr... arguments) {
    return Aggregates.plain(name, arguments);
  }

  /** The value of a group whose rows cannot differ in it. */
  public static AggregateCall onlyValue(Expr value) {
    return Aggregates.plain(Aggregates.ONLY_VALUE, value);
  }

  /** Whether an aggregate takes WITHIN GROUP. */
  public static boolean isOrderedSet(String name) {
    return Aggregates.isOrderedSet(name);
  }

  /** The aggregate that a window call computes over each frame. */
  public static AggregateCall aggregateOf(WindowCall call) {
    return Aggregates.of(call);
  }

  public static WindowCall window(
      String name, List<Expr> arguments, Expr filter, WindowCall.Frame frame) {
    return WindowFunctions.resolve(name, arguments, filter, frame);
  }

  /** Refuses the uses of arrays that would give the answer for their text. */
  public static void checkArrays(Plan plan, boolean besideText) {
    ArrayFunctions.check(plan, besideText);
  }

  /** Whether computing the expression twice may give two results. */
  public static boolean isVolatile(Expr expr) {
    return SessionFunctions.isVolatile(expr);
  }
}
