package winnow.query.read;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import winnow.base.host.Network;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.Seats;
import winnow.cluster.overlay.Routes;

/** Chooses a holder for each extent of a read. */
final class ReadPlacement {
  /** A look-up this small goes to the coordinator's own copy, if it has one. */
  private static final int LOCAL_ROWS = 4096;

  private static final long SUSPECT = Long.MAX_VALUE / 4;
  private static final int FEW_NODES = 5;
  private static final int SCATTERED_RANGES = 64;
  private static final int JOINED_EXTENTS = 4;

  /** In a large cluster, one node of a group is asked for up to this many times the small rows. */
  private static final int GROUP_EXTENTS = 64;

  /** One extent of a read, and where it has been tried. */
  static final class Need {
    final long extent;
    final int rows;

    /** Few rows in many blocks cost as much as a scan, so they want the home's page cache. */
    final boolean scattered;

    final List<Integer> failedOn = new ArrayList<>(0);
    List<Integer> holders;

    Need(ReadPlan.Part part) {
      extent = part.piece().extent();
      rows = part.piece().rows();
      scattered = part.piece().ranges().length > 2 * SCATTERED_RANGES;
      holders = part.holders();
    }

    boolean isReadableOn(int node) {
      return holders.contains(node) && !failedOn.contains(node);
    }

    boolean hasHolderBesides(int node) {
      return holders.stream().anyMatch(holder -> holder != node && !failedOn.contains(holder));
    }
  }

  private final Ledger ledger;
  private final Network network;
  private final IntPredicate isSlow;
  private final Map<Integer, long[]> loads = new HashMap<>();
  private final Map<Integer, List<Need>> placed = new LinkedHashMap<>();

  private ReadPlacement(Ledger ledger, Network network, IntPredicate isSlow) {
    this.isSlow = isSlow;
    this.ledger = ledger;
    this.network = network;
  }

  /**
   * Gives each extent to its home if that is healthy, and otherwise to its healthy holder with the
   * fewest rows so far. In a large cluster, a group with few of the rows has them all read by one
   * node.
   *
   * @param smallRows once several nodes are asked, an extent of up to this many rows joins one of
   *     those if it can, since a request costs about as much as reading them
   * @param isSlow tells the nodes that count as lagging, though the ledger has not marked them
   * @return by node; under {@link Network#NOBODY}, those that have failed on all their holders
   */
  static Map<Integer, List<Need>> place(
      List<Need> needs, int smallRows, Ledger ledger, Network network, IntPredicate isSlow) {
    ReadPlacement placement = new ReadPlacement(ledger, network, isSlow);
    boolean local = needs.stream().mapToLong(need -> need.rows).sum() <= LOCAL_ROWS;
    Map<Integer, Long> rowsByGroup = new HashMap<>();
    Seats seats = ledger.state().cluster().seats();
    if (network.patience().isLargeCluster()) {
      needs.forEach(need -> rowsByGroup.merge(groupOf(need, seats), (long) need.rows, Long::sum));
      rowsByGroup.remove(Seats.NO_GROUP);
    }
    long groupRows = GROUP_EXTENTS * (long) smallRows;
    for (Need need : needs) {
      if (!need.scattered
          && rowsByGroup.getOrDefault(groupOf(need, seats), Long.MAX_VALUE) <= groupRows) {
        need.holders = placement.withOwnChoiceFirst(need.holders, groupOf(need, seats));
      }
      boolean joins =
          !need.scattered && need.rows <= smallRows && placement.placed.size() >= FEW_NODES;
      int node = placement.choose(need, local, joins ? JOINED_EXTENTS * (long) smallRows : 0);
      placement.placed.computeIfAbsent(node, _ -> new ArrayList<>()).add(need);
      if (node != Network.NOBODY) {
        placement.loadOf(node)[0] += need.rows;
      }
    }
    return placement.placed;
  }

  private static int groupOf(Need need, Seats seats) {
    return need.holders.isEmpty() ? Seats.NO_GROUP : seats.groupOf(need.holders.getFirst());
  }

  /**
   * The same for all of a group's extents, but different for different coordinators and groups, so
   * that no one holder or corner is in the way of a whole read.
   */
  private List<Integer> withOwnChoiceFirst(List<Integer> holders, int group) {
    return Homes.startingAt(
        (ledger.self() + group) % holders.size(), holders.stream().sorted().toList());
  }

  /** A node that has been given rows, but fewer than {@code joinBelow}, comes before the home. */
  private int choose(Need need, boolean local, long joinBelow) {
    int best = Network.NOBODY;
    long least = Long.MAX_VALUE;
    for (int i = 0; i < need.holders.size() && (least >= 0 || local || joinBelow > 0); i++) {
      Integer holder = need.holders.get(i);
      long cost = loadOf(holder)[0];
      if (cost < SUSPECT && local && holder == ledger.self()) {
        cost = Long.MIN_VALUE;
      } else if (cost > 0 && cost < joinBelow) {
        cost -= joinBelow + 1;
      } else if (cost < SUSPECT && i == 0) {
        cost = -1;
      }
      if (cost < least && !need.failedOn.contains(holder)) {
        best = holder;
        least = cost;
      }
    }
    return best;
  }

  private long[] loadOf(Integer node) {
    long[] load = loads.get(node);
    if (load == null) {
      int rank = Routes.delayRank(ledger.state().cluster(), network, node);
      boolean isSpared = rank == 0 && (isSlow.test(node) || ledger.state().cluster().isFull(node));
      load = new long[] {SUSPECT * (isSpared ? 1 : rank)};
      loads.put(node, load);
    }
    return load;
  }
}
