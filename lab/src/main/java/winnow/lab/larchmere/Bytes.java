package winnow.lab.larchmere;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A buffer that formats numbers without making objects. Writes need {@link #reserve} first. */
public final class Bytes {
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final int[] FOUR_DIGITS = new int[10_000];
  private static final long EACH_BYTE = 0x0101010101010101L;

  static {
    for (int i = 0; i < FOUR_DIGITS.length; i++) {
      FOUR_DIGITS[i] =
          0x30303030 | (i / 1000) << 24 | (i / 100 % 10) << 16 | (i / 10 % 10) << 8 | (i % 10);
    }
  }

  private byte[] array = new byte[256];
  private int size;

  public byte[] array() {
    return array;
  }

  public int size() {
    return size;
  }

  public void truncate(int newSize) {
    size = newSize;
  }

  void reserve(int more) {
    if (size + more > array.length) {
      array = Arrays.copyOf(array, Math.max(size + more, array.length * 2));
    }
  }

  Bytes put(int oneByte) {
    array[size++] = (byte) oneByte;
    return this;
  }

  Bytes put(byte[] bytes) {
    System.arraycopy(bytes, 0, array, size, bytes.length);
    size += bytes.length;
    return this;
  }

  Bytes int16(int value) {
    return put(value >> 8).put(value);
  }

  Bytes int32(int value) {
    INT.set(array, size, value);
    size += 4;
    return this;
  }

  Bytes int64(long value) {
    LONG.set(array, size, value);
    size += 8;
    return this;
  }

  /** The last {@code width} digits, 1 to 4, with leading zeros. */
  Bytes digits(int value, int width) {
    INT.set(array, size, FOUR_DIGITS[value] << (32 - 8 * width));
    size += width;
    return this;
  }

  Bytes number(long value) {
    if (value >= 10_000) {
      return number(value / 10_000).digits((int) (value % 10_000), 4);
    }
    return digits((int) value, value >= 1000 ? 4 : value >= 100 ? 3 : value >= 10 ? 2 : 1);
  }

  /** Sixteen hexadecimal digits. */
  Bytes hex(long value) {
    return int64(hexDigits(value >>> 32)).int64(hexDigits(value & 0xFFFFFFFFL));
  }

  private static long hexDigits(long half) {
    long nibbles = (half | half << 16) & 0x0000FFFF0000FFFFL;
    nibbles = (nibbles | nibbles << 8) & 0x00FF00FF00FF00FFL;
    nibbles = (nibbles | nibbles << 4) & 0x0F0F0F0F0F0F0F0FL;
    long letters = ((nibbles + 6 * EACH_BYTE) >>> 4) & EACH_BYTE;
    return nibbles + '0' * EACH_BYTE + letters * ('a' - '0' - 10);
  }

  @Override
  public String toString() {
    return new String(array, 0, size, StandardCharsets.US_ASCII);
  }
}
