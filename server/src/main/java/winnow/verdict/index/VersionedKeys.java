package winnow.verdict.index;

import java.util.Arrays;

/**
 * The packed form of the keys of a table that has a version column. A key's <i>base</i> is all of
 * it but the version, and alone places it in a range, so that one shard sees all of its versions.
 *
 * <p>A winner is a <i>head</i> if its version was its base's highest when it came. An index knows
 * the first head by the base alone, so a row that is never amended costs what a plain table's does.
 * It knows each later head by its rank among them, and any other winner by its version. That is the
 * key's <i>identity</i>, which is all that is hashed and compared. No two winners share one,
 * however many versions a base has.
 *
 * <pre>
 * key    = base   [branch]   version
 * base   = mark   0   groups of digits   bytes as in {@link PackedKeys}
 * </pre>
 *
 * No other packed key starts so, and no base of a table is the beginning of another. The branch and
 * the version are numbers that are read from their last byte. Its low 7 bits are the number, or 119
 * plus the count of big-endian bytes before them. Its high bit says of a version that a branch
 * precedes it, and of a branch that it is a version and not a rank. Only a key log has branches.
 */
final class VersionedKeys {
  static final int HEADER_BYTES = 3;
  static final int MAX_NUMBER_BYTES = Long.BYTES + 1;

  /** Below the mark, which is the third byte of the only other keys that start with these two. */
  static final int MAX_GROUPS = 200;

  private static final int MOST_INLINE = 119;
  private static final int FLAG = 0x80;

  private VersionedKeys() {}

  static boolean is(byte[] data, int from, int to) {
    return to - from > HEADER_BYTES
        && data[from] == PackedKeys.MARK
        && data[from + 1] == 0
        && data[from + 2] != PackedKeys.MARK;
  }

  /** Where the identity of any packed key ends. */
  static int identityEnd(byte[] data, int from, int to) {
    return is(data, from, to) ? numberStart(data, to) : to;
  }

  /** Where the part of any packed key ends that places it in a range. */
  static int baseEnd(byte[] data, int from, int to) {
    int end = identityEnd(data, from, to);
    return end < to && data[to - 1] < 0 ? numberStart(data, end) : end;
  }

  /** The version of any packed key, or 0 if it has none. */
  static long version(byte[] data, int from, int to) {
    int start = identityEnd(data, from, to);
    long version = start == to - 1 ? data[start] & (FLAG - 1) : 0;
    for (int at = start; at < to - 1; at++) {
      version = version << Byte.SIZE | (data[at] & 0xFF);
    }
    return version;
  }

  /** The key as a head of this rank, counted from 0. */
  static byte[] asHead(byte[] data, int from, int to, long rank) {
    return rank == 0 ? Arrays.copyOfRange(data, from, to) : branched(data, from, to, rank, 0);
  }

  /** The key as a winner that came after a higher version. */
  static byte[] asLate(byte[] data, int from, int to) {
    return branched(data, from, to, version(data, from, to), FLAG);
  }

  /** Takes the branch out of any packed key, in place, and returns its new end. */
  static int dropBranch(byte[] data, int from, int to) {
    return is(data, from, to)
        ? putVersion(data, baseEnd(data, from, to), version(data, from, to))
        : to;
  }

  /** Ends a key that has no branch, and says where. */
  static int putVersion(byte[] out, int at, long version) {
    return putNumber(out, at, version, 0);
  }

  private static byte[] branched(byte[] data, int from, int to, long branch, int flag) {
    int length = baseEnd(data, from, to) - from;
    long version = version(data, from, to);
    byte[] key = new byte[length + extraBytes(branch) + extraBytes(version) + 2];
    System.arraycopy(data, from, key, 0, length);
    putNumber(key, putNumber(key, length, branch, flag), version, FLAG);
    return key;
  }

  private static int putNumber(byte[] out, int at, long number, int flag) {
    int extra = extraBytes(number);
    for (int i = 0; i < extra; i++) {
      out[at + i] = (byte) (number >>> (Byte.SIZE * (extra - 1 - i)));
    }
    out[at + extra] = (byte) (flag | (extra == 0 ? (int) number : MOST_INLINE + extra));
    return at + extra + 1;
  }

  private static int extraBytes(long number) {
    return 0 <= number && number <= MOST_INLINE
        ? 0
        : Long.BYTES - Long.numberOfLeadingZeros(number) / Byte.SIZE;
  }

  private static int numberStart(byte[] data, int end) {
    return end - 1 - Math.max(0, (data[end - 1] & (FLAG - 1)) - MOST_INLINE);
  }
}
