package winnow.index;

import java.util.Arrays;

/**
 * The entries that are in no run yet. It is a linear-probing table whose home slots keep the order
 * of fingerprints, so it is always nearly sorted.
 */
final class Memtable {
  private static final double MAX_LOAD = 0.6;
  private static final int SPARE_SLOTS = 64;

  private final long[] slots;
  private final int homes;
  private final int limit;
  private int count;

  Memtable(int bytes) {
    slots = new long[bytes / Long.BYTES];
    homes = slots.length - SPARE_SLOTS;
    limit = (int) (homes * MAX_LOAD);
  }

  int bytes() {
    return slots.length * Long.BYTES;
  }

  int count() {
    return count;
  }

  /** Probing does not wrap around, so the last slot has to stay empty to end every search. */
  boolean isFull() {
    return count >= limit || slots[slots.length - 2] != Entry.NONE;
  }

  /** Reads the fingerprint's home slot, so that many cache misses can overlap. */
  long touch(long fingerprint) {
    return slots[(int) Entry.home(fingerprint, homes)];
  }

  void add(long entry) {
    int slot = (int) Entry.home(Entry.fingerprint(entry), homes);
    for (; slots[slot] != Entry.NONE; slot++) {
      if (slots[slot] == entry) {
        return;
      }
    }
    slots[slot] = entry;
    count++;
  }

  void nominate(long fingerprint, Pages into) {
    for (int slot = (int) Entry.home(fingerprint, homes); slots[slot] != Entry.NONE; slot++) {
      if (Entry.fingerprint(slots[slot]) == fingerprint) {
        into.add(Entry.page(slots[slot]));
      }
    }
  }

  /** Adds the fingerprints {@code [from, to)}. */
  void addTo(Filter.Part filter, long from, long to) {
    int lastHome = (int) Entry.home(to - 1, homes);
    for (int slot = (int) Entry.home(from, homes);
        slot <= lastHome || slots[slot] != Entry.NONE;
        slot++) {
      long fingerprint = Entry.fingerprint(slots[slot]);
      if (slots[slot] != Entry.NONE && from <= fingerprint && fingerprint < to) {
        filter.add(fingerprint);
      }
    }
  }

  /** Sorts the entries in place. Only {@link #clear} may follow. */
  Entries sort() {
    int packed = 0;
    for (long entry : slots) {
      slots[packed] = entry;
      packed += (int) (-entry >>> 63);
    }
    for (int i = 1; i < count; i++) {
      long entry = slots[i];
      int at = i;
      for (; at > 0 && slots[at - 1] > entry; at--) {
        slots[at] = slots[at - 1];
      }
      slots[at] = entry;
    }
    return Entries.of(slots, count);
  }

  void clear() {
    Arrays.fill(slots, Entry.NONE);
    count = 0;
  }
}
