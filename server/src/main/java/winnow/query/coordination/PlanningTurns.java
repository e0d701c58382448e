package winnow.query.coordination;

import java.util.function.Supplier;
import winnow.base.row.Effort;
import winnow.query.plan.Caller;
import winnow.query.schedule.Priority;
import winnow.query.schedule.QueryTimes;
import winnow.query.schedule.Turnstile;
import winnow.query.schedule.WorkKind;

/**
 * Plans about as many statements at once as there are cores. The others sleep with only their text,
 * and do not stand before feeds in the queue for a thread. Texts of about one length wait in one
 * line, so a look-up passes a herd of long reports. Safe from any thread.
 */
public final class PlanningTurns {
  /** By this age a statement has a large turn or waits for one, and keeps nobody from planning. */
  private static final long LONG_NANOS = 1_000_000_000;

  private static final long LOOK_NANOS = 50_000_000;

  private final Turnstile turnstile;

  public PlanningTurns(int cores) {
    turnstile = new Turnstile(_ -> Integer.MAX_VALUE, () -> cores, 1, LOOK_NANOS);
  }

  public <T> T plan(String sql, QueryTimes times, Supplier<T> planning) {
    Turn turn = new Turn();
    Turnstile.Place place = turnstile.new Place(lineOf(sql), turn::weight, () -> true);
    long askedNanos = System.nanoTime();
    Caller.noteQueued(true);
    try {
      place.enter(0, PlanningTurns::requireWanted);
    } finally {
      Caller.noteQueued(false);
      times.add(QueryTimes.Phase.QUEUE, System.nanoTime() - askedNanos);
    }
    turn.begin();
    try {
      return times.during(QueryTimes.Phase.PLANNING, planning);
    } finally {
      place.leave();
    }
  }

  private static WorkKind lineOf(String sql) {
    return new WorkKind(Priority.NORMAL, Integer.highestOneBit(sql.length()));
  }

  private static void requireWanted() {
    if (Thread.currentThread().isInterrupted()) {
      throw Effort.canceled();
    }
  }

  private static final class Turn {
    private volatile long startNanos;
    private volatile boolean begun;

    void begin() {
      startNanos = System.nanoTime();
      begun = true;
    }

    int weight() {
      return begun && System.nanoTime() - startNanos > LONG_NANOS ? 0 : 1;
    }
  }
}
