package winnow.base.value;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HexFormat;
import winnow.base.row.BytesColumn;
import winnow.base.row.ColumnBuilder;
import winnow.base.row.Kind;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;

/** Checks text: its encoding, and the length of a varchar or char. */
public final class Texts {
  private static final long ONES = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;

  private Texts() {}

  /** The blanks that end a char are no part of its value, so only a varchar can lose them. */
  static ValueReader reader(Type type, boolean exact) {
    if (type.precision() == Type.ANY) {
      return (bytes, from, to, into) -> {
        countCharacters(bytes, from, to);
        into.addBytes(bytes, from, to - from);
      };
    }
    ByteSink padded = new ByteSink(0);
    boolean keepsBlanks = exact && type.kind() != Kind.CHAR;
    return (bytes, from, to, into) -> addBounded(type, keepsBlanks, bytes, from, to, padded, into);
  }

  private static void addBounded(
      Type type,
      boolean keepsBlanks,
      byte[] bytes,
      int from,
      int to,
      ByteSink padded,
      ColumnBuilder into) {
    int spare = type.precision() - countCharacters(bytes, from, to);
    int end = to;
    for (; spare < 0; spare++) {
      if (bytes[--end] != ' ') {
        throw new WinnowException(ValueErrors.TOO_LONG, "value too long for type " + type);
      }
    }
    if (keepsBlanks && end < to) {
      throw ValueErrors.keyLoss(type, "the blanks at its end");
    }
    if (spare == 0 || type.kind() != Kind.CHAR) {
      into.addBytes(bytes, from, end - from);
      return;
    }
    padded.truncate(0);
    padded.put(bytes, from, end - from);
    for (; spare > 0; spare--) {
      padded.put(' ');
    }
    into.addBytes(padded.array(), 0, padded.size());
  }

  /** Text as UTF-8. Java would write a question mark for half of a surrogate pair. */
  public static byte[] utf8(String text) {
    if (text.codePoints()
        .anyMatch(c -> c >= Character.MIN_SURROGATE && c <= Character.MAX_SURROGATE)) {
      throw new WinnowException(ValueErrors.BAD_ENCODING, "the text has half of a surrogate pair");
    }
    return text.getBytes(UTF_8);
  }

  /**
   * Checks all of a column's values in one pass, and says whether they are all ASCII.
   *
   * @throws WinnowException unless each is well-formed UTF-8 without a zero byte
   */
  public static boolean check(BytesColumn values) {
    byte[] data = values.data();
    int[] offsets = values.offsets();
    int end = offsets[values.size()];
    if (countCharacters(data, offsets[0], end) == end - offsets[0]) {
      return true;
    }
    for (int row = 0; row < values.size(); row++) {
      // A character that began in the value before.
      if (offsets[row] < end && (data[offsets[row]] & 0xc0) == 0x80) {
        countCharacters(data, offsets[row], end);
      }
    }
    return false;
  }

  /**
   * The number of characters in a range.
   *
   * @throws WinnowException unless it is well-formed UTF-8 without a zero byte
   */
  public static int countCharacters(byte[] bytes, int from, int to) {
    int continuations = 0;
    for (int at = asciiEnd(bytes, from, to); at < to; ) {
      int length = sequenceLength(bytes, at, to);
      if (length < 0) {
        throw malformed(bytes, at, Math.min(to, at - length));
      }
      continuations += length - 1;
      at = asciiEnd(bytes, at + length, to);
    }
    return to - from - continuations;
  }

  /** Where the first zero byte, or malformed or unfinished character, begins; else {@code to}. */
  public static int wellFormedEnd(byte[] bytes, int from, int to) {
    int at = asciiEnd(bytes, from, to);
    for (int length; at < to && (length = sequenceLength(bytes, at, to)) > 0; ) {
      at = asciiEnd(bytes, at + length, to);
    }
    return at;
  }

  private static int asciiEnd(byte[] bytes, int from, int to) {
    int at = from;
    for (; at + Long.BYTES <= to; at += Long.BYTES) {
      long word = Bytes.getLong(bytes, at);
      if (((word | (word - ONES)) & HIGH_BITS) != 0) {
        break;
      }
    }
    while (at < to && bytes[at] > 0) {
      at++;
    }
    return at;
  }

  /** Negated if the sequence is malformed. */
  private static int sequenceLength(byte[] bytes, int at, int to) {
    int lead = bytes[at] & 0xff;
    int length = lead >= 0xf0 ? 4 : lead >= 0xe0 ? 3 : lead >= 0xc0 ? 2 : 1;
    boolean valid = lead >= 0xc2 && lead <= 0xf4 && at + length <= to;
    // The second byte's range rules out overlong forms, surrogates and values past U+10FFFF.
    int low = lead == 0xe0 ? 0xa0 : lead == 0xf0 ? 0x90 : 0x80;
    int high = lead == 0xed ? 0x9f : lead == 0xf4 ? 0x8f : 0xbf;
    for (int i = 1; valid && i < length; i++) {
      int next = bytes[at + i] & 0xff;
      valid = i == 1 ? next >= low && next <= high : (next & 0xc0) == 0x80;
    }
    return valid ? length : -length;
  }

  private static WinnowException malformed(byte[] bytes, int from, int to) {
    String shown = HexFormat.ofDelimiter(" ").withPrefix("0x").formatHex(bytes, from, to);
    return new WinnowException(
        ValueErrors.BAD_ENCODING,
        "invalid byte sequence for encoding \"UTF8\": " + shown,
        bytes[from] == 0 ? "Text cannot hold a zero byte." : "Convert the data to UTF-8.");
  }
}
