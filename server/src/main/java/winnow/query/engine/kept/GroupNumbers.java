package winnow.query.engine.kept;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.BytesColumn;
import winnow.base.row.Column;
import winnow.base.row.Effort;
import winnow.base.row.LongColumn;
import winnow.base.row.ObjectColumn;
import winnow.query.exec.vector.ByteRanges;
import winnow.query.exec.vector.RowOrder;
import winnow.query.exec.vector.Vectors;

/**
 * Numbers the groups of stored rows in the order of their positions. Rows that share a position are
 * nearly always one group, so they are taken for one, and their keys then compared column by
 * column. Only where bits differ does a comparison by type decide.
 */
final class GroupNumbers {
  final int[] groupOf;
  final int[] firstRows;
  int groups;

  /** The rows that are not the first of their groups. */
  private final int[] laterRows;

  private int later;

  /** The groups whose rows may have different keys. */
  private final BitSet doubted = new BitSet();

  GroupNumbers(PositionOrder order, Batch keys, RowOrder keyOrder) {
    int rows = keys.rows();
    groupOf = new int[rows];
    firstRows = new int[rows + 1];
    laterRows = new int[rows];
    numberPositions(order.positions(), order.rows());
    for (Column key : keys.columns()) {
      compare(key);
    }
    if (!doubted.isEmpty()) {
      renumber(order.rows(), keys, keyOrder);
    }
  }

  private void numberPositions(long[] positions, int[] order) {
    int count = 0;
    long previous = -1;
    for (int i = 0; i < groupOf.length; i++) {
      int row = order[i];
      firstRows[count] = row;
      laterRows[i - count] = row;
      count += (int) ((previous - positions[i]) >>> 63);
      previous = positions[i];
      groupOf[row] = count - 1;
    }
    groups = count;
    later = groupOf.length - count;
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

  private void renumber(int[] order, Batch keys, RowOrder keyOrder) {
    int count = 0;
    for (int i = 0, end; i < groupOf.length; i = end) {
      int shared = groupOf[order[i]];
      boolean inDoubt = doubted.get(shared);
      int firstAtPosition = count;
      for (end = i; end < groupOf.length && groupOf[order[end]] == shared; end++) {
        int row = order[end];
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
