package winnow.rows.ingest;

import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.CatalogCommit;
import winnow.rows.store.LogBlock;

/**
 * One table's rows of a write. Many rows are encoded at once, on their caller's thread. A few stay
 * a batch until they can share a block with others, unless their write is whole.
 */
final class WritePart {
  /** Stands for the feeds of all whole writes, which keep one order in every table. */
  static final long WHOLE_FEED = Long.MIN_VALUE;

  /** A narrower row counts as so many bytes while it waits. */
  private static final int LEAST_ROW_COST = 64;

  private static final int STATEMENT_COST = 256;
  private static final int PART_BYTES = 256;
  private static final int BIG_COST = LogBlock.TARGET_BYTES / 4;

  private final PendingWrite write;
  private final long table;
  private final FeedMeters.Source source;
  private final int columns;
  private final int rows;
  private final long cost;
  private final long heapBytes;
  private final @Nullable Batch small;
  private final List<byte[]> blocks;
  private final KeyMinima minima;
  private @Nullable OpenExtent extent;
  private int endRow;

  WritePart(PendingWrite write, RowWrite.Part part) {
    this.write = write;
    table = part.table().id();
    minima = part.minima();
    source = FeedMeters.Source.of(part.table(), write.role());
    columns = part.table().fields().size();
    Batch loose = part.loose();
    if (loose != null && loose.sizeBytes() > Ingest.MAX_WRITE_BYTES) {
      throw new WinnowException(
          SqlState.LIMIT_EXCEEDED, "a write may hold " + Ingest.MAX_WRITE_BYTES + " bytes at most");
    }
    boolean shares =
        loose != null && !write.isWhole() && cost(loose.sizeBytes(), loose.rows()) < BIG_COST;
    small = shares ? loose : null;
    blocks = loose == null || shares ? part.blocks() : LogBlock.encode(loose);
    int count = small == null ? 0 : small.rows();
    long bytes = small == null ? 0 : small.sizeBytes();
    long held = PART_BYTES + bytes;
    for (byte[] encoded : blocks) {
      LogBlock block = new LogBlock(encoded, 0);
      if (block.columns() != columns) {
        throw new IllegalArgumentException("the block does not fit table " + part.table().name());
      }
      count += block.rows();
      bytes += block.plainBytes();
      held += encoded.length;
    }
    if (count == 0) {
      throw new IllegalArgumentException("a part has no rows");
    }
    rows = count;
    cost = cost(bytes, count);
    heapBytes = held;
  }

  PendingWrite write() {
    return write;
  }

  long table() {
    return table;
  }

  /** Whether it only gives its write's changes a number: they end by dropping its table. */
  boolean isMarker() {
    CatalogCommit changes = write.changes();
    return changes != null
        && !changes.steps().isEmpty()
        && changes.steps().getLast().command() instanceof CatalogCommand.DropTable drop
        && drop.table() == table;
  }

  KeyMinima minima() {
    return minima;
  }

  FeedMeters.Source source() {
    return source;
  }

  int columns() {
    return columns;
  }

  int rows() {
    return rows;
  }

  /** What it counts for in admission: its bytes, or more if its rows are narrow. */
  long cost() {
    return cost;
  }

  /** About what it holds until it is numbered. */
  long heapBytes() {
    return heapBytes;
  }

  /** The rows, or null if they are in {@link #blocks}. */
  @Nullable Batch small() {
    return small;
  }

  List<byte[]> blocks() {
    return blocks;
  }

  /** Notes where its piece ends. */
  void placeIn(OpenExtent where, int pieceEndRow) {
    extent = where;
    endRow = pieceEndRow;
  }

  /** The extent that has its rows on every holder and can still be numbered, if one does. */
  @Nullable OpenExtent durableIn() {
    return extent != null && !extent.isClosing() && extent.durableRows() >= endRow ? extent : null;
  }

  int endRow() {
    return endRow;
  }

  private static long cost(long bytes, int rows) {
    return STATEMENT_COST + Math.max(bytes, (long) LEAST_ROW_COST * rows);
  }
}
