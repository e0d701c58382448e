package winnow.query.read;

import java.util.ArrayDeque;
import java.util.function.IntSupplier;
import winnow.base.host.Loop;
import winnow.base.host.Patience;

/**
 * Admits a coordinator's scans behind the feeds. While a node of a large cluster is short of
 * processor time it asks one holder at a time, the more seldom the later it is. Ranking the scans'
 * threads is not enough, since carrying and merging their pages costs more than making them. For
 * the reads' loop.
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
      int holders = waiting.remove().getAsInt();
      if (holders > 0 && patience.isLargeCluster() && patience.isLate()) {
        resting = true;
        loop.after(
            holders * patience.millis(0),
            () -> {
              resting = false;
              release();
            });
      }
    }
  }
}
