package winnow.lab.promises;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * The order in which the cluster finally says that it stored the rows. Only that order is taken
 * from it. Values come from the history, and verdicts are worked out here: a key's first row wins.
 */
final class Truth {
  /** Rows fall into groups by venue, by old or not, and by excluded or not. */
  static final int GROUPS = Write.VENUES * 4;

  private static final int ROWS_PER_SUBTOTAL = 1024;

  private final List<Write> writes;
  private final int[] winnerOfKey;
  private long[] seqs = new long[1024];
  private long[] origins = new long[1024];
  private long[][] subtotals = new long[1][];
  private final long[] totals = new long[2 * GROUPS];
  private int size;

  /** {@code writes} must be complete. */
  Truth(List<Write> writes) {
    this.writes = List.copyOf(writes);
    int keys = writes.stream().flatMapToInt(write -> Arrays.stream(write.keys())).max().orElse(0);
    winnerOfKey = new int[keys + 1];
    Arrays.fill(winnerOfKey, -1);
    subtotals[0] = totals.clone();
  }

  /** Adds the next row, whose sequence number must be the highest so far. */
  void add(long seq, int write, int line) {
    if (size == seqs.length) {
      seqs = Arrays.copyOf(seqs, 2 * size);
      origins = Arrays.copyOf(origins, 2 * size);
    }
    seqs[size] = seq;
    origins[size] = (long) write << 32 | line;
    if (winnerOfKey[key(size)] < 0) {
      winnerOfKey[key(size)] = size;
    }
    count(size++, totals);
    if (size % ROWS_PER_SUBTOTAL == 0) {
      int at = size / ROWS_PER_SUBTOTAL;
      subtotals = at < subtotals.length ? subtotals : Arrays.copyOf(subtotals, 2 * at);
      subtotals[at] = totals.clone();
    }
  }

  static int group(int venue, boolean old, boolean excluded) {
    return venue * 4 + (old ? 2 : 0) + (excluded ? 1 : 0);
  }

  private void count(int row, long[] sums) {
    int group = group(key(row) % Write.VENUES, write(row).isOld(line(row)), isExcluded(row));
    sums[2 * group]++;
    sums[2 * group + 1] += write(row).cents(line(row));
  }

  /** Each group's count and cents below a watermark. */
  long[] totalsBelow(long watermark) {
    int end = rowsBelow(watermark);
    long[] sums = subtotals[end / ROWS_PER_SUBTOTAL].clone();
    for (int row = end - end % ROWS_PER_SUBTOTAL; row < end; row++) {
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
