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

  private final ShardContext context;
  private final KeyReader reader;
  private final Shards shards;
  private final Loop urgent;
  private final Loop bulk;

  /** Overdue slices have a thread of their own, apart from rebuilds and from new rounds. */
  KeySupply(ShardContext context, KeyReader reader, Shards shards) {
    this.context = context;
    this.reader = reader;
    this.shards = shards;
    this.urgent = context.host().loop("judge-overdue");
    this.bulk = context.host().loop("judge-supply");
  }

  void start() {
    context.network().serve(ReadKeys.class, urgent, (_, request) -> readKeys(request));
    context.network().serve(ReadWinners.class, context.loop(), (_, request) -> donate(request));
  }

  private CompletableFuture<Stretch> readKeys(ReadKeys request) {
    return context
        .ledger()
        .await(state -> state.index() >= request.ledgerIndex(), LEDGER_LAG_MILLIS)
        .thenApplyAsync(
            state ->
                request.stepBytes() > 0
                    ? reader.readWithLosers(
                        state, request.span(), request.range(), request.stepBytes())
                    : reader.read(state, request.span(), request.range(), request.maxBytes()),
            request.maxBytes() == ReadKeys.WHOLE ? urgent : bulk);
  }

  private CompletableFuture<Donation> donate(ReadWinners request) {
    KeyIndex index = shards.furthest(request.range());
    if (index == null || index.judged() <= request.fromSeq()) {
      return CompletableFuture.failedFuture(
          new WinnowException(SqlState.UNAVAILABLE, "this node has no later winners of the range"));
    }
    return bulk.submit(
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
