package winnow.door.session.transaction;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import winnow.base.host.MemoryPool;
import winnow.base.row.Batch;
import winnow.base.row.Column;
import winnow.base.row.DictColumn;
import winnow.base.row.Joining;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.door.copy.OpenRows;
import winnow.door.session.spool.Spool;
import winnow.rows.ingest.KeyMinima;
import winnow.rows.store.LogBlock;

/**
 * A transaction's checked rows until it commits: in memory while there is room, else on disk. A
 * long statement's rows become log blocks as they arrive, while they are still in the CPU's cache.
 */
public final class PendingRows implements AutoCloseable {
  /** Open rows are sealed into a chunk at this size. */
  public static final int CHUNK_BYTES = 64 << 10;

  /**
   * This many changes of table part a transaction's chunks and its pieces. Each costs a chunk, so
   * after that, statements on several tables share both a turn and a piece.
   */
  static final int MOST_PARTINGS = 100;

  private static final int UNCOUNTED_BYTES = 8 << 10;
  private static final int BYTES_PER_ARRAY = 64;

  /** A column of open rows, with room for its first few. */
  private static final long BYTES_PER_BUILDER = 200;

  private static final long MAX_HELD_BYTES = RowCommit.SMALL_BYTES + (1 << 20);
  private static final int MAX_CHUNKS = 1 << 20;

  private final WriteServices node;
  private final MemoryPool.Claim memory;
  private final Map<Long, List<Chunk>> chunks = new LinkedHashMap<>();
  private final Map<Long, OpenRows> open = new LinkedHashMap<>();
  private final Map<Long, Table> written = new HashMap<>();
  private final Map<Long, RowsSize> sizes = new HashMap<>();
  private final List<Batch> gathered = new ArrayList<>();
  private @Nullable Spool spool;
  private RowsSize total = RowsSize.NONE;
  private int gatheredRows;
  private long gatheredBytes;
  private long heldBytes;
  private long statements;
  private boolean statementHasChunk;
  private long turn;
  private int partings;

  /**
   * Some rows, in one of three forms.
   *
   * @param blocks log blocks in memory
   * @param spooled log blocks on disk
   * @param bytes their size as a batch
   * @param keyBytes the part of that in key columns
   * @param continues whether its first rows belong to the same statement as the last before it
   * @param turn its place among the chunks of all tables. Those of one turn hold statements that
   *     alternate, and are in order only together.
   */
  record Chunk(
      @Nullable Batch loose,
      List<byte[]> blocks,
      List<Spool.Piece> spooled,
      int rows,
      int columns,
      long bytes,
      long keyBytes,
      KeyMinima minima,
      boolean continues,
      long turn) {
    /** What the NULLs take at most, in the columns that the table has gained since. */
    long addedBytes(Table table) {
      return (long) Long.BYTES * rows * (table.fields().size() - columns);
    }

    /** What it takes on its way to the holders. Blocks are packed. */
    long heapBytes() {
      long held = loose == null ? 0 : PendingRows.heapBytes(loose);
      for (byte[] block : blocks) {
        held += BYTES_PER_ARRAY + block.length;
      }
      for (Spool.Piece piece : spooled) {
        held += BYTES_PER_ARRAY + piece.length();
      }
      return held;
    }
  }

  /** A batch, and its log blocks if it is large enough to have its own. */
  public record Part(Batch rows, List<byte[]> blocks) {
    /** Safe from any thread. */
    public static Part of(Table table, Batch rows) {
      boolean large =
          rows.rows() >= LogBlock.MAX_ROWS || rows.sizeBytes() >= LogBlock.TARGET_BYTES / 2;
      return new Part(rows, large ? encode(table, rows) : List.of());
    }
  }

  PendingRows(WriteServices node) {
    this.node = node;
    memory = node.memory().waiting().claim(UNCOUNTED_BYTES);
  }

  /** Where the current statement adds rows one by one. */
  public OpenRows open(Table table) {
    OpenRows rows = open.get(table.id());
    if (rows == null || rows.table != table) {
      if (rows != null || (!open.isEmpty() && partings++ < MOST_PARTINGS)) {
        flush();
      }
      rows = new OpenRows(table);
      open.put(table.id(), rows);
    }
    return rows;
  }

  /** Takes the open rows, in the middle of a statement. */
  public void seal(Table table) {
    OpenRows rows = open.remove(table.id());
    if (rows != null && rows.rows > 0) {
      storeOpen();
      gather(table, rows.batch());
    }
  }

  /** Adds rows of the current statement, before any that it adds one by one. */
  public void add(Table table, Part part) {
    flush();
    if (part.blocks.isEmpty()) {
      gather(table, part.rows);
    } else {
      storeGathered(table, true);
      storeBlocks(table, part.blocks, part.rows);
      statementHasChunk = true;
      turn++;
    }
  }

  public void endStatement(Table table) {
    if (statementHasChunk || !gathered.isEmpty()) {
      seal(table);
      storeGathered(table, statementHasChunk);
    }
    long openBytes = 0;
    long builderBytes = 0;
    for (OpenRows rows : open.values()) {
      openBytes += rows.bytes;
      builderBytes += BYTES_PER_BUILDER * rows.columns.length;
    }
    if (openBytes > Pieces.BYTES || !memory.tryResize(heldBytes + openBytes + builderBytes)) {
      flush();
    }
    statementHasChunk = false;
    if (open.containsKey(table.id()) || chunks.containsKey(table.id())) {
      written.putIfAbsent(table.id(), table);
      statements++;
    }
  }

  /** The ids of the tables that have rows of finished statements. */
  Set<Long> written() {
    return written.keySet();
  }

  /** The same tables, each as it was at its first statement. */
  List<Table> writtenTables() {
    return List.copyOf(written.values());
  }

  /** How many statements have added rows, those that were rolled back included. */
  long statements() {
    return statements;
  }

  /** Of the chunks so far. */
  RowsSize size() {
    return total;
  }

  /** Of the chunks so far in the tables whose ids pass a test. */
  RowsSize size(LongPredicate counted) {
    RowsSize size = RowsSize.NONE;
    for (Map.Entry<Long, RowsSize> table : sizes.entrySet()) {
      size = counted.test(table.getKey()) ? size.plus(table.getValue()) : size;
    }
    return size;
  }

  /** Each table's chunks, by table id, with no rows left open. */
  Map<Long, List<Chunk>> chunks() {
    flush();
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
    forgetGathered();
    statementHasChunk = false;
    chunks.forEach((table, list) -> list.subList(mark.getOrDefault(table, 0), list.size()).clear());
    chunks.values().removeIf(List::isEmpty);
    written.keySet().retainAll(chunks.keySet());
    total = RowsSize.of(chunks.values());
    sizes.clear();
    chunks.forEach((table, list) -> sizes.put(table, RowsSize.of(List.of(list))));
  }

  /** The blocks of a chunk that is not loose. Safe from any thread while it commits. */
  List<byte[]> blocks(Chunk chunk) {
    List<byte[]> blocks = new ArrayList<>(chunk.blocks());
    for (Spool.Piece piece : chunk.spooled()) {
      blocks.add(new byte[piece.length()]);
      Objects.requireNonNull(spool).read(piece, blocks.getLast(), 0);
    }
    return blocks;
  }

  private void flush() {
    if (!open.isEmpty()) {
      storeOpen();
      turn++;
    }
  }

  /** Makes chunks of all tables' open rows, which must not come after any later statement's. */
  private void storeOpen() {
    for (OpenRows rows : open.values()) {
      if (rows.rows > 0) {
        store(rows.table, rows.batch(), false);
      }
    }
    open.clear();
  }

  /** Collects the current statement's batches until they fill a block. */
  private void gather(Table table, Batch rows) {
    long bytes = heapBytes(rows);
    if (gatheredRows + rows.rows() > LogBlock.MAX_ROWS
        || gatheredBytes + bytes > LogBlock.MAX_BYTES) {
      storeGathered(table, true);
    }
    gathered.add(rows);
    gatheredRows += rows.rows();
    gatheredBytes += bytes;
    if (gatheredBytes > LogBlock.MAX_BYTES || !memory.tryResize(heldBytes + gatheredBytes)) {
      storeGathered(table, true);
    }
  }

  private void storeGathered(Table table, boolean asBlocks) {
    if (!gathered.isEmpty()) {
      Batch rows = Joining.join(gathered);
      forgetGathered();
      store(table, rows, asBlocks);
      statementHasChunk = true;
      turn++;
    }
  }

  private void forgetGathered() {
    gathered.clear();
    gatheredRows = 0;
    gatheredBytes = 0;
  }

  private void store(Table table, Batch rows, boolean asBlocks) {
    if (!asBlocks && hold(heapBytes(rows))) {
      addChunk(table, rows, rows, List.of(), List.of());
    } else {
      storeBlocks(table, encode(table, rows), rows);
    }
  }

  static List<byte[]> encode(Table table, Batch rows) {
    table.requireStored(rows);
    return LogBlock.encode(rows);
  }

  private void addChunk(
      Table table,
      Batch rows,
      @Nullable Batch loose,
      List<byte[]> blocks,
      List<Spool.Piece> spooled) {
    List<Chunk> list = chunks.computeIfAbsent(table.id(), id -> new ArrayList<>());
    if (list.size() == MAX_CHUNKS) {
      throw new WinnowException(
          SqlState.LIMIT_EXCEEDED, "the transaction has too many rows", "Commit more often.");
    }
    long keyBytes = 0;
    for (int position : table.key()) {
      Column key = rows.column(position);
      keyBytes += (key instanceof DictColumn ? DictColumn.plain(key) : key).sizeBytes();
    }
    list.add(
        new Chunk(
            loose,
            blocks,
            spooled,
            rows.rows(),
            rows.columns().size(),
            rows.sizeBytes(),
            keyBytes,
            KeyMinima.of(table, rows),
            statementHasChunk,
            turn));
    RowsSize size = RowsSize.of(list.getLast());
    sizes.merge(table.id(), size, RowsSize::plus);
    total = total.plus(size);
  }

  private void storeBlocks(Table table, List<byte[]> blocks, Batch rows) {
    if (hold(BYTES_PER_ARRAY + blocks.stream().mapToLong(block -> block.length).sum())) {
      addChunk(table, rows, null, blocks, List.of());
      return;
    }
    if (spool == null) {
      spool = node.newSpool();
    }
    List<Spool.Piece> pieces = new ArrayList<>(blocks.size());
    for (byte[] block : blocks) {
      pieces.add(spool.write(block, block.length));
    }
    addChunk(table, rows, null, List.of(), pieces);
  }

  private boolean hold(long bytes) {
    boolean held = heldBytes + bytes <= MAX_HELD_BYTES && memory.tryResize(heldBytes + bytes);
    heldBytes += held ? bytes : 0;
    return held;
  }

  private static long heapBytes(Batch rows) {
    return rows.sizeBytes() + (long) BYTES_PER_ARRAY * rows.columns().size();
  }

  @Override
  public void close() {
    memory.close();
    if (spool != null) {
      spool.close();
    }
  }
}
