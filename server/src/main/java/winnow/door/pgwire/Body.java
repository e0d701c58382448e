package winnow.door.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;

import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.value.Bytes;
import winnow.door.session.Argument;
import winnow.query.sql.syntax.Sql;

/** The fields of one message, read in order. */
final class Body {
  private final byte[] bytes;
  private final int end;
  private int at;

  Body(byte[] bytes, int from, int to) {
    this.bytes = bytes;
    at = from;
    end = to;
  }

  static WinnowException violation(String message) {
    return new WinnowException(SqlState.PROTOCOL_VIOLATION, message);
  }

  int remaining() {
    return end - at;
  }

  int int8() {
    return bytes[skip(1)];
  }

  /** An unsigned 16-bit number. */
  int count() {
    return Short.toUnsignedInt(Bytes.getShort(bytes, skip(Short.BYTES)));
  }

  int int32() {
    return Bytes.getInt(bytes, skip(Integer.BYTES));
  }

  /** A text that ends with a zero byte. */
  Sql text() {
    int from = at;
    at = Bytes.indexOf(bytes, from, end, (byte) 0);
    return new Sql(bytes, from, skip(1));
  }

  String string() {
    Sql text = text();
    return text.length() == 0 ? "" : text.toString();
  }

  /** A value behind its length. */
  Argument argument(boolean binary) {
    int length = int32();
    return length == -1 ? Argument.NULL : new Argument(bytes, skip(length), at, binary);
  }

  /** Format codes behind their count: true for binary. */
  boolean[] formats() {
    boolean[] binary = new boolean[count()];
    for (int i = 0; i < binary.length; i++) {
      int code = count();
      if (code > 1) {
        throw new WinnowException(SqlState.INVALID_PARAMETER, "unsupported format code: " + code);
      }
      binary[i] = code == 1;
    }
    return binary;
  }

  /** Whether column {@code index} is binary, given no code, one for all, or one for each. */
  static boolean isBinary(boolean[] formats, int index) {
    return formats.length > 0 && formats[formats.length == 1 ? 0 : index];
  }

  String rest() {
    int length = remaining();
    return new String(bytes, skip(length), length, UTF_8);
  }

  void finish() {
    if (at != end) {
      throw violation("invalid message format");
    }
  }

  private int skip(int length) {
    if (length < 0 || length > remaining()) {
      throw violation("insufficient data left in message");
    }
    at += length;
    return at - length;
  }
}
