package winnow.verdict.index;

import static winnow.verdict.index.Run.FETCHED_PAGES;
import static winnow.verdict.index.Run.TOUCHED_KEYS;

import java.util.Arrays;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Finds many keys' winners at once: in the newest entries, then in one run after another. The
 * blocks that they nominate are read in order, each once, and all asked of the disk beforehand. A
 * fingerprint only nominates: the table and the full key bytes decide.
 *
 * <p>It reads files without the index's lock, so a search that waits for the disk holds up no
 * other.
 */
final class Search {
  static final int KEYS_PER_LOCK = 512;

  /** A first touch of the log's mapping costs several calls, so only so many reads repay it. */
  private static final int MAPPED_BLOCKS = 64;

  private static final int TOUCHED_BLOCKS = 8;

  /** Blocks this near each other are read in one call. */
  private static final int NEAR_PAGES = 4;

  /** When keys may lie together in the log, one in so many is looked for first. */
  private static final int[] SAMPLE_STEPS = {256, 32, 8};

  /** Sampling goes on while each sample finds this many keys. */
  private static final int WORTHWHILE_FINDS = 3;

  /** Fewer samples say too little to stop at. */
  private static final int TELLING_SAMPLES = 8;

  private final Guard guard;
  private final Runs runs;
  private final KeyLog log;
  private final KeyHash hash;
  private final KeyCursor at;
  private final ReentrantLock turn = new ReentrantLock(true);

  /** Whether the last sample's files seemed to be out of the page cache. */
  private boolean waited;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping reads that warm the cache.
  private long touched;

  Search(Guard guard, Runs runs, KeyLog log, KeyHash hash) {
    this.guard = guard;
    this.runs = runs;
    this.log = log;
    this.hash = hash;
    this.at = new KeyCursor(log);
  }

  /** Every {@link #find} runs inside this, and so does whatever must fall between two of them. */
  void inTurn(Runnable work) {
    turn.lock();
    try {
      work.run();
    } finally {
      turn.unlock();
    }
  }

  void find(Wanted wanted) {
    find(wanted, new int[0]);
  }

  /**
   * @param replayed keys that may be a replay, in their order. A few of them are searched for, and
   *     the others looked for around those. Only the thread that judges may pass any.
   */
  void find(Wanted wanted, int[] replayed) {
    int[] left = replayed.clone();
    int count = left.length;
    for (int level = 0; count > 0 && level < SAMPLE_STEPS.length; level++) {
      int step = SAMPLE_STEPS[level];
      int last = count - 1;
      int[] sampled = new int[Math.ceilDiv(last, step) + 1];
      Arrays.setAll(sampled, i -> Math.min(last, i * step));
      waited = false;
      find(wanted, Arrays.stream(sampled).map(i -> left[i]).toArray(), true, true);
      follow(wanted, new Trail(wanted, left, count, sampled, waited));
      int before = count;
      count = keepMissing(wanted, left, count);
      if (sampled.length >= TELLING_SAMPLES && before - count < WORTHWHILE_FINDS * sampled.length) {
        break;
      }
    }
    int[] all = new int[wanted.count()];
    Arrays.setAll(all, key -> key);
    int[] missing = Arrays.copyOf(all, keepMissing(wanted, all, all.length));
    find(wanted, missing, false, 2 * replayed.length > wanted.count());
  }

  /** Does not stop at a key's first record, and so finds its earliest. */
  void findEverywhere(Wanted wanted) {
    int[] all = new int[wanted.count()];
    Arrays.setAll(all, key -> key);
    confirm(wanted, nominateRecent(wanted, all, all.length), true);
    for (Run run : guard.get(runs::list)) {
      Nominations nominated = new Nominations();
      run.nominate(wanted, all, all.length, nominated);
      confirm(wanted, nominated, true);
    }
  }

  private void follow(Wanted wanted, Trail trail) {
    at.cached = false;
    for (int i = 0; i < trail.count(); i++) {
      int last = trail.lastPage(i);
      for (int page = trail.firstPage(i), fetched = page; page < last; page = at.nextPage()) {
        if (waited && fetched <= last && fetched - page < FETCHED_PAGES) {
          log.willRead(fetched, Math.min(last, fetched + FETCHED_PAGES - 1));
          fetched += FETCHED_PAGES;
        }
        at.load(page, last);
        matchBlock(wanted);
      }
    }
  }

  /**
   * @param old whether to try the newest entries last. None may leave the memtable meanwhile.
   */
  private void find(Wanted wanted, int[] keys, boolean wholeBlocks, boolean old) {
    int count = keys.length;
    if (!old) {
      confirm(wanted, nominateRecent(wanted, keys, count), wholeBlocks);
      count = keepMissing(wanted, keys, count);
    }
    // Listed only now, so that entries which have left the memtable meanwhile are in one of them.
    for (Run run : guard.get(runs::list)) {
      if (count > 0) {
        Nominations nominated = new Nominations();
        waited |= run.nominate(wanted, keys, count, nominated);
        confirm(wanted, nominated, wholeBlocks);
        count = keepMissing(wanted, keys, count);
      }
    }
    if (old) {
      confirm(wanted, nominateRecent(wanted, keys, count), wholeBlocks);
    }
  }

  private static int keepMissing(Wanted wanted, int[] keys, int count) {
    int kept = 0;
    for (int i = 0; i < count; i++) {
      keys[kept] = keys[i];
      kept += wanted.isFound(keys[i]) ? 0 : 1;
    }
    return kept;
  }

  private Nominations nominateRecent(Wanted wanted, int[] keys, int count) {
    Nominations nominated = new Nominations();
    for (int from = 0; from < count; from += KEYS_PER_LOCK) {
      int first = from;
      int end = Math.min(count, from + KEYS_PER_LOCK);
      guard.locked(
          () -> {
            Memtable recent = runs.memtable();
            for (int i = first; i < end; i++) {
              if ((i - first) % TOUCHED_KEYS == 0) {
                for (int next = i; next < Math.min(end, i + TOUCHED_KEYS); next++) {
                  touched += recent.touch(wanted.fingerprint(keys[next]));
                }
              }
              recent.nominate(wanted.fingerprint(keys[i]), keys[i], nominated);
            }
          });
    }
    return nominated;
  }

  private void confirm(Wanted wanted, Nominations nominated, boolean wholeBlocks) {
    int blocks = nominated.sort();
    boolean cold = blocks > 0 && log.isCold(nominated, blocks);
    waited |= cold;
    at.cached = !cold && blocks >= MAPPED_BLOCKS;
    for (int i = 0, started = 0, nearEnd = 0; i < blocks; i++) {
      while (cold && started < Math.min(blocks, i + FETCHED_PAGES)) {
        int end = nearEnd(nominated, started, blocks);
        log.willRead(nominated.page(started), nominated.page(end - 1));
        started = end;
      }
      if (at.cached && i % TOUCHED_BLOCKS == 0) {
        for (int next = i; next < Math.min(blocks, i + TOUCHED_BLOCKS); next++) {
          touched += log.touch(nominated.page(next));
        }
      }
      nearEnd = i < nearEnd ? nearEnd : nearEnd(nominated, i, blocks);
      at.load(nominated.page(i), nominated.page(nearEnd - 1));
      int key = nominated.key(i);
      if (wholeBlocks || key == Nominations.MANY) {
        matchBlock(wanted);
      } else if (wanted.isIn(at, key)) {
        wanted.found(key, at);
      }
    }
  }

  /** Where the blocks end that one read from {@code first} on should take in. */
  private static int nearEnd(Nominations nominated, int first, int blocks) {
    int end = first + 1;
    while (end < blocks
        && nominated.page(end) - nominated.page(end - 1) <= NEAR_PAGES
        && nominated.page(end) - nominated.page(first) < KeyCursor.WINDOW_PAGES) {
      end++;
    }
    return end;
  }

  private void matchBlock(Wanted wanted) {
    Outlines outlines = wanted.outlines();
    while (at.nextInBlock()) {
      int length = VersionedKeys.identityEnd(at.key, 0, at.keyLength);
      if (!outlines.mayBegin(at.key, length)) {
        at.skipAllSharing(outlines.beginningBytes);
        continue;
      }
      if (!outlines.mayEnd(at.key, length)) {
        continue;
      }
      long keyHash = hash.of(at.table, at.key, 0, at.keyLength);
      int key = wanted.numberOf(keyHash, at.table, at.key, 0, at.keyLength);
      if (key != Wanted.NONE) {
        wanted.found(key, at);
      }
    }
  }
}
