package winnow.query.read;

import java.util.concurrent.atomic.AtomicLong;
import winnow.base.row.Column;
import winnow.base.row.LongColumn;
import winnow.query.plan.SortKey;
import winnow.rows.segment.Selection;

/** The best values so far of a sort key of longs, as ranks that are greater for earlier rows. */
final class BestLongs implements Cutoff.Best {
  private final SortKey key;

  /** A rank that enough rows have reached, in this worker or another. */
  private final AtomicLong reached;

  /** With the worst first. */
  private final long[] heap;

  private int size;

  BestLongs(SortKey key, int wanted, AtomicLong reached) {
    this.key = key;
    this.heap = new long[wanted];
    this.reached = reached;
  }

  @Override
  public Selection select(Column column, Selection selection) {
    LongColumn values = (LongColumn) column;
    long bound = reached.get();
    if (!mayReach(values, bound)) {
      return Selection.NONE;
    }
    int rows = values.size();
    for (int i = 0; i < rows; i++) {
      // Times tend to ascend, and the heap works least when the best come first.
      long rank = rank(values, key.descending() ? rows - 1 - i : i);
      if (size < heap.length || rank > heap[0]) {
        offer(rank);
      }
    }
    bound = size < heap.length ? bound : reached.accumulateAndGet(heap[0], Math::max);
    int[] places = new int[rows];
    int count = 0;
    for (int row = 0; row < rows; row++) {
      if (rank(values, row) >= bound) {
        places[count++] = row;
      }
    }
    return selection.pick(places, count);
  }

  /** A quick test that most batches fail. */
  private boolean mayReach(LongColumn column, long bound) {
    if (column.nulls() != null) {
      return true;
    }
    long[] values = column.values();
    long flip = key.descending() ? 0 : -1;
    long best = Long.MIN_VALUE;
    for (int row = 0, rows = column.size(); row < rows; row++) {
      best = Math.max(best, values[row] ^ flip);
    }
    return best >= bound;
  }

  /** NULL may tie with a value, which only keeps more rows. */
  private long rank(LongColumn values, int row) {
    if (values.isNull(row)) {
      return key.nullsFirst() ? Long.MAX_VALUE : Long.MIN_VALUE;
    }
    return key.descending() ? values.values()[row] : ~values.values()[row];
  }

  private void offer(long rank) {
    int at;
    if (size < heap.length) {
      for (at = size++; at > 0 && heap[(at - 1) / 2] > rank; at = (at - 1) / 2) {
        heap[at] = heap[(at - 1) / 2];
      }
    } else {
      at = 0;
      for (int child = 1; child < size; at = child, child = 2 * at + 1) {
        child += child + 1 < size && heap[child + 1] < heap[child] ? 1 : 0;
        if (heap[child] >= rank) {
          break;
        }
        heap[at] = heap[child];
      }
    }
    heap[at] = rank;
  }
}
