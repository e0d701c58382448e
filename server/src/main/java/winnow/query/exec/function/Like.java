package winnow.query.exec.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.BytesColumn;
import winnow.base.row.Column;
import winnow.base.row.Effort;
import winnow.base.row.LongColumn;
import winnow.query.exec.vector.ByteRanges;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Expr;

/** A LIKE pattern, matched against UTF-8 bytes. */
final class Like {
  private static final int ONE = -1;
  private static final int LONG_TEXT_BYTES = 4 << 10;
  private static final int LONG_PIECE_UNITS = 32;

  /** A pattern of only percent signs has a piece for each. */
  private static final int BYTES_PER_CHARACTER = 32;

  private final List<Piece> pieces = new ArrayList<>();

  /**
   * What lies between two percent signs.
   *
   * @param units bytes, and ONE for an underscore
   * @param literal the bytes with a word of padding, if there is no underscore
   */
  private record Piece(int[] units, byte @Nullable [] literal) {
    static Piece of(IntStream.Builder built, boolean anyCase) {
      int[] units =
          built
              .build()
              .map(unit -> anyCase && unit >= 'A' && unit <= 'Z' ? unit - 'A' + 'a' : unit)
              .toArray();
      byte[] literal = new byte[units.length + Long.BYTES];
      for (int i = 0; i < units.length; i++) {
        literal[i] = (byte) units[i];
      }
      return new Piece(units, Arrays.stream(units).anyMatch(unit -> unit == ONE) ? null : literal);
    }
  }

  static void define(Library library) {
    for (String parameters :
        List.of(
            "(text,text) bool",
            "(char,text) bool",
            "(text,text,text) bool",
            "(char,text,text) bool")) {
      library.factory("like" + parameters, (call, context) -> kernel(call, false));
      library.factory("ilike" + parameters, (call, context) -> kernel(call, true));
    }
  }

  private Like(String pattern, String escape, boolean anyCase) {
    if (TextFunctions.length(escape) > 1) {
      throw FunctionErrors.coded("22025", "invalid escape string");
    }
    Effort.allocating((long) BYTES_PER_CHARACTER * pattern.length());
    IntStream.Builder piece = IntStream.builder();
    boolean escaped = false;
    for (int character : pattern.codePoints().toArray()) {
      if (!escaped && !escape.isEmpty() && character == escape.codePointAt(0)) {
        escaped = true;
      } else if (!escaped && character == '%') {
        pieces.add(Piece.of(piece, anyCase));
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
      throw FunctionErrors.coded("22025", "LIKE pattern must not end with escape character");
    }
    pieces.add(Piece.of(piece, anyCase));
  }

  private static Like compile(Column[] arguments, int row, boolean anyCase) {
    return new Like(
        string(arguments[1], row),
        arguments.length > 2 ? string(arguments[2], row) : "\\",
        anyCase);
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
      int first = 0;
      while (first < rows && nulls != null && nulls[first]) {
        first++;
      }
      Like fixed = constant && first < rows ? compile(arguments, first, anyCase) : null;
      int[] found = fixed != null && subject instanceof BytesColumn ? fixed.search(text) : null;
      for (int row = first; row < rows; row++) {
        if ((found == null || found[row] >= 0) && (nulls == null || !nulls[row])) {
          Like like = fixed != null ? fixed : compile(arguments, row, anyCase);
          int entry = entries[row];
          if (fixed == null || text.length(entry) > LONG_TEXT_BYTES) {
            Effort.check();
          }
          out[row] =
              (found != null && like.isOnePart())
                      || like.matches(text.data(), text.offsets()[entry], text.offsets()[entry + 1])
                  ? 1
                  : 0;
        }
      }
      return new LongColumn(out, nulls, rows);
    };
  }

  /** Where each value has the longest middle piece; null if its start is quicker to test. */
  private int @Nullable [] search(BytesColumn text) {
    byte[] longest = {};
    for (Piece piece : pieces.subList(0, pieces.size() - 1)) {
      if (piece.literal != null && piece.units.length > longest.length) {
        longest = Arrays.copyOf(piece.literal, piece.units.length);
      }
    }
    return longest.length == 0 || pieces.getFirst().units.length > 0
        ? null
        : ByteSearch.firstIn(text, longest);
  }

  /** Whether it is {@code %part%}, which a search alone decides. */
  private boolean isOnePart() {
    return pieces.size() == 3 && pieces.getLast().units.length == 0;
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
        && (pieces.getLast().units.length == 0 || find(pieces.getLast(), text, at, to, true) >= 0);
  }

  /** Where the first occurrence of a piece ends, or -1. */
  private static int find(Piece piece, byte[] text, int from, int to, boolean atEnd) {
    int length = piece.units.length;
    if (piece.literal != null) {
      int start =
          ByteRanges.indexOf(
              piece.literal, length, text, atEnd ? Math.max(from, to - length) : from, to);
      return start < 0 ? -1 : start + length;
    }
    int first = piece.units[0];
    for (int start = from; start + length <= to; start++) {
      if (first == ONE ? (text[start] & 0xc0) != 0x80 : first == (text[start] & 0xff)) {
        if (length > LONG_PIECE_UNITS) {
          Effort.check();
        }
        int end = match(piece, text, start, to);
        if (atEnd ? end == to : end >= 0) {
          return end;
        }
      }
    }
    return -1;
  }

  /** Where a piece ends if it matches at a position, or -1. */
  private static int match(Piece piece, byte[] text, int from, int to) {
    if (piece.literal != null) {
      int end = from + piece.units.length;
      return end == from
              || (end <= to && ByteRanges.equal(piece.literal, 0, text, from, end - from))
          ? end
          : -1;
    }
    int at = from;
    for (int unit : piece.units) {
      if (at == to || (unit != ONE && unit != (text[at] & 0xff))) {
        return -1;
      }
      at = unit == ONE ? Substrings.skip(text, at, to, 1) : at + 1;
    }
    return at;
  }
}
