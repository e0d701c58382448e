package winnow.query.exec.function;

import java.util.List;
import winnow.base.row.Kind;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.value.ValueErrors;
import winnow.query.plan.Expr;

/** The errors of expressions, with PostgreSQL's codes and wording. */
public final class FunctionErrors {
  private FunctionErrors() {}

  static WinnowException divisionByZero() {
    return new WinnowException(SqlState.DIVISION_BY_ZERO, "division by zero");
  }

  static WinnowException outOfRange(Kind kind) {
    return new WinnowException(SqlState.OUT_OF_RANGE, kind.sqlName() + " out of range");
  }

  public static WinnowException floatRange(String way) {
    return new WinnowException(SqlState.OUT_OF_RANGE, "value out of range: " + way);
  }

  static WinnowException timeRange(String what) {
    return new WinnowException(ValueErrors.DATETIME_OVERFLOW, what + " out of range");
  }

  public static WinnowException invalid(String message) {
    return new WinnowException(SqlState.INVALID_PARAMETER, message);
  }

  public static WinnowException coded(String code, String message) {
    return new WinnowException(new SqlState(code), message);
  }

  public static WinnowException unsupported(String what) {
    return new WinnowException(SqlState.NOT_SUPPORTED, what + " is not supported");
  }

  public static WinnowException noSuchFunction(String name, List<Expr> arguments) {
    List<String> types =
        arguments.stream()
            .map(
                argument ->
                    Coercions.isUntyped(argument) ? "unknown" : argument.type().kind().sqlName())
            .toList();
    String message =
        Library.isOperator(name)
            ? "operator does not exist: "
                + (types.size() == 2 ? types.getFirst() + " " : "")
                + name
                + " "
                + types.getLast()
            : "function " + name + "(" + String.join(", ", types) + ") does not exist";
    return new WinnowException(
        SqlState.UNDEFINED_FUNCTION,
        message,
        "Add explicit casts, or see docs/guide/functions.md for the functions that Winnow has.");
  }
}
