package winnow.door.session;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import winnow.base.row.Batch;
import winnow.base.row.Joining;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.door.copy.ClientPool;
import winnow.door.session.PendingRows.Chunk;
import winnow.rows.store.LogBlock;
import winnow.verdict.round.SlowStart;

/** Hands a transaction's rows to the cluster: each table's as one write, or as pipelined pieces. */
final class RowCommit {
  /** Rows up to this size become readable all at once. */
  static final long ATOMIC_BYTES = 16 << 20;

  /** A statement's first chunk may begin with the rows of smaller statements before it. */
  private static final long UNDIVIDED_BYTES = ATOMIC_BYTES + (1 << 20);

  private static final long PIECE_BYTES = 2 << 20;
  private static final int TINY_BLOCK_BYTES = 16 << 10;
  private static final int PIECES_IN_FLIGHT = 8;

  private final Sessions node;
  private final long feed;
  private final PendingRows pending;
  private final ArrayDeque<CompletableFuture<Long>> inFlight = new ArrayDeque<>();
  private int writes;
  private long acknowledged;

  RowCommit(Sessions node, long feed, PendingRows pending) {
    this.node = node;
    this.feed = feed;
    this.pending = pending;
  }

  /** Starts writing a table's chunks, and takes them out of the list. */
  void write(Table table, List<Chunk> chunks) {
    try {
      if (bytes(chunks) > ATOMIC_BYTES) {
        sendInPieces(table, chunks);
      } else if (!chunks.isEmpty()) {
        send(table, chunks);
      }
    } catch (RuntimeException failure) {
      throw writes == 0 ? failure : unknown(WinnowException.of(failure));
    }
  }

  /** Waits for every write, and returns one more than the highest sequence number given. */
  long finish() {
    try {
      awaitAllBut(0);
      return acknowledged;
    } catch (WinnowException failure) {
      throw writes == 1 && !failure.state().equals(SqlState.CANCELED) ? failure : unknown(failure);
    }
  }

  private static WinnowException unknown(WinnowException cause) {
    return new WinnowException(
        SqlState.OUTCOME_UNKNOWN,
        "some or all of the rows may have been stored: " + cause.getMessage(),
        "It is safe to send them again.");
  }

  private void sendInPieces(Table table, List<Chunk> chunks) {
    SlowStart start = new SlowStart(node.host(), node.ledger());
    while (!chunks.isEmpty()) {
      awaitAllBut(PIECES_IN_FLIGHT - 1);
      long maxRows = WinnowException.await(start.room());
      while (!inFlight.isEmpty() && inFlight.getFirst().isDone()) {
        awaitAllBut(inFlight.size() - 1);
      }
      List<Chunk> piece = chunks.subList(0, pieceLength(chunks, maxRows));
      long rows = rows(piece);
      send(table, piece);
      start.sent(rows, inFlight.getLast());
    }
  }

  /** How many chunks make the next piece, which never ends inside a small statement. */
  private static int pieceLength(List<Chunk> chunks, long maxRows) {
    int length = 0;
    for (long bytes = 0, rows = 0;
        length < chunks.size() && bytes < PIECE_BYTES && rows < maxRows; ) {
      // A list that begins inside a statement begins inside a large one.
      int end = chunks.get(length).continues() ? length + 1 : undividedEnd(chunks, length);
      bytes += bytes(chunks.subList(length, end));
      rows += rows(chunks.subList(length, end));
      length = end;
    }
    return length;
  }

  private static int undividedEnd(List<Chunk> chunks, int start) {
    long bytes = chunks.get(start).bytes();
    int end = start + 1;
    for (; end < chunks.size() && chunks.get(end).continues(); end++) {
      bytes += chunks.get(end).bytes();
      if (bytes > UNDIVIDED_BYTES) {
        return start + 1;
      }
    }
    return end;
  }

  private static long bytes(List<Chunk> chunks) {
    long bytes = 0;
    for (Chunk chunk : chunks) {
      bytes += chunk.bytes();
    }
    return bytes;
  }

  private static long rows(List<Chunk> chunks) {
    return chunks.stream().mapToLong(Chunk::rows).sum();
  }

  private void send(Table table, List<Chunk> piece) {
    awaitAllBut(PIECES_IN_FLIGHT - 1);
    Cancellation.check();
    long spooledBytes = 0;
    for (Chunk chunk : piece) {
      spooledBytes += chunk.spooled().isEmpty() ? 0 : chunk.bytes();
    }
    ClientPool.Claim memory = node.memory().writing().claim(0);
    try {
      memory.resize(spooledBytes);
      CompletableFuture<Long> write = start(table, piece);
      piece.clear();
      write.whenComplete((seq, failure) -> memory.close());
      inFlight.add(write);
      writes++;
    } catch (RuntimeException failure) {
      memory.close();
      throw failure;
    }
  }

  /** Sends the chunks' blocks as they are, except those that are tiny or lack a new column. */
  private CompletableFuture<Long> start(Table table, List<Chunk> piece) {
    List<byte[]> blocks = new ArrayList<>();
    List<Batch> loose = new ArrayList<>();
    for (Chunk chunk : piece) {
      if (chunk.loose() != null) {
        loose.add(chunk.loose());
      }
      for (byte[] bytes : pending.blocks(chunk)) {
        LogBlock block = new LogBlock(bytes, 0);
        if (block.columns() == table.fields().size() && block.plainBytes() >= TINY_BLOCK_BYTES) {
          encode(table, loose, blocks);
          blocks.add(bytes);
        } else {
          loose.add(block.decode());
        }
      }
    }
    if (blocks.isEmpty()) {
      return node.ingest().write(feed, table, Joining.join(table, loose));
    }
    encode(table, loose, blocks);
    return node.ingest().write(feed, table, blocks);
  }

  private static void encode(Table table, List<Batch> loose, List<byte[]> blocks) {
    if (!loose.isEmpty()) {
      blocks.addAll(PendingRows.encode(table, Joining.join(table, loose)));
      loose.clear();
    }
  }

  private void awaitAllBut(int count) {
    while (inFlight.size() > count) {
      acknowledged = Math.max(acknowledged, WinnowException.await(inFlight.remove()));
    }
  }
}
