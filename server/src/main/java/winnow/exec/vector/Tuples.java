package winnow.exec.vector;

import java.util.Arrays;

/** Numbers distinct tuples of longs from 0. */
final class Tuples {
  private final Slots index = new Slots();
  private int width;
  private long[] words = {};
  private long[] hashes = {};
  private int size;

  /** Keeps the loads that warm the cache from being optimised away. */
  long touched;

  Tuples(int width) {
    this.width = width;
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
    long[] wider = new long[size * (width + 1)];
    for (int id = 0; id < size; id++) {
      System.arraycopy(words, id * width, wider, id * (width + 1), width);
    }
    words = wider;
    width++;
  }

  /** Numbers the tuples {@code (parts[0][i], parts[1][i], ...)}. */
  void number(long[][] parts, int count, int[] ids, boolean add) {
    if (add) {
      index.reserve(size + count);
      if ((long) (size + count) * width > words.length) {
        words = Arrays.copyOf(words, Math.toIntExact((size + size / 2L + count) * width));
      }
    }
    hash(parts, count);
    long[] slots = index.slots;
    int shift = index.shift;
    int mask = slots.length - 1;
    if (size > 1 << 14) {
      // Independent loads overlap their cache misses; the branches of the probe loop would not.
      long sum = 0;
      for (int i = 0; i < count; i++) {
        sum += slots[(int) (hashes[i] >>> shift)];
      }
      touched = sum;
    }
    long[] first = parts[0];
    for (int i = 0; i < count; i++) {
      long hash = hashes[i];
      for (int at = (int) (hash >>> shift); ; at = (at + 1) & mask) {
        long slot = slots[at];
        if (slot == 0) {
          ids[i] = add ? insert(parts, i, at, hash) : KeyTable.ABSENT;
          break;
        }
        int id = Slots.entry(slot);
        if (((slot ^ hash) & Slots.TAG) == 0
            && words[id * width] == first[i]
            && restMatches(id, parts, i)) {
          ids[i] = id;
          break;
        }
      }
    }
  }

  /** A last word of 0 leaves the hash as it was, so {@link #widen} moves nothing. */
  private void hash(long[][] parts, int count) {
    if (hashes.length < count) {
      hashes = new long[count];
    }
    for (int i = 0; i < count; i++) {
      hashes[i] = Hashes.mix(parts[0][i]);
    }
    for (int position = 1; position < width; position++) {
      long[] part = parts[position];
      for (int i = 0; i < count; i++) {
        hashes[i] += Hashes.mix(part[i] * (2L * position + 0x2545F4914F6CDD1DL));
      }
    }
  }

  private boolean restMatches(int id, long[][] parts, int i) {
    for (int position = 1; position < width; position++) {
      if (words[id * width + position] != parts[position][i]) {
        return false;
      }
    }
    return true;
  }

  private int insert(long[][] parts, int i, int at, long hash) {
    for (int position = 0; position < width; position++) {
      words[size * width + position] = parts[position][i];
    }
    index.slots[at] = (hash & Slots.TAG) | ++size;
    return size - 1;
  }

  long sizeBytes() {
    return index.sizeBytes() + 8L * words.length;
  }
}
