package winnow.exec;

import java.util.List;
import winnow.plan.AggregateCall;
import winnow.plan.Expr;
import winnow.plan.Plan;
import winnow.plan.SortKey;
import winnow.plan.WindowCall;
import winnow.row.Type;

/** PostgreSQL's type rules. Each method inserts implicit casts, or fails as PostgreSQL would. */
@SuppressWarnings("DoNotCallSuggester")
public final class Typing {
  private Typing() {}

  /** A function or operator, by its lower-case PostgreSQL name. */
  public static Expr call(String name, List<Expr> arguments) {
    throw new UnsupportedOperationException();
  }

  /** An explicit cast. */
  public static Expr cast(Expr value, Type type) {
    throw new UnsupportedOperationException();
  }

  /** An implicit cast, as of a WHERE clause to boolean or a LIMIT to bigint. */
  public static Expr coerce(Expr value, Type type) {
    throw new UnsupportedOperationException();
  }

  /** The type that CASE, COALESCE, VALUES and UNION give to these alternatives. */
  public static Type commonType(List<Expr> values) {
    throw new UnsupportedOperationException();
  }

  public static Expr caseOf(List<Expr> conditions, List<Expr> results, Expr otherwise) {
    throw new UnsupportedOperationException();
  }

  public static Expr in(Expr operand, List<Expr> list) {
    throw new UnsupportedOperationException();
  }

  public static Plan.JoinKey joinKey(Expr left, Expr right, boolean nullsMatch) {
    throw new UnsupportedOperationException();
  }

  public static boolean isAggregate(String name) {
    throw new UnsupportedOperationException();
  }

  /** An aggregate. {@code count(*)} has no arguments. */
  public static AggregateCall aggregate(
      String name, List<Expr> arguments, boolean distinct, Expr filter, List<SortKey> order) {
    throw new UnsupportedOperationException();
  }

  public static WindowCall window(
      String name, List<Expr> arguments, Expr filter, WindowCall.Frame frame) {
    throw new UnsupportedOperationException();
  }
}
