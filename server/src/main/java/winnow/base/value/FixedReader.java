package winnow.base.value;

import java.util.function.LongUnaryOperator;
import winnow.base.row.Kind;

/** A signed big-endian number of a fixed width, from the binary format. */
final class FixedReader extends LongReader {
  private final Kind kind;
  private final int width;
  private final long least;
  private final long most;
  private final long offset;
  private final LongUnaryOperator meaning;

  /** For numbers that are the values themselves. */
  FixedReader(Kind kind, int width) {
    this(kind, width, Long.MIN_VALUE, Long.MAX_VALUE, 0, number -> number);
  }

  /** From {@code least} to {@code most}, a number's {@code meaning} is it plus the offset. */
  FixedReader(Kind kind, int width, long least, long most, long offset, LongUnaryOperator meaning) {
    this.kind = kind;
    this.width = width;
    this.least = least;
    this.most = most;
    this.offset = offset;
    this.meaning = meaning;
  }

  @Override
  void usual(byte[] bytes, long[] spans, long[] values) {
    for (int row = 0; row < values.length; row++) {
      values[row] = usual(bytes, Spans.from(spans[row]), Spans.to(spans[row]));
    }
  }

  @Override
  long usual(byte[] bytes, int from, int to) {
    if (to - from != width || from > bytes.length - Long.BYTES) {
      return UNUSUAL;
    }
    long number = Bytes.getLong(bytes, from) >> (Long.SIZE - Byte.SIZE * width);
    return number < least || number > most ? UNUSUAL : number + offset;
  }

  @Override
  long anyForm(byte[] bytes, int from, int to) {
    if (to - from != width) {
      throw ValueErrors.binary(kind);
    }
    long number = bytes[from];
    for (int at = from + 1; at < to; at++) {
      number = number << Byte.SIZE | (bytes[at] & 0xff);
    }
    return meaning.applyAsLong(number);
  }
}
