package winnow.query.projection;

import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.BytesColumn;
import winnow.base.row.Column;
import winnow.base.row.Effort;
import winnow.base.row.LongColumn;
import winnow.base.row.ObjectColumn;
import winnow.base.row.Type;
import winnow.query.exec.vector.ByteRanges;
import winnow.query.exec.vector.RowOrder;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Expr;
import winnow.query.plan.SortKey;

/**
 * Numbers the groups of stored rows in the order of their positions. Rows that share a position are
 * nearly always one group, so they are taken for one, and their keys then compared column by
 * column. Only where bits differ does a comparison by type decide. For one thread.
 */
final class GroupNumbers {
  private final PositionOrder order = new PositionOrder();
  private final RowOrder keyOrder;

  /** The groups whose rows may have different keys. */
  private final BitSet doubted = new BitSet();

  private int[] groupOf = {};
  private int[] firstRows = {};

  /** The rows that are not the first of their groups. */
  private int[] laterRows = {};

  private int rows;
  private int groups;
  private int later;

  GroupNumbers(List<Type> keys) {
    keyOrder = new RowOrder(Expr.refs(keys).stream().map(SortKey::ascending).toList());
  }

  /** Returns how many groups there are. */
  int number(LongColumn positions, Batch keys) {
    rows = positions.size();
    if (groupOf.length <= rows) {
      groupOf = new int[rows + rows / 8 + 1];
      firstRows = new int[groupOf.length];
      laterRows = new int[groupOf.length];
    }
    order.sort(positions);
    numberPositions(order.positions(), order.rows());
    doubted.clear();
    for (Column key : keys.columns()) {
      compare(key);
    }
    if (!doubted.isEmpty()) {
      renumber(order.rows(), keys);
    }
    return groups;
  }

  /** Each row's group, until the next rows are numbered. */
  int[] groupOf() {
    return groupOf;
  }

  /** Each group's first row, likewise. */
  int[] firstRows() {
    return firstRows;
  }

  private void numberPositions(long[] positions, int[] sorted) {
    int count = 0;
    long previous = -1;
    for (int i = 0; i < rows; i++) {
      int row = sorted[i];
      firstRows[count] = row;
      laterRows[i - count] = row;
      count += (int) ((previous - positions[i]) >>> 63);
      previous = positions[i];
      groupOf[row] = count - 1;
    }
    groups = count;
    later = rows - count;
  }

  private void compare(Column key) {
    if (key instanceof ObjectColumn) {
      for (int i = 0; i < later; i++) {
        doubted.set(groupOf[laterRows[i]]);
      }
      return;
    }
    compareNulls(Vectors.nulls(key));
    if (key instanceof LongColumn longs) {
      compareLongs(longs.values());
    } else {
      compareBytes(Vectors.bytes(key), Vectors.entries(key));
    }
  }

  private void compareNulls(boolean @Nullable [] nulls) {
    for (int i = 0; nulls != null && i < later; i++) {
      int group = groupOf[laterRows[i]];
      if (nulls[laterRows[i]] != nulls[firstRows[group]]) {
        doubted.set(group);
      }
    }
  }

  private void compareLongs(long[] values) {
    for (int i = 0; i < later; i++) {
      int group = groupOf[laterRows[i]];
      if (values[laterRows[i]] != values[firstRows[group]]) {
        doubted.set(group);
      }
    }
  }

  private void compareBytes(BytesColumn values, int[] entries) {
    byte[] data = values.data();
    int[] offsets = values.offsets();
    for (int i = 0; i < later; i++) {
      int group = groupOf[laterRows[i]];
      int own = entries[laterRows[i]];
      int first = entries[firstRows[group]];
      int length = offsets[own + 1] - offsets[own];
      if (length != offsets[first + 1] - offsets[first]
          || !ByteRanges.equal(data, offsets[own], data, offsets[first], length)) {
        doubted.set(group);
      }
    }
  }

  private void renumber(int[] sorted, Batch keys) {
    int count = 0;
    for (int i = 0, end; i < rows; i = end) {
      int shared = groupOf[sorted[i]];
      boolean inDoubt = doubted.get(shared);
      int firstAtPosition = count;
      for (end = i; end < rows && groupOf[sorted[end]] == shared; end++) {
        int row = sorted[end];
        int group = firstAtPosition;
        while (inDoubt
            && group < count
            && keyOrder.compare(keys, firstRows[group], keys, row) != 0) {
          Effort.tick();
          group++;
        }
        if (group == count) {
          firstRows[count++] = row;
        }
        groupOf[row] = group;
      }
    }
    groups = count;
  }
}
