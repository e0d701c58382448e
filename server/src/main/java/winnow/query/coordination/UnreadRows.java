package winnow.query.coordination;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.base.host.MemoryPool;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.Column;
import winnow.base.row.DictColumn;
import winnow.query.exec.memory.Scratch;
import winnow.query.exec.memory.SpillFile;
import winnow.query.exec.vector.Streams;
import winnow.query.exec.vector.Vectors;

/**
 * The rows that one query has made and its client has yet to read. They wait in memory if the room
 * that all queries share for this allows it. Otherwise they wait on disk, and come back a small
 * piece at a time, so that slow clients leave memory to the queries that run. For one thread.
 */
final class UnreadRows implements AutoCloseable {
  private static final int PIECE_BYTES = 16 << 10;

  /** So much may wait without room, since a piece and a file would save little. */
  private static final int UNCOUNTED_BYTES = 2 * PIECE_BYTES;

  /** A piece has at least one row, so cutting a batch of rows this wide frees too little. */
  private static final long WIDEST_ROW_BYTES = 512 << 10;

  private final MemoryPool.Claim room;
  private final Scratch scratch;
  private @Nullable SpillFile file;
  private Batches pieces = () -> null;

  UnreadRows(MemoryPool room, Scratch scratch) {
    this.room = room.claim(UNCOUNTED_BYTES);
    this.scratch = scratch;
  }

  /**
   * The next of these rows.
   *
   * @param scan the read whose batches they are, one for one; its page then waits as well
   */
  @Nullable Batch next(Batches rows, @Nullable RemoteRows scan) {
    Batch piece = pieces.next();
    if (piece != null) {
      return piece;
    }
    closeFile();
    Batch batch = rows.next();
    if (batch == null
        || batch.rows() == 0
        || room.tryResize(Vectors.heapBytes(batch) + (scan == null ? 0 : scan.heldBytes()))
        || Vectors.widestRow(batch) > WIDEST_ROW_BYTES) {
      return batch;
    }
    room.close();
    spill(batch, rows, scan);
    return pieces.next();
  }

  private void spill(Batch first, Batches rest, @Nullable RemoteRows scan) {
    SpillFile onDisk = scratch.spillFile();
    file = onDisk;
    List<SpillFile.Block> blocks = new ArrayList<>();
    Batch batch = first;
    while (batch != null) {
      Streams.drain(
          Streams.slices(batch, PIECE_BYTES), piece -> blocks.add(onDisk.write(plain(piece))));
      batch = scan == null || scan.releasePageIfTaken() ? null : rest.next();
    }
    pieces = onDisk.read(blocks);
  }

  /** Each piece would otherwise carry its batch's whole dictionaries. */
  private static Batch plain(Batch piece) {
    List<Column> columns = new ArrayList<>(piece.columns());
    columns.replaceAll(column -> column instanceof DictColumn ? DictColumn.plain(column) : column);
    return new Batch(piece.rows(), columns);
  }

  /** How much of the query's memory has found room here. */
  long bytesInRoom() {
    return room.heldBytes();
  }

  private void closeFile() {
    if (file != null) {
      file.close();
      file = null;
    }
  }

  @Override
  public void close() {
    room.close();
    closeFile();
  }
}
