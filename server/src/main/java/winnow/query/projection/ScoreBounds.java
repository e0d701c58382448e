package winnow.query.projection;

import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * For every position, a score that no group there exceeds in some runs. A cell is a range of
 * positions with one bound.
 */
final class ScoreBounds {

  /** The first cell starts at 0, and each ends where the next starts. */
  private long[] starts;

  private long[] bounds;
  private int cells = 1;

  /** Of no groups. */
  ScoreBounds(int expectedCells) {
    starts = new long[expectedCells + 1];
    bounds = new long[expectedCells + 1];
    bounds[0] = TopOrder.NO_GROUP;
  }

  /** Sets the bound from a position on, which must not be before the last one given. */
  void set(long start, long bound) {
    if (start == starts[cells - 1]) {
      bounds[cells - 1] = bound;
    } else if (bound != bounds[cells - 1]) {
      starts[cells] = start;
      bounds[cells++] = bound;
    }
  }

  ScoreBounds trimmed() {
    starts = Arrays.copyOf(starts, cells);
    bounds = Arrays.copyOf(bounds, cells);
    return this;
  }

  private long endOf(int cell) {
    return cell + 1 < cells ? starts[cell + 1] : Long.MAX_VALUE;
  }

  /** A group may have only one of two shares, so a negative one lowers no sum. */
  static long together(long a, long b, boolean adds) {
    if (adds && a > 0 && b > 0) {
      return a + b < 0 ? Long.MAX_VALUE : a + b;
    }
    return Math.max(a, b);
  }

  /** Of this one's runs and another's together. */
  ScoreBounds with(ScoreBounds other, boolean adds) {
    ScoreBounds both = new ScoreBounds(cells + other.cells);
    int own = 0;
    int others = 0;
    for (long start = 0; start != Long.MAX_VALUE; ) {
      both.set(start, together(bounds[own], other.bounds[others], adds));
      long ownEnd = endOf(own);
      long othersEnd = other.endOf(others);
      start = Math.min(ownEnd, othersEnd);
      own += ownEnd == start ? 1 : 0;
      others += othersEnd == start ? 1 : 0;
    }
    return both;
  }

  /** The bound that so many cells reach, of those up to a bound. The lowest score if fewer do. */
  long reachedBy(int count, long most) {
    HighestScores highest = new HighestScores(count);
    for (int cell = 0; cell < cells; cell++) {
      if (bounds[cell] <= most) {
        highest.add(bounds[cell]);
      }
    }
    return highest.least();
  }

  /** The starts and ends of the cells with a bound from {@code least} to {@code most}. */
  long[] between(long least, long most) {
    LongStream.Builder ranges = LongStream.builder();
    for (int cell = 0; cell < cells; cell++) {
      int first = cell;
      while (cell < cells && bounds[cell] >= least && bounds[cell] <= most) {
        cell++;
      }
      if (cell > first) {
        ranges.add(starts[first]).add(endOf(cell - 1));
      }
    }
    return ranges.build().toArray();
  }

  long sizeBytes() {
    return 2L * Long.BYTES * starts.length;
  }
}
