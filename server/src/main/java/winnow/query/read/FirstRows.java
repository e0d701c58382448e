package winnow.query.read;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.query.exec.Execution;
import winnow.query.exec.Streams;
import winnow.query.exec.vector.RowWidths;
import winnow.query.plan.Plan;

/**
 * Finds the first rows of each morsel of a top-N. They join the page only when the morsel ends, and
 * cannot spill there, so this says when the morsels of a turn have to end early. Safe from any
 * thread.
 */
final class FirstRows {
  private final Execution execution;
  private final Plan.Sort sort;
  private final Plan plan;
  private final long wantedRows;
  private final long maxBytes;

  /** The most that the morsels under way will yield. */
  private final AtomicLong dueBytes = new AtomicLong();

  /** What one morsel has been given so far. */
  private final class Candidates {
    private long allBytes;
    private long widestBytes;

    long mostBytes() {
      return Math.min(allBytes, wantedRows * widestBytes);
    }

    Batch note(Batch batch) {
      long before = mostBytes();
      RowWidths widths = new RowWidths(batch);
      for (int row = 0; row < batch.rows(); row++) {
        long bytes = widths.of(row);
        allBytes += bytes;
        widestBytes = Math.max(widestBytes, bytes);
      }
      dueBytes.addAndGet(mostBytes() - before);
      return batch;
    }
  }

  /** The limit is one of so many rows, and stands on the sort. */
  FirstRows(Execution execution, Plan limit, Plan.Sort sort, long wantedRows, long maxBytes) {
    this.execution = execution;
    this.sort = sort;
    this.plan = limit.mapChildren(_ -> new Plan.Sort(new Plan.Input(0, sort.types()), sort.keys()));
    this.wantedRows = wantedRows;
    this.maxBytes = maxBytes;
  }

  /** What makes the rows that are sorted. */
  Plan input() {
    return sort.input();
  }

  void find(Batches rows, Consumer<Batch> sink) {
    Candidates candidates = new Candidates();
    try {
      Streams.drain(execution.run(plan, _ -> Streams.map(rows, candidates::note)), sink);
    } finally {
      dueBytes.addAndGet(-candidates.mostBytes());
    }
  }

  boolean areTooLarge() {
    return dueBytes.get() >= maxBytes;
  }
}
