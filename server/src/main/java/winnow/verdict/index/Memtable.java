package winnow.verdict.index;

import java.util.Arrays;

/**
 * The entries that are in no run yet, in buckets that keep the order of fingerprints. An entry is
 * appended to its bucket, which waits for no read from memory. A search scans one bucket, but only
 * the few keys that pass the filter need one. A bucket is checked against its sum whenever it is
 * read, since an entry that bad memory has changed would hide its key.
 */
final class Memtable {
  private static final int BUCKET_SLOTS = 256;

  /** Slots between buckets, so that their ends do not all fall in the same sets of a cache. */
  private static final int STRIDE = BUCKET_SLOTS + 8;

  static final int MIN_BYTES = STRIDE * Long.BYTES;

  private final long[] slots;
  private final char[] sizes;
  private final long[] sums;
  private int count;
  private boolean full;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping reads that warm the cache.
  private long touched;

  Memtable(int bytes) {
    sizes = new char[Math.max(1, bytes / MIN_BYTES)];
    slots = new long[sizes.length * STRIDE];
    sums = new long[sizes.length];
  }

  /** The size at which so many entries are unlikely to fill any bucket. */
  static int bytesFor(int entries) {
    return Math.ceilDiv(entries, BUCKET_SLOTS * 3 / 4) * MIN_BYTES;
  }

  int bytes() {
    return slots.length * Long.BYTES;
  }

  int count() {
    return count;
  }

  /** Of the {@link #summand}s of its entries, as they were when they came. */
  long sum() {
    return Arrays.stream(sums).sum();
  }

  boolean isFull() {
    return full;
  }

  /** Returns what it added to its bucket's sum. */
  long add(long entry) {
    return put(take(RunEntry.fingerprint(entry)), entry);
  }

  /** Takes the slot for an entry, which must be {@link #set} before the table is read. */
  int take(long fingerprint) {
    int bucket = bucket(fingerprint);
    int size = sizes[bucket]++;
    full = size + 1 == BUCKET_SLOTS;
    count++;
    return bucket * STRIDE + size;
  }

  /**
   * Reads the slots first: many reads can miss the cache at once, and writes only a few.
   *
   * @return what it added to the buckets' sums
   */
  long set(int[] taken, long[] entries, int entryCount) {
    long read = 0;
    for (int i = 0; i < entryCount; i++) {
      read += slots[taken[i]];
    }
    touched = read;
    long added = 0;
    for (int i = 0; i < entryCount; i++) {
      added += put(taken[i], entries[i]);
    }
    return added;
  }

  /** Reads the fingerprint's bucket, so that many cache misses can overlap. */
  long touch(long fingerprint) {
    int bucket = bucket(fingerprint);
    long read = 0;
    for (int slot = bucket * STRIDE, end = slot + sizes[bucket]; slot < end; slot += 8) {
      read += slots[slot];
    }
    return read;
  }

  void nominate(long fingerprint, int key, Nominations into) {
    int bucket = bucket(fingerprint);
    check(bucket);
    for (int slot = bucket * STRIDE, end = slot + sizes[bucket]; slot < end; slot++) {
      if (RunEntry.fingerprint(slots[slot]) == fingerprint) {
        into.add(RunEntry.page(slots[slot]), key);
      }
    }
  }

  /** Adds the fingerprints {@code [from, to)}. */
  void addTo(Filter.Part filter, long from, long to) {
    for (int bucket = bucket(from); bucket <= bucket(to - 1); bucket++) {
      check(bucket);
      for (int slot = bucket * STRIDE, end = slot + sizes[bucket]; slot < end; slot++) {
        long fingerprint = RunEntry.fingerprint(slots[slot]);
        if (from <= fingerprint && fingerprint < to) {
          filter.add(fingerprint);
        }
      }
    }
  }

  /** The entries in order. Nothing may be added while they are read. */
  Entries sorted() {
    for (int bucket = 0; bucket < sizes.length; bucket++) {
      check(bucket);
    }
    int[] starts = new int[BUCKET_SLOTS + 1];
    return new Entries() {
      private int bucket;

      @Override
      public int next(long[] into) {
        int taken = 0;
        for (; bucket < sizes.length && taken + sizes[bucket] <= CHUNK; bucket++) {
          sort(bucket, starts, into, taken);
          taken += sizes[bucket];
        }
        return taken;
      }
    };
  }

  void clear() {
    Arrays.fill(sizes, (char) 0);
    Arrays.fill(sums, 0);
    count = 0;
    full = false;
  }

  private long put(int slot, long entry) {
    slots[slot] = entry;
    long summand = summand(entry);
    sums[slot / STRIDE] += summand;
    return summand;
  }

  private void check(int bucket) {
    long sum = 0;
    int first = bucket * STRIDE;
    for (int slot = first, end = first + Math.min(sizes[bucket], STRIDE); slot < end; slot++) {
      sum += summand(slots[slot]);
    }
    if (sum != sums[bucket] || sizes[bucket] > BUCKET_SLOTS) {
      throw Damage.inMemory("table of new entries");
    }
  }

  /** Mixed, or the same flip in several entries could cancel out. */
  static long summand(long entry) {
    long spread = (entry ^ (entry >>> Integer.SIZE)) * 0x9E3779B97F4A7C15L;
    return spread ^ (spread >>> Integer.SIZE);
  }

  /** A counting sort by the fingerprints' next bits leaves little for an insertion sort to do. */
  private void sort(int bucket, int[] starts, long[] into, int at) {
    int first = bucket * STRIDE;
    int end = first + sizes[bucket];
    Arrays.fill(starts, 0);
    starts[0] = at;
    for (int slot = first; slot < end; slot++) {
      starts[digit(slots[slot]) + 1]++;
    }
    for (int digit = 1; digit < BUCKET_SLOTS; digit++) {
      starts[digit] += starts[digit - 1];
    }
    for (int slot = first; slot < end; slot++) {
      into[starts[digit(slots[slot])]++] = slots[slot];
    }
    for (int i = at + 1; i < at + end - first; i++) {
      long entry = into[i];
      int to = i;
      for (; to > at && into[to - 1] > entry; to--) {
        into[to] = into[to - 1];
      }
      into[to] = entry;
    }
  }

  private int bucket(long fingerprint) {
    return (int) RunEntry.home(fingerprint, sizes.length);
  }

  private int digit(long entry) {
    long slot = RunEntry.home(RunEntry.fingerprint(entry), (long) sizes.length * BUCKET_SLOTS);
    return (int) slot & (BUCKET_SLOTS - 1);
  }
}
