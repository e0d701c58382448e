package winnow.rows.segment;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import winnow.base.host.Chore;
import winnow.base.row.Batch;
import winnow.base.row.Column;
import winnow.base.row.WinnowException;

/** Some equally long columns of a file, each opened at its first use. Safe from any thread. */
final class Columns {
  private static final long READER_HEAP_BYTES = 230;

  private final ChunkReader in;
  private final List<Chunk> indexes;
  private final int rows;
  private final AtomicReferenceArray<ColumnReader> readers;
  private final AtomicReferenceArray<DecodedColumn> decoded;
  private final AtomicLong heapBytes;

  Columns(ChunkReader in, List<Chunk> indexes, int rows) {
    this.in = in;
    this.indexes = indexes;
    this.rows = rows;
    this.readers = new AtomicReferenceArray<>(indexes.size());
    this.decoded = new AtomicReferenceArray<>(indexes.size());
    this.heapBytes = new AtomicLong(200 + Chunk.HEAP_BYTES * indexes.size());
  }

  /** The same columns through another reader. What it decodes is shared, and counts for both. */
  Columns(ChunkReader in, Columns same) {
    this.in = in;
    this.indexes = same.indexes;
    this.rows = same.rows;
    this.readers = new AtomicReferenceArray<>(indexes.size());
    this.decoded = same.decoded;
    this.heapBytes = same.heapBytes;
  }

  /** About what it takes on the heap, which grows with the columns that have been used. */
  long heapBytes() {
    return heapBytes.get();
  }

  int rows() {
    return rows;
  }

  int count() {
    return indexes.size();
  }

  /** The rows of the window that starts here. */
  Selection window(int start) {
    return Selection.range(start, Math.min(rows, start + Segment.WINDOW_ROWS));
  }

  ColumnReader get(int position) {
    if (readers.get(position) == null) {
      readers.compareAndSet(position, null, new ColumnReader(in, decoded(position)));
    }
    return readers.get(position);
  }

  private DecodedColumn decoded(int position) {
    if (decoded.get(position) == null) {
      ColumnReader first = new ColumnReader(in, indexes.get(position), rows, heapBytes::addAndGet);
      if (decoded.compareAndSet(position, null, first.decoded())) {
        heapBytes.addAndGet(READER_HEAP_BYTES);
      }
    }
    return decoded.get(position);
  }

  Batch read(int[] wanted, Selection selected, Supply supply) {
    if (selected.count() > 0 && (selected.first() < 0 || selected.end() > rows)) {
      throw new IllegalArgumentException("row " + (selected.end() - 1) + " of " + rows);
    }
    List<Column> values = new ArrayList<>(wanted.length);
    WinnowException awaited = null;
    for (int column : wanted) {
      try {
        values.add(Chore.briefly(() -> get(column).read(selected, supply)));
      } catch (WinnowException failure) {
        if (!ColdBytes.areAwaited(failure)) {
          throw failure;
        }
        // The other columns ask for their bytes in the same wave.
        awaited = failure;
      }
    }
    if (awaited != null) {
      throw awaited;
    }
    return new Batch(selected.count(), values);
  }

  /** Reads every byte again, the indexes too. */
  void verify() {
    indexes.stream()
        .filter(in::has)
        .forEach(index -> new ColumnReader(in, index, rows, _ -> {}).verify());
  }
}
