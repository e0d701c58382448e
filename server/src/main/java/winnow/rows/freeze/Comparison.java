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
import winnow.rows.segment.OnePass;
import winnow.rows.segment.Rows;
import winnow.rows.segment.Segment;
import winnow.rows.store.Copy;
import winnow.rows.store.LogReader;

/** Checks that a segment, read as queries will read it, says exactly what a log says. */
public final class Comparison {
  private static final long READ_BYTES = 512 << 10;

  /** Each pass reads all of a log's small blocks, and each column may bring a dictionary. */
  private static final int COLUMNS_AT_ONCE = 5;

  private static final int SHORT_BYTES = 2 * Long.BYTES;

  /** By a value's length, its bytes in its first word and in its second. */
  private static final long[] MASKS = new long[2 * (SHORT_BYTES + 1)];

  static {
    Arrays.setAll(
        MASKS,
        at -> {
          int bytes = at / 2 - at % 2 * Long.BYTES;
          return bytes >= Long.BYTES ? -1 : (1L << (Byte.SIZE * Math.max(0, bytes))) - 1;
        });
  }

  private Comparison() {}

  public static boolean agree(Copy log, Segment segment) {
    return agree(log, segment, IntStream.range(0, log.rows().columnCount()).toArray())
        && segment.totalsAddUp();
  }

  /** The same for just some columns, as those that a stub has. */
  static boolean agree(Copy log, Segment segment, int[] all) {
    Rows source = log.rows() instanceof LogReader reader ? reader.onePass() : log.rows();
    Rows frozenRows = OnePass.over(segment);
    int rows = log.seqs().rows();
    SeqMap.Runs expected = log.seqs().toRuns();
    SeqMap.Runs found = segment.seqs().toRuns();
    boolean same =
        segment.rows() == rows
            && segment.columnCount() == log.rows().columnCount()
            && Arrays.equals(expected.ends(), found.ends())
            && Arrays.equals(expected.firstSeqs(), found.firstSeqs())
            && Arrays.equals(log.losers().toArray(), segment.losers().toArray());
    for (int first = 0; same && first < all.length; first += COLUMNS_AT_ONCE) {
      int[] columns = Arrays.copyOfRange(all, first, Math.min(all.length, first + COLUMNS_AT_ONCE));
      for (int from = 0, to; same && from < rows; from = to) {
        int windowEnd = (from / Segment.WINDOW_ROWS + 1) * Segment.WINDOW_ROWS;
        Batch logged = source.readWithin(columns, from, Math.min(rows, windowEnd), READ_BYTES);
        to = from + logged.rows();
        Batch frozen = frozenRows.read(columns, from, to);
        for (int i = 0; same && i < columns.length; i++) {
          same = agree(logged.column(i), frozen.column(i));
        }
      }
    }
    return same && segment.summariesHold();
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
    if (a.nulls() == null && b.nulls() == null && areShortAndEqual(a, b)) {
      return true;
    }
    for (int row = 0; row < a.size(); row++) {
      if (a.isNull(row) != b.isNull(row)
          || (!a.isNull(row) && !sameValue(a, row, b.dictionary(), b.codes()[row]))) {
        return false;
      }
    }
    return true;
  }

  /**
   * Compares values as two words, with no branch, so that the waits for the dictionary's memory
   * overlap. False says nothing: a value may be too long for this.
   */
  private static boolean areShortAndEqual(BytesColumn a, DictColumn b) {
    byte[] left = a.data();
    int[] leftStarts = a.offsets();
    byte[] right = b.dictionary().data();
    int[] rightStarts = b.dictionary().offsets();
    int[] codes = b.codes();
    int rows = a.size();
    if (leftStarts[rows] + SHORT_BYTES > left.length
        || rightStarts[b.dictionary().size()] + SHORT_BYTES > right.length
        || leftStarts[rows] - leftStarts[0] > SHORT_BYTES * rows) {
      return false;
    }
    long differing = 0;
    for (int row = 0; row < rows; row++) {
      int from = leftStarts[row];
      int at = rightStarts[codes[row]];
      int length = leftStarts[row + 1] - from;
      int compared = Math.min(length, SHORT_BYTES);
      differing |=
          ((length ^ compared) | (length ^ (rightStarts[codes[row] + 1] - at)))
              | ((getLong(left, from) ^ getLong(right, at)) & MASKS[2 * compared])
              | ((getLong(left, from + 8) ^ getLong(right, at + 8)) & MASKS[2 * compared + 1]);
    }
    return differing == 0;
  }

  private static boolean sameValue(BytesColumn a, int i, BytesColumn b, int j) {
    int[] left = a.offsets();
    int[] right = b.offsets();
    return Arrays.equals(a.data(), left[i], left[i + 1], b.data(), right[j], right[j + 1]);
  }
}
