package winnow.judge;

import java.util.concurrent.CompletableFuture;
import winnow.host.Loop;
import winnow.index.FollowingIndex;
import winnow.index.Stretch;
import winnow.judge.Messages.Donation;
import winnow.judge.Messages.ReadKeys;
import winnow.judge.Messages.ReadWinners;
import winnow.ledger.LedgerState;
import winnow.row.SqlState;
import winnow.row.WinnowException;

/** Answers shards that lack keys, from this node's raw rows and from its own shards. */
final class RivalSupply {
  private static final long LEDGER_LAG_MILLIS = 1000;

  private final Context context;
  private final RivalReader reader;
  private final RivalShards shards;
  private final Loop urgent;
  private final Loop bulk;

  /** Overdue slices have a thread of their own, apart from rebuilds and from new rounds. */
  RivalSupply(Context context, RivalReader reader, RivalShards shards) {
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
            state -> reader.read(state, request.span(), request.range(), request.maxBytes()),
            request.maxBytes() == ReadKeys.WHOLE ? urgent : bulk);
  }

  private CompletableFuture<Donation> donate(ReadWinners request) {
    if (!(shards.furthest(request.range()) instanceof FollowingIndex index)
        || index.judged() <= request.fromSeq()) {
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
                  table -> !RivalShards.isDropped(state, table));
          return new Donation(state.catalog().version(), stretch);
        });
  }
}
