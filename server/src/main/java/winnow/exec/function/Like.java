package winnow.exec.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import winnow.exec.vector.Vectors;
import winnow.plan.Expr;
import winnow.row.BytesColumn;
import winnow.row.Column;
import winnow.row.LongColumn;

/** A LIKE pattern, matched against UTF-8 bytes. */
final class Like {
  private static final int ONE = -1;

  /** The pieces between the percent signs: bytes, and ONE for an underscore. */
  private final List<int[]> pieces = new ArrayList<>();

  static void define(Library library) {
    for (String parameters :
        List.of(
            "(text,text) bool",
            "(char,text) bool",
            "(text,text,text) bool",
            "(char,text,text) bool")) {
      library.factory("like / ~~" + parameters, (call, context) -> kernel(call, false));
      library.factory("ilike / ~~*" + parameters, (call, context) -> kernel(call, true));
    }
  }

  private Like(String pattern, String escape) {
    if (TextFunctions.length(escape) > 1) {
      throw Errors.coded("22025", "invalid escape string");
    }
    IntStream.Builder piece = IntStream.builder();
    boolean escaped = false;
    for (int character : pattern.codePoints().toArray()) {
      if (!escaped && !escape.isEmpty() && character == escape.codePointAt(0)) {
        escaped = true;
      } else if (!escaped && character == '%') {
        pieces.add(piece.build().toArray());
        piece = IntStream.builder();
      } else if (!escaped && character == '_') {
        piece.add(ONE);
      } else {
        for (byte unit : Character.toString(character).getBytes(UTF_8)) {
          piece.add(unit & 0xff);
        }
        escaped = false;
      }
    }
    if (escaped) {
      throw Errors.coded("22025", "LIKE pattern must not end with escape character");
    }
    pieces.add(piece.build().toArray());
  }

  private static Like compile(Column[] arguments, int row, boolean anyCase) {
    Like like =
        new Like(
            string(arguments[1], row), arguments.length > 2 ? string(arguments[2], row) : "\\");
    for (int[] piece : like.pieces) {
      Arrays.setAll(
          piece,
          i -> anyCase && piece[i] >= 'A' && piece[i] <= 'Z' ? piece[i] - 'A' + 'a' : piece[i]);
    }
    return like;
  }

  private static String string(Column column, int row) {
    return Vectors.bytes(column).string(Vectors.entries(column)[row]);
  }

  private static Kernel kernel(Expr.Call call, boolean anyCase) {
    boolean constant =
        call.arguments().stream().skip(1).allMatch(value -> value instanceof Expr.Literal);
    return (arguments, rows) -> {
      Column subject = anyCase ? Substrings.lower(arguments[0]) : arguments[0];
      BytesColumn text = Vectors.bytes(subject);
      int[] entries = Vectors.entries(subject);
      boolean[] nulls = Vectors.anyNull(rows, arguments);
      long[] out = new long[rows];
      Like like = null;
      for (int row = 0; row < rows; row++) {
        if (nulls == null || !nulls[row]) {
          like = like != null && constant ? like : compile(arguments, row, anyCase);
          out[row] =
              like.matches(
                      text.data(), text.offsets()[entries[row]], text.offsets()[entries[row] + 1])
                  ? 1
                  : 0;
        }
      }
      return new LongColumn(out, nulls, rows);
    };
  }

  /** Each middle piece may take its first occurrence, so nothing is ever tried twice. */
  private boolean matches(byte[] text, int from, int to) {
    int at = match(pieces.getFirst(), text, from, to);
    if (pieces.size() == 1) {
      return at == to;
    }
    for (int i = 1; i < pieces.size() - 1 && at >= 0; i++) {
      at = find(pieces.get(i), text, at, to, false);
    }
    return at >= 0
        && (pieces.getLast().length == 0 || find(pieces.getLast(), text, at, to, true) >= 0);
  }

  private static int find(int[] piece, byte[] text, int from, int to, boolean atEnd) {
    int first = piece.length == 0 ? ONE : piece[0];
    for (int start = from; start + piece.length <= to; start++) {
      if (first == ONE
          ? start == to || (text[start] & 0xc0) != 0x80
          : first == (text[start] & 0xff)) {
        int end = match(piece, text, start, to);
        if (atEnd ? end == to : end >= 0) {
          return end;
        }
      }
    }
    return -1;
  }

  /** Where a piece ends if it matches at a position, or -1. */
  private static int match(int[] piece, byte[] text, int from, int to) {
    int at = from;
    for (int unit : piece) {
      if (at == to || (unit != ONE && unit != (text[at] & 0xff))) {
        return -1;
      }
      at = unit == ONE ? Substrings.skip(text, at, to, 1) : at + 1;
    }
    return at;
  }
}
