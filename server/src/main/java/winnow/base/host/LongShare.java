package winnow.base.host;

/**
 * Decides when {@link LongWorkers} must stop giving way. They have a right to a part of the node's
 * cores, as far as they have work. Once they are too far behind that, they compete as equals until
 * they have made it up. So they never get less than either that part or an equal's.
 */
final class LongShare {
  private static final double PART_OF_CORES = 0.5;

  /** Less than one, or a lone thread that is interrupted now and then would always be behind. */
  private static final double CORES_PER_THREAD = 0.7;

  /** They may be behind, or ahead, by what is their right in this time. */
  private static final long SLACK_MILLIS = 300;

  private double owedMillis;
  private boolean repaying;

  /** Notes what they have used in so long, and says whether they may give way now. */
  boolean mayGiveWay(LongWorkers.Use use, long millis, double ownCores) {
    double cores = PART_OF_CORES * ownCores;
    double slack = cores * SLACK_MILLIS;
    double right = Math.min(cores, CORES_PER_THREAD * use.runnable()) * millis;
    owedMillis = Math.clamp(owedMillis + right - use.ranMillis(), -slack, slack);
    repaying = owedMillis >= slack || (repaying && owedMillis > 0 && use.runnable() > 0);
    return !repaying;
  }
}
