package winnow.verdict.round;

import java.util.ArrayDeque;
import winnow.base.host.Host;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;

/** The watermark's age: how long the oldest numbered row has waited for its verdict. */
public final class Lag {
  private record Numbered(long endSeq, long atMillis) {}

  private static final long CAUGHT_UP = Long.MAX_VALUE;

  private final Host host;
  private final ArrayDeque<Numbered> waiting = new ArrayDeque<>();
  private volatile long oldestMillis = CAUGHT_UP;

  public Lag(Host host, Ledger ledger) {
    this.host = host;
    ledger.subscribe(host.loop("lag"), this::observe);
  }

  /** As seen from this node. Safe from any thread. */
  public long millis() {
    long oldest = oldestMillis;
    return oldest == CAUGHT_UP ? 0 : host.nowMillis() - oldest;
  }

  private void observe(LedgerState state) {
    long numbered = state.order().numbered();
    if (waiting.isEmpty() || waiting.getLast().endSeq < numbered) {
      waiting.add(new Numbered(numbered, host.nowMillis()));
    }
    while (!waiting.isEmpty() && waiting.getFirst().endSeq <= state.watermark()) {
      waiting.remove();
    }
    oldestMillis = waiting.isEmpty() ? CAUGHT_UP : waiting.getFirst().atMillis;
  }
}
