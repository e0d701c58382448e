package winnow.verdict.index;

import static winnow.base.row.LittleEndian.getLong;
import static winnow.base.row.LittleEndian.putLong;

/**
 * What the key log and {@link KeyPack} are written with. Keys are compared and copied a word at a
 * time, which for short ones is cheaper than the library's calls.
 */
final class KeyBytes {
  /** How far past its end {@link #copy} may write. */
  static final int SLACK = Long.BYTES;

  private static final int MAX_WORDWISE = 5 * Long.BYTES;

  private KeyBytes() {}

  /** Reads unsigned LEB128 numbers. */
  static class Reader {
    final byte[] bytes;
    int at;

    Reader(byte[] bytes, int at) {
      this.bytes = bytes;
      this.at = at;
    }

    final long readNumber() {
      byte next = bytes[at++];
      long number = next & 0x7F;
      for (int shift = 7; next < 0; shift += 7) {
        next = bytes[at++];
        number |= (long) (next & 0x7F) << shift;
      }
      return number;
    }
  }

  /** Writes an unsigned LEB128 number, and returns its end. */
  static int putNumber(byte[] out, int from, long number) {
    int at = from;
    long rest = number;
    for (; rest >>> 7 != 0; rest >>>= 7) {
      out[at++] = (byte) (rest | 0x80);
    }
    out[at] = (byte) rest;
    return at + 1;
  }

  /** How many leading bytes two keys share, up to the limit. */
  static int shared(byte[] one, int oneFrom, byte[] other, int otherFrom, int limit) {
    int wordwise = Math.min(one.length - oneFrom, other.length - otherFrom) - Long.BYTES;
    int shared = 0;
    for (; shared < limit && shared <= wordwise; shared += Long.BYTES) {
      long difference = getLong(one, oneFrom + shared) ^ getLong(other, otherFrom + shared);
      if (difference != 0) {
        return Math.min(limit, shared + (Long.numberOfTrailingZeros(difference) >>> 3));
      }
    }
    while (shared < limit && one[oneFrom + shared] == other[otherFrom + shared]) {
      shared++;
    }
    return Math.min(shared, limit);
  }

  /** The bytes to copy may lie in {@code out}, so long as they end by {@code at}. */
  static void copy(byte[] in, int from, byte[] out, int at, int length) {
    if (length > MAX_WORDWISE || from + length + SLACK > in.length) {
      System.arraycopy(in, from, out, at, length);
      return;
    }
    // Written out, since the compiler prepares a loop at more cost than these few words have.
    putLong(out, at, getLong(in, from));
    if (length > 8) {
      putLong(out, at + 8, getLong(in, from + 8));
      if (length > 16) {
        putLong(out, at + 16, getLong(in, from + 16));
        if (length > 24) {
          putLong(out, at + 24, getLong(in, from + 24));
          if (length > 32) {
            putLong(out, at + 32, getLong(in, from + 32));
          }
        }
      }
    }
  }
}
