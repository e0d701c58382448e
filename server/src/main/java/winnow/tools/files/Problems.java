package winnow.tools.files;

import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/** What is wrong with a file, and what to do about it. */
final class Problems {

  private Problems() {}

  static WinnowException of(String cause, String remedy) {
    return new WinnowException(SqlState.BAD_FILE, cause, remedy);
  }

  static WinnowException of(String cause) {
    return new WinnowException(SqlState.BAD_FILE, cause);
  }

  /** The same problem, with the place where it was met. */
  static WinnowException at(String place, WinnowException problem) {
    return new WinnowException(
        problem.state(), place + ": " + problem.getMessage(), problem.hint());
  }
}
