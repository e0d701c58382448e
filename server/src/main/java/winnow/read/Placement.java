package winnow.read;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import winnow.host.Network;
import winnow.ledger.Ledger;
import winnow.ledger.LedgerState;

/** Chooses a holder for each extent of a read. */
final class Placement {
  /** A look-up this small goes to the coordinator's own copy, if it has one. */
  private static final int LOCAL_ROWS = 4096;

  private static final long SUSPECT = Long.MAX_VALUE / 2;

  /** One extent of a read, and where it has been tried. */
  static final class Need {
    final long extent;
    final int rows;
    final List<Integer> failedOn = new ArrayList<>(0);
    List<Integer> holders;

    Need(ReadPlan.Part part) {
      extent = part.piece().extent();
      rows = part.piece().rows();
      holders = part.holders();
    }

    boolean hasHolderBesides(int node) {
      return holders.stream().anyMatch(holder -> holder != node && !failedOn.contains(holder));
    }
  }

  private Placement() {}

  /**
   * Gives each extent in turn to its healthy holder with the fewest rows so far. Neighbours in time
   * so land on different nodes, and all coordinators choose alike, so that each segment stays in
   * one node's page cache.
   *
   * @return by node; under {@link Network#NOBODY}, those that have failed on all their holders
   */
  static Map<Integer, List<Need>> place(List<Need> needs, Ledger ledger, Network network) {
    LedgerState state = ledger.state();
    Map<Integer, long[]> loads = new HashMap<>();
    Map<Integer, List<Need>> placed = new LinkedHashMap<>();
    boolean small = needs.stream().mapToLong(need -> need.rows).sum() <= LOCAL_ROWS;
    for (Need need : needs) {
      int best = Network.NOBODY;
      long[] least = {Long.MAX_VALUE};
      for (int i = 0; i < need.holders.size(); i++) {
        Integer holder = need.holders.get((int) ((i + need.extent) % need.holders.size()));
        long[] load = loads.get(holder);
        if (load == null) {
          boolean healthy = state.cluster().isUp(holder) && !network.suspects(holder);
          load = new long[] {healthy ? 0 : SUSPECT};
          load[0] = small && holder == ledger.self() ? -2 * LOCAL_ROWS : load[0];
          loads.put(holder, load);
        }
        if (load[0] < least[0] && !need.failedOn.contains(holder)) {
          best = holder;
          least = load;
        }
      }
      least[0] += need.rows;
      placed.computeIfAbsent(best, _ -> new ArrayList<>()).add(need);
    }
    return placed;
  }
}
