package winnow.verdict.shard;

import java.util.concurrent.CompletableFuture;
import winnow.base.host.Loop;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.LedgerState;
import winnow.verdict.index.KeyIndex;
import winnow.verdict.index.Stretch;
import winnow.verdict.shard.Messages.Donation;
import winnow.verdict.shard.Messages.ReadKeys;
import winnow.verdict.shard.Messages.ReadWinners;

/** Answers shards that lack keys, from this node's raw rows and from its own shards. */
final class KeySupply {
  private static final long LEDGER_LAG_MILLIS = 1000;
  private static final long IDLE_MILLIS = 10_000;

  private final ShardContext context;
  private final KeyReader reader;
  private final Shards shards;
  private final Loop urgent;
  private final Loop bulk;
  private final Loop donating;
  private final SharedKeys shared;

  /**
   * Overdue slices have a thread of their own, apart from rebuilds and from new rounds. So have
   * donations: a copy whose sibling seems silent turns to the raw rows, and would lengthen the very
   * queue that held the sibling up.
   */
  KeySupply(ShardContext context, KeyReader reader, Shards shards) {
    this.context = context;
    this.reader = reader;
    this.shards = shards;
    this.urgent = context.host().loop("judge-overdue");
    this.bulk = context.host().loop("judge-supply");
    this.donating = context.host().loop("judge-donate");
    // While the watermark waits for a rebuild, few rounds come to fill the inbox.
    this.shared = new SharedKeys(context.tuning().inboxBytes() / 2);
  }

  void start() {
    bulk.every(IDLE_MILLIS, shared::clearIfIdle);
    context.network().serve(ReadKeys.class, urgent, (_, request) -> readKeys(request));
    context.network().serve(ReadWinners.class, context.loop(), (_, request) -> donate(request));
  }

  private CompletableFuture<Stretch> readKeys(ReadKeys request) {
    return context
        .ledger()
        .await(state -> state.index() >= request.ledgerIndex(), LEDGER_LAG_MILLIS)
        .thenApplyAsync(
            state -> read(state, request), request.maxBytes() == ReadKeys.WHOLE ? urgent : bulk);
  }

  private Stretch read(LedgerState state, ReadKeys request) {
    if (request.maxBytes() != ReadKeys.WHOLE) {
      return reader.read(state, request.span(), request.range(), request.maxBytes(), shared);
    }
    long maxBytes = request.stepBytes() > 0 ? request.stepBytes() : ReadKeys.WHOLE;
    return reader.readWithLosers(state, request.span(), request.range(), maxBytes);
  }

  private CompletableFuture<Donation> donate(ReadWinners request) {
    KeyIndex index = shards.furthest(request.range());
    if (index == null || index.judged() <= request.fromSeq()) {
      return CompletableFuture.failedFuture(
          new WinnowException(SqlState.UNAVAILABLE, "this node has no later winners of the range"));
    }
    return donating.submit(
        () -> {
          LedgerState state = context.ledger().state();
          Stretch stretch =
              index.winners(
                  request.range(),
                  request.fromSeq(),
                  request.untilSeq(),
                  request.maxBytes(),
                  new SpentKeys(state));
          return new Donation(context.ledger().bookmark(state.index()), stretch);
        });
  }
}
