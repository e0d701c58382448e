package winnow.verdict.round;

import com.google.common.primitives.Ints;
import java.util.Arrays;
import org.roaringbitmap.RoaringBitmap;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.OrderCommand.AtomicWrite;

/** What writers and key shards tell the ledger's leader. */
public sealed interface Report {
  /**
   * From a writer: an extent is durable on all its holders.
   *
   * @param boundaries ascending row counts, each at the end of a statement, past the numbered rows.
   *     A round may stop at any of them. The last is the durable length.
   * @param vettedAt the index of the state whose catalog allows these rows
   * @param onBeat is set only by writers of 0.7.0, and heeded only by its leaders
   */
  record Durable(long extent, int[] boundaries, long vettedAt, boolean onBeat) implements Report {
    /** For rows that no change to the catalog could forbid. */
    public Durable(long extent, int[] boundaries) {
      this(extent, boundaries, Long.MAX_VALUE, false);
    }

    public int rows() {
      return boundaries[boundaries.length - 1];
    }

    /** The boundaries of both reports that lie past the numbered rows, and at least the last. */
    Durable merge(Durable other, int numbered) {
      int[] both = Ints.concat(boundaries, other.boundaries);
      Arrays.sort(both);
      int kept = 0;
      for (int i = 0; i < both.length; i++) {
        if (i == both.length - 1 || (both[i] > numbered && both[i] != both[i + 1])) {
          both[kept++] = both[i];
        }
      }
      return new Durable(
          extent, Arrays.copyOf(both, kept), Math.max(vettedAt, other.vettedAt), false);
    }

    /** Whether its rows are numbered, or never will be. */
    boolean isSettled(LedgerState state) {
      Extent known = state.extents().unfrozen().get(extent);
      return known == null ? extent <= state.index() : known.closed() || known.rows() >= rows();
    }
  }

  /**
   * From a writer: all parts of some transactions are durable. It sends no other until this one is
   * settled, except to say that it has vetted the same rows again.
   */
  record Whole(AtomicWrite atomicWrite, long vettedAt) implements Report {
    /** Tells it from other writers' and, being negative, from the ids of extents. */
    long key() {
      return key(atomicWrite);
    }

    static long key(AtomicWrite atomicWrite) {
      return ~atomicWrite.id();
    }
  }

  /**
   * From a copy of a key shard: its answer for one round. A copy sends one for every round it
   * judges, covered or not, since intake is paced by them and later answers check the committed
   * one.
   *
   * @param hashFrom with {@code hashTo}, exactly one range of the round's key map
   * @param rows how many of the round's rows fall in that range
   * @param losers sequence numbers of the losing rows, less the round's first
   * @param supersessions a hash of which rows those of the range superseded, or 0 if none
   */
  record Verdict(
      int node,
      long round,
      long hashFrom,
      long hashTo,
      int rows,
      RoaringBitmap losers,
      long supersessions)
      implements Report {
    /** For rows that superseded none. */
    public Verdict(
        int node, long round, long hashFrom, long hashTo, int rows, RoaringBitmap losers) {
      this(node, round, hashFrom, hashTo, rows, losers, 0);
    }

    /** The same answer, from another copy. */
    Verdict from(int other) {
      return new Verdict(other, round, hashFrom, hashTo, rows, losers, supersessions);
    }
  }
}
