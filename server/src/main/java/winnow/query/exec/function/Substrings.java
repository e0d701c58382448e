package winnow.query.exec.function;

import java.util.Arrays;
import java.util.List;
import winnow.base.row.BytesColumn;
import winnow.base.row.Column;
import winnow.base.row.ColumnBuilder;
import winnow.base.row.DictColumn;
import winnow.base.row.LittleEndian;
import winnow.base.row.LongColumn;
import winnow.base.row.Type;
import winnow.query.exec.vector.ByteRanges;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Expr;

/** Text functions that work on the UTF-8 bytes as they lie, with no object for each row. */
final class Substrings {
  private static final long ONES = 0x0101010101010101L;

  private Substrings() {}

  /** The part of a value that is kept; at first, all of it. */
  static final class Cut {
    int from;
    int to;
  }

  interface Cutter {
    void cut(Cut cut, BytesColumn text, int entry, Column[] arguments, int row);
  }

  static void define(Library library) {
    Kernel substring =
        kernel(
            (cut, text, entry, arguments, row) ->
                substring(cut, text.data(), arguments, row, true));
    Kernel subarray =
        kernel(
            (cut, text, entry, arguments, row) ->
                substring(cut, text.data(), arguments, row, false));
    library.kernel("substring / substr(text,int4) text", substring);
    library.kernel("substring / substr(text,int4,int4) text", substring);
    library.kernel("substring / substr(bytea,int4) bytea", subarray);
    library.kernel("substring / substr(bytea,int4,int4) bytea", subarray);
    library.kernel(
        "left(text,int4) text",
        kernel(
            (cut, text, entry, arguments, row) -> {
              long count = Vectors.longs(arguments[1])[row];
              cut.to =
                  skip(
                      text.data(),
                      cut.from,
                      cut.to,
                      count >= 0 ? count : characters(text.data(), cut.from, cut.to) + count);
            }));
    library.kernel(
        "right(text,int4) text",
        kernel(
            (cut, text, entry, arguments, row) -> {
              long count = Vectors.longs(arguments[1])[row];
              cut.from =
                  skip(
                      text.data(),
                      cut.from,
                      cut.to,
                      count < 0 ? -count : characters(text.data(), cut.from, cut.to) - count);
            }));
    library.factory(
        "position / strpos(text,text) int4",
        (call, context) -> position(call.arguments().getLast() instanceof Expr.Literal));
    library.kernel("split_part(text,text,int4) text", kernel(Substrings::splitPart));
    defineTrim(library, "btrim / trim", true, true);
    defineTrim(library, "ltrim", true, false);
    defineTrim(library, "rtrim", false, true);
    library.kernel("||(text,text) text", Substrings::join);
    library.kernel("||(bytea,bytea) bytea", Substrings::join);
    library.kernel(
        "length / char_length / character_length(text) int4",
        measure(
            (text, entry) ->
                characters(text.data(), text.offsets()[entry], text.offsets()[entry + 1])));
    library.kernel("length(bytea) int4", measure(BytesColumn::length));
    for (String kind : List.of("text", "char", "bytea")) {
      library.kernel("octet_length(" + kind + ") int4", measure(BytesColumn::length));
    }
    library.kernel(
        "bit_length(text) int4", measure((text, entry) -> Byte.SIZE * text.length(entry)));
    library.kernel("upper(text) text", (arguments, rows) -> shiftCase(arguments[0], 'a'));
    library.kernel("lower(text) text", (arguments, rows) -> lower(arguments[0]));
  }

  static Kernel kernel(Cutter cutter) {
    return (arguments, rows) -> {
      BytesColumn text = Vectors.bytes(arguments[0]);
      int[] entries = Vectors.entries(arguments[0]);
      boolean[] nulls = Vectors.anyNull(rows, arguments);
      ColumnBuilder out = new ColumnBuilder(Type.Form.BYTES, rows);
      Cut cut = new Cut();
      int bytes = 0;
      for (int row = 0; row < rows; row++) {
        if (nulls != null && nulls[row]) {
          out.addNull();
        } else {
          cut.from = text.offsets()[entries[row]];
          cut.to = text.offsets()[entries[row] + 1];
          cutter.cut(cut, text, entries[row], arguments, row);
          bytes = Vectors.checkColumnBytes((long) bytes + cut.to - cut.from);
          out.addBytes(text.data(), cut.from, cut.to - cut.from);
        }
      }
      return out.build();
    };
  }

  private static void substring(Cut cut, byte[] data, Column[] arguments, int row, boolean text) {
    long start = Vectors.longs(arguments[1])[row] - 1;
    long length = arguments.length > 2 ? Vectors.longs(arguments[2])[row] : 1L << 40;
    if (length < 0) {
      throw FunctionErrors.coded("22011", "negative substring length not allowed");
    }
    long count = length + Math.min(0, start);
    cut.from =
        text ? skip(data, cut.from, cut.to, start) : Math.clamp(cut.from + start, cut.from, cut.to);
    cut.to =
        text ? skip(data, cut.from, cut.to, count) : Math.clamp(cut.from + count, cut.from, cut.to);
  }

  private static void defineTrim(Library library, String name, boolean left, boolean right) {
    library.kernel(
        name + "(text) text",
        kernel(
            (cut, text, entry, arguments, row) -> {
              while (left && cut.from < cut.to && text.data()[cut.from] == ' ') {
                cut.from++;
              }
              cut.to = right ? Math.max(cut.from, Vectors.trimmedEnd(text, entry)) : cut.to;
            }));
    library.strict(
        name + "(text,text) text",
        row -> TextFunctions.trim(row.text(0), row.text(1), left, right));
  }

  private static Kernel position(boolean constant) {
    return (arguments, rows) -> {
      BytesColumn text = Vectors.bytes(arguments[0]);
      int[] entries = Vectors.entries(arguments[0]);
      byte[] part = rows == 0 ? new byte[0] : bytesAt(arguments[1], 0);
      int[] found =
          constant && part.length > 0 && arguments[0] instanceof BytesColumn
              ? ByteSearch.firstIn(text, part)
              : null;
      long[] out = new long[rows];
      for (int row = 0; row < rows; row++) {
        int from = text.offsets()[entries[row]];
        part = constant ? part : bytesAt(arguments[1], row);
        int at =
            found != null
                ? found[row]
                : ByteRanges.indexOf(
                    part, part.length, text.data(), from, text.offsets()[entries[row] + 1]);
        out[row] = at < 0 ? 0 : characters(text.data(), from, at) + 1;
      }
      return new LongColumn(out, Vectors.anyNull(rows, arguments), rows);
    };
  }

  private static byte[] bytesAt(Column column, int row) {
    return Vectors.bytes(column)
        .copy(column instanceof DictColumn coded ? coded.codes()[row] : row);
  }

  private static void splitPart(Cut cut, BytesColumn text, int entry, Column[] arguments, int row) {
    byte[] separator = bytesAt(arguments[1], row);
    long field = Vectors.longs(arguments[2])[row];
    if (field == 0) {
      throw FunctionErrors.invalid("field position must not be zero");
    }
    if (field < 0) {
      for (int at = cut.from; at >= 0; at = after(separator, text, at, cut.to)) {
        field++;
      }
      field++;
    }
    int from = field < 1 ? -1 : cut.from;
    for (; field > 1 && from >= 0; field--) {
      from = after(separator, text, from, cut.to);
    }
    int next = from < 0 ? -1 : after(separator, text, from, cut.to);
    cut.from = from < 0 ? cut.to : from;
    cut.to = next < 0 ? cut.to : next - separator.length;
  }

  /** Where the next separator ends, or -1. */
  private static int after(byte[] separator, BytesColumn text, int from, int to) {
    int at =
        separator.length == 0
            ? -1
            : ByteRanges.indexOf(separator, separator.length, text.data(), from, to);
    return at < 0 ? -1 : at + separator.length;
  }

  /** The position after some characters, or the end. */
  static int skip(byte[] data, int from, int to, long characters) {
    int ifAscii = from + Math.clamp(characters, 0, to - from);
    if (ByteRanges.isAscii(data, from, ifAscii)) {
      return ifAscii;
    }
    int at = from;
    for (long left = characters; left > 0 && at < to; left--) {
      do {
        at++;
      } while (at < to && isContinuation(data[at]));
    }
    return at;
  }

  private static int characters(byte[] data, int from, int to) {
    if (ByteRanges.isAscii(data, from, to)) {
      return to - from;
    }
    int count = 0;
    for (int at = from; at < to; at++) {
      count += isContinuation(data[at]) ? 0 : 1;
    }
    return count;
  }

  private static boolean isContinuation(byte unit) {
    return (unit & 0xc0) == 0x80;
  }

  interface Measure {
    int of(BytesColumn text, int entry);
  }

  static Kernel measure(Measure measure) {
    return (arguments, rows) -> {
      BytesColumn text = Vectors.bytes(arguments[0]);
      int[] entries = Vectors.entries(arguments[0]);
      long[] out = new long[rows];
      for (int row = 0; row < rows; row++) {
        out[row] = measure.of(text, entries[row]);
      }
      return new LongColumn(out, Vectors.nulls(arguments[0]), rows);
    };
  }

  private static Column join(Column[] arguments, int rows) {
    BytesColumn a = Vectors.bytes(arguments[0]);
    BytesColumn b = Vectors.bytes(arguments[1]);
    int[] inA = Vectors.entries(arguments[0]);
    int[] inB = Vectors.entries(arguments[1]);
    int[] offsets = new int[rows + 1];
    for (int row = 0; row < rows; row++) {
      offsets[row + 1] =
          Vectors.checkColumnBytes((long) offsets[row] + a.length(inA[row]) + b.length(inB[row]));
    }
    byte[] data = new byte[offsets[rows]];
    for (int row = 0; row < rows; row++) {
      int first = a.length(inA[row]);
      System.arraycopy(a.data(), a.offsets()[inA[row]], data, offsets[row], first);
      System.arraycopy(
          b.data(), b.offsets()[inB[row]], data, offsets[row] + first, b.length(inB[row]));
    }
    return new BytesColumn(data, offsets, Vectors.anyNull(rows, arguments), rows);
  }

  static Column lower(Column column) {
    return shiftCase(column, 'A');
  }

  /** Under COLLATE "C" only the ASCII letters have a case. */
  private static Column shiftCase(Column column, char from) {
    BytesColumn text = DictColumn.plain(Vectors.bounded(column));
    int start = text.offsets()[0];
    int words = Math.ceilDiv(text.offsets()[text.size()] - start, Long.BYTES);
    byte[] data = Arrays.copyOfRange(text.data(), start, start + words * Long.BYTES);
    for (int at = 0; at < data.length; at += Long.BYTES) {
      long word = LittleEndian.getLong(data, at);
      long low = word & (0x7f * ONES);
      long letters =
          (low + (0x80 - from) * ONES) & ~(low + (0x80 - from - 26) * ONES) & ~word & (ONES << 7);
      LittleEndian.putLong(data, at, word ^ (letters >>> 2));
    }
    int[] offsets = new int[text.size() + 1];
    Arrays.setAll(offsets, row -> text.offsets()[row] - start);
    return new BytesColumn(data, offsets, text.nulls(), text.size());
  }
}
