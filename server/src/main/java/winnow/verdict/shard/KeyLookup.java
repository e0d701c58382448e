package winnow.verdict.shard;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import winnow.base.row.BytesColumn;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.LedgerState;
import winnow.verdict.index.Sought;
import winnow.verdict.index.Supersessions;

/** Finds winners through the key shards, on whichever nodes they are. Safe from any thread. */
public interface KeyLookup {
  long ABSENT = -1;

  /** How the refusal begins when no copy of a range answers. */
  String OUT_OF_REACH = "cannot look up the key: ";

  /** Whether this is that refusal, from any node. Its state is that of all which may be retried. */
  static boolean isOutOfReach(WinnowException failure) {
    return String.valueOf(failure.getMessage()).startsWith(OUT_OF_REACH);
  }

  /**
   * Where each key's winner is, in the order of the keys.
   *
   * @param seqs the winner's sequence number, or {@link #ABSENT}
   * @param extents with {@code offsets}, its row id
   * @param versions its key's version; none unless {@link Sought#SUPERSEDED} was sought
   */
  record Winners(long[] seqs, long[] extents, int[] offsets, long[] versions) {
    public Winners(long[] seqs, long[] extents, int[] offsets) {
      this(seqs, extents, offsets, new long[0]);
    }
  }

  /**
   * Looks up winners numbered below a watermark, asking other copies when one fails or is behind.
   *
   * @param watermark at most the state's
   * @param keys as {@code KeyEncoding} gives them
   */
  CompletableFuture<Winners> find(
      LedgerState state, long watermark, long table, BytesColumn keys, Sought sought);

  default CompletableFuture<Winners> find(
      LedgerState state, long watermark, long table, BytesColumn keys) {
    return find(state, watermark, table, keys, Sought.WINNER);
  }

  /**
   * Reads supersessions from every range. Their causes must lie below this node's watermark.
   *
   * @param parts takes them on the executor, in no order. One may come twice.
   */
  CompletableFuture<?> supersessions(
      Supersessions.Selector wanted, Executor executor, Consumer<Supersessions> parts);
}
