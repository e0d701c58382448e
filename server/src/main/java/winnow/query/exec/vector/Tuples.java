package winnow.query.exec.vector;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Numbers distinct tuples of longs from 0: through a grid while they fit one, then by hashing. */
final class Tuples {
  private final Slots index;
  private @Nullable Grid grid;
  private int width;
  private long[] words = {};
  private int size;
  private final long[] hashes = new long[Slots.CHUNK];
  private final long[] seen = new long[Slots.CHUNK];
  private final int[] open = new int[Slots.CHUNK];
  private final int[] places = new int[Slots.CHUNK];

  Tuples(int width, List<Grid.Field> fields) {
    this.width = width;
    this.grid = new Grid(fields);
    this.index = new Slots();
  }

  /** The same tuples, for another thread to find. */
  Tuples(Tuples full) {
    this.width = full.width;
    this.grid = full.grid;
    this.index = full.index.reader();
    this.words = full.words;
    this.size = full.size;
  }

  int size() {
    return size;
  }

  int width() {
    return width;
  }

  long word(int id, int position) {
    return words[id * width + position];
  }

  /** Adds a last word to every tuple, which is 0 in those numbered so far. */
  void widen() {
    leaveGrid();
    long[] wider = new long[size * (width + 1)];
    for (int id = 0; id < size; id++) {
      System.arraycopy(words, id * width, wider, id * (width + 1), width);
    }
    words = wider;
    width++;
  }

  /** Numbers the tuples {@code (parts[0][i], parts[1][i], ...)}. */
  void number(long[][] parts, int count, int[] ids, boolean add) {
    if (count == 0) {
      return;
    }
    if (add && (long) (size + count) * width > words.length) {
      words = Arrays.copyOf(words, Math.toIntExact((size + size / 2L + count) * width));
    }
    if (add && grid != null && !grid.cover(parts, count, this)) {
      leaveGrid();
    }
    if (grid == null) {
      index.reserve(add ? size + count : 0);
      for (int from = 0; from < count; from += Slots.CHUNK) {
        probe(parts, from, Math.min(Slots.CHUNK, count - from), ids, add);
      }
    } else if (add) {
      grid.add(parts, count, ids, this);
    } else {
      grid.find(parts, count, ids);
    }
  }

  private void leaveGrid() {
    if (grid != null) {
      grid = null;
      index.reserve(size);
      for (int id = 0; id < size; id++) {
        long hash = 0;
        for (int position = 0; position < width; position++) {
          hash += hash(word(id, position), position);
        }
        index.put((hash & Slots.TAG) | (id + 1));
      }
    }
  }

  /** A word's share of a tuple's hash. That of 0 is 0, so {@link #widen} moves nothing. */
  private static long hash(long word, int position) {
    return Hashes.mix(word * (2L * position + 0x2545F4914F6CDD1DL));
  }

  private void probe(long[][] parts, int from, int count, int[] ids, boolean add) {
    if (width == 2 && size > 0 && !index.isLarge()) {
      probePairs(parts, from, count, ids, add);
      return;
    }
    Arrays.fill(hashes, 0, count, 0);
    for (int position = 0; position < width; position++) {
      long[] part = parts[position];
      for (int i = 0; i < count; i++) {
        hashes[i] += hash(part[from + i], position);
      }
    }
    for (int i = 0; i < count; i++) {
      open[i] = i;
      places[i] = (int) (hashes[i] >>> index.shift);
    }
    int left = count;
    if (size > 0) {
      do {
        left = step(parts, from, left, ids, add);
      } while (!add && left > 0);
    }
    settle(parts, from, left, ids, add);
  }

  /**
   * Pairs in a table that stays in the cache, such as a day and a side, are mostly in their first
   * slots. One pass with a branch that is guessed right then beats several without.
   */
  private void probePairs(long[][] parts, int from, int count, int[] ids, boolean add) {
    long[] firsts = parts[0];
    long[] seconds = parts[1];
    long[] slots = index.slots;
    long[] known = words;
    int left = 0;
    for (int i = 0; i < count; i++) {
      long first = firsts[from + i];
      long second = seconds[from + i];
      long hash = hash(first, 0) + hash(second, 1);
      int at = (int) (hash >>> index.shift);
      int id = Math.max(0, Slots.entry(slots[at]));
      ids[from + i] = id;
      if (((known[2 * id] ^ first) | (known[2 * id + 1] ^ second)) != 0) {
        hashes[i] = hash;
        places[i] = at;
        open[left++] = i;
      }
    }
    settle(parts, from, left, ids, add);
  }

  /** Follows each open tuple from its place to its own slot or an empty one. */
  private void settle(long[][] parts, int from, int left, int[] ids, boolean add) {
    long[] slots = index.slots;
    int mask = slots.length - 1;
    for (int n = 0; n < left; n++) {
      int i = open[n];
      long hash = hashes[i];
      for (int at = places[i]; ; at = (at + 1) & mask) {
        long slot = slots[at];
        if (slot == 0) {
          ids[from + i] = add ? append(parts, from + i) : KeyTable.ABSENT;
          if (add) {
            slots[at] = (hash & Slots.TAG) | size;
          }
          break;
        }
        if (((slot ^ hash) & Slots.TAG) == 0
            && difference(Slots.entry(slot), parts, from + i) == 0) {
          ids[from + i] = Slots.entry(slot);
          break;
        }
      }
    }
  }

  /**
   * Tries one slot for each open tuple, and counts those that stay open. With no branch, the loads
   * overlap their cache misses. An empty slot settles a tuple only if it is not to be added.
   */
  private int step(long[][] parts, int from, int count, int[] ids, boolean add) {
    long[] slots = index.slots;
    int mask = slots.length - 1;
    for (int n = 0; n < count; n++) {
      seen[n] = slots[places[open[n]]];
    }
    int stays = add ? 1 : 0;
    int left = 0;
    for (int n = 0; n < count; n++) {
      int i = open[n];
      long slot = seen[n];
      int full = (int) ((slot | -slot) >>> 63);
      int tagged = (int) ((((slot ^ hashes[i]) >>> 32) - 1) >> 63) & -full;
      int id = Slots.entry(slot) & tagged;
      long difference = difference(id, parts, from + i);
      int found = tagged & ~(int) ((difference | -difference) >> 63);
      ids[from + i] = id | ~found;
      places[i] = (places[i] + full) & mask;
      open[left] = i;
      left += (full | stays) & ~found;
    }
    return left;
  }

  private long difference(int id, long[][] parts, int i) {
    if (width == 1) {
      return words[id] ^ parts[0][i];
    } else if (width == 2) {
      return (words[2 * id] ^ parts[0][i]) | (words[2 * id + 1] ^ parts[1][i]);
    }
    long difference = 0;
    for (int position = 0; position < width; position++) {
      difference |= words[id * width + position] ^ parts[position][i];
    }
    return difference;
  }

  /** Stores a new tuple, and gives its number. */
  int append(long[][] parts, int i) {
    words[size * width] = parts[0][i];
    for (int position = 1; position < width; position++) {
      words[size * width + position] = parts[position][i];
    }
    return size++;
  }

  long indexBytes() {
    return index.sizeBytes() + (grid == null ? 0 : grid.sizeBytes());
  }

  long valueBytes() {
    return 8L * words.length;
  }
}
