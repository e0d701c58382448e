package winnow.cluster.ledger;

import java.util.Collections;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import winnow.base.row.WinnowException;

/** The waits between the tries of one change that large transactions keep {@link Backlog#BUSY}. */
public final class BacklogWait {
  private static final long LONGEST_MILLIS = 1_000;

  private final Ledger ledger;
  private @Nullable Set<Long> first;
  private boolean holds;

  public BacklogWait(Ledger ledger) {
    this.ledger = ledger;
  }

  /**
   * Blocks until some large transaction is numbered to its end, or for a while. Once later ones
   * have taken the place of all that the first wait met, it asks for a {@link LoadPause}.
   */
  public void await() {
    await(() -> LoadPause.ask(ledger));
  }

  /**
   * The same, but the pause lasts until {@link #release}, or smaller loads would get ahead of the
   * next try.
   *
   * @param tryMillis how long the last try took
   */
  public void awaitAndHold(long tryMillis) {
    await(
        () -> {
          holds = true;
          LoadPause.hold(ledger, 2 * tryMillis);
        });
  }

  /** Whether other loads are waiting for this change. */
  public boolean holdsPause() {
    return holds;
  }

  public void release() {
    if (holds) {
      holds = false;
      LoadPause.release(ledger);
    }
  }

  private void await(Runnable pause) {
    Set<Long> known = WinnowException.await(ledger.read()).order().backlog().keySet();
    if (known.isEmpty()) {
      return;
    }
    if (first == null) {
      first = known;
    } else if (Collections.disjoint(first, known)) {
      pause.run();
    }
    WinnowException.await(
        ledger
            .await(state -> !state.order().backlog().keySet().containsAll(known), LONGEST_MILLIS)
            .handle((_, _) -> true));
  }

  /** The next wait is for another change. */
  public void reset() {
    first = null;
  }
}
