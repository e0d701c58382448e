package winnow.verdict.shard;

import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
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

  private static final int MOST_REQUESTS = 4096;

  /** By then, whoever asked has given up. */
  private static final long STALE_MILLIS = 30_000;

  private final ShardContext context;
  private final KeyReader reader;
  private final Shards shards;
  private final Loop bulkLoop;
  private final ReadingQueue urgent;
  private final ReadingQueue bulk;
  private final ReadingQueue donating;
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
    this.bulkLoop = context.host().loop("judge-supply");
    this.urgent = queueOf(context.host().loop("judge-overdue"));
    this.bulk = queueOf(bulkLoop);
    this.donating = queueOf(context.host().loop("judge-donate"));
    // While the watermark waits for a rebuild, few rounds come to fill the inbox.
    this.shared = new SharedKeys(context.tuning().inboxBytes() / 2);
  }

  private static ReadingQueue queueOf(Loop loop) {
    return new ReadingQueue(
        loop,
        MOST_REQUESTS,
        () -> new WinnowException(SqlState.UNAVAILABLE, "this node is behind with reading keys"));
  }

  void start() {
    bulkLoop.every(IDLE_MILLIS, shared::clearIfIdle);
    context.network().serve(ReadKeys.class, context.loop(), (_, request) -> readKeys(request));
    context.network().serve(ReadWinners.class, context.loop(), (_, request) -> donate(request));
  }

  private CompletableFuture<Stretch> readKeys(ReadKeys request) {
    ReadingQueue queue = request.maxBytes() == ReadKeys.WHOLE ? urgent : bulk;
    return context
        .ledger()
        .await(state -> state.index() >= request.ledgerIndex(), LEDGER_LAG_MILLIS)
        .thenCompose(state -> queue.submit(whileAwaited(), () -> read(state, request)));
  }

  private BooleanSupplier whileAwaited() {
    long untilMillis = context.now() + context.host().patience().millis(STALE_MILLIS);
    return () -> context.now() < untilMillis;
  }

  private Stretch read(LedgerState state, ReadKeys request) {
    try {
      if (request.maxBytes() != ReadKeys.WHOLE) {
        return reader.read(state, request.span(), request.range(), request.maxBytes(), shared);
      }
      long maxBytes = request.stepBytes() > 0 ? request.stepBytes() : ReadKeys.WHOLE;
      return reader.readWithLosers(state, request.span(), request.range(), maxBytes);
    } catch (WinnowException failure) {
      throw LostKeys.explain(failure, reader.store(), request.span());
    }
  }

  private CompletableFuture<Donation> donate(ReadWinners request) {
    long rewoundAt = context.ledger().state().barriers().rewoundAt();
    KeyIndex index = shards.furthest(request.range());
    if (index == null || index.judged() <= request.fromSeq()) {
      return CompletableFuture.failedFuture(
          new WinnowException(SqlState.UNAVAILABLE, "this node has no later winners of the range"));
    }
    return donating.submit(
        whileAwaited(),
        () -> {
          LedgerState state = context.ledger().state();
          if (state.barriers().rewoundAt() != rewoundAt) {
            throw new WinnowException(SqlState.UNAVAILABLE, "a restore has begun");
          }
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
