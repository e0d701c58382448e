package winnow.query.read;

import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.query.exec.memory.QueryTask;

/**
 * Oversees the steps of one worker. When one batch takes long, as under a pattern that backtracks
 * or in a wait for memory, the step stands aside so that no other scan waits for it.
 */
final class StepWatch implements QueryTask.Overseer {
  private static final long SLOW_MILLIS = 25;

  /** With no room to stand aside, a step gives up its batch after this. */
  private static final long STUCK_MILLIS = 500;

  private final Scheduler scheduler;
  private final long deadlineMillis;

  /** Whether its turn has come among the {@link SlowReads}. */
  private final boolean hasPlace;

  private long progressMillis;
  private boolean aside;

  /** By the deadline, whoever asked for the work has given up. */
  StepWatch(Scheduler scheduler, long deadlineMillis, boolean hasPlace) {
    this.hasPlace = hasPlace;
    this.scheduler = scheduler;
    this.deadlineMillis = deadlineMillis;
  }

  void noteProgress(long nowMillis) {
    progressMillis = nowMillis;
  }

  boolean isAside() {
    return aside;
  }

  @Override
  public boolean takesTurns(long nowMillis) {
    if (nowMillis > deadlineMillis) {
      throw new WinnowException(SqlState.UNAVAILABLE, "the scan took too long over a few rows");
    }
    if (!aside && nowMillis - progressMillis >= SLOW_MILLIS) {
      aside = scheduler.standAside(hasPlace);
      if (!aside && nowMillis - progressMillis >= STUCK_MILLIS) {
        throw SlowReads.noPlace();
      }
    }
    return aside;
  }

  void endStep() {
    if (aside) {
      aside = false;
      scheduler.rejoin();
    }
  }
}
