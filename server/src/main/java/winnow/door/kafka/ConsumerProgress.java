package winnow.door.kafka;

import java.util.function.LongSupplier;

/** Tells whether a {@link Subscriber} gets anywhere. Only who does the work depends on that. */
final class ConsumerProgress {
  static final long PATIENCE_MILLIS = 8_000;

  /** Longer than any pause between tries, so that a stand-in stays while each try fails. */
  private static final long RECOVERY_MILLIS = 30_000;

  /** For nodes that stall together to hear of each other. */
  private static final long NEWS_MILLIS = 2_000;

  private final LongSupplier clock;
  private long stepMillis;
  private long soundMillis;
  private long stalledMillis;
  private boolean troubled;
  private boolean untimed;

  ConsumerProgress(LongSupplier clock) {
    this.clock = clock;
    stepMillis = clock.getAsLong();
    soundMillis = stepMillis;
    stalledMillis = stepMillis;
  }

  /** Ends a round of work, which is sound if no part of it had to be left undone. */
  synchronized void endRound(boolean sound) {
    troubled = !sound;
    endStep();
  }

  synchronized void endStep() {
    stepMillis = clock.getAsLong();
    if (!troubled) {
      soundMillis = stepMillis;
    }
  }

  /** Runs a step that may rightly take any time. */
  void untimed(Runnable step) {
    setUntimed(true);
    try {
      step.run();
    } catch (RuntimeException failure) {
      endRound(false);
      throw failure;
    } finally {
      setUntimed(false);
    }
  }

  private synchronized void setUntimed(boolean changed) {
    untimed = changed;
    endStep();
  }

  /** Whether its present step is overdue. */
  synchronized boolean hangs() {
    return !untimed && clock.getAsLong() - stepMillis > PATIENCE_MILLIS;
  }

  /** Whether it hangs, or has had only trouble for as long. */
  synchronized boolean isStalled() {
    long now = clock.getAsLong();
    boolean stalled = (troubled || !untimed) && now - soundMillis > PATIENCE_MILLIS;
    if (stalled) {
      stalledMillis = now;
    }
    return stalled;
  }

  /** Whether it has been stalled for long enough to know which others are. */
  synchronized boolean staysStalled() {
    return isStalled() && clock.getAsLong() - soundMillis > PATIENCE_MILLIS + NEWS_MILLIS;
  }

  synchronized boolean hasRecovered() {
    return !isStalled() && clock.getAsLong() - stalledMillis > RECOVERY_MILLIS;
  }
}
