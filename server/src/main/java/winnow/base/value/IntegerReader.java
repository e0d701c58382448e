package winnow.base.value;

import winnow.base.row.Kind;

/** Integers from text. */
final class IntegerReader extends LongReader {
  private final Kind kind;
  private final long max;

  IntegerReader(Kind kind) {
    this.kind = kind;
    max =
        kind == Kind.INT2
            ? Short.MAX_VALUE
            : kind == Kind.INT4 ? Integer.MAX_VALUE : Long.MAX_VALUE;
  }

  @Override
  void usual(byte[] bytes, long[] spans, long[] values) {
    for (int row = 0; row < values.length; row++) {
      values[row] = usual(bytes, Spans.from(spans[row]), Spans.to(spans[row]));
    }
  }

  @Override
  long usual(byte[] bytes, int from, int to) {
    if (from >= to) {
      return UNUSUAL;
    }
    int minus = Digits.isMinus(bytes[from]);
    long value = Digits.parse(bytes, from + minus, to);
    return (value | (max - value)) < 0 ? UNUSUAL : (value ^ -minus) + minus;
  }

  @Override
  long anyForm(byte[] bytes, int from, int to) {
    String text = Bytes.trimmed(bytes, from, to);
    int first = text.startsWith("-") || text.startsWith("+") ? 1 : 0;
    if (first == text.length() || !isDigits(text, first)) {
      throw ValueErrors.syntax(kind, bytes, from, to);
    }
    long value;
    try {
      value = Long.parseLong(text);
    } catch (NumberFormatException tooLarge) {
      throw ValueErrors.range(kind, bytes, from, to);
    }
    if (value > max || value < -max - 1) {
      throw ValueErrors.range(kind, bytes, from, to);
    }
    return value;
  }

  private static boolean isDigits(String text, int from) {
    int at = from;
    while (at < text.length() && text.charAt(at) >= '0' && text.charAt(at) <= '9') {
      at++;
    }
    return at == text.length();
  }
}
