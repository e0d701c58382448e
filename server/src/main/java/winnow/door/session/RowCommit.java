package winnow.door.session;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import winnow.base.host.MemoryPool;
import winnow.base.row.Batch;
import winnow.base.row.Joining;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.CatalogCommit;
import winnow.door.session.PendingRows.Chunk;
import winnow.query.exec.memory.Reservation;
import winnow.rows.ingest.Ingest;
import winnow.rows.ingest.RowWrite;
import winnow.rows.ingest.Series;
import winnow.rows.store.LogBlock;

/** Hands a transaction's rows to the cluster: all as one write, or as pipelined pieces. */
final class RowCommit {
  /** Rows up to this size become readable all at once. */
  static final long ATOMIC_BYTES = 16 << 20;

  private static final int TINY_BLOCK_BYTES = 16 << 10;
  private static final int PIECES_IN_FLIGHT = 32;

  private final Sessions node;
  private final long feed;
  private final @Nullable PendingRows pending;
  private final RowWrite.Permit permit;
  private final ArrayDeque<CompletableFuture<Long>> inFlight = new ArrayDeque<>();
  private final Series series = new Series();
  private final Set<Long> sentInPieces = new HashSet<>();
  private CompletableFuture<Long> awaited = CompletableFuture.completedFuture(0L);
  private long acknowledged;

  /** How much the write that is being made has grown by the NULLs of new columns. */
  private long grownBytes;

  /** What the queries' memory holds of that, once it is more than the writes' pool. */
  private @Nullable Reservation borrowed;

  RowCommit(Sessions node, long feed, @Nullable PendingRows pending, RowWrite.Permit permit) {
    this.node = node;
    this.feed = feed;
    this.pending = pending;
    this.permit = permit;
  }

  /**
   * Stores these chunks and parts as one {@link RowWrite}, and returns what {@link #finish} does.
   */
  long writeAtOnce(
      Map<Table, List<Chunk>> tables,
      List<RowWrite.Part> more,
      boolean whole,
      @Nullable CatalogCommit changes) {
    send(tables, more, whole, changes, null, 0);
    try {
      return finish();
    } catch (WinnowException failure) {
      throw failure.state().equals(SqlState.CANCELED) ? unknown(failure) : failure;
    }
  }

  /** Starts one write of a table's chunks, which the caller waits for. */
  CompletableFuture<Long> start(Table table, List<Chunk> chunks) {
    send(Map.of(table, chunks), List.of(), false, null, null, 0);
    return inFlight.removeLast();
  }

  /**
   * Stores the pieces in their order, and returns what {@link #finish} does. The writer keeps a
   * feed's order only within one table, so any other piece waits for those before it.
   */
  long writeInPieces(Pieces pieces) {
    Set<Table> underWay = Set.of();
    while (pieces.hasNext()) {
      awaitAllBut(PIECES_IN_FLIGHT - 1);
      while (!inFlight.isEmpty() && inFlight.getFirst().isDone()) {
        awaitAllBut(inFlight.size() - 1);
      }
      Map<Table, List<Chunk>> piece = pieces.next(node.ingest().pieceRows(feed));
      boolean whole = piece.size() > 1;
      if (whole || !piece.keySet().equals(underWay)) {
        awaitAllBut(0);
      }
      double share = share(piece);
      awaitAllBut(Math.clamp((long) (1 / share), 1, PIECES_IN_FLIGHT) - 1);
      long leastBytes = (long) (share * node.memory().writing().capacityBytes());
      send(piece, List.of(), whole, null, whole ? null : series, leastBytes);
      underWay = piece.keySet();
      underWay.forEach(table -> sentInPieces.add(table.id()));
    }
    return finish();
  }

  /**
   * The part of the writes' pool that a piece takes at least. The writer refuses rows that count
   * for half the memory, so the pieces of all commits together count for a quarter at most.
   */
  private double share(Map<Table, List<Chunk>> piece) {
    long cost = 1;
    for (List<Chunk> chunks : piece.values()) {
      long rows = chunks.stream().mapToLong(Chunk::rows).sum();
      cost += Math.max(bytes(chunks), rows * Ingest.LEAST_ROW_COST);
    }
    return 4.0 * cost / node.host().memoryBytes();
  }

  /** Waits for every write, and returns one more than the highest sequence number given. */
  private long finish() {
    awaitAllBut(0);
    return acknowledged;
  }

  /** Calls back the pieces that still wait for their turn. */
  void abandon(WinnowException cause) {
    series.end(cause);
  }

  /** Ends when all writes that nobody waits for any more have, and fails if any of them does. */
  CompletableFuture<Void> unanswered() {
    return CompletableFuture.allOf(
        awaited, CompletableFuture.allOf(inFlight.toArray(CompletableFuture<?>[]::new)));
  }

  boolean hasSentPieceTo(Table table) {
    return sentInPieces.contains(table.id());
  }

  static WinnowException unknown(WinnowException cause) {
    return new WinnowException(
        SqlState.OUTCOME_UNKNOWN,
        "the transaction may or may not have been stored: " + cause.getMessage(),
        "It is safe to send its rows again.");
  }

  static long bytes(List<Chunk> chunks) {
    long bytes = 0;
    for (Chunk chunk : chunks) {
      bytes += chunk.bytes();
    }
    return bytes;
  }

  private void send(
      Map<Table, List<Chunk>> tables,
      List<RowWrite.Part> more,
      boolean whole,
      @Nullable CatalogCommit changes,
      @Nullable Series after,
      long leastBytes) {
    Cancellation.check();
    Map<Table, List<Chunk>> narrow = new LinkedHashMap<>();
    tables.forEach((table, chunks) -> narrow.put(narrowed(table, chunks), chunks));
    MemoryPool.Claim memory = node.memory().writing().claim(0);
    try {
      memory.resize(Math.max(leastBytes, unheldBytes(narrow)));
      grownBytes = 0;
      List<RowWrite.Part> parts = new ArrayList<>(more);
      // Only a write with changes is ever tried again, and needs its blocks back.
      narrow.forEach((table, chunks) -> parts.add(part(table, chunks, changes != null)));
      CompletableFuture<Long> write =
          node.ingest().write(new RowWrite(feed, parts, whole, changes, permit, after));
      Reservation lent = borrowed;
      write.whenComplete((seq, failure) -> release(memory, lent));
      inFlight.add(write);
    } catch (RuntimeException failure) {
      release(memory, borrowed);
      throw failure;
    } finally {
      borrowed = null;
    }
  }

  private static void release(MemoryPool.Claim memory, @Nullable Reservation lent) {
    if (lent != null) {
      lent.close();
    }
    memory.close();
  }

  /**
   * The table without the columns that it gained after all these rows, if their NULLs would be
   * many. They read as NULL anyway, but rows of another width need an extent of their own.
   */
  private static Table narrowed(Table table, List<Chunk> chunks) {
    int columns = 0;
    long addedBytes = 0;
    for (Chunk chunk : chunks) {
      addedBytes += chunk.addedBytes(table);
      columns = Math.max(columns, chunk.columns());
    }
    return addedBytes <= ATOMIC_BYTES || columns == table.fields().size()
        ? table
        : new Table(table.id(), table.name(), table.fields().subList(0, columns), table.key());
  }

  /** What sending these chunks brings into the heap. */
  private static long unheldBytes(Map<Table, List<Chunk>> tables) {
    long bytes = 0;
    for (Map.Entry<Table, List<Chunk>> table : tables.entrySet()) {
      for (Chunk chunk : table.getValue()) {
        bytes += chunk.addedBytes(table.getKey());
        for (Spool.Piece piece : chunk.spooled()) {
          bytes += piece.length();
        }
      }
    }
    return bytes;
  }

  /**
   * Keeps the chunks' blocks as they are, except those that are tiny or lack a new column. New
   * columns are filled in a block's worth at a time, since their NULLs are small only once packed.
   */
  private RowWrite.Part part(Table table, List<Chunk> piece, boolean copy) {
    List<byte[]> blocks = new ArrayList<>();
    List<Batch> loose = new ArrayList<>();
    long addedBytes = 0;
    for (Chunk chunk : piece) {
      addedBytes += chunk.addedBytes(table);
      if (addedBytes > LogBlock.TARGET_BYTES) {
        encode(table, loose, blocks);
        addedBytes = chunk.addedBytes(table);
      }
      if (chunk.loose() != null) {
        loose.add(chunk.loose());
      }
      for (byte[] bytes : Objects.requireNonNull(pending).blocks(chunk)) {
        LogBlock block = new LogBlock(bytes, 0);
        if (block.columns() == table.fields().size() && block.plainBytes() >= TINY_BLOCK_BYTES) {
          encode(table, loose, blocks);
          blocks.add(copy && chunk.spooled().isEmpty() ? bytes.clone() : bytes);
        } else {
          loose.add(block.decode());
          if (chunk.addedBytes(table) > LogBlock.TARGET_BYTES) {
            encode(table, loose, blocks);
          }
        }
      }
    }
    if (blocks.isEmpty()) {
      return RowWrite.Part.of(table, Joining.join(table, loose));
    }
    encode(table, loose, blocks);
    return new RowWrite.Part(table, null, blocks);
  }

  private void encode(Table table, List<Batch> loose, List<byte[]> blocks) {
    if (loose.isEmpty()) {
      return;
    }
    List<byte[]> made = PendingRows.encode(table, Joining.join(table, loose));
    if (loose.stream().anyMatch(rows -> rows.columns().size() < table.fields().size())) {
      grownBytes += made.stream().mapToLong(block -> block.length).sum();
      grownBytes -= loose.stream().mapToLong(Batch::sizeBytes).sum();
    }
    if (!hasRoom()) {
      throw new WinnowException(
          SqlState.OUT_OF_MEMORY,
          "out of memory: table %s gained too many columns between this transaction's rows"
              .formatted(table.name()),
          "Add the columns first, and send the rows again.");
    }
    blocks.addAll(made);
    loose.clear();
  }

  /**
   * A write that outgrows the writes' pool has claimed all of it, so only one borrows at a time. It
   * counts twice: if a holder fails, the writer copies it while messages still hold its bytes.
   */
  private boolean hasRoom() {
    long beyond = 2 * grownBytes - node.memory().writing().capacityBytes();
    if (beyond <= 0) {
      return true;
    }
    if (borrowed == null) {
      borrowed = node.engine().reserve();
    }
    return borrowed.tryRequire(beyond);
  }

  private void awaitAllBut(int count) {
    while (inFlight.size() > count) {
      awaited = inFlight.remove();
      acknowledged = Math.max(acknowledged, WinnowException.await(awaited));
    }
  }
}
