package winnow.rows.segment;

import java.util.ArrayList;
import java.util.List;

/**
 * Where decoded columns get their arrays. Reused arrays stay in the processor's cache, and spare
 * the collector eight bytes for every value scanned. Their old contents are arbitrary.
 *
 * <p>Nobody reserves them, so none is longer than a batch has needed. Batches of wide rows are
 * short.
 */
public final class Supply {
  /** Makes a new array every time. Safe from any thread. */
  public static final Supply FRESH = new Supply(false);

  private final boolean reuses;
  private final List<long[]> longs = new ArrayList<>();
  private final List<int[]> ints = new ArrayList<>();
  private int longsTaken;
  private int intsTaken;

  private Supply(boolean reuses) {
    this.reuses = reuses;
  }

  /** For one thread, which keeps no column past the next {@link #takeBack}. */
  public static Supply reusing() {
    return new Supply(true);
  }

  public void takeBack() {
    if (reuses) {
      longsTaken = 0;
      intsTaken = 0;
    }
  }

  long[] longs(int size) {
    if (!reuses || size > Segment.WINDOW_ROWS) {
      return new long[size];
    }
    if (longsTaken == longs.size()) {
      longs.add(new long[size]);
    } else if (longs.get(longsTaken).length < size) {
      longs.set(longsTaken, new long[size]);
    }
    return longs.get(longsTaken++);
  }

  int[] ints(int size) {
    if (!reuses || size > Segment.WINDOW_ROWS) {
      return new int[size];
    }
    if (intsTaken == ints.size()) {
      ints.add(new int[size]);
    } else if (ints.get(intsTaken).length < size) {
      ints.set(intsTaken, new int[size]);
    }
    return ints.get(intsTaken++);
  }
}
