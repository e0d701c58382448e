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

  public BacklogWait(Ledger ledger) {
    this.ledger = ledger;
  }

  /**
   * Blocks until some large transaction is numbered to its end, or for a while. Once later ones
   * have taken the place of all that the first wait met, it asks for a {@link LoadPause}.
   */
  public void await() {
    Set<Long> known = WinnowException.await(ledger.read()).order().backlog().keySet();
    if (known.isEmpty()) {
      return;
    }
    if (first == null) {
      first = known;
    } else if (Collections.disjoint(first, known)) {
      LoadPause.ask(ledger);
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
