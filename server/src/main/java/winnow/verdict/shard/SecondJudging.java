package winnow.verdict.shard;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.roaringbitmap.RoaringBitmap;
import winnow.base.host.Callbacks;
import winnow.base.host.Loop;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Round;
import winnow.verdict.index.HashRange;
import winnow.verdict.index.KeyIndex;
import winnow.verdict.index.KeyPiece;
import winnow.verdict.index.Stretch;
import winnow.verdict.shard.Messages.ReadKeys;
import winnow.verdict.shard.Messages.Span;

/**
 * Tests one copy's losers and supersessions of one round, and shares as little as it can with the
 * judging that found them. It reads the round's keys from the raw rows again, and seeks each in the
 * index without the filter or the maxima.
 *
 * @param loop does all the work, and may wait for the disk
 */
record SecondJudging(
    ShardContext context,
    Loop loop,
    LedgerState state,
    KeyIndex index,
    HashRange range,
    Round round,
    RoaringBitmap losers) {
  private static final int SLICES_AT_ONCE = 8;

  /** A silent holder is soon passed over. If all are, each gets longer. */
  private static final long QUICK_MILLIS = 500;

  private static final long SLOW_MILLIS = 10_000;
  private static final long LOOK_MILLIS = 25;

  /**
   * Whether just those rows lose, and the index has the right supersessions. Call it on the loop.
   */
  CompletableFuture<Boolean> agrees() {
    Iterator<Round.Slice> slices = round.slices().iterator();
    CompletableFuture<Boolean> all = completedFuture(true);
    for (int i = 0; i < SLICES_AT_ONCE; i++) {
      all = all.thenCombine(allInTurn(slices, this::agreesOn), Boolean::logicalAnd);
    }
    return all;
  }

  private CompletableFuture<Boolean> agreesOn(Round.Slice slice) {
    Source source = Source.of(state, slice);
    return source == null || Shards.isUnindexed(state, slice.table())
        ? completedFuture(true)
        : agreesFrom(source);
  }

  private boolean isConfirmed(KeyPiece piece) {
    return index.confirms(piece, seq -> losers.contains((int) (seq - round.firstSeq())));
  }

  /** Reads the range's keys a bounded step at a time. */
  private CompletableFuture<Boolean> agreesFrom(Source source) {
    if (context.ledger().state().watermark() >= round.endSeq()) {
      return CompletableFuture.failedFuture(
          new WinnowException(SqlState.UNAVAILABLE, "the round has had its verdicts"));
    }
    Span span = source.span();
    long stepBytes = context.tuning().stretchBytes() / SLICES_AT_ONCE;
    ReadKeys request = new ReadKeys(state.index(), span, range, ReadKeys.WHOLE, stepBytes);
    return ask(source, request, QUICK_MILLIS)
        .exceptionallyCompose(_ -> ask(source, request, SLOW_MILLIS))
        .thenComposeAsync(
            keys -> {
              boolean same = keys.pieces().stream().allMatch(this::isConfirmed);
              return same && keys.endSeq() < span.endSeq()
                  ? agreesFrom(new Source(span.from(keys.endSeq()), source.holders()))
                  : completedFuture(same);
            },
            loop);
  }

  private CompletableFuture<Stretch> ask(Source source, ReadKeys request, long millis) {
    LedgerState now = context.ledger().state();
    CompletableFuture<Stretch> keys =
        CatchUp.firstOf(
                context,
                context.byPromise(now, source.holders()),
                holder ->
                    context
                        .network()
                        .call(holder, request, context.host().patience().millis(millis)))
            .copy();
    onNewMarks(now.cluster(), keys, () -> ask(source, request, millis).thenAccept(keys::complete));
    return keys;
  }

  /** The holder, or a node on the way, may be found silent only after it was asked. */
  private void onNewMarks(Cluster known, Future<?> answer, Runnable askAgain) {
    loop.after(
        LOOK_MILLIS,
        () -> {
          if (answer.isDone()) {
            return;
          }
          Cluster now = context.ledger().state().cluster();
          if (known.up().stream().anyMatch(id -> isPrompt(known, id) && !isPrompt(now, id))) {
            askAgain.run();
          } else {
            onNewMarks(known, answer, askAgain);
          }
        });
  }

  private static boolean isPrompt(Cluster cluster, int node) {
    return cluster.isUp(node) && !cluster.lags(node);
  }

  private <T> CompletableFuture<Boolean> allInTurn(
      Iterator<T> rest, Function<T, CompletableFuture<Boolean>> test) {
    CompletableFuture<Boolean> all = new CompletableFuture<>();
    goOn(rest, test, all);
    return all;
  }

  private <T> void goOn(
      Iterator<T> rest,
      Function<T, CompletableFuture<Boolean>> test,
      CompletableFuture<Boolean> all) {
    if (!rest.hasNext()) {
      all.complete(true);
      return;
    }
    Callbacks.on(
        loop,
        completedFuture(rest.next()).thenCompose(test),
        passed -> {
          if (passed) {
            goOn(rest, test, all);
          } else {
            all.complete(false);
          }
        },
        all::completeExceptionally);
  }
}
