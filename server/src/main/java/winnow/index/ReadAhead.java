package winnow.index;

import java.util.List;

/**
 * Starts the reads that some searches are about to need, all at once: from memory while the runs
 * are cached, and from the disk when they are not. It changes no answer. Guarded by its index's
 * lock.
 */
final class ReadAhead {
  /** For how many calls one uncached page means that the index is cold. */
  private static final int COLD_CALLS = 64;

  private final Runs runs;
  private final KeyLog log;
  private final long[] wanted;
  private final Pages nominated = new Pages();
  private int count;
  private int coldCalls;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping reads that warm the cache.
  private long touched;

  ReadAhead(Runs runs, KeyLog log, int capacity) {
    this.runs = runs;
    this.log = log;
    this.wanted = new long[capacity];
  }

  /** For keys that passed the filter. Several in a row are likely a replay, which needs no run. */
  void forPassers(long[] fingerprints, boolean[] passed, int rows) {
    count = 0;
    for (int i = 0, inRow = 0; i < rows; i++) {
      inRow = passed[i] ? inRow + 1 : 0;
      wanted[count] = fingerprints[i];
      count += inRow == 1 || inRow == 2 ? 1 : 0;
    }
    start(false);
  }

  /** For rows {@code [from, to)}, once they look like old keys in no order. */
  void forDuplicates(long[] fingerprints, boolean[] passed, int from, int to) {
    count = 0;
    for (int i = from; i < to; i++) {
      wanted[count] = fingerprints[i];
      count += passed[i] ? 1 : 0;
    }
    start(true);
  }

  /** A key that is likely there is asked of one run after another, which saves most reads. */
  private void start(boolean likelyThere) {
    List<Run> all = runs.list();
    if (count == 0 || all.isEmpty()) {
      return;
    }
    runs.touchRecent(wanted, count);
    boolean cached = all.getFirst().isCached(wanted[0]) && log.isCached(wanted[0]);
    coldCalls = cached ? Math.max(0, coldCalls - 1) : COLD_CALLS;
    if (coldCalls == 0) {
      all.forEach(run -> touched += run.touch(wanted, count));
      return;
    }
    if (!likelyThere) {
      all.forEach(run -> run.willRead(wanted, count));
    }
    for (Run run : all) {
      if (likelyThere) {
        run.willRead(wanted, count);
      }
      passOnToLog(run);
    }
  }

  /** Starts to read the blocks that a run nominates, and keeps the keys that it has none for. */
  private void passOnToLog(Run run) {
    int left = 0;
    for (int i = 0; i < count; i++) {
      nominated.clear();
      run.nominate(wanted[i], nominated);
      if (nominated.count() == 0) {
        wanted[left++] = wanted[i];
      } else {
        log.willRead(nominated.get(0));
      }
    }
    count = left;
  }
}
