package winnow.tools.client;

import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/** What is wrong with a file, and what to do about it. */
public final class Problems {

  private Problems() {}

  public static WinnowException of(String cause, String remedy) {
    return new WinnowException(SqlState.BAD_FILE, cause, remedy);
  }

  public static WinnowException of(String cause) {
    return new WinnowException(SqlState.BAD_FILE, cause);
  }

  /** The same problem, with the place where it was met. */
  public static WinnowException at(String place, WinnowException problem) {
    return new WinnowException(
        problem.state(), place + ": " + problem.getMessage(), problem.hint());
  }
}
