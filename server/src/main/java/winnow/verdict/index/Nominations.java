package winnow.verdict.index;

import java.util.Arrays;
import java.util.BitSet;

/**
 * The blocks of the key log that some keys' fingerprints nominate, so that each is read once and in
 * order. Past a limit it no longer notes which key nominated a block.
 */
final class Nominations {
  /** Stands for the key of a block that many keys may have nominated. */
  static final int MANY = -1;

  private static final int MAX_PAIRS = 1 << 16;

  /** A page in the high half, and a key's number in the low. */
  private long[] pairs = new long[16];

  private int count;
  private final BitSet overflow = new BitSet(0);
  private int[] pages = new int[0];
  private int[] keys = new int[0];

  void add(int page, int key) {
    if (count == MAX_PAIRS) {
      overflow.set(page);
      return;
    }
    if (count == pairs.length) {
      pairs = Arrays.copyOf(pairs, count * 2);
    }
    pairs[count++] = (long) page << Integer.SIZE | key;
  }

  /** Puts the distinct blocks in order, for {@link #page} and {@link #key}, and counts them. */
  int sort() {
    if (!overflow.isEmpty()) {
      for (int i = 0; i < count; i++) {
        overflow.set((int) (pairs[i] >>> Integer.SIZE));
      }
      pages = overflow.stream().toArray();
      keys = new int[pages.length];
      Arrays.fill(keys, MANY);
      return pages.length;
    }
    Arrays.sort(pairs, 0, count);
    pages = new int[count];
    keys = new int[count];
    int blocks = 0;
    for (int i = 0; i < count; i++) {
      int page = (int) (pairs[i] >>> Integer.SIZE);
      if (blocks == 0 || pages[blocks - 1] != page) {
        pages[blocks] = page;
        keys[blocks++] = (int) pairs[i];
      } else if (keys[blocks - 1] != (int) pairs[i]) {
        keys[blocks - 1] = MANY;
      }
    }
    return blocks;
  }

  int page(int block) {
    return pages[block];
  }

  /** The one key that nominated a block, or {@link #MANY}. */
  int key(int block) {
    return keys[block];
  }
}
