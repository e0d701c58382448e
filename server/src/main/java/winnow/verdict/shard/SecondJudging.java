package winnow.verdict.shard;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import winnow.base.host.Callbacks;
import winnow.base.host.Loop;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Round;
import winnow.cluster.ledger.Volumes;
import winnow.verdict.index.HashRange;
import winnow.verdict.index.KeyIndex;
import winnow.verdict.index.KeyPiece;
import winnow.verdict.index.Stretch;
import winnow.verdict.index.Winner;
import winnow.verdict.shard.Messages.ReadKeys;
import winnow.verdict.shard.Messages.Span;

/**
 * Tests one copy's losers of one round, and shares as little as it can with the judging that found
 * them. It reads the round's keys from the raw rows again, and seeks each in the index without the
 * filter or the maxima. Each loser must also have the very key of its winner's raw row.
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

  /** Winners that lie together, and so are read together. */
  private record Block(long extent, int number) {}

  /** Whether just those rows lose. Call it on the loop. */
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
    return source == null || Shards.isDropped(state, slice.table())
        ? completedFuture(true)
        : allKeys(source, keys -> agreesOn(source.span(), keys));
  }

  private CompletableFuture<Boolean> agreesOn(Span span, Stretch keys) {
    Map<Block, NavigableMap<Long, byte[]>> claims = new LinkedHashMap<>();
    for (KeyPiece piece : keys.pieces()) {
      List<@Nullable Winner> winners = index.findWithoutShortCuts(piece.table(), piece.keys());
      for (int row = 0; row < piece.rows(); row++) {
        Winner winner = winners.get(row);
        long seq = piece.seq(row);
        boolean lost = losers.contains((int) (seq - round.firstSeq()));
        if (winner == null || (lost ? winner.seq() >= seq : winner.seq() != seq)) {
          return completedFuture(false);
        }
        if (lost) {
          Block block = new Block(winner.extent(), winner.offset() / KeyReader.CHUNK_ROWS);
          byte[] key = piece.keys().copy(row);
          byte[] other = claims.computeIfAbsent(block, _ -> new TreeMap<>()).put(winner.seq(), key);
          if (other != null && !Arrays.equals(key, other)) {
            return completedFuture(false);
          }
        }
      }
    }
    return claims.isEmpty() ? completedFuture(true) : rawRowsHave(span, claims);
  }

  /** An extent that the ledger no longer has, as after a loss that was accepted, cannot object. */
  private CompletableFuture<Boolean> rawRowsHave(
      Span like, Map<Block, NavigableMap<Long, byte[]>> claims) {
    return new Volumes(context.host(), context.ledger())
        .holders(state, like.table(), claims.keySet().stream().map(Block::extent).toList())
        .thenComposeAsync(
            holders ->
                allInTurn(
                    claims.entrySet().iterator(),
                    claim -> {
                      long extent = claim.getKey().extent;
                      NavigableMap<Long, byte[]> bySeq = claim.getValue();
                      Span span =
                          new Span(
                              like.table(),
                              extent,
                              like.key(),
                              like.versioned(),
                              bySeq.firstKey(),
                              bySeq.lastKey() + 1);
                      List<Integer> nodes = holders.get(extent);
                      return nodes == null
                          ? completedFuture(true)
                          : has(new Source(span, nodes), bySeq);
                    }),
            loop);
  }

  private CompletableFuture<Boolean> has(Source source, Map<Long, byte[]> unseen) {
    return allKeys(
            source,
            keys -> {
              for (KeyPiece piece : keys.pieces()) {
                for (int row = 0; row < piece.rows(); row++) {
                  byte[] claimed = unseen.get(piece.seq(row));
                  if (claimed != null && Arrays.equals(claimed, piece.keys().copy(row))) {
                    unseen.remove(piece.seq(row));
                  }
                }
              }
              return completedFuture(true);
            })
        .thenApply(_ -> unseen.isEmpty());
  }

  /** Whether the range's keys pass a test, which gets them a bounded step at a time. */
  private CompletableFuture<Boolean> allKeys(
      Source source, Function<Stretch, CompletableFuture<Boolean>> test) {
    Span span = source.span();
    long stepBytes = context.tuning().stretchBytes() / SLICES_AT_ONCE;
    ReadKeys request = new ReadKeys(state.index(), span, range, ReadKeys.WHOLE, stepBytes);
    return ask(source, request, QUICK_MILLIS)
        .exceptionallyCompose(_ -> ask(source, request, SLOW_MILLIS))
        .thenComposeAsync(
            keys ->
                test.apply(keys)
                    .thenCompose(
                        passed ->
                            passed && keys.endSeq() < span.endSeq()
                                ? allKeys(
                                    new Source(span.from(keys.endSeq()), source.holders()), test)
                                : completedFuture(passed)),
            loop);
  }

  private CompletableFuture<Stretch> ask(Source source, ReadKeys request, long millis) {
    return CatchUp.firstOf(
        context,
        context.byPromise(context.ledger().state(), source.holders()),
        holder ->
            context.network().call(holder, request, context.host().patience().millis(millis)));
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
