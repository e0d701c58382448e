package winnow.verdict.index;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import winnow.base.row.BytesColumn;

/** The distinct keys that one search looks for, numbered as they were added, and their winners. */
final class Wanted {
  static final int NONE = -1;

  /** Most keys that are tested are absent. Against so sparse marks they seldom miss a branch. */
  private static final int MARK_WORDS_PER_KEY = 2;

  private static final int MAX_MARK_WORDS = 1 << 12;
  private static final int SLOTS_PER_KEY = 4;

  private final int fingerprintBits;

  /** A key's number plus one, or zero. */
  private final int[] slots;

  /** A bit for each key, by its hash. */
  private final long[] marks;

  private final long[] fingerprints;
  private final long[] tables;
  private final BytesColumn[] columns;
  private final int[] rows;
  private final long[] seqs;
  private final long[] extents;
  private final int[] offsets;
  private final long[] versions;
  private final int[] pages;
  private int count;
  private @Nullable Outlines outlines;

  Wanted(int capacity, int fingerprintBits) {
    this.fingerprintBits = fingerprintBits;
    slots = new int[Integer.highestOneBit(Math.max(1, capacity * SLOTS_PER_KEY))];
    marks =
        new long
            [Integer.highestOneBit(
                Math.clamp((long) capacity * MARK_WORDS_PER_KEY, 1, MAX_MARK_WORDS))];
    fingerprints = new long[capacity];
    tables = new long[capacity];
    columns = new BytesColumn[capacity];
    rows = new int[capacity];
    seqs = new long[capacity];
    extents = new long[capacity];
    offsets = new int[capacity];
    versions = new long[capacity];
    pages = new int[capacity];
    Arrays.fill(seqs, NONE);
  }

  int count() {
    return count;
  }

  /** Adds a key unless it is here, and returns its number. */
  int add(long hash, long table, BytesColumn keys, int row) {
    int slot = slot(hash, table, keys.data(), keys.offsets()[row], keys.offsets()[row + 1]);
    if (slots[slot] == 0) {
      fingerprints[count] = RunEntry.fingerprintOfHash(hash, fingerprintBits);
      tables[count] = table;
      columns[count] = keys;
      rows[count] = row;
      marks[markWord(hash)] |= 1L << hash;
      slots[slot] = ++count;
    }
    return slots[slot] - 1;
  }

  /** A quick test that never rules out one of its keys. */
  boolean mayHave(long hash) {
    return (marks[markWord(hash)] & 1L << hash) != 0;
  }

  /** The number of the key with this table and these bytes, or {@link #NONE}. */
  int numberOf(long hash, long table, byte[] data, int from, int to) {
    return slots[slot(hash, table, data, from, to)] - 1;
  }

  /** No key may be added after this. */
  Outlines outlines() {
    if (outlines == null) {
      byte[][] data = new byte[count][];
      int[] starts = new int[count];
      int[] ends = new int[count];
      for (int key = 0; key < count; key++) {
        data[key] = columns[key].data();
        starts[key] = columns[key].offsets()[rows[key]];
        ends[key] = identityEnd(key);
      }
      outlines = new Outlines(data, starts, ends);
    }
    return outlines;
  }

  long fingerprint(int key) {
    return fingerprints[key];
  }

  /** Moves the cursor through its block to this key's record, if the block has one. */
  boolean isIn(KeyCursor block, int key) {
    int[] starts = columns[key].offsets();
    return block.find(tables[key], columns[key].data(), starts[rows[key]], starts[rows[key] + 1]);
  }

  boolean isFound(int key) {
    return seqs[key] != NONE;
  }

  long winnerSeq(int key) {
    return seqs[key];
  }

  @Nullable Winner winner(int key) {
    return isFound(key) ? new Winner(seqs[key], extents[key], offsets[key], versions[key]) : null;
  }

  /** Of the block in which a key was found. */
  int page(int key) {
    return pages[key];
  }

  /** An index that took a duplicate for new has two records of its key. The earlier counts. */
  void found(int key, KeyCursor record) {
    if (!isFound(key) || record.seq() <= seqs[key]) {
      found(key, record.seq(), record.extent, record.offset, record.version());
      pages[key] = record.page();
    }
  }

  void found(int key, long seq, long extent, int offset, long version) {
    versions[key] = version;
    seqs[key] = seq;
    extents[key] = extent;
    offsets[key] = offset;
  }

  private int markWord(long hash) {
    return (int) (hash >>> 6) & (marks.length - 1);
  }

  private int slot(long hash, long table, byte[] data, int from, int to) {
    for (int slot = (int) hash & (slots.length - 1); ; slot = (slot + 1) & (slots.length - 1)) {
      if (slots[slot] == 0 || equals(slots[slot] - 1, hash, table, data, from, to)) {
        return slot;
      }
    }
  }

  private boolean equals(int key, long hash, long table, byte[] data, int from, int to) {
    if (fingerprints[key] != RunEntry.fingerprintOfHash(hash, fingerprintBits)) {
      return false;
    }
    int[] starts = columns[key].offsets();
    return tables[key] == table
        && Arrays.equals(
            columns[key].data(),
            starts[rows[key]],
            identityEnd(key),
            data,
            from,
            VersionedKeys.identityEnd(data, from, to));
  }

  private int identityEnd(int key) {
    int[] starts = columns[key].offsets();
    return VersionedKeys.identityEnd(columns[key].data(), starts[rows[key]], starts[rows[key] + 1]);
  }
}
