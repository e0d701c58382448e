package winnow.rows.segment;

/**
 * Holds back a vector loop until it has been compiled, since before that it is many times slower
 * than a scalar loop, and fills the heap. Each refused use runs it on a few numbers instead, which
 * gets it compiled and shows when it is. Results never depend on it. Safe from any thread.
 */
final class WarmUp {
  static final int ROWS = 128;

  /** A compiled trial takes a tenth of this, and one that is not takes several times as long. */
  private static final long COMPILED_NANOS = 600;

  private final Runnable trial;
  private volatile boolean done;

  /** The trial runs the loop over {@link #ROWS} numbers. */
  WarmUp(Runnable trial) {
    this.trial = trial;
  }

  boolean isDone() {
    if (!done) {
      trial.run();
      long began = System.nanoTime();
      trial.run();
      if (System.nanoTime() - began < COMPILED_NANOS) {
        done = true;
      }
    }
    return done;
  }
}
