package winnow.rows.segment;

/**
 * Holds back a vector loop until it has been compiled, since before that it is many times slower
 * than a scalar loop, and fills the heap. Refused uses run it on a few numbers now and then, which
 * gets it compiled and shows when it is. Results never depend on it. Safe from any thread.
 */
final class WarmUp {
  static final int ROWS = 128;

  /** A compiled trial takes a tenth of this, and one that is not takes several times as long. */
  private static final long COMPILED_NANOS = 600;

  /** A busy compiler may take many seconds, and more trials do not hurry it. */
  private static final int REST_PER_TRIAL = 30;

  private static final long MAX_REST_NANOS = 10_000_000;

  private final Runnable trial;
  private volatile boolean done;
  private volatile long nextTrialNanos = System.nanoTime();

  /** The trial runs the loop over {@link #ROWS} numbers. */
  WarmUp(Runnable trial) {
    this.trial = trial;
  }

  boolean isDone() {
    if (!done && System.nanoTime() - nextTrialNanos >= 0) {
      trial.run();
      long began = System.nanoTime();
      trial.run();
      long took = System.nanoTime() - began;
      nextTrialNanos = began + Math.min(REST_PER_TRIAL * took, MAX_REST_NANOS);
      if (took < COMPILED_NANOS) {
        done = true;
      }
    }
    return done;
  }
}
