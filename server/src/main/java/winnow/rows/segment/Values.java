package winnow.rows.segment;

import java.util.Arrays;
import winnow.base.row.BytesColumn;
import winnow.base.row.Column;
import winnow.base.row.DictColumn;
import winnow.base.row.LongColumn;

/** Compares values in the forms that tables hold them in. */
public final class Values {
  private Values() {}

  /** Whether two values of one type are held alike. NULL is the same as NULL. */
  public static boolean same(Column a, int inA, Column b, int inB) {
    if (a.isNull(inA) || b.isNull(inB)) {
      return a.isNull(inA) == b.isNull(inB);
    } else if (a instanceof DictColumn coded) {
      return same(coded.dictionary(), coded.codes()[inA], b, inB);
    } else if (b instanceof DictColumn coded) {
      return same(a, inA, coded.dictionary(), coded.codes()[inB]);
    } else if (a instanceof BytesColumn left && b instanceof BytesColumn right) {
      int[] mine = left.offsets();
      int[] theirs = right.offsets();
      return Arrays.equals(
          left.data(), mine[inA], mine[inA + 1], right.data(), theirs[inB], theirs[inB + 1]);
    }
    return ((LongColumn) a).values()[inA] == ((LongColumn) b).values()[inB];
  }
}
