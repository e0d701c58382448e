package winnow.door.http;

import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import winnow.base.host.MemoryPool;
import winnow.base.row.WinnowException;
import winnow.base.value.ByteSink;
import winnow.door.copy.RowScanner;

/**
 * Shows a body's rows to a watcher, in order. Those of a long body are shown on another thread, a
 * batch at a time, while the request's own goes on splitting. Without memory to spare it uses none.
 */
final class WatchedRows implements AutoCloseable {
  private static final int SMALL_BATCH_BYTES = 2 << 10;
  private static final int LARGE_BATCH_BYTES = 128 << 10;
  private static final int BYTES_PER_CELL = Integer.BYTES + 1;

  /** One is filled and one is shown, and their arrays grow by doubling. */
  private static final int CLAIMED_BATCHES = 4;

  private static final byte NULL = 1;
  private static final byte QUOTED = 2;

  /** A row's decoded values. Their bytes never change. */
  static final class Row {
    private final Batch batch;
    private final int number;
    private final int firstCell;

    private Row(Batch batch, int number, int firstCell) {
      this.batch = batch;
      this.number = number;
      this.firstCell = firstCell;
    }

    long line() {
      return batch.lines[number];
    }

    byte[] bytes() {
      return batch.text.array();
    }

    int start(int cell) {
      return batch.starts[firstCell + cell];
    }

    int end(int cell) {
      return start(cell + 1);
    }

    boolean isNull(int cell) {
      return (batch.marks[firstCell + cell] & NULL) != 0;
    }

    boolean isQuoted(int cell) {
      return (batch.marks[firstCell + cell] & QUOTED) != 0;
    }
  }

  private static final class Batch {
    final ByteSink text = new ByteSink(0);
    long[] lines = {};
    int[] starts = {0};
    byte[] marks = {};
    int rows;
    int cells;

    void makeRoom(int width) {
      if (rows == lines.length) {
        lines = Arrays.copyOf(lines, 2 * rows + 1);
      }
      if (cells + width > marks.length) {
        marks = Arrays.copyOf(marks, 2 * cells + width);
        starts = Arrays.copyOf(starts, marks.length + 1);
      }
    }

    long sizeBytes() {
      return text.size() + (long) BYTES_PER_CELL * cells + (long) Long.BYTES * rows;
    }
  }

  private final int[] keptBytes;
  private final Consumer<Row> watcher;
  private final MemoryPool.Claim memory;
  private Batch batch = new Batch();
  private int batchBytes = SMALL_BATCH_BYTES;
  private CompletableFuture<?> shown = CompletableFuture.completedFuture(null);

  /**
   * @param keptBytes by a value's place, how much of its beginning the watcher needs
   */
  WatchedRows(int width, IntUnaryOperator keptBytes, MemoryPool pool, Consumer<Row> watcher) {
    this.keptBytes = new int[width];
    Arrays.setAll(this.keptBytes, keptBytes);
    this.watcher = watcher;
    this.memory = pool.claim(0);
  }

  void add(long line, RowScanner row, byte[] bytes, IntPredicate isNull) {
    Batch into = batch;
    into.makeRoom(keptBytes.length);
    for (int cell = 0; cell < keptBytes.length; cell++) {
      int length = Math.min(row.end(cell) - row.start(cell), keptBytes[cell]);
      into.text.put(bytes, row.start(cell), length);
      into.marks[into.cells] =
          (byte) ((isNull.test(cell) ? NULL : 0) | (row.isQuoted(cell) ? QUOTED : 0));
      into.starts[++into.cells] = into.text.size();
    }
    into.lines[into.rows++] = line;
    if (into.sizeBytes() < batchBytes) {
      return;
    }
    if (batchBytes == LARGE_BATCH_BYTES && into.sizeBytes() < 2 * LARGE_BATCH_BYTES) {
      WinnowException.await(shown);
      batch = new Batch();
      shown = CompletableFuture.runAsync(() -> show(into), Thread::startVirtualThread);
    } else {
      showAll();
      if (memory.tryResize((long) CLAIMED_BATCHES * LARGE_BATCH_BYTES)) {
        batchBytes = LARGE_BATCH_BYTES;
      }
    }
  }

  /** Returns once the watcher has seen every row so far. */
  void showAll() {
    WinnowException.await(shown);
    Batch last = batch;
    batch = new Batch();
    show(last);
  }

  private void show(Batch full) {
    for (int row = 0; row < full.rows; row++) {
      watcher.accept(new Row(full, row, row * keptBytes.length));
    }
  }

  @Override
  public void close() {
    memory.close();
  }
}
