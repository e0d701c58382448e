package winnow.door.session.transaction;

import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import winnow.base.host.MemoryPool;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.door.session.transaction.PendingRows.Chunk;
import winnow.rows.ingest.RowWrite;

/**
 * A session's commits that have not been answered, while it goes on with its next statements. The
 * writer keeps a feed's order across tables only among whole writes, which cost more. So writes are
 * sent as whole ones for a while after each change of table, and the two kinds are never under way
 * together.
 */
final class PipelinedWrites {
  /** Enough for 500,000 rows of 100 bytes a second, at 300 ms for each acknowledgement. */
  private static final long MAX_BYTES = 16 << 20;

  /** A large cluster's acknowledgements take about four times as long. */
  private static final long LARGE_CLUSTER_MAX_BYTES = 4 * MAX_BYTES;

  /** A still larger one judges about this much for each node in 5 s, even if all keys are old. */
  private static final long BYTES_PER_NODE = 1 << 20;

  private static final long BYTES_PER_WRITE = 1024;
  private static final long NO_TABLE = -1;

  /** After this much for one table, the pipeline counts as having settled on it. */
  private static final long SETTLED_BYTES = 256 * BYTES_PER_WRITE;

  /** Hands a write to the writer. */
  interface Write {
    CompletableFuture<Long> start(boolean whole, RowWrite.Listener listener);
  }

  /** Completes with the write's acknowledgement, or with 0 if it failed. */
  private record Sent(CompletableFuture<Long> ended, long bytes) {}

  private final WriteServices node;
  private final KnownOutage outage;
  private final ArrayDeque<Sent> sent = new ArrayDeque<>();
  private CompletableFuture<?> givenUp = CompletableFuture.completedFuture(0L);
  private long table = NO_TABLE;
  private long bytesSinceChange = SETTLED_BYTES;
  private boolean sentWhole;
  private long bytes;
  private long acknowledged;

  PipelinedWrites(WriteServices node, KnownOutage outage) {
    this.node = node;
    this.outage = outage;
  }

  boolean isEmpty() {
    while (!sent.isEmpty() && sent.getFirst().ended.isDone()) {
      awaitOldest();
    }
    return sent.isEmpty();
  }

  /**
   * Starts a write once there is room for it. Its rows count against the node's memory at their
   * packed size, until they are numbered and the writer lets go of them.
   *
   * @param timeoutMillis 0 for none
   */
  CompletableFuture<Long> start(long tableId, List<Chunk> rows, long timeoutMillis, Write write) {
    WinnowException.await(givenUp);
    long cost = BYTES_PER_WRITE + RowCommit.bytes(rows);
    long heapBytes = BYTES_PER_WRITE;
    for (Chunk chunk : rows) {
      heapBytes += chunk.heapBytes();
    }
    boolean changesTable = table != NO_TABLE && tableId != table;
    boolean whole = changesTable || bytesSinceChange < SETTLED_BYTES;
    MemoryPool pool = node.memory().waiting();
    MemoryPool.Claim memory = pool.claim(0);
    try {
      // A lone write needs no room, since it holds no more than one that is waited for.
      while (!isEmpty()
          && (whole != sentWhole
              || (changesTable && !node.ingest().hasRoomForChangeOfTable())
              || bytes + cost > mostBytes()
              || !memory.tryResize(heapBytes, pool.capacityBytes() / 2))) {
        awaitOldest();
      }
      outage.refuseWhileItLasts();
      long startMillis = node.host().nowMillis();
      RowWrite.Listener onNumbered =
          (_, _) -> memory.tryResize(Math.min(memory.heldBytes(), BYTES_PER_WRITE));
      CompletableFuture<Long> answer =
          write.start(whole, onNumbered).whenComplete((_, _) -> outage.noteWriteSince(startMillis));
      CompletableFuture<Long> ended = answer.exceptionally(_ -> 0L);
      var _ = ended.thenRun(memory::close);
      sent.add(new Sent(ended, cost));
      table = tableId;
      sentWhole = whole;
      bytesSinceChange = (changesTable ? 0 : bytesSinceChange) + cost;
      bytes += cost;
      return (timeoutMillis == 0
              ? answer
              : answer.copy().orTimeout(timeoutMillis, TimeUnit.MILLISECONDS))
          .exceptionally(this::refuse);
    } catch (RuntimeException failure) {
      memory.close();
      throw failure;
    }
  }

  private long mostBytes() {
    int nodes = node.ledger().state().cluster().active().size();
    return node.host().patience().isLargeCluster()
        ? Math.max(LARGE_CLUSTER_MAX_BYTES, nodes * BYTES_PER_NODE)
        : MAX_BYTES;
  }

  /** Notes a write that was cancelled too late to stop it. No later one may pass it. */
  void noteGivenUp(CompletableFuture<?> write) {
    givenUp = write.handle((_, _) -> 0L);
  }

  /** Waits until a write that is not pipelined can pass no earlier one. */
  void awaitTurn() {
    settle();
    outage.refuseWhileItLasts();
    WinnowException.await(givenUp);
  }

  /** Waits for them all, and returns one more than the highest number that any has had. */
  long settle() {
    while (!sent.isEmpty()) {
      awaitOldest();
    }
    return acknowledged;
  }

  private void awaitOldest() {
    acknowledged = Math.max(acknowledged, WinnowException.await(sent.getFirst().ended));
    bytes -= sent.removeFirst().bytes;
  }

  private Long refuse(Throwable failure) {
    WinnowException error =
        failure instanceof TimeoutException
            ? RowCommit.unknown(new WinnowException(SqlState.CANCELED, "statement timeout"))
            : WinnowException.of(failure);
    node.countError(error.state());
    throw error;
  }
}
