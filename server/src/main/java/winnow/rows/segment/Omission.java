package winnow.rows.segment;

import java.util.ArrayList;
import java.util.List;
import winnow.base.row.Batch;
import winnow.base.row.Column;
import winnow.base.row.DictColumn;
import winnow.base.row.LongColumn;

/** Takes a few rows out of the groups of {@link Totals} that count them. For one use. */
final class Omission {
  private final Column values;
  private final Batch measures;

  // The rows by the hash of their values, as chains of a row plus one that end in 0.
  private final int[] firsts;
  private final int[] next;
  private int taken;

  /** Each row has a value, and a number or NULL for each measure. */
  Omission(Column values, Batch measures) {
    this.values = plain(values);
    this.measures = measures;
    firsts = new int[8 * Integer.highestOneBit(values.size())];
    next = new int[values.size()];
    for (int row = 0; row < next.length; row++) {
      int slot = slotOf(this.values, row);
      next[row] = firsts[slot];
      firsts[slot] = row + 1;
    }
  }

  /** The groups that still have rows. It changes the arrays of those given. */
  List<Batch> takeFrom(List<Batch> batches) {
    List<Batch> rest = new ArrayList<>();
    for (Batch groups : batches) {
      Column keys = plain(groups.column(0));
      long[] rows = numbers(groups, 1);
      int[] kept = new int[groups.rows()];
      int count = 0;
      for (int group = 0; group < groups.rows(); group++) {
        for (int row = firsts[slotOf(keys, group)] - 1; row >= 0; row = next[row] - 1) {
          if (Values.same(keys, group, values, row)) {
            subtract(row, groups, group);
          }
        }
        kept[count] = group;
        count += rows[group] > 0 ? 1 : 0;
      }
      if (count > 0) {
        rest.add(count == groups.rows() ? groups : groups.gather(kept, count));
      }
    }
    if (taken != next.length) {
      throw SegmentFormat.damaged("its totals lack some of its rows");
    }
    return rest;
  }

  private void subtract(int row, Batch groups, int group) {
    taken++;
    numbers(groups, 1)[group]--;
    for (int i = 0; i < measures.columns().size(); i++) {
      if (measures.column(i).isNull(row)) {
        numbers(groups, 3 + 2 * i)[group]--;
      } else {
        numbers(groups, 2 + 2 * i)[group] -= numbers(measures, i)[row];
      }
    }
  }

  private int slotOf(Column column, int row) {
    return (int) ValueFilter.hash(column, row) & (firsts.length - 1);
  }

  private static long[] numbers(Batch batch, int column) {
    return ((LongColumn) batch.column(column)).values();
  }

  private static Column plain(Column column) {
    return column instanceof DictColumn ? DictColumn.plain(column) : column;
  }
}
