package winnow.query.sql;

import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/** Mistakes in a query, under PostgreSQL's codes. */
final class SqlErrors {
  private SqlErrors() {}

  static WinnowException syntax(String message) {
    return new WinnowException(SqlState.SYNTAX_ERROR, message);
  }

  static WinnowException grouping(String message) {
    return of("42803", message);
  }

  static WinnowException windowing(String message) {
    return of("42P20", message);
  }

  static WinnowException badReference(String message) {
    return of("42P10", message);
  }

  static WinnowException ambiguous(String what) {
    return of("42702", what + " is ambiguous");
  }

  static WinnowException repeated(String what) {
    return of("42712", what + " specified more than once");
  }

  static WinnowException wrongKind(String message) {
    return of("42809", message);
  }

  private static WinnowException of(String code, String message) {
    return new WinnowException(new SqlState(code), message);
  }
}
