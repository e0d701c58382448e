package winnow.lab.promises;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * The order in which the cluster finally says that it stored the rows. Only that order is taken
 * from it. Values come from the history, and verdicts are worked out here: a key's first row wins.
 */
final class Truth {
  /** A group has its count, its cents and the sum of its line numbers. */
  static final int SUMS = 3;

  private static final int DAYS = Write.Day.values().length;

  /** Rows fall into groups by venue, by kind of day, and by excluded or not. */
  private static final int GROUPS = Write.VENUES * DAYS * 2;

  private static final int ROWS_PER_SUBTOTAL = 1024;

  private final List<Write> writes;
  private final int[] winnerOfKey;
  private final int[] lastOfWrite;
  private final int[] firstOfWrite;

  /** By view, each write's count and cents over all its rows. */
  private final long[][] wholeWrites = new long[Query.View.values().length][];

  private int[] previousOfWrite = new int[1024];
  private long[] seqs = new long[1024];
  private long[] origins = new long[1024];
  private long[][] subtotals = new long[1][];
  private final long[] totals = new long[SUMS * GROUPS];
  private int size;

  /** {@code writes} must be complete. */
  Truth(List<Write> writes) {
    this.writes = List.copyOf(writes);
    int keys = writes.stream().flatMapToInt(write -> Arrays.stream(write.keys())).max().orElse(0);
    winnerOfKey = new int[keys + 1];
    Arrays.fill(winnerOfKey, -1);
    lastOfWrite = new int[writes.size()];
    Arrays.fill(lastOfWrite, -1);
    firstOfWrite = new int[writes.size()];
    Arrays.setAll(wholeWrites, _ -> new long[2 * writes.size()]);
    subtotals[0] = totals.clone();
  }

  /** Adds the next row, whose sequence number must be the highest so far. */
  void add(long seq, int write, int line) {
    if (size == seqs.length) {
      seqs = Arrays.copyOf(seqs, 2 * size);
      origins = Arrays.copyOf(origins, 2 * size);
      previousOfWrite = Arrays.copyOf(previousOfWrite, 2 * size);
    }
    if (lastOfWrite[write] < 0) {
      firstOfWrite[write] = size;
    }
    previousOfWrite[size] = lastOfWrite[write];
    lastOfWrite[write] = size;
    seqs[size] = seq;
    origins[size] = (long) write << 32 | line;
    if (winnerOfKey[key(size)] < 0) {
      winnerOfKey[key(size)] = size;
    }
    for (Query.View view : Query.View.values()) {
      countIfShown(size, view, wholeWrites[view.ordinal()], 2 * write);
    }
    count(size++, totals);
    if (size % ROWS_PER_SUBTOTAL == 0) {
      int at = size / ROWS_PER_SUBTOTAL;
      subtotals = at < subtotals.length ? subtotals : Arrays.copyOf(subtotals, 2 * at);
      subtotals[at] = totals.clone();
    }
  }

  /** Where a group's sums begin in an array of totals. */
  static int place(int venue, Write.Day day, boolean excluded) {
    return SUMS * ((venue * DAYS + day.ordinal()) * 2 + (excluded ? 1 : 0));
  }

  private void count(int row, long[] sums) {
    int at = place(key(row) % Write.VENUES, write(row).day(line(row)), isExcluded(row));
    sums[at]++;
    sums[at + 1] += write(row).cents(line(row));
    sums[at + 2] += line(row);
  }

  /** Each group's sums over a range of sequence numbers, for one write or, given -1, for all. */
  long[] totals(int write, long from, long to) {
    int first = rowsBelow(from);
    int end = Math.max(first, rowsBelow(to));
    if (write < 0) {
      long[] before = totalsOfFirst(first);
      long[] sums = totalsOfFirst(end);
      Arrays.setAll(sums, at -> sums[at] - before[at]);
      return sums;
    }
    long[] sums = new long[totals.length];
    int last = write < lastOfWrite.length ? lastOfWrite[write] : -1;
    for (int row = last; row >= first; row = previousOfWrite[row]) {
      if (row < end) {
        count(row, sums);
      }
    }
    return sums;
  }

  /** The count and cents of a write's rows that a view shows among the first {@code end} rows. */
  long[] sumsOfWrite(int write, Query.View view, int end) {
    if (lastOfWrite[write] < end) {
      return Arrays.copyOfRange(wholeWrites[view.ordinal()], 2 * write, 2 * write + 2);
    }
    long[] sums = new long[2];
    int last = firstOfWrite[write] < end ? lastOfWrite[write] : -1;
    for (int row = last; row >= 0; row = previousOfWrite[row]) {
      if (row < end) {
        countIfShown(row, view, sums, 0);
      }
    }
    return sums;
  }

  private void countIfShown(int row, Query.View view, long[] sums, int at) {
    if (view.shows(isExcluded(row))) {
      sums[at]++;
      sums[at + 1] += write(row).cents(line(row));
    }
  }

  int writes() {
    return writes.size();
  }

  private long[] totalsOfFirst(int rows) {
    long[] sums = subtotals[rows / ROWS_PER_SUBTOTAL].clone();
    for (int row = rows - rows % ROWS_PER_SUBTOTAL; row < rows; row++) {
      count(row, sums);
    }
    return sums;
  }

  int size() {
    return size;
  }

  int rowsBelow(long watermark) {
    int found = Arrays.binarySearch(seqs, 0, size, watermark);
    return found < 0 ? -found - 1 : found;
  }

  long seq(int row) {
    return seqs[row];
  }

  Write write(int row) {
    return writes.get((int) (origins[row] >>> 32));
  }

  int line(int row) {
    return (int) origins[row];
  }

  int key(int row) {
    return write(row).keys()[line(row)];
  }

  /** The row that won this row's key. */
  int winner(int row) {
    return winnerOfKey[key(row)];
  }

  boolean isExcluded(int row) {
    return winner(row) != row;
  }

  /** Only a second copy of the very same line has the same values. */
  boolean differs(int row) {
    return origins[row] != origins[winner(row)];
  }

  /** Gives the key's winner, if it has one below the watermark. */
  void ifWinner(long key, long watermark, IntConsumer action) {
    int row = key < winnerOfKey.length ? winnerOfKey[(int) key] : -1;
    if (row >= 0 && seqs[row] < watermark) {
      action.accept(row);
    }
  }

  String text(int row) {
    return write(row).row(line(row)) + "|" + seqs[row];
  }
}
