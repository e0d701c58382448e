package winnow.base.value;

import java.util.HexFormat;
import winnow.base.row.Kind;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/** UUIDs and byteas to and from text. */
final class Blobs {
  static final int UUID_BYTES = 16;
  private static final HexFormat HEX = HexFormat.of();

  private Blobs() {}

  static ValueReader uuidReader() {
    byte[] uuid = new byte[UUID_BYTES];
    return (bytes, from, to, into) -> {
      boolean braces = to - from > 1 && bytes[from] == '{' && bytes[to - 1] == '}';
      int at = braces ? from + 1 : from;
      int end = braces ? to - 1 : to;
      for (int i = 0; i < UUID_BYTES; i++) {
        int pair = hexPair(bytes, at, end);
        if (pair < 0) {
          throw ValueErrors.syntax(Kind.UUID, bytes, from, to);
        }
        uuid[i] = (byte) pair;
        at += 2;
        if (i % 2 == 1 && i < UUID_BYTES - 1 && at < end && bytes[at] == '-') {
          at++;
        }
      }
      if (at != end) {
        throw ValueErrors.syntax(Kind.UUID, bytes, from, to);
      }
      into.addBytes(uuid, 0, UUID_BYTES);
    };
  }

  static ValueReader byteaReader() {
    ByteSink decoded = new ByteSink(0);
    return (bytes, from, to, into) -> {
      decoded.truncate(0);
      if (to - from >= 2 && bytes[from] == '\\' && bytes[from + 1] == 'x') {
        decodeHex(bytes, from, to, decoded);
      } else {
        decodeEscapes(bytes, from, to, decoded);
      }
      into.addBytes(decoded.array(), 0, decoded.size());
    };
  }

  private static void decodeHex(byte[] bytes, int from, int to, ByteSink out) {
    for (int at = from + 2; at < to; at++) {
      if (!Bytes.isSpace(bytes[at])) {
        int pair = hexPair(bytes, at++, to);
        if (pair < 0) {
          throw new WinnowException(
              SqlState.INVALID_PARAMETER,
              "invalid hexadecimal data: " + Bytes.quoted(bytes, from, to));
        }
        out.put(pair);
      }
    }
  }

  private static void decodeEscapes(byte[] bytes, int from, int to, ByteSink out) {
    for (int at = from; at < to; ) {
      if (bytes[at] != '\\') {
        out.put(bytes[at++]);
      } else if (at + 1 < to && bytes[at + 1] == '\\') {
        out.put('\\');
        at += 2;
      } else if (at + 3 < to
          && (bytes[at + 1] & ~3) == '0'
          && (bytes[at + 2] & ~7) == '0'
          && (bytes[at + 3] & ~7) == '0') {
        out.put((bytes[at + 1] & 3) << 6 | (bytes[at + 2] & 7) << 3 | (bytes[at + 3] & 7));
        at += 4;
      } else {
        throw ValueErrors.syntax(Kind.BYTEA, bytes, from, to);
      }
    }
  }

  private static int hexPair(byte[] bytes, int at, int to) {
    if (at + 2 > to || !HexFormat.isHexDigit(bytes[at]) || !HexFormat.isHexDigit(bytes[at + 1])) {
      return -1;
    }
    return HexFormat.fromHexDigit(bytes[at]) << 4 | HexFormat.fromHexDigit(bytes[at + 1]);
  }

  static void writeUuid(byte[] bytes, int from, int to, ByteSink out) {
    for (int i = 0; i < to - from; i++) {
      if (i == 4 || i == 6 || i == 8 || i == 10) {
        out.put('-');
      }
      writeHex(bytes[from + i], out);
    }
  }

  static void writeBytea(byte[] bytes, int from, int to, ByteSink out) {
    out.put('\\');
    out.put('x');
    for (int at = from; at < to; at++) {
      writeHex(bytes[at], out);
    }
  }

  private static void writeHex(byte value, ByteSink out) {
    out.put(HEX.toHighHexDigit(value));
    out.put(HEX.toLowHexDigit(value));
  }
}
