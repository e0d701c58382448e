package winnow.rows.freeze;

import static winnow.base.row.LittleEndian.getLong;

import java.util.Arrays;
import java.util.stream.IntStream;
import winnow.base.row.Batch;
import winnow.base.row.BytesColumn;
import winnow.base.row.Column;
import winnow.base.row.DictColumn;
import winnow.base.row.LongColumn;
import winnow.base.row.SeqMap;
import winnow.rows.segment.Segment;
import winnow.rows.store.Copy;
import winnow.rows.store.LogReader;

/** Checks that a segment, read as queries will read it, says exactly what a log says. */
final class Comparison {
  private static final long READ_BYTES = 4 << 20;

  /** Each pass reads all of a log's small blocks, and each column may bring a dictionary. */
  private static final int COLUMNS_AT_ONCE = 5;

  private static final int SHORT_BYTES = 2 * Long.BYTES;

  private Comparison() {}

  static boolean agree(Copy log, Copy segment) {
    LogReader source = (LogReader) log.rows();
    int rows = log.seqs().rows();
    SeqMap.Runs expected = log.seqs().toWire();
    SeqMap.Runs found = segment.seqs().toWire();
    boolean same =
        segment.rows().rows() == rows
            && segment.rows().columnCount() == log.rows().columnCount()
            && Arrays.equals(expected.ends(), found.ends())
            && Arrays.equals(expected.firstSeqs(), found.firstSeqs())
            && Arrays.equals(log.losers().toArray(), segment.losers().toArray());
    int count = log.rows().columnCount();
    for (int first = 0; same && first < count; first += COLUMNS_AT_ONCE) {
      int[] columns = IntStream.range(first, Math.min(count, first + COLUMNS_AT_ONCE)).toArray();
      for (int from = 0, to; same && from < rows; from = to) {
        int windowEnd = (from / Segment.WINDOW_ROWS + 1) * Segment.WINDOW_ROWS;
        to = Math.min(Math.min(rows, windowEnd), source.endWithin(from, READ_BYTES));
        Batch logged = source.read(columns, from, to);
        Batch frozen = segment.rows().read(columns, from, to);
        for (int i = 0; same && i < columns.length; i++) {
          same = agree(logged.column(i), frozen.column(i));
        }
      }
    }
    return same && ((Segment) segment.rows()).totalsAddUp();
  }

  static boolean agree(Column a, Column b) {
    if (a.size() != b.size() || a instanceof LongColumn != b instanceof LongColumn) {
      return false;
    }
    if (a instanceof LongColumn left && b instanceof LongColumn right) {
      return agree(left, right);
    }
    return b instanceof DictColumn coded
        ? agree(DictColumn.plain(a), coded)
        : agree(DictColumn.plain(a), (BytesColumn) b);
  }

  private static boolean agree(LongColumn a, LongColumn b) {
    if (a.nulls() == null && b.nulls() == null) {
      return Arrays.equals(a.values(), 0, a.size(), b.values(), 0, b.size());
    }
    for (int row = 0; row < a.size(); row++) {
      if (a.isNull(row) != b.isNull(row)
          || (!a.isNull(row) && a.values()[row] != b.values()[row])) {
        return false;
      }
    }
    return true;
  }

  private static boolean agree(BytesColumn a, BytesColumn b) {
    int rows = a.size();
    if (a.nulls() == null
        && b.nulls() == null
        && Arrays.equals(a.offsets(), 0, rows + 1, b.offsets(), 0, rows + 1)) {
      int start = a.offsets()[0];
      int end = a.offsets()[rows];
      return Arrays.equals(a.data(), start, end, b.data(), start, end);
    }
    for (int row = 0; row < a.size(); row++) {
      if (a.isNull(row) != b.isNull(row) || (!a.isNull(row) && !sameValue(a, row, b, row))) {
        return false;
      }
    }
    return true;
  }

  private static boolean agree(BytesColumn a, DictColumn b) {
    for (int row = 0; row < a.size(); row++) {
      if (a.isNull(row) != b.isNull(row)
          || (!a.isNull(row) && !sameValue(a, row, b.dictionary(), b.codes()[row]))) {
        return false;
      }
    }
    return true;
  }

  /** Short values are compared as two words, which is cheaper than the library's call. */
  private static boolean sameValue(BytesColumn a, int i, BytesColumn b, int j) {
    int left = a.offsets()[i];
    int right = b.offsets()[j];
    int length = a.length(i);
    if (length != b.length(j)) {
      return false;
    }
    if (length > SHORT_BYTES
        || left + SHORT_BYTES > a.data().length
        || right + SHORT_BYTES > b.data().length) {
      return Arrays.equals(a.data(), left, left + length, b.data(), right, right + length);
    }
    long first = getLong(a.data(), left) ^ getLong(b.data(), right);
    long second = getLong(a.data(), left + Long.BYTES) ^ getLong(b.data(), right + Long.BYTES);
    int firstBits = Long.numberOfTrailingZeros(first);
    int sameBits = firstBits + (firstBits >> 6) * Long.numberOfTrailingZeros(second);
    return sameBits >= length * Byte.SIZE;
  }
}
