package winnow.verdict.index;

import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/** The error after which an index must not answer. */
final class Damage {
  private Damage() {}

  static WinnowException inMemory(String part) {
    return new WinnowException(
        SqlState.DATA_CORRUPTED, "the key index's " + part + " is damaged in this node's memory");
  }

  static WinnowException in(String file, String what) {
    return new WinnowException(
        SqlState.DATA_CORRUPTED, "key index file " + file + " is damaged: " + what);
  }
}
