package winnow.verdict.index;

import winnow.base.row.BytesColumn;

/**
 * The sums that follow keys from checksummed rows to the checksummed blocks of an index. Copies
 * that were sent the same wrong key would agree, so each checks its keys against their sum.
 *
 * <p>A row's <i>tag</i> is its key's place in the hash space, above 32 bits that depend on its
 * table, key, version and offset. So two keys that change rows change the sum. Nodes compare sums
 * with each other, so a change here needs a new field in their messages.
 */
public final class KeySums {
  /** Stands for the sum of keys that came without one, as from a node of 0.7.0. */
  public static final int NONE = 0;

  private static final long ODD = 0x9E3779B97F4A7C15L;

  private KeySums() {}

  /** Keys differ from their sum. None of them was used, and they can be read again. */
  public static final class Mismatch extends RuntimeException {
    private static final long serialVersionUID = 1;

    Mismatch(HeldKeys piece) {
      super("keys of extent " + piece.extent() + " differ from their sum");
    }
  }

  /** The tags of consecutive rows. */
  public static long[] tags(KeyHash hash, long table, BytesColumn keys, int firstOffset) {
    long[] tags = new long[keys.size()];
    hash.all(table, keys, 0, tags.length, tags);
    for (int row = 0; row < tags.length; row++) {
      tags[row] = tag(tags[row], keys, row, firstOffset + row);
    }
    return tags;
  }

  public static long place(long tag) {
    return tag >>> Integer.SIZE;
  }

  /** What a row adds to a sum, apart from its {@link #origin}. */
  public static int term(long tag) {
    return (int) tag + (int) place(tag);
  }

  /** What each row adds for its extent and its number. */
  public static int origin(long extent, long seqBase) {
    return (int) mix(mix(extent) + seqBase) | 1;
  }

  static long tag(long baseHash, BytesColumn keys, int row, int offset) {
    int[] starts = keys.offsets();
    return tag(baseHash, VersionedKeys.version(keys.data(), starts[row], starts[row + 1]), offset);
  }

  /**
   * @param baseHash of the key without any {@link VersionedKeys branch}
   */
  static long tag(long baseHash, long version, int offset) {
    long bound = mix((baseHash + version) * ODD + offset);
    return (baseHash & -1L << Integer.SIZE) | (bound >>> Integer.SIZE);
  }

  /** Throws {@link Mismatch} unless this is the sum that the piece came with. */
  static void check(HeldKeys piece, int found) {
    if (piece.sum() != NONE && piece.sum() != found) {
      throw new Mismatch(piece);
    }
  }

  private static long mix(long value) {
    long spread = (value ^ (value >>> Integer.SIZE)) * ODD;
    return spread ^ (spread >>> Integer.SIZE);
  }
}
