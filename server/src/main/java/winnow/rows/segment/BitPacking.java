package winnow.rows.segment;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;

/**
 * Unsigned numbers of one width, lowest bit first. Any of them is read by one unaligned load, so
 * widths above 56 are rounded up to 64, and arrays need {@link #SLACK_BYTES} past the last number.
 */
final class BitPacking {
  static final int SLACK_BYTES = 8;

  /** Whether {@link WideUnpacking} may be used. */
  static final boolean WIDE =
      ModuleLayer.boot().findModule("jdk.incubator.vector").isPresent() && WideUnpacking.isFast();

  private static final int WIDEST_UNALIGNED = 56;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, LITTLE_ENDIAN);

  private BitPacking() {}

  static ByteBuffer view(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(LITTLE_ENDIAN);
  }

  static int widthOf(long largest) {
    int bits = Long.SIZE - Long.numberOfLeadingZeros(largest);
    return bits > WIDEST_UNALIGNED ? Long.SIZE : bits;
  }

  static int bytesFor(int count, int width) {
    return (count * width + 7) >>> 3;
  }

  static long mask(int width) {
    return width == Long.SIZE ? -1 : (1L << width) - 1;
  }

  static long word(byte[] bytes, int at) {
    return (long) LONGS.get(bytes, at);
  }

  static void putWord(byte[] bytes, int at, long word) {
    LONGS.set(bytes, at, word);
  }

  /** The first bytes, 8 at most, as a word that ends in zeros. It needs no slack. */
  static long leading(byte[] source, int from, int length) {
    int bytes = Math.clamp(length, 0, Long.BYTES);
    if (from + Long.BYTES <= source.length) {
      return word(source, from) & mask(Byte.SIZE * bytes);
    }
    long value = 0;
    for (int i = bytes - 1; i >= 0; i--) {
      value = (value << Byte.SIZE) | (source[from + i] & 0xFF);
    }
    return value;
  }

  /** The bits from {@code bit} on, counted from the byte {@code start}; at least 56 of them. */
  static long bitsAt(byte[] bytes, int start, int bit) {
    return word(bytes, start + (bit >>> 3)) >>> (bit & 7);
  }

  /** Appends {@code values[0..count)}, each of which fits the width. */
  static void pack(long[] values, int count, int width, ByteBuffer out) {
    byte[] bytes = out.array();
    int at = out.arrayOffset() + out.position();
    if (width == Long.SIZE) {
      for (int i = 0; i < count; i++) {
        putWord(bytes, at + i * Long.BYTES, values[i]);
      }
    } else if (width > WIDEST_UNALIGNED / 2) {
      packSingly(values, count, width, bytes, at);
    } else if (width > 0) {
      packPairs(values, count, width, bytes, at);
    }
    out.position(out.position() + bytesFor(count, width));
  }

  // No branch depends on a value: each step stores a whole word, and keeps what passed a byte.
  private static void packSingly(long[] values, int count, int width, byte[] bytes, int start) {
    long pending = 0;
    for (int i = 0, at = start, used = 0; i < count; i++) {
      pending |= values[i] << used;
      putWord(bytes, at, pending);
      used += width;
      at += used >>> 3;
      pending >>>= used & ~7;
      used &= 7;
    }
  }

  private static void packPairs(long[] values, int count, int width, byte[] bytes, int start) {
    long pending = 0;
    int at = start;
    int used = 0;
    for (int i = 1; i < count; i += 2) {
      pending |= (values[i - 1] | values[i] << width) << used;
      putWord(bytes, at, pending);
      used += 2 * width;
      at += used >>> 3;
      pending >>>= used & ~7;
      used &= 7;
    }
    if (count % 2 != 0) {
      putWord(bytes, at, pending | values[count - 1] << used);
    }
  }
}
