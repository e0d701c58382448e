package winnow.exec.vector;

/**
 * The open-addressed index of a hash table whose entries are numbered. A slot holds the top half of
 * an entry's hash and its number plus one, so growing needs no keys and writes in order.
 */
final class Slots {
  static final long TAG = 0xffffffff00000000L;

  long[] slots = new long[16];
  int shift = Long.SIZE - 4;

  static int entry(long slot) {
    return (int) slot - 1;
  }

  /** Makes room for this many entries in all. */
  void reserve(int entries) {
    if (entries * 3L <= slots.length * 2L) {
      return;
    }
    long[] old = slots;
    slots = new long[Math.toIntExact(Long.highestOneBit(entries * 3L))];
    shift = Long.SIZE - Integer.numberOfTrailingZeros(slots.length);
    int mask = slots.length - 1;
    for (long slot : old) {
      if (slot != 0) {
        int at = (int) (slot >>> shift);
        while (slots[at] != 0) {
          at = (at + 1) & mask;
        }
        slots[at] = slot;
      }
    }
  }

  long sizeBytes() {
    return 8L * slots.length;
  }
}
