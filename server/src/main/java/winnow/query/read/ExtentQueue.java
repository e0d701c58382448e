package winnow.query.read;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.cluster.ledger.LedgerState;

/**
 * Shares the pieces of a request among workers. A worker keeps to one extent while others are left,
 * since each dictionary costs it some work. At the end all help with whichever has the most to do.
 * For one thread at a time.
 */
final class ExtentQueue implements AutoCloseable {
  /** The extents that were begun stand for at most this many times their rows. */
  private static final int MAX_FORECAST = 4;

  private final Holder.Shared shared;
  private final LedgerState state;
  private final ScanRequest request;
  private final Pipeline pipeline;
  private final List<ReadPiece> pieces;
  private final List<ExtentScan> started = new ArrayList<>();
  private final long requestedRows;
  private long startedRows;

  ExtentQueue(
      Holder.Shared shared,
      LedgerState state,
      ScanRequest request,
      Pipeline pipeline,
      List<ReadPiece> pieces) {
    this.shared = shared;
    this.state = state;
    this.request = request;
    this.pipeline = pipeline;
    this.pieces = pieces;
    requestedRows = request.rows();
  }

  /** The extent that a worker goes on with, which may be its current one; null if none is left. */
  @Nullable ExtentScan after(@Nullable ExtentScan current) {
    if (current != null && current.rowsLeft() > 0) {
      return current;
    }
    if (current != null) {
      current.leave();
    }
    ExtentScan next = started.size() < pieces.size() ? startNext() : longest();
    if (next != null) {
      next.enter();
    }
    return next;
  }

  private ExtentScan startNext() {
    ReadPiece piece = pieces.get(started.size());
    boolean first = started.isEmpty() || started.getLast().piece().extent() != piece.extent();
    started.add(new ExtentScan(shared, state, request, pipeline, piece, first));
    startedRows += piece.rows();
    return started.getLast();
  }

  private @Nullable ExtentScan longest() {
    ExtentScan longest = null;
    for (ExtentScan extent : started) {
      if (extent.rowsLeft() > (longest == null ? 0 : longest.rowsLeft())) {
        longest = extent;
      }
    }
    return longest;
  }

  boolean hasWork() {
    return started.size() < pieces.size() || longest() != null;
  }

  /**
   * How many rows may be wanted. Where it can, this takes the next extents to be like those begun,
   * or a scan of small segments would be half over before all its workers had joined.
   */
  long likelyRows() {
    long rows = 0;
    for (ExtentScan extent : started) {
      rows += extent.likelyRows();
    }
    return pipeline.startsWorkersEarly() && startedRows > 0
        ? (long)
            ((double) rows * Math.min(MAX_FORECAST, (double) requestedRows / (double) startedRows))
        : rows;
  }

  @Override
  public void close() {
    started.forEach(ExtentScan::close);
  }
}
