package winnow.query.sql.syntax;

import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.value.ByteSink;

/** The backslash escapes of an E'...' string. */
final class Escapes {
  private static final SqlState BAD_ESCAPE = new SqlState("22025");

  private final byte[] sql;
  private final int limit;
  private int at;

  private Escapes(byte[] sql, int from, int limit) {
    this.sql = sql;
    this.limit = limit;
    at = from;
  }

  /** Writes what the escape after a backslash stands for, and returns where it ends. */
  static int decode(byte[] sql, int from, int limit, ByteSink out) {
    Escapes escape = new Escapes(sql, from, limit);
    escape.decode(out);
    return escape.at;
  }

  private void decode(ByteSink out) {
    if (digit(at, 8) >= 0) {
      out.put(digits(8, 1, 3));
      return;
    }
    byte c = sql[at++];
    if (c == 'x' && digit(at, 16) >= 0) {
      out.put(digits(16, 1, 2));
    } else if (c == 'u' || c == 'U') {
      out.putText(Character.toString(codePoint(c == 'u' ? 4 : 8)));
    } else {
      int letter = "bfnrt".indexOf(c);
      out.put(letter < 0 ? c : "\b\f\n\r\t".charAt(letter));
    }
  }

  private int codePoint(int length) {
    int point = digits(16, length, length);
    boolean high = point >> 10 == Character.MIN_HIGH_SURROGATE >> 10;
    if (high && at + 1 < limit && sql[at] == '\\' && sql[at + 1] == 'u') {
      at += 2;
      char low = (char) digits(16, 4, 4);
      point = Character.isLowSurrogate(low) ? Character.toCodePoint((char) point, low) : 0;
    }
    if (point <= 0
        || !Character.isValidCodePoint(point)
        || Character.getType(point) == Character.SURROGATE) {
      throw new WinnowException(SqlState.SYNTAX_ERROR, "invalid Unicode escape value");
    }
    return point;
  }

  private int digits(int radix, int fewest, int most) {
    int value = 0;
    int count = 0;
    for (; count < most && digit(at, radix) >= 0; count++) {
      value = value * radix + digit(at++, radix);
    }
    if (count < fewest) {
      throw new WinnowException(BAD_ESCAPE, "invalid Unicode escape");
    }
    return value;
  }

  private int digit(int position, int radix) {
    return position < limit ? Character.digit(sql[position], radix) : -1;
  }
}
