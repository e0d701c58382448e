package winnow.rows.segment;

import java.util.Arrays;
import winnow.base.row.BytesColumn;

/** Numbers a column's distinct values in the order in which they first appear. */
public final class DictionaryBuilder {
  private static final int MAX_ENTRIES = 1 << 17;
  private static final int MAX_BYTES = 4 << 20;
  private static final int SHORT_BYTES = 12;
  static final int MAX_PROBES = 256;
  private static final int SLOT_LONGS = 2;
  private static final int MAX_VALUE_BYTES = 64 << 10;

  /** A table that fits the processor's cache anyway is kept emptier, for fewer collisions. */
  private static final int SMALL_LONGS = 1 << 15;

  // By a value's length.
  private static final long[] HEAD_MASKS = new long[SHORT_BYTES + 2];
  private static final long[] TAIL_MASKS = new long[SHORT_BYTES + 2];

  static {
    Arrays.setAll(HEAD_MASKS, length -> BitPacking.mask(Byte.SIZE * Math.min(length, 8)));
    Arrays.setAll(TAIL_MASKS, length -> BitPacking.mask(Byte.SIZE * Math.clamp(length - 8L, 0, 4)));
  }

  /**
   * For each slot, the value's first 8 bytes and then, under its code + 1, 40 bits that stand for
   * the rest. They are the rest itself for a value of up to 12 bytes, which so needs no comparison.
   */
  private long[] slots = new long[128 * SLOT_LONGS];

  private int[] offsets = new int[32];
  private byte[] data = new byte[512];
  private int[] misses = {};
  private int size;
  private long rowsSeen;
  private int maxEntries = MAX_ENTRIES;

  /** Lowers or raises the most entries that it takes. */
  public void limit(int entries) {
    maxEntries = entries;
  }

  /**
   * Puts each row's code in {@code codes}.
   *
   * @return false if the values repeat too rarely or no longer fit. They are then not added, and
   *     nothing more may be.
   */
  public boolean add(BytesColumn column, long[] codes) {
    int before = size;
    int present = column.size();
    boolean fits = true;
    int missed = findAtHome(column, codes);
    for (int i = 0; i < missed && fits; i++) {
      int row = misses[i];
      if (column.isNull(row)) {
        present--;
      } else {
        codes[row] = codeOf(column.data(), column.offsets()[row], column.length(row));
        fits = codes[row] >= 0;
      }
    }
    rowsSeen += present;
    long percentNew = rowsSeen > 8 * Segment.WINDOW_ROWS ? 90 : 99;
    if (!fits || size * 100L > rowsSeen * percentNew) {
      size = before;
      return false;
    }
    return true;
  }

  /**
   * Looks for each short value in its first slot, where most are, and lists the other rows in
   * {@link #misses}. No branch depends on a value, so the waits for memory overlap.
   *
   * @return how many rows it listed
   */
  private int findAtHome(BytesColumn column, long[] codes) {
    int rows = column.size();
    misses = misses.length < rows ? new int[rows] : misses;
    int loadable = size == 0 || column.nulls() != null ? 0 : Words.loadable(column, 2 * Long.BYTES);
    int missed = findAtHome(column.data(), column.offsets(), loadable, slots, codes, misses);
    for (int row = loadable; row < rows; row++) {
      misses[missed++] = row;
    }
    return missed;
  }

  private static int findAtHome(
      byte[] source, int[] starts, int rows, long[] slots, long[] codes, int[] misses) {
    int mask = slots.length - 1;
    int missed = 0;
    for (int row = 0; row < rows; row++) {
      int at = starts[row];
      // No slot has the tail of a length just past the short ones.
      int length = Math.min(starts[row + 1] - at, SHORT_BYTES + 1);
      long head = BitPacking.word(source, at) & HEAD_MASKS[length];
      long tail = (long) length << 32 | (BitPacking.word(source, at + 8) & TAIL_MASKS[length]);
      int slot = slotOf(head, tail) & mask;
      long mark = slots[slot + 1];
      long code = (mark >>> 40) - 1;
      long differs = (slots[slot] ^ head) | ((mark ^ tail) << 24);
      codes[row] = code;
      misses[missed] = row;
      missed += (int) ((differs | -differs | code) >>> 63);
    }
    return missed;
  }

  public int size() {
    return size;
  }

  public BytesColumn entries(int from, int to) {
    return new BytesColumn(data, Arrays.copyOfRange(offsets, from, to + 1), null, to - from);
  }

  private int codeOf(byte[] source, int from, int length) {
    long head = BitPacking.leading(source, from, length);
    long tail =
        length <= SHORT_BYTES
            ? ((long) length << 32)
                | BitPacking.leading(source, from + Long.BYTES, length - Long.BYTES)
            : (0xFFL << 32) | (ValueFilter.hash(source, from, length) >>> 32);
    int mask = slots.length - 1;
    int slot = slotOf(head, tail) & mask;
    for (int probes = 0; probes < MAX_PROBES; probes++, slot = (slot + SLOT_LONGS) & mask) {
      long mark = slots[slot + 1];
      if (mark == 0) {
        return insert(slot, head, tail, source, from, length);
      }
      int code = (int) (mark >>> 40) - 1;
      if (slots[slot] == head
          && (mark & BitPacking.mask(40)) == tail
          && (length <= SHORT_BYTES
              || Arrays.equals(
                  data, offsets[code], offsets[code + 1], source, from, from + length))) {
        return code;
      }
    }
    return -1;
  }

  private int insert(int slot, long head, long tail, byte[] source, int from, int length) {
    if (size == maxEntries || length > MAX_VALUE_BYTES || length > MAX_BYTES - offsets[size]) {
      return -1;
    }
    int end = offsets[size] + length;
    if (end > data.length) {
      data = Arrays.copyOf(data, Math.min(2 * end, MAX_BYTES));
    }
    if (size + 2 > offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * offsets.length);
    }
    System.arraycopy(source, from, data, offsets[size], length);
    offsets[++size] = end;
    slots[slot] = head;
    slots[slot + 1] = ((long) size << 40) | tail;
    if (size * (slots.length < SMALL_LONGS ? 8 : 2) * SLOT_LONGS > slots.length) {
      grow();
    }
    return size - 1;
  }

  private void grow() {
    long[] old = slots;
    slots = new long[2 * old.length];
    int mask = slots.length - 1;
    for (int from = 0; from < old.length; from += SLOT_LONGS) {
      if (old[from + 1] != 0) {
        int slot = slotOf(old[from], old[from + 1] & BitPacking.mask(40)) & mask;
        while (slots[slot + 1] != 0) {
          slot = (slot + SLOT_LONGS) & mask;
        }
        System.arraycopy(old, from, slots, slot, SLOT_LONGS);
      }
    }
  }

  private static int slotOf(long head, long tail) {
    return (int) (ValueFilter.hash(head + tail * 0x9E3779B97F4A7C15L) >>> 40) * SLOT_LONGS;
  }
}
