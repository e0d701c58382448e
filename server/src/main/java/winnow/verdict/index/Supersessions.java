package winnow.verdict.index;

import java.util.Arrays;

/**
 * Rows that were superseded in a stretch of the sequence, from the number asked for up to {@code
 * endSeq}.
 *
 * @param causes the number of the row whose arrival superseded each
 * @param seqs their own numbers
 * @param extents with {@code offsets}, their row ids
 */
public record Supersessions(
    long[] causes, long[] seqs, long[] extents, int[] offsets, long endSeq) {
  /**
   * Which are wanted.
   *
   * @param extents ascending; none for all of the table's
   */
  public record Selector(long table, long[] extents, long fromSeq, long untilSeq) {
    public Selector between(long from, long until) {
      return new Selector(table, extents, from, until);
    }

    boolean has(long rowsTable, long extent) {
      return rowsTable == table
          && (extents.length == 0 || Arrays.binarySearch(extents, extent) >= 0);
    }
  }

  /** Gathers them, from one index or several. */
  public static final class Builder {
    private long[] causes = new long[16];
    private long[] seqs = new long[16];
    private long[] extents = new long[16];
    private int[] offsets = new int[16];
    private int size;

    int size() {
      return size;
    }

    void add(long cause, long seq, long extent, int offset) {
      if (size == causes.length) {
        resize(2 * size);
      }
      causes[size] = cause;
      seqs[size] = seq;
      extents[size] = extent;
      offsets[size++] = offset;
    }

    public Supersessions build(long endSeq) {
      resize(size);
      return new Supersessions(causes, seqs, extents, offsets, endSeq);
    }

    private void resize(int length) {
      causes = Arrays.copyOf(causes, length);
      seqs = Arrays.copyOf(seqs, length);
      extents = Arrays.copyOf(extents, length);
      offsets = Arrays.copyOf(offsets, length);
    }
  }

  public int size() {
    return causes.length;
  }

  boolean names(int at, Winner row) {
    return seqs[at] == row.seq() && extents[at] == row.extent() && offsets[at] == row.offset();
  }
}
