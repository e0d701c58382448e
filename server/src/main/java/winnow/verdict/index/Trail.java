package winnow.verdict.index;

import java.util.Arrays;

/**
 * The stretches of the key log that are worth reading whole for a replay. Keys that are resent in
 * their first order lie in that order in the log, though among other feeds' keys. So between the
 * blocks of two that were found lie all that came between them.
 */
final class Trail {
  /** How many pages can be read through for what one search costs. */
  private static final int PAGES_PER_CACHED_SEARCH = 2;

  private static final int PAGES_PER_COLD_SEARCH = 32;

  /** Ascending and apart: the first page in the high half, and the last in the low. */
  private final long[] stretches;

  private int count;

  /**
   * @param keys the first {@code keyCount} are in the order in which they were sent
   * @param sampled ascending positions among those, of the keys that have been searched for
   * @param cold whether those searches waited for the disk
   */
  Trail(Wanted wanted, int[] keys, int keyCount, int[] sampled, boolean cold) {
    long found = Arrays.stream(keys, 0, keyCount).filter(wanted::isFound).count();
    double searchesPerKey = sampled.length / (double) Math.max(sampled.length, found);
    double pagesPerKey = searchesPerKey * (cold ? PAGES_PER_COLD_SEARCH : PAGES_PER_CACHED_SEARCH);
    stretches = new long[sampled.length];
    for (int i = 1; i < sampled.length; i++) {
      int one = keys[sampled[i - 1]];
      int next = keys[sampled[i]];
      if (wanted.isFound(one) && wanted.isFound(next)) {
        int pages = wanted.page(next) - wanted.page(one);
        if (pages > 1 && pages <= pagesPerKey * (sampled[i] - sampled[i - 1] - 1)) {
          stretches[count++] = (long) wanted.page(one) << Integer.SIZE | wanted.page(next);
        }
      }
    }
    join();
  }

  int count() {
    return count;
  }

  int firstPage(int stretch) {
    return (int) (stretches[stretch] >>> Integer.SIZE);
  }

  int lastPage(int stretch) {
    return (int) stretches[stretch];
  }

  private void join() {
    Arrays.sort(stretches, 0, count);
    int kept = 0;
    for (int i = 0; i < count; i++) {
      if (kept > 0 && firstPage(i) <= lastPage(kept - 1)) {
        stretches[kept - 1] += Math.max(0, lastPage(i) - lastPage(kept - 1));
      } else {
        stretches[kept++] = stretches[i];
      }
    }
    count = kept;
  }
}
