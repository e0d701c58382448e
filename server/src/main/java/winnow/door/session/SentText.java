package winnow.door.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.ZoneId;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Column;
import winnow.base.row.Kind;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.base.value.Numerics;
import winnow.base.value.ValueReader;
import winnow.base.value.ValueWriter;
import winnow.query.exec.function.ColumnCast;

/** The text of a parameter, which may say more than the type that it was given can hold. */
record SentText(String text, ZoneId zone) {
  /** Null for NULL, and for a binary value, which the client has put into that type itself. */
  static @Nullable SentText of(Argument argument, ZoneId zone) {
    byte[] bytes = argument.bytes();
    return bytes == null || argument.binary()
        ? null
        : new SentText(
            new String(bytes, argument.from(), argument.to() - argument.from(), UTF_8), zone);
  }

  /** Whether a cast to the type and back gives the same text. */
  boolean printsBackAs(Type type) {
    return areSame(Type.TEXT, read(Type.TEXT), readThrough(type, Type.TEXT));
  }

  /** Whether a column would get another value by way of that type than from the text itself. */
  boolean isChangedBy(Type type, Type column) {
    try {
      return !areSame(column, read(column), readThrough(type, column));
    } catch (WinnowException readableOnlyOneWay) {
      return false;
    }
  }

  /** Compares two single values of a type. */
  boolean areSame(Type type, Column one, Column other) {
    if (one.isNull(0) || other.isNull(0)) {
      return one.isNull(0) && other.isNull(0);
    }
    if (type.kind() == Kind.NUMERIC) {
      return Numerics.get(type, one, 0).compareTo(Numerics.get(type, other, 0)) == 0;
    }
    ValueWriter writer = ValueWriter.text(type, zone);
    return writer.string(one, 0).equals(writer.string(other, 0));
  }

  private Column read(Type type) {
    return ValueReader.parse(type, zone, text);
  }

  private Column readThrough(Type type, Type column) {
    return new ColumnCast(type, column, false, zone).apply(read(type));
  }
}
