package winnow.rows.ingest;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Callbacks;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.ExtentCommand;
import winnow.cluster.ledger.Frozen;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Volumes;
import winnow.rows.store.LogBlock;
import winnow.verdict.round.Report;

/** An extent that this node writes: its pieces from being sent until they are numbered. */
final class OpenExtent implements Replication.Listener {
  private static final long RETRY_MILLIS = 100;
  private static final long FAST_MILLIS = 60_000;

  /** In a large cluster, rows that have waited this long may make an extent twice as long. */
  private static final long BEHIND_MILLIS = 1_000;

  private static final class Placed {
    final StatementPiece piece;
    final int endRow;
    final long sentMillis;

    /** From being sent to being on all holders. */
    long durableMillis;

    Placed(StatementPiece piece, int endRow, long sentMillis) {
      this.piece = piece;
      this.endRow = endRow;
      this.sentMillis = sentMillis;
    }
  }

  private final WriterContext context;
  private final long table;
  private final long id;
  private final List<Integer> holders;
  private final long doubts;
  private final boolean marker;
  private final Runnable onChange;
  private final Replication replication;
  private final Deque<Placed> unnumbered = new ArrayDeque<>();
  private long firstRowMillis;
  private long lastWaitMillis;
  private long bytes;
  private int columns;
  private int rows;
  private int durableRows;
  private int reportedRows;
  private double roundsShare;
  private boolean closing;
  private boolean ended;
  private boolean abandoned;
  private @Nullable CompletableFuture<Map<Long, Frozen>> archived;

  /**
   * @param doubts {@link HolderChoice#doubts} when the holders were chosen
   */
  OpenExtent(
      WriterContext context,
      long table,
      long id,
      List<Integer> holders,
      long doubts,
      boolean marker,
      Runnable onChange) {
    this.context = context;
    this.table = table;
    this.id = id;
    this.holders = holders;
    this.doubts = doubts;
    this.marker = marker;
    this.onChange = onChange;
    this.replication = new Replication(context, table, id, holders, marker, this);
  }

  long id() {
    return id;
  }

  List<Integer> holders() {
    return holders;
  }

  /** Whether its holders are fit, and none has let the writer down since they were chosen. */
  boolean hasGoodHolders() {
    return context.holders().suffices(holders, marker)
        && context.holders().doubts(holders) <= doubts;
  }

  /** How many rows are on all its holders. */
  int durableRows() {
    return durableRows;
  }

  /** Whether its oldest rows lack only their numbers. */
  boolean awaitsNumbers() {
    return !closing && !isIdle() && unnumbered.getFirst().endRow <= durableRows;
  }

  /** Whether the rows of more than one write are not yet on all its holders. */
  boolean isAppendingSeveral() {
    if (durableRows == rows || isIdle()) {
      return false;
    }
    StatementPiece last = unnumbered.getLast().piece;
    return last.parts().size() > 1 || rows - last.rows() > durableRows;
  }

  /** Whether its oldest rows are durable, and queue with the whole writes of all tables. */
  boolean awaitsAtomicWrite() {
    return awaitsNumbers() && unnumbered.getFirst().piece.isAtomicWrite();
  }

  /**
   * How long its oldest unnumbered rows have been under way, or the last numbered ones were. Not
   * while idle.
   */
  long numberingMillis() {
    return Math.max(lastWaitMillis, context.host().nowMillis() - unnumbered.getFirst().sentMillis);
  }

  boolean hasRefused() {
    return unnumbered.stream().anyMatch(placed -> placed.piece.hasRefused());
  }

  boolean isIdle() {
    return unnumbered.isEmpty();
  }

  /** Whether it is closed or soon will be. */
  boolean isClosing() {
    return closing;
  }

  /** Whether its final length is known, so that what is still unnumbered never will be. */
  boolean hasEnded() {
    return ended;
  }

  /** How near it is to its nearest limit; 1 or more when it is full. */
  double fullness() {
    return fullness(context.limits().rows());
  }

  private double fullness(long mostRows) {
    Limits limits = context.limits();
    double age = rows == 0 ? 0 : context.host().nowMillis() - firstRowMillis;
    return Math.max(
        Math.max((double) rows / mostRows, (double) bytes / limits.bytes()),
        Math.max(roundsShare, age / limits.ageMillisAt(rows)));
  }

  /** Whether rows have filled half of it within a minute. */
  boolean fillsFast() {
    Limits limits = context.limits();
    return context.host().nowMillis() - firstRowMillis < FAST_MILLIS
        && (2L * rows >= limits.rows() || 2 * bytes >= limits.bytes());
  }

  boolean takes(StatementPiece piece) {
    return !closing && (rows == 0 || (piece.columns() == columns && fullness(mostRows(piece)) < 1));
  }

  /**
   * A feed's rows go to the next extent only once those in this one are numbered. So where rounds
   * are slow, a feed that is behind would get one extent through in each, and never catch up.
   */
  private long mostRows(StatementPiece next) {
    boolean behind =
        context.host().patience().isLargeCluster() && waitedMillis(next) >= BEHIND_MILLIS;
    return (long) context.limits().rows() * (behind ? 2 : 1);
  }

  private long waitedMillis(StatementPiece piece) {
    return context.host().nowMillis() - piece.parts().getFirst().write().arrivalMillis();
  }

  /** Sends pieces from the head of the queue until it is full, or one has rows of a barred feed. */
  void send(Deque<StatementPiece> queue, Set<Long> barred) {
    int from = rows;
    List<byte[]> blocks = new ArrayList<>();
    int eager = 0;
    boolean allSmall = true;
    while (!queue.isEmpty() && takes(queue.getFirst()) && !queue.getFirst().isFromAny(barred)) {
      StatementPiece piece = queue.removeFirst();
      context.waits().queued().record(waitedMillis(piece), MILLISECONDS);
      if (rows == 0) {
        firstRowMillis = context.host().nowMillis();
        columns = piece.columns();
      }
      for (byte[] encoded : piece.blocks()) {
        LogBlock block = new LogBlock(encoded, 0);
        replication.add(encoded);
        rows += block.rows();
        bytes += block.plainBytes();
      }
      blocks.addAll(piece.blocks());
      eager += piece.eagerWrites();
      allSmall &= piece.rows() <= LogBlock.MAX_ROWS && !piece.isAtomicWrite();
      piece.parts().forEach(part -> part.placeIn(this, rows));
      unnumbered.add(new Placed(piece, rows, context.host().nowMillis()));
    }
    replication.flush();
    if (rows > from && allSmall) {
      context.reports().appended(id, from, rows, blocks, eager);
    }
  }

  /** Notes what the ledger has numbered and whether it has closed it. True if it numbered any. */
  boolean follow(LedgerState state) {
    if (state.index() < id) {
      return false;
    }
    int waiting = unnumbered.size();
    Extent extent = state.extents().unfrozen().get(id);
    if (extent != null) {
      int mayHave = context.limits().roundsAmong(state.extents().unfrozen().size());
      roundsShare = (double) extent.seqs().runs() / mayHave;
      acknowledge(extent.rows(), end -> extent.seqs().seqAt(end - 1) + 1, true);
    } else {
      Map<Long, Frozen> segments = state.extents().frozenOf(table);
      if (!unnumbered.isEmpty() && state.extents().mayHaveArchived(table, id)) {
        // Only a volume can tell whether these rows were numbered. A later call finds its answer.
        if (archived == null || archived.isCompletedExceptionally()) {
          archived =
              new Volumes(context.host(), context.ledger()).segments(state, table, List.of(id));
        }
        if (archived.state() != Future.State.SUCCESS) {
          return false;
        }
        segments = archived.resultNow();
      }
      Frozen segment = segments.get(id);
      if (segment != null) {
        // The state that numbered these rows was skipped. The extent's end is a safe bound.
        acknowledge(segment.rows(), _ -> segment.endSeq(), false);
      }
    }
    if (extent == null || extent.closed()) {
      closing = true;
      ended = true;
      replication.stop();
    }
    return unnumbered.size() < waiting;
  }

  /** The feeds that have unnumbered rows here. */
  Set<Long> feeds() {
    Set<Long> feeds = new HashSet<>();
    unnumbered.forEach(placed -> placed.piece.addFeeds(feeds));
    return feeds;
  }

  /** Takes back the pieces that are not numbered, in order. */
  List<StatementPiece> withdraw() {
    List<StatementPiece> pieces = unnumbered.stream().map(placed -> placed.piece).toList();
    unnumbered.clear();
    return pieces;
  }

  /** Takes back its pieces and closes it, although a report of them may still number them. */
  List<StatementPiece> abandon() {
    abandoned = true;
    close();
    return withdraw();
  }

  void check() {
    if (!isIdle() && !context.holders().suffices(holders, marker)) {
      close();
    }
    replication.blameLaggards();
  }

  /** Has the ledger close the extent, and insists for as long as writes depend on the outcome. */
  void close() {
    if (!closing) {
      closing = true;
      replication.stop();
      proposeClose();
    }
  }

  @Override
  public void durable(int length) {
    for (Placed placed : unnumbered.reversed()) {
      if (placed.endRow <= durableRows) {
        break;
      }
      placed.durableMillis = context.host().nowMillis() - placed.sentMillis;
    }
    durableRows = length;
    report();
    context.atomicWrites().pump();
    if (!isAppendingSeveral()) {
      context.loop().execute(onChange);
    }
  }

  /**
   * Tells the ledger of durable pieces that it has not heard of, up to the first atomic write one.
   */
  void report() {
    if (closing || durableRows == reportedRows) {
      return;
    }
    int[] boundaries =
        unnumbered.stream()
            .takeWhile(placed -> placed.endRow <= durableRows && !placed.piece.isAtomicWrite())
            .mapToInt(placed -> placed.endRow)
            .toArray();
    if (boundaries.length > 0 && boundaries[boundaries.length - 1] > reportedRows) {
      reportedRows = boundaries[boundaries.length - 1];
      context
          .reports()
          .submit(new Report.Durable(id, boundaries, context.admitted().vettedAt(), false));
    }
  }

  /** Has the next {@link #report} repeat the last. */
  void forgetReport() {
    reportedRows = 0;
  }

  @Override
  public void failed(int holder, String reason) {
    close();
    context.loop().execute(onChange);
  }

  private void proposeClose() {
    Callbacks.on(
        context.loop(),
        context.ledger().propose(new ExtentCommand.Close(id)),
        _ -> {},
        _ -> {
          if (!ended && (abandoned || !isIdle())) {
            context.loop().after(RETRY_MILLIS, this::proposeClose);
          }
        });
  }

  private void acknowledge(int length, IntToLongFunction seqAfter, boolean exact) {
    if (length > durableRows) {
      throw new IllegalStateException(
          "extent " + id + " is numbered to " + length + " but durable to " + durableRows);
    }
    while (!unnumbered.isEmpty() && unnumbered.getFirst().endRow <= length) {
      Placed placed = unnumbered.removeFirst();
      lastWaitMillis = context.host().nowMillis() - placed.sentMillis;
      context.waits().numbered().record(lastWaitMillis, MILLISECONDS);
      int end = placed.endRow - placed.piece.rows();
      for (WritePart part : placed.piece.parts()) {
        end += part.rows();
        long endSeq = seqAfter.applyAsLong(end);
        if (exact) {
          part.write().listener().numbered(part.table(), endSeq);
        }
        context.feeds().numbered(part.source(), id, end - part.rows(), end, endSeq);
        context.admitted().numbered(part, endSeq, placed.durableMillis, context.host().nowMillis());
      }
    }
    if (!unnumbered.isEmpty()
        && unnumbered.getFirst().endRow - unnumbered.getFirst().piece.rows() < length) {
      throw new IllegalStateException("a round cut a statement of extent " + id);
    }
  }
}
