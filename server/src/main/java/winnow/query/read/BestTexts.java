package winnow.query.read;

import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import winnow.base.row.BytesColumn;
import winnow.base.row.Column;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.SortKey;
import winnow.rows.segment.Selection;

/**
 * The best values so far of a sort key of bytes, by their starts. NULLs are never counted and,
 * where they come first, always kept.
 */
final class BestTexts implements Cutoff.Best {
  private final SortKey key;
  private final int wanted;
  private final Comparator<byte[]> earlierFirst;

  /** A start that enough rows have reached, in this worker or another. */
  private final AtomicReference<byte @Nullable []> reached;

  /** With the worst first. */
  private final PriorityQueue<byte[]> heap;

  BestTexts(SortKey key, int wanted, AtomicReference<byte @Nullable []> reached) {
    Comparator<byte[]> ascending = Arrays::compareUnsigned;
    this.key = key;
    this.wanted = wanted;
    this.reached = reached;
    this.earlierFirst = key.descending() ? ascending.reversed() : ascending;
    this.heap = new PriorityQueue<>(earlierFirst.reversed());
  }

  @Override
  public Selection select(Column column, Selection selection) {
    BytesColumn values = Vectors.bytes(column);
    int[] entries = Vectors.entries(column);
    int rows = column.size();
    int[] places = new int[rows];
    int count = 0;
    byte[] bound = reached.get();
    for (int i = 0; i < rows; i++) {
      // Keys tend to ascend, and the bound rises soonest when the best come first.
      int row = key.descending() ? rows - 1 - i : i;
      if (column.isNull(row)) {
        places[count] = row;
        count += key.nullsFirst() || bound == null ? 1 : 0;
        continue;
      }
      int order = bound == null ? -1 : compare(values, entries[row], bound);
      if (order < 0) {
        bound = offer(TextRange.startOf(values, entries[row]));
      }
      places[count] = row;
      count += order <= 0 ? 1 : 0;
    }
    Arrays.sort(places, 0, count);
    return selection.pick(places, count);
  }

  private int compare(BytesColumn values, int entry, byte[] bound) {
    int order = TextRange.compareStart(values, entry, bound);
    return key.descending() ? -order : order;
  }

  /** Gives the bound from now on. */
  private byte @Nullable [] offer(byte[] start) {
    heap.add(start);
    if (heap.size() > wanted) {
      heap.remove();
    }
    byte[] own = heap.size() < wanted ? null : heap.element();
    return reached.updateAndGet(
        known ->
            own != null && (known == null || earlierFirst.compare(own, known) < 0) ? own : known);
  }
}
