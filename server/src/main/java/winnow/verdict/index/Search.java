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
  private static final int KEYS_PER_LOCK = 512;

  /** A first touch of the log's mapping costs several calls, so only so many reads repay it. */
  private static final int MAPPED_BLOCKS = 64;

  private static final int TOUCHED_BLOCKS = 8;

  /** Blocks this near each other are read in one call. */
  private static final int NEAR_PAGES = 4;

  /** When keys may lie together in the log, one in so many is looked for first. */
  private static final int[] SAMPLE_STEPS = {256, 32, 8};

  /** Sampling goes on while each sample finds this many keys. */
  private static final int WORTHWHILE_FINDS = 3;

  private final Guard guard;
  private final Runs runs;
  private final KeyLog log;
  private final KeyHash hash;
  private final KeyCursor at;
  private final ReentrantLock turn = new ReentrantLock(true);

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

  /**
   * @param neighbours whether the keys may be a replay. The block of one then has its neighbours
   *     too, so most need no search of their own. Only the thread that judges may pass true.
   */
  void find(Wanted wanted, boolean neighbours) {
    int[] missing = new int[wanted.count()];
    Arrays.setAll(missing, key -> key);
    int count = missing.length;
    for (int level = 0; neighbours && level < SAMPLE_STEPS.length; level++) {
      int step = SAMPLE_STEPS[level];
      int[] sample = new int[Math.ceilDiv(count, step)];
      Arrays.setAll(sample, i -> missing[i * step]);
      find(wanted, sample, sample.length, true, true);
      int before = count;
      count = keepMissing(wanted, missing, count);
      if (before - count < WORTHWHILE_FINDS * sample.length) {
        break;
      }
    }
    find(wanted, missing, count, false, neighbours);
  }

  /**
   * @param old whether to try the newest entries last. None may leave the memtable meanwhile.
   */
  private void find(Wanted wanted, int[] keys, int keyCount, boolean wholeBlocks, boolean old) {
    int count = keyCount;
    if (!old) {
      confirm(wanted, nominateRecent(wanted, keys, count), wholeBlocks);
      count = keepMissing(wanted, keys, count);
    }
    // Listed only now, so that entries which have left the memtable meanwhile are in one of them.
    for (Run run : guard.get(runs::list)) {
      if (count > 0) {
        Nominations nominated = new Nominations();
        run.nominate(wanted, keys, count, nominated);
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
        wanted.found(key, at.seq(), at.extent, at.offset);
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
    Endings endings = wanted.endings();
    while (at.nextInBlock()) {
      if (!endings.mayHave(at.key, 0, at.keyLength)) {
        continue;
      }
      long keyHash = hash.of(at.table, at.key, 0, at.keyLength);
      int key = wanted.numberOf(keyHash, at.table, at.key, 0, at.keyLength);
      if (key != Wanted.NONE) {
        wanted.found(key, at.seq(), at.extent, at.offset);
      }
    }
  }
}
