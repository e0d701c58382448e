package winnow.query.read;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import winnow.base.host.Host;

/**
 * The holders for which a read has just waited in vain. Later reads try them but do not wait, or
 * queries that queue for a turn would each wait in full, one after another. It lives on the reads'
 * loop.
 */
final class LostHolders {
  private static final long REMEMBER_MILLIS = 2_000;

  private final Host host;
  private final Map<Integer, Long> lostUntilMillis = new HashMap<>();

  LostHolders(Host host) {
    this.host = host;
  }

  /** Notes that a read was refused for lack of these. */
  void add(List<Integer> holders) {
    holders.forEach(node -> lostUntilMillis.put(node, host.nowMillis() + REMEMBER_MILLIS));
  }

  /** Whether all of these were lately given up, and are still out of reach. */
  boolean include(List<Integer> holders) {
    return !holders.isEmpty() && holders.stream().allMatch(this::isLost);
  }

  private boolean isLost(int node) {
    return host.nowMillis() < lostUntilMillis.getOrDefault(node, Long.MIN_VALUE)
        && host.network().suspects(node);
  }
}
