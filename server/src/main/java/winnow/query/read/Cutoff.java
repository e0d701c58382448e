package winnow.query.read;

import org.jspecify.annotations.Nullable;
import winnow.base.row.LongColumn;
import winnow.base.row.Type;
import winnow.query.plan.Datum;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.plan.SortKey;
import winnow.rows.segment.Selection;
import winnow.rows.segment.Supply;

/**
 * Drops rows that cannot be among a top-N by their first sort key, before their other columns are
 * decoded. Each worker has its own, since its rows count only together.
 */
final class Cutoff {
  private final int place;
  private final SortKey key;
  private final Supply supply = Supply.reusing();

  /** The best ranks so far, with the worst of them first. */
  private final long[] heap;

  private int size;

  private Cutoff(int place, SortKey key, int wanted) {
    this.place = place;
    this.key = key;
    this.heap = new long[wanted];
  }

  /** Null unless the plan is a top-N of a scan, first by a column of longs. */
  static @Nullable Cutoff of(Plan plan) {
    if (!(plan instanceof Plan.Limit(Plan.Sort sort, Expr.Literal(Datum.Word(long wanted), _), _))
        || wanted == 0
        || sort.keys().isEmpty()) {
      return null;
    }
    SortKey key = sort.keys().getFirst();
    Expr value = key.value();
    Plan input = sort.input();
    while (input instanceof Plan.Project project && value instanceof Expr.Ref column) {
      value = project.outputs().get(column.index());
      input = project.input();
    }
    return input instanceof Plan.Scan
            && value instanceof Expr.Ref(int place, Type type)
            && type.form() == Type.Form.LONG
            && !type.kind().isFloat()
        ? new Cutoff(place, key, Math.toIntExact(wanted))
        : null;
  }

  /** Where the sort key is among the scan's columns. */
  int place() {
    return place;
  }

  /** Arrays for one batch of the sort key. */
  Supply supply() {
    supply.takeBack();
    return supply;
  }

  /** Those of the rows with these values that tie with the N-th best so far, or beat it. */
  Selection select(LongColumn values, Selection selection) {
    if (!mayChange(values)) {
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
    int[] places = new int[rows];
    int count = 0;
    for (int row = 0; row < rows; row++) {
      if (size < heap.length || rank(values, row) >= heap[0]) {
        places[count++] = row;
      }
    }
    return selection.pick(places, count);
  }

  /** A quick test that most batches fail. */
  private boolean mayChange(LongColumn column) {
    if (size < heap.length || column.nulls() != null) {
      return true;
    }
    long[] values = column.values();
    long flip = key.descending() ? 0 : -1;
    long best = Long.MIN_VALUE;
    for (int row = 0, rows = column.size(); row < rows; row++) {
      best = Math.max(best, values[row] ^ flip);
    }
    return best >= heap[0];
  }

  /** Greater for an earlier row. NULL may tie with a value, which only keeps more rows. */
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
