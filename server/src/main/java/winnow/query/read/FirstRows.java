package winnow.query.read;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.query.exec.Execution;
import winnow.query.exec.memory.Reservation;
import winnow.query.exec.vector.RowWidths;
import winnow.query.exec.vector.Streams;
import winnow.query.exec.vector.Vectors;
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

  /** Rows that are all wanted go on as they came, since the coordinator sorts them anyway. */
  void find(Batches rows, Consumer<Batch> sink) {
    Candidates candidates = new Candidates();
    try (Batches noted = Streams.map(rows, candidates::note)) {
      Queue<Batch> head = new ArrayDeque<>();
      boolean few = takeIfFew(noted, head);
      Batches all = Streams.concat(2, part -> part == 0 ? head::poll : noted);
      Streams.drain(few ? all : execution.run(plan, _ -> all), sink);
    } finally {
      dueBytes.addAndGet(-candidates.mostBytes());
    }
  }

  /** Takes batches until they have more rows than are wanted, and says whether they ended first. */
  private boolean takeIfFew(Batches rows, Queue<Batch> taken) {
    long count = 0;
    long bytes = 0;
    try (Reservation memory = execution.scratch().reserve()) {
      for (Batch batch; (batch = rows.next()) != null; ) {
        taken.add(batch);
        count += batch.rows();
        if (count > wantedRows) {
          return false;
        }
        bytes += Vectors.heapBytes(batch);
        memory.require(Math.max(0, bytes - Sinks.SMALL_PAGE_BYTES), "a page of rows");
      }
    }
    return true;
  }

  long excessBytes() {
    return Math.max(0, dueBytes.get() - maxBytes);
  }

  boolean areTooLarge() {
    return dueBytes.get() >= maxBytes;
  }
}
