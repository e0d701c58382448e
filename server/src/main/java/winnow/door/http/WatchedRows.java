package winnow.door.http;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import winnow.base.host.MemoryPool;
import winnow.base.row.WinnowException;
import winnow.base.value.ByteSink;
import winnow.door.copy.RowScanner;

/**
 * Has a body's rows looked at a batch at a time, and hands on what was found in order. A long
 * body's batches go to other threads, while the request's own goes on splitting. Without memory to
 * spare it uses none.
 */
final class WatchedRows<T> implements AutoCloseable {
  private static final int SMALL_BATCH_BYTES = 2 << 10;
  private static final int LARGE_BATCH_BYTES = 128 << 10;
  private static final int BYTES_PER_CELL = Integer.BYTES + 1;
  private static final int BYTES_PER_ROW = 32;

  private static final int MOST_RUNNING = 3;

  /** One more is being filled, and their arrays grow by doubling. */
  private static final long CLAIMED_BYTES = 2L * (MOST_RUNNING + 1) * LARGE_BATCH_BYTES;

  private static final byte NULL = 1;
  private static final byte QUOTED = 2;

  // These are of a whole row, and its first cell has them.
  private static final byte ENDS_BARE = 4;
  private static final byte MORE_VALUES = 8;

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
      return has(cell, NULL);
    }

    boolean isQuoted(int cell) {
      return has(cell, QUOTED);
    }

    /** Whether the input ends with its last value, without a quote or a line end. */
    boolean endsBare() {
      return has(0, ENDS_BARE);
    }

    /** Whether its line has more values than it has cells. */
    boolean hasMoreValues() {
      return has(0, MORE_VALUES);
    }

    private boolean has(int cell, byte mark) {
      return (batch.marks[firstCell + cell] & mark) != 0;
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
      return text.size() + (long) BYTES_PER_CELL * cells + (long) BYTES_PER_ROW * rows;
    }
  }

  private record Running<T>(int rows, CompletableFuture<T> found) {}

  private final int[] keptBytes;
  private final Function<List<Row>, T> look;
  private final ObjIntConsumer<T> receiver;
  private final MemoryPool.Claim memory;
  private final Deque<Running<T>> running = new ArrayDeque<>();
  private Batch batch = new Batch();
  private int batchBytes = SMALL_BATCH_BYTES;

  /**
   * @param keptBytes by a value's place, how much of its beginning is looked at
   * @param look for any thread
   * @param receiver is also told how many rows are known to follow
   */
  WatchedRows(
      int[] keptBytes, MemoryPool pool, Function<List<Row>, T> look, ObjIntConsumer<T> receiver) {
    this.keptBytes = keptBytes;
    this.look = look;
    this.receiver = receiver;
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
    boolean more = row.values() > keptBytes.length;
    boolean endsBare = row.end() == row.next() && !more && !row.isQuoted(row.values() - 1);
    into.marks[into.cells - keptBytes.length] |=
        (byte) ((endsBare ? ENDS_BARE : 0) | (more ? MORE_VALUES : 0));
    into.lines[into.rows++] = line;
    if (into.sizeBytes() < batchBytes) {
      return;
    }
    if (batchBytes == LARGE_BATCH_BYTES && into.sizeBytes() < 2 * LARGE_BATCH_BYTES) {
      if (running.size() == MOST_RUNNING) {
        deliverFirst();
      }
      batch = new Batch();
      var found = CompletableFuture.supplyAsync(() -> lookAt(into), Thread::startVirtualThread);
      running.add(new Running<>(into.rows, found));
    } else {
      deliverAll();
      batchBytes = memory.tryResize(CLAIMED_BYTES) ? LARGE_BATCH_BYTES : batchBytes;
    }
  }

  /** Returns once the receiver has had every row so far. */
  void deliverAll() {
    while (!running.isEmpty()) {
      deliverFirst();
    }
    if (batch.rows > 0) {
      receiver.accept(lookAt(batch), 0);
      batch = new Batch();
    }
  }

  private void deliverFirst() {
    T found = WinnowException.await(running.removeFirst().found);
    receiver.accept(found, batch.rows + running.stream().mapToInt(Running::rows).sum());
  }

  private T lookAt(Batch full) {
    List<Row> rows = new ArrayList<>(full.rows);
    for (int row = 0; row < full.rows; row++) {
      rows.add(new Row(full, row, row * keptBytes.length));
    }
    return look.apply(rows);
  }

  @Override
  public void close() {
    memory.close();
  }
}
