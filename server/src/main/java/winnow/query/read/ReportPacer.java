package winnow.query.read;

import java.util.ArrayDeque;
import java.util.function.IntSupplier;
import winnow.base.host.Loop;
import winnow.base.host.Patience;

/**
 * Admits a coordinator's scans behind the feeds. While a large cluster is strained it asks one
 * holder at a time, the more seldom the longer rounds take. Ranking the scans' threads is not
 * enough, since carrying and merging their pages costs more than making them. For the reads' loop.
 */
final class ReportPacer {
  private final Loop loop;
  private final Patience patience;
  private final ArrayDeque<IntSupplier> waiting = new ArrayDeque<>();
  private boolean resting;

  ReportPacer(Loop loop, Patience patience) {
    this.loop = loop;
    this.patience = patience;
  }

  /** Runs the task in its turn. It returns how many holders it has set to work. */
  void admit(IntSupplier ask) {
    waiting.add(ask);
    release();
  }

  private void release() {
    while (!resting && !waiting.isEmpty()) {
      rest(waiting.remove().getAsInt());
    }
  }

  /** One holder's share at a time, so that the rest ends when the strain does. */
  private void rest(int holders) {
    long strainMillis = patience.strainMillis();
    resting = holders > 0 && strainMillis > 0;
    if (resting) {
      loop.after(
          strainMillis,
          () -> {
            rest(holders - 1);
            release();
          });
    }
  }
}
