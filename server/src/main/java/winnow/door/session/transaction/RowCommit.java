package winnow.door.session.transaction;

import com.google.common.base.Stopwatch;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import winnow.base.host.MemoryPool;
import winnow.base.host.Network;
import winnow.base.row.Batch;
import winnow.base.row.Joining;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.CatalogCommit;
import winnow.door.copy.ReaderMemory;
import winnow.door.session.backend.Cancellation;
import winnow.door.session.spool.Spool;
import winnow.door.session.transaction.PendingRows.Chunk;
import winnow.query.exec.memory.Reservation;
import winnow.rows.ingest.KeyMinima;
import winnow.rows.ingest.LargeWrite;
import winnow.rows.ingest.RowWrite;
import winnow.rows.store.LogBlock;

/** Hands a transaction's rows to the cluster, as one small or large write. */
final class RowCommit {
  /** Rows up to this size stay in the heap until they are numbered, and share their extents. */
  static final long SMALL_BYTES = 16 << 20;

  private static final long LONG_WAIT_MILLIS = 4_000;
  private static final int TINY_BLOCK_BYTES = 16 << 10;
  private static final int PORTION_BYTES = 512 << 10;

  private final WriteServices node;
  private final long feed;
  private final @Nullable PendingRows pending;
  private final RowWrite.Permit permit;
  private final RowWrite.Listener listener;
  private CompletableFuture<Long> last = CompletableFuture.completedFuture(0L);

  /** How much the write that is being made has grown by the NULLs of new columns. */
  private long grownBytes;

  /** What the queries' memory holds of that, once it is more than the writes' pool. */
  private @Nullable Reservation borrowed;

  RowCommit(
      WriteServices node,
      long feed,
      @Nullable PendingRows pending,
      RowWrite.Permit permit,
      RowWrite.Listener listener) {
    this.listener = listener;
    this.node = node;
    this.feed = feed;
    this.pending = pending;
    this.permit = permit;
  }

  /**
   * Stores these chunks and parts as one {@link RowWrite}, and returns one more than the highest
   * sequence number given.
   */
  long writeSmall(
      Map<Table, List<Chunk>> tables,
      List<RowWrite.Part> more,
      boolean whole,
      @Nullable CatalogCommit changes) {
    send(tables, more, whole, changes);
    try {
      return WinnowException.await(last);
    } catch (WinnowException failure) {
      throw failure.state().equals(SqlState.CANCELED) ? unknown(failure) : failure;
    }
  }

  /** Starts one write of a table's chunks, which the caller waits for. */
  CompletableFuture<Long> start(Table table, List<Chunk> chunks, boolean whole) {
    send(Map.of(table, chunks), List.of(), whole, null);
    return last;
  }

  /**
   * The same for a {@link LargeWrite}. A cancellation calls it back. If that comes too late, it
   * goes on to its end, so that the client learns that its rows are stored.
   */
  long writeLarge(List<Pieces.Piece> pieces, @Nullable CatalogCommit changes) {
    LargeWrite write = send(pieces, changes);
    try {
      return WinnowException.await(last);
    } catch (WinnowException failure) {
      write.recall().complete(failure);
      try {
        return last.join();
      } catch (CompletionException recalled) {
        throw WinnowException.of(recalled);
      }
    }
  }

  /** Stores rows of staged tables. If that fails, they go with their tables. */
  void writeOutOfSight(List<Pieces.Piece> pieces) {
    LargeWrite write = send(pieces, null);
    try {
      WinnowException.await(last);
    } catch (WinnowException failure) {
      write.recall().complete(failure);
      throw failure.state().equals(SqlState.OUTCOME_UNKNOWN)
          ? new WinnowException(
              SqlState.UNAVAILABLE,
              "the cluster cannot take the new tables' rows",
              "Try again.",
              failure)
          : failure;
    }
  }

  /** Its last write, which nobody may be waiting for any more. */
  CompletableFuture<?> unanswered() {
    return last;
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

  private LargeWrite send(List<Pieces.Piece> pieces, @Nullable CatalogCommit changes) {
    Cancellation.check();
    List<LargeWrite.Piece> all = new ArrayList<>();
    for (Pieces.Piece piece : pieces) {
      List<LargeWrite.Portion> portions = new ArrayList<>();
      piece.tables().forEach((table, chunks) -> addPortions(table, chunks, portions));
      all.add(new LargeWrite.Piece(portions, piece.divisible()));
    }
    List<String> locks = node.backends().locks().keys(feed);
    LargeWrite write = new LargeWrite(feed, all, changes, permit, locks, new CompletableFuture<>());
    last = node.ingest().write(write);
    return write;
  }

  /** Each has the width that its rows were written with, so no NULLs are added. */
  private void addPortions(Table table, List<Chunk> chunks, List<LargeWrite.Portion> portions) {
    for (int from = 0, to = 0; from < chunks.size(); from = to) {
      int columns = chunks.get(from).columns();
      long bytes = 0;
      int rows = 0;
      while (to < chunks.size() && bytes < PORTION_BYTES && chunks.get(to).columns() == columns) {
        bytes += chunks.get(to).bytes();
        rows += chunks.get(to++).rows();
      }
      List<Chunk> own = chunks.subList(from, to);
      portions.add(
          new LargeWrite.Portion(
              table,
              columns,
              rows,
              bytes,
              RowsSize.of(List.of(own)).keyBytes(),
              minima(own),
              () -> read(table.asStoredWith(columns), own)));
    }
  }

  private CompletableFuture<List<byte[]>> read(Table table, List<Chunk> chunks) {
    return CompletableFuture.supplyAsync(
        () -> {
          RowWrite.Part part = part(table, chunks, true);
          return part.loose() == null ? part.blocks() : LogBlock.encode(part.loose());
        },
        Thread::startVirtualThread);
  }

  private void send(
      Map<Table, List<Chunk>> tables,
      List<RowWrite.Part> more,
      boolean whole,
      @Nullable CatalogCommit changes) {
    Cancellation.check();
    Map<Table, List<Chunk>> narrow = new LinkedHashMap<>();
    tables.forEach((table, chunks) -> narrow.put(narrowed(table, chunks), chunks));
    MemoryPool.Claim memory = node.memory().writing().claim(0);
    try {
      awaitRoom(memory, spooledBytes(narrow), addedBytes(narrow));
      grownBytes = 0;
      List<RowWrite.Part> parts = new ArrayList<>(more);
      // Only a write with changes is ever tried again, and needs its blocks back.
      narrow.forEach((table, chunks) -> parts.add(part(table, chunks, changes != null)));
      CompletableFuture<Long> write =
          node.ingest().write(new RowWrite(feed, parts, whole, changes, permit, listener));
      Reservation lent = borrowed;
      write.whenComplete((seq, failure) -> release(memory, lent));
      last = write;
    } catch (RuntimeException failure) {
      release(memory, borrowed);
      throw failure;
    } finally {
      borrowed = null;
    }
  }

  /**
   * Without a leader, each write keeps its room until its deadline. So one that has waited long for
   * room is then refused, or those behind it would wait for one deadline after another.
   */
  private void awaitRoom(MemoryPool.Claim memory, long spooledBytes, long addedBytes) {
    Stopwatch waited = Stopwatch.createStarted();
    memory.resize(spooledBytes + addedBytes);
    // The NULLs of new columns are never in the heap all at once, unless they are packed.
    if (spooledBytes > 0) {
      ReaderMemory.awaitHeap(spooledBytes);
    }
    if (waited.elapsed().toMillis() >= LONG_WAIT_MILLIS
        && node.ledger().leader() == Network.NOBODY) {
      throw new WinnowException(
          SqlState.UNAVAILABLE,
          "the cluster cannot take rows: the ledger has no leader",
          "Try again.");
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
    return addedBytes <= SMALL_BYTES ? table : table.asStoredWith(columns);
  }

  /** What sending these chunks reads into the heap. */
  private static long spooledBytes(Map<Table, List<Chunk>> tables) {
    long bytes = 0;
    for (List<Chunk> chunks : tables.values()) {
      for (Chunk chunk : chunks) {
        for (Spool.Piece piece : chunk.spooled()) {
          bytes += piece.length();
        }
      }
    }
    return bytes;
  }

  /** The NULLs of the columns that these chunks lack, before they are packed. */
  private static long addedBytes(Map<Table, List<Chunk>> tables) {
    long bytes = 0;
    for (Map.Entry<Table, List<Chunk>> table : tables.entrySet()) {
      for (Chunk chunk : table.getValue()) {
        bytes += chunk.addedBytes(table.getKey());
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
    return new RowWrite.Part(table, null, blocks, minima(piece));
  }

  private static KeyMinima minima(List<Chunk> chunks) {
    return chunks.stream().map(Chunk::minima).reduce(KeyMinima::with).orElseThrow();
  }

  private void encode(Table table, List<Batch> loose, List<byte[]> blocks) {
    if (loose.isEmpty()) {
      return;
    }
    List<byte[]> made = PendingRows.encode(table, Joining.join(table, loose));
    if (loose.stream().anyMatch(rows -> rows.columns().size() < table.fields().size())) {
      grownBytes += made.stream().mapToLong(block -> block.length).sum();
      grownBytes -= loose.stream().mapToLong(Batch::sizeBytes).sum();
      if (!hasRoom()) {
        throw new WinnowException(
            SqlState.OUT_OF_MEMORY,
            "out of memory: table %s gained too many columns between this transaction's rows"
                .formatted(table.name()),
            "Add the columns first, and send the rows again.");
      }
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
}
