package winnow.query.projection;

import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;

/** How one sort of a slice's work has lately failed, and when it is tried again. For one loop. */
final class Failing {
  private static final long FIRST_RETRY_MILLIS = 500;
  private static final long LAST_RETRY_MILLIS = 300_000;

  private @Nullable SqlState error;
  private long firstMillis;
  private long lastMillis;
  private long retryMillis;

  /** Null if its last work succeeded. */
  @Nullable SqlState error() {
    return error;
  }

  void note(SqlState state, long nowMillis) {
    firstMillis = error == null ? nowMillis : firstMillis;
    error = state;
    lastMillis = nowMillis;
    retryMillis = Math.clamp(retryMillis + retryMillis / 4, FIRST_RETRY_MILLIS, LAST_RETRY_MILLIS);
  }

  void clear() {
    error = null;
    retryMillis = 0;
  }

  /** Has it tried again at once, since what it lacked may be there now. */
  void endRest() {
    retryMillis = 0;
  }

  boolean isResting(long nowMillis) {
    return error != null && nowMillis - lastMillis < retryMillis;
  }

  /** For how long nothing has succeeded. */
  long millis(long nowMillis) {
    return error == null ? 0 : nowMillis - firstMillis;
  }
}
