package winnow.base.host;

/**
 * What a node may spend on asking again for work that is slow and has not failed. Only successes
 * refill it, so general slowness adds a tenth to the load at most. Safe from any thread.
 */
public final class RetryBudget {
  private static final int SUCCESSES_PER_RETRY = 10;
  private static final int MOST_RETRIES = 100;

  private int successes = SUCCESSES_PER_RETRY * MOST_RETRIES;

  public synchronized void succeeded() {
    successes = Math.min(successes + 1, SUCCESSES_PER_RETRY * MOST_RETRIES);
  }

  /** Whether there is enough for one, without which it is no use to find out who is slow. */
  public synchronized boolean hasAny() {
    return successes >= SUCCESSES_PER_RETRY;
  }

  /** Takes all of so many retries, or none. */
  public synchronized boolean spend(int retries) {
    boolean affordable = successes >= retries * SUCCESSES_PER_RETRY;
    successes -= affordable ? retries * SUCCESSES_PER_RETRY : 0;
    return affordable;
  }
}
