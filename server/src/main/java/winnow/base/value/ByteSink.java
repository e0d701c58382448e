package winnow.base.value;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import winnow.base.row.Effort;

/** A growing array of output. Fixed-width numbers are written big-endian. */
public final class ByteSink {
  private byte[] bytes;
  private int size;

  public ByteSink(int capacity) {
    bytes = new byte[capacity];
  }

  /** The bytes so far are {@code array()[0..size())}. Any addition may replace the array. */
  public byte[] array() {
    return bytes;
  }

  public int size() {
    return size;
  }

  public void truncate(int newSize) {
    size = newSize;
  }

  /** Makes room for so many more bytes in one step. */
  public void reserve(int length) {
    size = extend(length);
  }

  public void put(int oneByte) {
    int at = extend(1);
    bytes[at] = (byte) oneByte;
  }

  public void put(byte[] source) {
    put(source, 0, source.length);
  }

  public void put(byte[] source, int from, int length) {
    int at = extend(length);
    System.arraycopy(source, from, bytes, at, length);
  }

  /** Writes characters up to the first that is not ASCII, and returns its place, or {@code to}. */
  public int putAscii(char[] chars, int from, int to) {
    int shift = extend(to - from) - from;
    int at = from;
    for (; at < to && chars[at] < 0x80; at++) {
      bytes[shift + at] = (byte) chars[at];
    }
    size = shift + at;
    return at;
  }

  public void putText(String text) {
    put(text.getBytes(UTF_8));
  }

  public void putShort(int value) {
    int at = extend(Short.BYTES);
    Bytes.setShort(bytes, at, (short) value);
  }

  public void putInt(int value) {
    setInt(extend(Integer.BYTES), value);
  }

  /** Overwrites four bytes, such as a length that was not known in advance. */
  public void setInt(int at, int value) {
    Bytes.setInt(bytes, at, value);
  }

  public void putLong(long value) {
    int at = extend(Long.BYTES);
    Bytes.setLong(bytes, at, value);
  }

  /** Writes a number in decimal, with leading zeros up to {@code minDigits}. */
  public void putDecimal(long value, int minDigits) {
    if (value >= 0 && value < Digits.WORD_BOUND && minDigits <= Long.BYTES) {
      putDigits(value, minDigits);
    } else {
      putAnyDecimal(value, minDigits);
    }
  }

  private void putAnyDecimal(long value, int minDigits) {
    if (value < 0) {
      put('-');
    }
    long higher = Math.abs(value / Digits.WORD_BOUND);
    if (higher == 0 && minDigits <= Long.BYTES) {
      putDigits(Math.abs(value), minDigits);
    } else {
      putDecimal(higher, Math.max(1, minDigits - Long.BYTES));
      putDigits(Math.abs(value % Digits.WORD_BOUND), Long.BYTES);
    }
  }

  private void putDigits(long value, int minDigits) {
    long characters = Digits.characters(value);
    int unused = Long.BYTES - Math.max(minDigits, Digits.significant(characters));
    putLong(characters << (Byte.SIZE * unused));
    size -= unused;
  }

  public byte[] toBytes() {
    return Arrays.copyOf(bytes, size);
  }

  @Override
  public String toString() {
    return new String(bytes, 0, size, UTF_8);
  }

  private int extend(int length) {
    int at = size;
    if (length > bytes.length - at) {
      grow(length);
    }
    size = at + length;
    return at;
  }

  private void grow(int length) {
    Effort.allocating((long) size + length);
    int needed = Math.addExact(size, length);
    // With no room after a huge value, the next few bytes would double it.
    int ample = Math.max(needed + needed / 16, bytes.length * 2);
    bytes = Arrays.copyOf(bytes, Math.max(needed, ample));
  }
}
