package winnow.verdict.shard;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Volumes;
import winnow.verdict.index.HashRange;
import winnow.verdict.index.KeyPiece;
import winnow.verdict.index.Stretch;
import winnow.verdict.shard.Messages.ReadKeys;
import winnow.verdict.shard.Messages.Span;

/**
 * The keys of one hash range in a stretch of the sequence, read from raw rows and merged into their
 * order. Each extent is read ahead a little, and is asked again only when the merge comes near the
 * end of what it gave. So the cost follows the rows, however many extents overlap. It lives on the
 * context's loop.
 */
final class RawKeys {
  private static final long HOLDER_TIMEOUT_MILLIS = 5000;
  private static final long MIN_WINDOW_ROWS = 1024;
  private static final long MIN_READ_BYTES = 1024;
  private static final int MAX_READS_AT_ONCE = 64;

  private static final int ENOUGH_EXTENTS = 256;

  private static final class Cursor {
    final Source source;

    /** The extent's keys below this number have been read. */
    long readUntil;

    long readBytes;

    Cursor(Source source) {
      this.source = source;
      this.readUntil = source.span().firstSeq();
    }
  }

  private final ShardContext context;
  private final HashRange range;
  private final LedgerState state;
  private final long endSeq;
  private final PriorityQueue<Cursor> cursors =
      new PriorityQueue<>(Comparator.comparingLong(cursor -> cursor.readUntil));
  private final PriorityQueue<KeyPiece> pieces =
      new PriorityQueue<>(Comparator.comparingLong(piece -> piece.seq(0)));
  private long position;

  /** How many of the cursors have been read from. */
  private int begun;

  /** How many sequence numbers are likely to fill a step. */
  private long windowRows = MIN_WINDOW_ROWS * 16;

  private RawKeys(
      ShardContext context,
      HashRange range,
      LedgerState state,
      long fromSeq,
      long endSeq,
      List<Source> ahead) {
    this.context = context;
    this.range = range;
    this.state = state;
    this.position = fromSeq;
    this.endSeq = endSeq;
    ahead.forEach(source -> cursors.add(new Cursor(source)));
  }

  static CompletableFuture<RawKeys> open(
      ShardContext context, HashRange range, LedgerState state, long fromSeq) {
    return open(context, range, state, fromSeq, MIN_WINDOW_ROWS);
  }

  private static CompletableFuture<RawKeys> open(
      ShardContext context, HashRange range, LedgerState state, long fromSeq, long width) {
    long until = fromSeq + Math.clamp(state.watermark() - fromSeq, 0, width);
    return Source.between(new Volumes(context.host(), context.ledger()), state, fromSeq, until)
        .thenCompose(
            ahead ->
                until >= state.watermark() || hasEnough(state, ahead, fromSeq)
                    ? CompletableFuture.completedFuture(
                        new RawKeys(context, range, state, fromSeq, until, ahead))
                    : open(
                        context, range, state, fromSeq, 2 * Math.min(width, Long.MAX_VALUE / 2)));
  }

  /** Extents that reach across stretches are asked in each, so as many must begin in it. */
  private static boolean hasEnough(LedgerState state, List<Source> sources, long fromSeq) {
    long begin =
        sources.stream()
            .map(Source::span)
            .filter(
                span ->
                    span.firstSeq() > fromSeq
                        && !state.extents().unfrozen().containsKey(span.extent()))
            .count();
    return begin >= Math.max(ENOUGH_EXTENTS, sources.size() - begin);
  }

  boolean continuesAt(long seq) {
    return position == seq && position < endSeq;
  }

  /** The next keys, of at least one sequence number. After a failure there are no more. */
  CompletableFuture<Stretch> next() {
    if (cursors.isEmpty() || frontier() > position) {
      return CompletableFuture.completedFuture(take());
    }
    List<Cursor> due = new ArrayList<>();
    long horizon = Math.min(endSeq, position + windowRows);
    while (due.size() < MAX_READS_AT_ONCE && frontier() < horizon) {
      due.add(cursors.remove());
      begun += due.getLast().readBytes == 0 ? 1 : 0;
    }
    List<CompletableFuture<Stretch>> reads = due.stream().map(this::read).toList();
    return CompletableFuture.allOf(reads.toArray(CompletableFuture[]::new))
        .thenComposeAsync(
            _ -> {
              for (int i = 0; i < due.size(); i++) {
                accept(due.get(i), reads.get(i).resultNow(), horizon);
              }
              return next();
            },
            context.loop());
  }

  /** Every key below this number has been read. It never lies inside a piece. */
  private long frontier() {
    Cursor last = cursors.peek();
    return last == null ? endSeq : last.readUntil;
  }

  private CompletableFuture<Stretch> read(Cursor cursor) {
    long stepBytes = context.tuning().stretchBytes();
    long share = Math.max(MIN_READ_BYTES, stepBytes / begun);
    cursor.readBytes = Math.clamp(cursor.readBytes, share, stepBytes);
    Span all = cursor.source.span();
    Span rest =
        new Span(all.table(), all.extent(), all.key(), all.versioned(), cursor.readUntil, endSeq);
    ReadKeys request = new ReadKeys(state.index(), rest, range, cursor.readBytes, 0);
    // Every range asks the same holder, which then reads the keys once for all of them.
    List<Integer> holders = cursor.source.holders();
    int usual = holders.get(new SplittableRandom(all.extent()).nextInt(holders.size()));
    return LostKeys.fromAnyHolder(
        context,
        all.table(),
        state.cluster(),
        context.byPromise(context.ledger().state(), holders, usual),
        holder ->
            context
                .network()
                .call(holder, request, context.host().patience().millis(HOLDER_TIMEOUT_MILLIS)));
  }

  /** An extent that holds the merge back is asked for more next time, and any other for less. */
  private void accept(Cursor cursor, Stretch keys, long horizon) {
    pieces.addAll(keys.pieces());
    cursor.readUntil = keys.endSeq();
    cursor.readBytes = keys.endSeq() < horizon ? 2 * cursor.readBytes : cursor.readBytes * 3 / 4;
    if (cursor.readUntil < endSeq) {
      cursors.add(cursor);
    } else {
      begun--;
    }
  }

  private Stretch take() {
    long stepBytes = context.tuning().stretchBytes();
    List<KeyPiece> taken = new ArrayList<>();
    long bytes = 0;
    long end = frontier();
    while (!pieces.isEmpty() && pieces.element().seq(0) < end) {
      if (bytes >= 2 * stepBytes) {
        end = pieces.element().seq(0);
        break;
      }
      taken.add(pieces.remove());
      bytes += taken.getLast().sizeBytes();
    }
    double filling = (double) (end - position) * (double) stepBytes / (double) Math.max(1, bytes);
    windowRows = Math.clamp((long) filling, MIN_WINDOW_ROWS, Math.min(1L << 32, 2 * windowRows));
    context
        .host()
        .meters()
        .counter("winnow.judge.rows.reread")
        .increment(taken.stream().mapToInt(KeyPiece::rows).sum());
    position = end;
    return new Stretch(taken, end);
  }
}
