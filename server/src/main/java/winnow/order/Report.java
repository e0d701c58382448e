package winnow.order;

import org.roaringbitmap.RoaringBitmap;

/** What writers and key shards tell the ledger's leader. */
public sealed interface Report {
  /**
   * From a writer: an extent is durable on all its holders.
   *
   * @param boundaries ascending row counts, each at the end of a statement, past the numbered rows.
   *     A round may stop at any of them. The last is the durable length.
   */
  record Durable(long extent, int[] boundaries) implements Report {}

  /**
   * From a copy of a key shard: its answer for one round. A copy sends one for every round it
   * judges, covered or not, since intake is paced by them and later answers check the first.
   *
   * @param hashFrom with {@code hashTo}, exactly one range of the round's key map
   * @param rows how many of the round's rows fall in that range
   * @param losers sequence numbers of the losing rows, less the round's first
   */
  record Verdict(int node, long round, long hashFrom, long hashTo, int rows, RoaringBitmap losers)
      implements Report {}
}
