package winnow.verdict.shard;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.Round;
import winnow.cluster.overlay.Seating;

/** The order in which an extent's holders are called on to send its keys in a round. */
final class Senders {
  /** Up to this many rows for each member, a round's messages cost more than reading its keys. */
  private static final int FEW_ROWS = 1000;

  /** The writer of a slice with this many rows may have no time to spare. */
  private static final int HEAVY_ROWS = 8192;

  private static final int ONE_ROW_LEVEL = 4;

  private Senders() {}

  /**
   * The holders in their order of duty, but those that lag later, and those that seem down last.
   */
  static List<Integer> of(ShardContext context, Extent extent, Round round, int slice) {
    List<Integer> holders = inOrderOfDuty(context, extent, round, slice);
    // A node that is marked down and still runs does its duty.
    int ownRank = context.ledger().state().cluster().lags(context.self()) ? 1 : 0;
    holders.sort(
        Comparator.comparingInt(
            node -> node == context.self() ? ownRank : context.routes().delayRank(node)));
    return holders;
  }

  /**
   * The writer is first in a small cluster. In a large one a single feed can fill its writer's
   * core, so the other holders take turns. But there each row of the grid that sends anything costs
   * every worker a message. So in a round of few rows, all groups send from the same row, and only
   * the writers of heavy slices are passed over.
   */
  static List<Integer> inOrderOfDuty(ShardContext context, Extent extent, Round round, int slice) {
    List<Integer> holders = new ArrayList<>(extent.holders());
    Seating seating = context.routes().seating();
    boolean direct = context.routes().isDirect();
    if (!direct
        && round.rows() <= (long) FEW_ROWS * seating.size()
        && context.ledger().state().releases().level() >= ONE_ROW_LEVEL) {
      int copies = seating.cluster().copies();
      boolean heavy = round.slices().get(slice).rows() >= HEAVY_ROWS;
      holders.sort(
          Comparator.comparingInt(
              node ->
                  heavy && node == extent.writer()
                      ? copies
                      : Math.floorMod(seating.rowOf(node) - round.number(), copies)));
      return holders;
    }
    boolean holds = holders.remove(Integer.valueOf(extent.writer()));
    Collections.rotate(holders, direct ? 0 : (int) (round.number() + extent.id()));
    if (holds) {
      holders.add(direct ? 0 : holders.size(), extent.writer());
    }
    return holders;
  }
}
