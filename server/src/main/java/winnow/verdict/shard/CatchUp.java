package winnow.verdict.shard;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import winnow.cluster.ledger.KeyMap;
import winnow.cluster.ledger.LedgerState;
import winnow.verdict.index.HashRange;
import winnow.verdict.index.KeyPiece;
import winnow.verdict.index.Stretch;
import winnow.verdict.shard.Messages.ReadKeys;
import winnow.verdict.shard.Messages.ReadWinners;

/**
 * Fetches the next keys for a shard that is behind the watermark: the winners from any shard that
 * has its range and is further on, or else all keys from the raw rows. Each step is bounded in
 * bytes and starts from the index's own position, so a rebuild resumes at the last checkpoint.
 */
final class CatchUp {
  /** Keys to catch up with, and whether all of them are known to be winners. */
  record Step(Stretch stretch, boolean winnersOnly) {}

  private static final long DONOR_TIMEOUT_MILLIS = 2000;
  private static final long HOLDER_TIMEOUT_MILLIS = 5000;
  private static final long LEDGER_LAG_MILLIS = 1000;
  private static final long MIN_WINDOW_ROWS = 1024;
  private static final int MAX_SOURCES = 256;

  private final ShardContext context;
  private final HashRange range;

  /** How many sequence numbers to read from raw rows at once. It follows what fits in a step. */
  private long windowRows = MIN_WINDOW_ROWS * 16;

  CatchUp(ShardContext context, HashRange range) {
    this.context = context;
    this.range = range;
  }

  /** A stretch that starts at {@code fromSeq}, ends after it, and is wholly covered. */
  CompletableFuture<Step> fetch(LedgerState state, long fromSeq) {
    KeyMap map = state.keyMap();
    List<Integer> donors = new ArrayList<>(List.of(context.self()));
    for (int node :
        context.byPromise(state, map.ranges().get(map.indexAt(range.from())).copies())) {
      if (node != context.self() && context.seemsUp(state, node)) {
        donors.add(node);
      }
    }
    return firstOf(donors, 0, donor -> fromDonor(donor, fromSeq, state.watermark()))
        .thenApply(winners -> new Step(winners, true))
        .exceptionallyComposeAsync(
            _ -> fromRawRows(state, fromSeq).thenApply(all -> new Step(all, false)),
            context.loop());
  }

  private CompletableFuture<Stretch> fromDonor(int donor, long fromSeq, long untilSeq) {
    ReadWinners request =
        new ReadWinners(range, fromSeq, untilSeq, context.tuning().stretchBytes());
    // This node must know of a drop before it lacks the table's keys, or it would call them absent.
    return context
        .network()
        .call(donor, request, DONOR_TIMEOUT_MILLIS)
        .thenCompose(
            donation ->
                context
                    .ledger()
                    .await(
                        s -> s.catalog().version() >= donation.catalogVersion(), LEDGER_LAG_MILLIS)
                    .thenApply(_ -> donation.stretch()));
  }

  private CompletableFuture<Stretch> fromRawRows(LedgerState state, long fromSeq) {
    List<Source> ahead = Source.between(state, fromSeq, state.watermark());
    long[] starts = ahead.stream().mapToLong(source -> source.span().firstSeq()).sorted().toArray();
    if (starts.length == 0) {
      return CompletableFuture.completedFuture(new Stretch(List.of(), state.watermark()));
    }
    long endSeq = Math.min(state.watermark(), starts[0] + windowRows);
    if (starts.length > MAX_SOURCES) {
      endSeq = Math.min(endSeq, Math.max(starts[0] + 1, starts[MAX_SOURCES]));
    }
    List<Source> sources = Source.between(state, fromSeq, endSeq);
    long bytesEach = Math.max(1, 2 * context.tuning().stretchBytes() / sources.size());
    List<CompletableFuture<Stretch>> reads = new ArrayList<>();
    for (Source source : sources) {
      ReadKeys request = new ReadKeys(state.index(), source.span(), range, bytesEach);
      reads.add(
          firstOf(
              context.byPromise(state, source.holders()),
              0,
              holder -> context.network().call(holder, request, HOLDER_TIMEOUT_MILLIS)));
    }
    long wantedEnd = endSeq;
    return CompletableFuture.allOf(reads.toArray(CompletableFuture[]::new))
        .thenApplyAsync(
            _ ->
                interleave(
                    reads.stream().map(CompletableFuture::resultNow).toList(),
                    starts[0],
                    wantedEnd),
            context.loop());
  }

  /**
   * Puts extents' keys in sequence order, as far as all are complete. That point lies in one
   * extent's slice, so it cuts no piece of another.
   */
  private Stretch interleave(List<Stretch> stretches, long firstSeq, long wantedEnd) {
    long endSeq = stretches.stream().mapToLong(Stretch::endSeq).min().orElse(wantedEnd);
    windowRows = Math.max(MIN_WINDOW_ROWS, (endSeq - firstSeq) * (endSeq < wantedEnd ? 7 : 10) / 8);
    List<KeyPiece> pieces =
        stretches.stream()
            .flatMap(stretch -> stretch.pieces().stream())
            .filter(piece -> piece.seq(0) < endSeq)
            .sorted(Comparator.comparingLong(piece -> piece.seq(0)))
            .toList();
    context
        .host()
        .meters()
        .counter("winnow.judge.rows.reread")
        .increment((double) (endSeq - firstSeq));
    return new Stretch(pieces, endSeq);
  }

  private <T> CompletableFuture<T> firstOf(
      List<Integer> nodes, int next, IntFunction<CompletableFuture<T>> ask) {
    CompletableFuture<T> answer = ask.apply(nodes.get(next));
    return next + 1 == nodes.size()
        ? answer
        : answer.exceptionallyComposeAsync(_ -> firstOf(nodes, next + 1, ask), context.loop());
  }
}
