package winnow.session;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import winnow.copy.MemoryPool;
import winnow.copy.OpenRows;
import winnow.row.Batch;
import winnow.row.BatchCodec;
import winnow.row.SqlState;
import winnow.row.Table;
import winnow.row.WinnowException;

/** A transaction's checked rows until it commits: in memory while there is room, else on disk. */
final class PendingRows implements AutoCloseable {
  /** Open rows are sealed into a chunk at this size. */
  static final int CHUNK_BYTES = 64 << 10;

  private static final int UNCOUNTED_BYTES = 4 << 10;
  private static final int BYTES_PER_COLUMN = 64;
  private static final long MAX_HELD_BYTES = RowCommit.ATOMIC_BYTES + (1 << 20);
  private static final int MAX_CHUNKS = 1 << 20;

  private final Sessions node;
  private final MemoryPool.Claim memory;
  private final Map<Long, List<Chunk>> chunks = new LinkedHashMap<>();
  private final Map<Long, OpenRows> open = new LinkedHashMap<>();
  private final Set<Long> written = new HashSet<>();
  private @Nullable Spool spool;
  private long heldBytes;
  private boolean statementHasChunk;

  /**
   * Some rows, held or spooled.
   *
   * @param continues whether its first rows belong to the same statement as the last before it
   */
  record Chunk(
      @Nullable Batch held, Spool.@Nullable Piece spooled, long bytes, boolean continues) {}

  PendingRows(Sessions node) {
    this.node = node;
    memory = node.memory().waiting().claim(UNCOUNTED_BYTES);
  }

  /** Where the current statement adds rows one by one. */
  OpenRows open(Table table) {
    OpenRows rows = open.get(table.id());
    if (rows == null || rows.table != table) {
      flush(table.id());
      rows = new OpenRows(table);
      open.put(table.id(), rows);
    }
    return rows;
  }

  /** Makes a chunk of the open rows, in the middle of a statement. */
  void seal(Table table) {
    flush(table.id());
    statementHasChunk = true;
  }

  /** Adds rows of the current statement, which adds none one by one. */
  void add(Table table, Batch rows) {
    flush(table.id());
    store(table.id(), rows);
    statementHasChunk = true;
  }

  void endStatement(Table table) {
    long openBytes = 0;
    for (OpenRows rows : open.values()) {
      openBytes += rows.bytes;
    }
    if (statementHasChunk || !memory.tryResize(heldBytes + openBytes)) {
      flush(table.id());
    }
    statementHasChunk = false;
    if (open.containsKey(table.id()) || chunks.containsKey(table.id())) {
      written.add(table.id());
    }
  }

  /** The ids of the tables that have rows of finished statements. */
  Set<Long> written() {
    return written;
  }

  /** Each table's chunks, by table id, with no rows left open. */
  Map<Long, List<Chunk>> chunks() {
    for (long table : List.copyOf(open.keySet())) {
      flush(table);
    }
    return chunks;
  }

  /** A mark for {@link #dropSince}. */
  Map<Long, Integer> mark() {
    Map<Long, Integer> counts = new HashMap<>();
    chunks().forEach((table, list) -> counts.put(table, list.size()));
    return counts;
  }

  void dropSince(Map<Long, Integer> mark) {
    open.clear();
    statementHasChunk = false;
    chunks.forEach((table, list) -> list.subList(mark.getOrDefault(table, 0), list.size()).clear());
    chunks.values().removeIf(List::isEmpty);
    written.retainAll(chunks.keySet());
  }

  Batch load(Chunk chunk) {
    if (chunk.held() != null) {
      return chunk.held();
    }
    Spool.Piece piece = Objects.requireNonNull(chunk.spooled());
    byte[] bytes = new byte[piece.length()];
    Objects.requireNonNull(spool).read(piece, bytes, 0);
    return BatchCodec.decode(bytes);
  }

  private void flush(long table) {
    OpenRows rows = open.remove(table);
    if (rows != null && rows.rows > 0) {
      store(table, rows.batch());
    }
  }

  private void store(long table, Batch rows) {
    List<Chunk> list = chunks.computeIfAbsent(table, id -> new ArrayList<>());
    if (list.size() == MAX_CHUNKS) {
      throw new WinnowException(
          SqlState.LIMIT_EXCEEDED, "the transaction has too many rows", "Commit more often.");
    }
    long bytes = rows.sizeBytes();
    long held = heldBytes + bytes + (long) BYTES_PER_COLUMN * rows.columns().size();
    if (held <= MAX_HELD_BYTES && memory.tryResize(held)) {
      heldBytes = held;
      list.add(new Chunk(rows, null, bytes, statementHasChunk));
      return;
    }
    if (spool == null) {
      spool = node.newSpool();
    }
    byte[] encoded = BatchCodec.encode(rows);
    list.add(new Chunk(null, spool.write(encoded, encoded.length), bytes, statementHasChunk));
  }

  @Override
  public void close() {
    memory.close();
    if (spool != null) {
      spool.close();
    }
  }
}
