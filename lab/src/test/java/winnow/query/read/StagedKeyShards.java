package winnow.query.read;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import winnow.base.row.BytesColumn;
import winnow.cluster.ledger.LedgerState;
import winnow.verdict.index.Sought;
import winnow.verdict.index.Supersessions;
import winnow.verdict.shard.KeyLookup;

/** Fails a scan that asks it anything, until the test has superseded some rows. */
final class StagedKeyShards implements KeyLookup {
  record Superseded(long cause, long seq, long extent, int offset) {}

  final List<Superseded> log = new ArrayList<>();

  @Override
  public CompletableFuture<Winners> find(
      LedgerState state, long watermark, long table, BytesColumn keys, Sought sought) {
    throw new AssertionError("a scan looked up keys");
  }

  @Override
  public CompletableFuture<?> supersessions(
      Supersessions.Selector wanted, Executor executor, Consumer<Supersessions> parts) {
    if (log.isEmpty()) {
      throw new AssertionError("a scan of a plain table asked for supersessions");
    }
    List<Superseded> found =
        log.stream()
            .filter(row -> wanted.fromSeq() <= row.cause && row.cause < wanted.untilSeq())
            .toList();
    Supersessions part =
        new Supersessions(
            found.stream().mapToLong(Superseded::cause).toArray(),
            found.stream().mapToLong(Superseded::seq).toArray(),
            found.stream().mapToLong(Superseded::extent).toArray(),
            found.stream().mapToInt(Superseded::offset).toArray(),
            wanted.untilSeq());
    return CompletableFuture.runAsync(() -> parts.accept(part), executor);
  }
}
