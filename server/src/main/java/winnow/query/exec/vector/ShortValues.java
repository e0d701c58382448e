package winnow.query.exec.vector;

import java.util.Arrays;
import winnow.base.row.BytesColumn;
import winnow.base.row.LittleEndian;

/**
 * Remembers the ids of recent values of up to twelve bytes, each in one slot that holds the value
 * itself. A hit costs one cache line, and no branch, where a hash table costs three lines.
 */
final class ShortValues {
  static final int MAX_SLOTS = 1 << 16;

  private static final int MAX_BYTES = 12;
  private static final int LEAST_SLOTS = 1 << 8;
  private static final int SLOTS_PER_VALUE = 4;
  private static final int ID_SHIFT = 40;
  private static final long ODD = 0x9E3779B97F4A7C15L;

  // By a value's length. No slot has the length just past the short ones.
  private static final long[] HEAD_MASKS = new long[MAX_BYTES + 2];
  private static final long[] TAIL_MASKS = new long[MAX_BYTES + 2];

  static {
    Arrays.setAll(
        HEAD_MASKS, length -> length >= Long.BYTES ? -1 : (1L << (Byte.SIZE * length)) - 1);
    Arrays.setAll(TAIL_MASKS, length -> (1L << (Byte.SIZE * Math.clamp(length - 8L, 0, 4))) - 1);
  }

  /** For each slot the first 8 bytes, and then the id plus one above the length and the rest. */
  private long[] slots = {};

  private int shift;

  /** Makes room for about so many values. Growing forgets all. */
  void expect(int values) {
    int wanted =
        Math.clamp(Long.highestOneBit(2L * SLOTS_PER_VALUE * values), LEAST_SLOTS, MAX_SLOTS);
    if (2 * wanted > slots.length) {
      slots = new long[2 * wanted];
      shift = Long.SIZE - Integer.numberOfTrailingZeros(wanted);
    }
  }

  /**
   * Puts the id of {@code rows[i]} in {@code ids[i]} if it is known, and lists and counts the other
   * i.
   */
  int find(BytesColumn values, int[] rows, int count, int[] ids, int[] missed) {
    byte[] data = values.data();
    int[] offsets = values.offsets();
    long[] known = slots;
    int last = data.length - 2 * Long.BYTES;
    int misses = 0;
    for (int i = 0; i < count; i++) {
      int at = offsets[rows[i]];
      missed[misses] = i;
      if (at > last) {
        misses++;
        continue;
      }
      int length = Math.min(offsets[rows[i] + 1] - at, MAX_BYTES + 1);
      long head = head(data, at, length);
      long tail = tail(data, at, length);
      int slot = slotOf(head, tail);
      long id = (known[slot + 1] >>> ID_SHIFT) - 1;
      long differs = (known[slot] ^ head) | ((known[slot + 1] ^ tail) << (Long.SIZE - ID_SHIFT));
      ids[i] = (int) id;
      misses += (int) ((differs | -differs | id) >>> 63);
    }
    return misses;
  }

  /** The id is not negative. */
  void put(BytesColumn values, int row, int id) {
    int at = values.offsets()[row];
    int length = values.length(row);
    if (length <= MAX_BYTES && at <= values.data().length - 2 * Long.BYTES && id < 1 << 22) {
      long head = head(values.data(), at, length);
      long tail = tail(values.data(), at, length);
      int slot = slotOf(head, tail);
      slots[slot] = head;
      slots[slot + 1] = ((id + 1L) << ID_SHIFT) | tail;
    }
  }

  /** Whether the values are short on the whole. */
  static boolean suits(BytesColumn values) {
    return values.offsets()[values.size()] - values.offsets()[0]
        <= (long) MAX_BYTES * values.size();
  }

  long sizeBytes() {
    return 8L * slots.length;
  }

  private static long head(byte[] data, int at, int length) {
    return LittleEndian.getLong(data, at) & HEAD_MASKS[length];
  }

  private static long tail(byte[] data, int at, int length) {
    return (long) length << Integer.SIZE
        | (LittleEndian.getLong(data, at + Long.BYTES) & TAIL_MASKS[length]);
  }

  private int slotOf(long head, long tail) {
    long mixed = (head + tail * ODD) * ODD;
    return 2 * (int) (((mixed ^ (mixed >>> Integer.SIZE)) * ODD) >>> shift);
  }
}
