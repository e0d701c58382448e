package winnow.query.read;

import java.util.function.LongSupplier;

/**
 * How many rows one worker scans at once when a few may take much time, or make much of a page. A
 * step and a page can end only between batches.
 */
final class BatchPace {
  private static final int FIRST_ROWS = 1;
  private static final int MAX_GROWTH = 16;
  private static final long BATCH_MILLIS = 10;
  private static final long BATCH_BYTES = 1 << 20;

  private final LongSupplier clock;
  private final Sink sink;
  private final int mostRows;
  private int rows = FIRST_ROWS;
  private int taken;
  private long startMillis;
  private long startBytes;

  BatchPace(LongSupplier clock, Sink sink, int mostRows) {
    this.mostRows = mostRows;
    this.clock = clock;
    this.sink = sink;
  }

  /** Begins a batch of at most so many rows, and says how many. */
  int begin(int available) {
    taken = Math.min(rows, available);
    startMillis = clock.getAsLong();
    startBytes = sink.sizeBytes();
    return taken;
  }

  /** Learns from the batch that was begun, if any was. */
  void end() {
    if (taken > 0) {
      long millis = clock.getAsLong() - startMillis;
      long bytes = sink.sizeBytes() - startBytes;
      long fitting = Math.max(rows, (long) taken * MAX_GROWTH);
      fitting = millis < 2 ? fitting : Math.min(fitting, taken * BATCH_MILLIS / millis);
      fitting = bytes <= 0 ? fitting : Math.min(fitting, taken * BATCH_BYTES / bytes);
      rows = Math.clamp(fitting, 1, mostRows);
      taken = 0;
    }
  }
}
