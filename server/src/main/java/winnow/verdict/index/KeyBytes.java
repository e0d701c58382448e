package winnow.verdict.index;

import static winnow.base.row.LittleEndian.getLong;
import static winnow.base.row.LittleEndian.putLong;

/**
 * What the key log and {@link KeyPack} are written with. Keys are compared and copied a word at a
 * time, which for short ones is cheaper than the library's calls. The usual cases have methods to
 * themselves, small enough for a node's compiler to inline.
 */
final class KeyBytes {
  /** How far past its end {@link #copy} may write. */
  static final int SLACK = 3 * Long.BYTES;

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
      byte first = bytes[at++];
      return first >= 0 ? first : readRest(first);
    }

    private long readRest(byte first) {
      byte next = first;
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
    out[from] = (byte) number;
    return number >>> 7 == 0 ? from + 1 : putLongNumber(out, from, number);
  }

  private static int putLongNumber(byte[] out, int from, long number) {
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
    if (length > SLACK || from + SLACK > in.length) {
      System.arraycopy(in, from, out, at, length);
    } else {
      long second = getLong(in, from + 8);
      long third = getLong(in, from + 16);
      putLong(out, at, getLong(in, from));
      putLong(out, at + 8, second);
      putLong(out, at + 16, third);
    }
  }
}
