package winnow.query.read;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import winnow.base.row.BytesColumn;
import winnow.cluster.ledger.LedgerState;
import winnow.verdict.index.Sought;
import winnow.verdict.index.Supersessions;
import winnow.verdict.shard.KeyLookup;

/** For scans of a table in which no row is superseded. */
final class NoKeyShards implements KeyLookup {
  @Override
  public CompletableFuture<Winners> find(
      LedgerState state, long watermark, long table, BytesColumn keys, Sought sought) {
    throw new AssertionError("a scan looked up keys");
  }

  @Override
  public CompletableFuture<?> supersessions(
      Supersessions.Selector wanted, Executor executor, Consumer<Supersessions> parts) {
    return CompletableFuture.completedFuture(true);
  }
}
