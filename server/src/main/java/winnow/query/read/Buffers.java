package winnow.query.read;

import java.util.List;
import java.util.Objects;
import winnow.query.schedule.FairQueue;
import winnow.query.schedule.Priority;
import winnow.query.schedule.WorkKind;

/**
 * The memory of a coordinator's pages, for the reads' loop. When those that have arrived use it up,
 * reads stop fetching ahead and take small pages. When too many are on their way, reads queue. The
 * two are counted apart, so that a stalled reader makes nobody wait.
 */
final class Buffers {
  private static final int FIRST_PAGE_BYTES = 128 << 10;
  private static final int MAX_ROW_PAGE_BYTES = 2 << 20;
  private static final int MAX_GROUP_PAGE_BYTES = 16 << 20;
  private static final int USUAL_GROUP_PAGE_BYTES = 2 << 20;
  private static final int USUAL_GROUP_BYTES = 32;
  private static final int USUAL_VALUE_BYTES = 16;
  private static final int PAGES_IN_BUDGET = 8;

  private final long budgetBytes;
  private final int rowPageBytes;
  private final FairQueue<Runnable> queued = new FairQueue<>();
  private long heldBytes;
  private long expectedBytes;

  Buffers(long budgetBytes, long rowPageBytes) {
    this.rowPageBytes = Math.clamp(rowPageBytes, FIRST_PAGE_BYTES, MAX_ROW_PAGE_BYTES);
    this.budgetBytes = budgetBytes;
  }

  /** Counts pages that arrive, or with a negative size, that are handed on. */
  void hold(long bytes) {
    heldBytes += bytes;
  }

  boolean hasRoom() {
    return heldBytes < budgetBytes;
  }

  /** About how large the answer will be, at worst; 0 if it is sure to be small. */
  static int expectedBytes(ScanRequest request) {
    if (request.isLookup() || request.fragment().isOneGroup()) {
      return 0;
    }
    boolean groups = request.fragment().aggregates();
    if (!groups || request.turn() > 0) {
      return request.pageBytes();
    }
    long rows = request.pieces().stream().mapToLong(ReadPiece::rows).sum();
    return (int) Math.min(USUAL_GROUP_PAGE_BYTES, rows * USUAL_GROUP_BYTES);
  }

  /**
   * Runs the task, which sends a request, as soon as its answer has room. An aggregate of few rows
   * may pass the queue, into a reserve. In the queue, priorities share the room by their weights.
   */
  void expect(int bytes, boolean aggregates, Priority priority, Runnable send) {
    WorkKind kind = new WorkKind(priority, 0);
    Runnable admitted =
        () -> {
          queued.charge(kind, bytes);
          expectedBytes += bytes;
          send.run();
        };
    boolean overtakes =
        bytes < USUAL_GROUP_PAGE_BYTES / 2 && aggregates && expectedBytes < budgetBytes * 5 / 4;
    if (bytes == 0 || overtakes || (queued.isEmpty() && expectedBytes < budgetBytes)) {
      admitted.run();
    } else {
      queued.add(kind, 0, admitted);
    }
  }

  /** Ends an expectation. The caller then lets {@link #admitQueued} run. */
  void forget(int bytes) {
    expectedBytes -= bytes;
  }

  boolean hasQueue() {
    return !queued.isEmpty();
  }

  void admitQueued() {
    while (!queued.isEmpty() && expectedBytes < budgetBytes) {
      Objects.requireNonNull(queued.poll()).run();
    }
  }

  /**
   * Pages of rows start small, since many readers want only the first few. Pages of groups start
   * large, since each one repeats the common groups. So do those for which a join's table is built
   * anew. A read that is taken whole starts with what its rows are likely to need.
   */
  int pageBytes(int turn, Fragment fragment, List<ReadPiece> pieces) {
    int steps = fragment.inputs().isEmpty() ? Math.min(turn, 3) : 3;
    long likelyBytes =
        fragment.isTakenWhole()
            ? pieces.stream().mapToLong(ReadPiece::rows).sum()
                * fragment.scan().columns().size()
                * USUAL_VALUE_BYTES
            : 0;
    int wanted =
        fragment.aggregates()
            ? MAX_GROUP_PAGE_BYTES
            : (int) Math.min(rowPageBytes, Math.max(likelyBytes, FIRST_PAGE_BYTES << (2 * steps)));
    long free = budgetBytes - heldBytes - expectedBytes / 2;
    return Math.clamp(free / PAGES_IN_BUDGET, FIRST_PAGE_BYTES, wanted);
  }
}
