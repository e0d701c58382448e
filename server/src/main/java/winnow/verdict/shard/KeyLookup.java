package winnow.verdict.shard;

import java.util.concurrent.CompletableFuture;
import winnow.base.row.BytesColumn;
import winnow.cluster.ledger.LedgerState;

/** Finds winners through the key shards, on whichever nodes they are. Safe from any thread. */
public interface KeyLookup {
  long ABSENT = -1;

  /**
   * Where each key's winner is, in the order of the keys.
   *
   * @param seqs the winner's sequence number, or {@link #ABSENT}
   * @param extents with {@code offsets}, its row id
   */
  record Winners(long[] seqs, long[] extents, int[] offsets) {}

  /**
   * Looks up winners numbered below a watermark, asking other copies when one fails or is behind.
   *
   * @param watermark at most the state's
   * @param keys as {@code KeyEncoding} gives them
   */
  CompletableFuture<Winners> find(LedgerState state, long watermark, long table, BytesColumn keys);
}
