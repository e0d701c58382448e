package winnow.query.projection;

import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;

/** How one sort of a slice's work has lately failed, and when it is tried again. For one loop. */
final class Failing {
  private static final long FIRST_RETRY_MILLIS = 500;
  private static final long LAST_RETRY_MILLIS = 300_000;

  /** Failures are forgotten after so long without one. */
  private static final long MOST_CARRIED_MILLIS = 120_000;

  private @Nullable SqlState error;

  /** When it began to fail or to succeed, and its {@link #netMillis} then. */
  private long changedMillis;

  private long carriedMillis;
  private long lastMillis;
  private long retryMillis;

  /** Null if its last work succeeded. */
  @Nullable SqlState error() {
    return error;
  }

  void note(SqlState state, long nowMillis) {
    if (error == null) {
      carriedMillis = Math.max(0, carriedMillis - (nowMillis - changedMillis));
      changedMillis = nowMillis;
    }
    error = state;
    lastMillis = nowMillis;
    retryMillis = Math.clamp(retryMillis + retryMillis / 4, FIRST_RETRY_MILLIS, LAST_RETRY_MILLIS);
  }

  void clear(long nowMillis) {
    if (error != null) {
      carriedMillis = Math.min(MOST_CARRIED_MILLIS, netMillis(nowMillis));
      changedMillis = nowMillis;
    }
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
    return error == null ? 0 : nowMillis - changedMillis;
  }

  /** For how much longer it has lately failed than succeeded, or 0 if it succeeds just now. */
  long netMillis(long nowMillis) {
    return error == null ? 0 : carriedMillis + millis(nowMillis);
  }
}
