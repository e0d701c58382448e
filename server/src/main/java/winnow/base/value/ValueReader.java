package winnow.base.value;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.UUID;
import winnow.base.row.Column;
import winnow.base.row.ColumnBuilder;
import winnow.base.row.Kind;
import winnow.base.row.Type;

/**
 * PostgreSQL's input function for one type: it checks, rounds and pads as an assignment to a column
 * does. A reader may keep scratch space, so it belongs to one thread.
 */
public interface ValueReader {
  /**
   * Adds the value in {@code bytes[from..to)} to a builder of the type's form.
   *
   * @throws winnow.row.WinnowException with PostgreSQL's code, having added nothing
   */
  void read(byte[] bytes, int from, int to, ColumnBuilder into);

  default void read(String text, ColumnBuilder into) {
    byte[] bytes = text.getBytes(UTF_8);
    read(bytes, 0, bytes.length, into);
  }

  /** The column of the first so many {@link Spans}. Its error is that of any one bad value. */
  default Column readAll(byte[] bytes, long[] spans, int rows, Type.Form form) {
    ColumnBuilder builder = new ColumnBuilder(form, rows);
    for (int row = 0; row < rows; row++) {
      if (spans[row] == Spans.NULL) {
        builder.addNull();
      } else {
        read(bytes, Spans.from(spans[row]), Spans.to(spans[row]), builder);
      }
    }
    return builder.build();
  }

  /** Reads the text format. A timestamptz that names no zone is in {@code zone}. */
  static ValueReader text(Type type, ZoneId zone) {
    return text(type, zone, false);
  }

  /** As {@link #text}, but refuses what would be rounded, cut or guessed, as a key must. */
  static ValueReader exactText(Type type, ZoneId zone) {
    return text(type, zone, true);
  }

  /** As {@link #text}, but refuses a numeric or a time of which a part would be lost. */
  static ValueReader unroundedText(Type type, ZoneId zone) {
    return type.kind() == Kind.NUMERIC || type.kind().isTime()
        ? new UnroundedReader(type, zone)
        : text(type, zone);
  }

  private static ValueReader text(Type type, ZoneId zone, boolean exact) {
    return switch (type.kind()) {
      case BOOL -> new BooleanReader();
      case INT2, INT4, INT8 -> new IntegerReader(type.kind());
      case NUMERIC -> NumericReader.of(type, exact);
      case FLOAT4, FLOAT8 -> new FloatReader(type.kind(), exact);
      case TEXT, VARCHAR, CHAR -> Texts.reader(type, exact);
      case UUID -> Blobs.uuidReader();
      case BYTEA -> Blobs.byteaReader();
      case DATE, TIMESTAMP, TIMESTAMPTZ -> new TimeReader(type, zone, exact);
      case INTERVAL ->
          (bytes, from, to, into) -> into.addObject(Intervals.parse(bytes, from, to, exact));
    };
  }

  /** Reads the binary format. */
  static ValueReader binary(Type type) {
    return BinaryFormat.reader(type, false);
  }

  /** As {@link #binary}, but refuses what would be rounded or cut, as a key must. */
  static ValueReader exactBinary(Type type) {
    return BinaryFormat.reader(type, true);
  }

  /**
   * Reads back what was written of a stored value, with times in UTC. A column can hold values that
   * no client could send in that form, so the limits on input do not apply.
   */
  static ValueReader stored(Type type, boolean binary) {
    return switch (type.kind()) {
      case TEXT, VARCHAR, CHAR -> binary(Type.BYTEA);
      case DATE, TIMESTAMP, TIMESTAMPTZ ->
          binary ? BinaryFormat.anyTime(type.kind()) : TimeReader.ofAnyRange(type);
      default -> binary ? binary(type) : text(type, ZoneOffset.UTC);
    };
  }

  /** For a column that has been widened: its senders and backups may know a smaller size. */
  static ValueReader binaryIntegerUpTo(Type type) {
    ValueReader own = binary(type);
    ValueReader small = binary(Type.INT2);
    ValueReader medium = type.kind() == Kind.INT8 ? binary(Type.INT4) : own;
    return (bytes, from, to, into) ->
        (to - from == Short.BYTES ? small : to - from == Integer.BYTES ? medium : own)
            .read(bytes, from, to, into);
  }

  /** A column of one value, read from text. */
  static Column parse(Type type, ZoneId zone, String text) {
    ColumnBuilder builder = new ColumnBuilder(type.form(), 1);
    text(type, zone).read(text, builder);
    return builder.build();
  }
}
