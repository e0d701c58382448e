package winnow.query.read;

import org.roaringbitmap.RoaringBitmap;
import winnow.base.row.Column;
import winnow.query.exec.vector.Vectors;
import winnow.rows.segment.Rows;
import winnow.rows.segment.Segment;
import winnow.rows.segment.Selection;

/** The rows of one extent whose cancel column is true, as far as read. Safe from any thread. */
public final class Cancels {
  private volatile RoaringBitmap found = new RoaringBitmap();
  private int readRows;

  public static boolean isCancel(Column flags, int row) {
    return Vectors.longs(flags)[row] != 0 && !flags.isNull(row);
  }

  /** Those among some ranges of offsets. The column is -1 for a table that has none. */
  static RoaringBitmap among(Rows rows, int column, ReadPiece piece) {
    RoaringBitmap cancels = new RoaringBitmap();
    if (column < 0 || piece.isEmpty()) {
      return cancels;
    }
    for (int at = ExtentScan.windowOf(piece.start()); at < piece.end(); at += Segment.WINDOW_ROWS) {
      Selection some = Selection.within(piece.ranges(), at, at + Segment.WINDOW_ROWS);
      if (some.count() > 0) {
        Column flags = rows.read(new int[] {column}, some.first(), some.end()).column(0);
        for (int row = 0, count = flags.size(); row < count; row++) {
          if (isCancel(flags, row)) {
            cancels.add(some.first() + row);
          }
        }
      }
    }
    cancels.trim();
    return cancels;
  }

  /** At least those below an offset. The set is never modified. */
  synchronized RoaringBitmap below(Rows rows, int column, long extent, int end) {
    RoaringBitmap more = among(rows, column, ReadPiece.of(extent, readRows, end));
    found = more.isEmpty() ? found : RoaringBitmap.or(found, more);
    readRows = Math.max(readRows, end);
    return found;
  }

  long heapBytes() {
    return found.getLongSizeInBytes();
  }
}
