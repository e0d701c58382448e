package winnow.query.read;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.cluster.ledger.LedgerState;
import winnow.query.exec.Workspace;

/**
 * The superseded sets that a holder has lately used, within a budget. Any other can be made from
 * the nearest, or from nothing, with what the key shards know. Safe from any thread.
 */
final class SupersededSets {
  /** An extent's newest set is kept, and those that were made last, up to so many in all. */
  private static final int SETS_PER_EXTENT = 4;

  private static final int SET_BYTES = 256;

  private static final Duration IDLE = Duration.ofHours(25);

  private record Key(long extent, long outvotedAt) {}

  private final PooledCache<Key, List<SupersededSet>> byExtent;
  private long lastOutvotedAt;

  SupersededSets(Host host, Loop loop, Workspace workspace) {
    byExtent = new PooledCache<>(host, loop, workspace, IDLE, SupersededSets::weigh);
  }

  long budgetBytes() {
    return byExtent.budgetBytes();
  }

  @Nullable SupersededSet nearest(LedgerState state, long extent, long watermark) {
    SupersededSet best = null;
    for (SupersededSet set : of(new Key(extent, state.barriers().outvotedAt()))) {
      if (best == null
          || Math.abs(set.watermark() - watermark) < Math.abs(best.watermark() - watermark)) {
        best = set;
      }
    }
    return best;
  }

  /** For one thread at a time. */
  void keep(LedgerState state, long extent, SupersededSet made) {
    Key key = new Key(extent, state.barriers().outvotedAt());
    if (key.outvotedAt > lastOutvotedAt) {
      lastOutvotedAt = key.outvotedAt;
      byExtent.clear();
    }
    List<SupersededSet> sets = new ArrayList<>(of(key));
    sets.add(made);
    if (sets.size() > SETS_PER_EXTENT) {
      long newest =
          Collections.max(sets, Comparator.comparingLong(SupersededSet::watermark)).watermark();
      sets.remove(sets.getFirst().watermark() == newest ? 1 : 0);
    }
    byExtent.put(key, List.copyOf(sets));
  }

  private List<SupersededSet> of(Key key) {
    return Objects.requireNonNullElse(byExtent.get(key), List.of());
  }

  private static long weigh(List<SupersededSet> sets) {
    long bytes = sets.getLast().cancels().heapBytes();
    for (int i = 0; i < sets.size(); i++) {
      SupersededSet set = sets.get(i);
      boolean shares = i > 0 && set.sharesWith(sets.get(i - 1));
      bytes += SET_BYTES + (shares ? set.flipped().getLongSizeInBytes() : set.heapBytes());
    }
    return bytes;
  }
}
