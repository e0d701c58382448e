package winnow.rows.store;

import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import winnow.cluster.ledger.Cluster;

/**
 * How long each member has been down, as this node has seen it. When many are down at once, as a
 * whole zone, the cause is shared and they are likely to return together. Replacing their copies
 * would then only load the rest, so the time of such an outage counts for little. For one thread.
 */
public final class Absences {
  private static final int OUTAGE_SLOWING = 30;

  /** An outage is of more than F members, and of more than one in this many. */
  private static final int OUTAGE_SHARE = 10;

  private static final class Absence {
    long actualMillis;
    double countedMillis;
  }

  private final Map<Integer, Absence> down = new HashMap<>();
  private @Nullable Cluster seen;
  private long seenMillis;
  private boolean outage;

  /** Whether so many members share a trouble that it is the cluster's, and not theirs. */
  public static boolean isWidespread(Cluster cluster, int troubled) {
    return troubled
        > Math.max(Math.max(1, cluster.tolerance()), cluster.active().size() / OUTAGE_SHARE);
  }

  @SuppressWarnings("ReferenceEquality") // The ledger never changes it in place.
  public void observe(Cluster cluster, long nowMillis) {
    long passed = nowMillis - seenMillis;
    for (Absence absence : down.values()) {
      absence.actualMillis += passed;
      absence.countedMillis += outage ? (double) passed / OUTAGE_SLOWING : (double) passed;
    }
    seenMillis = nowMillis;
    if (cluster != seen) {
      seen = cluster;
      List<Integer> missing = cluster.missing();
      down.keySet().retainAll(missing);
      missing.forEach(id -> down.computeIfAbsent(id, _ -> new Absence()));
      outage = isWidespread(cluster, down.size());
    }
  }

  /** Those that have been down this long, with an outage counting for little. */
  public Set<Integer> longerThan(long millis) {
    return Set.copyOf(Maps.filterValues(down, away -> away.countedMillis >= millis).keySet());
  }

  /** Those that have been down this long by the clock. */
  public Set<Integer> actuallyLongerThan(long millis) {
    return Set.copyOf(Maps.filterValues(down, away -> away.actualMillis >= millis).keySet());
  }
}
