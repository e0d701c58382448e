package winnow.rows.ingest;

import java.util.HashMap;
import java.util.Map;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.LedgerState;

/**
 * Tells the leader which open extents have lost their writer. A node that is down may still serve
 * its clients, as when its disk hangs. It would replace each extent that is closed, so those that
 * it opens while it is down are left to it until it falls silent.
 */
final class DownWriters {
  private static final long SILENCE_MILLIS = 30_000;

  /**
   * @param downAt the state in which it was first seen to be down
   * @param progress changes when it opens an extent or has rows numbered
   */
  private record Watch(long downAt, long progress, long progressMillis) {}

  private final Map<Integer, Watch> watches = new HashMap<>();

  void observe(LedgerState state, long nowMillis) {
    Map<Integer, Long> progressByWriter = new HashMap<>();
    for (Extent extent : state.extents().unfrozen().values()) {
      if (!extent.closed() && !state.cluster().isUp(extent.writer())) {
        progressByWriter.merge(extent.writer(), extent.id() + extent.rows(), Long::sum);
      }
    }
    // A retired writer is watched anew each time, so none of its extents is spared.
    watches.keySet().removeIf(id -> state.cluster().isUp(id) || state.cluster().isRetired(id));
    progressByWriter.forEach(
        (writer, progress) -> {
          Watch old = watches.get(writer);
          if (old == null || old.progress != progress) {
            watches.put(
                writer, new Watch(old == null ? state.index() : old.downAt, progress, nowMillis));
          }
        });
  }

  /** Of the state that was observed last. */
  boolean hasAbandoned(Extent extent, long nowMillis) {
    Watch watch = watches.get(extent.writer());
    return watch != null
        && (extent.id() <= watch.downAt || nowMillis - watch.progressMillis >= SILENCE_MILLIS);
  }

  /** For a node that does not lead, and so would miss a writer's return. */
  void forget() {
    watches.clear();
  }
}
