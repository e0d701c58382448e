package winnow.door.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import java.time.ZoneId;
import java.util.StringJoiner;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Column;
import winnow.base.row.ColumnBuilder;
import winnow.base.row.Kind;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.base.value.ArrayText;
import winnow.base.value.ValueReader;
import winnow.base.value.ValueWriter;
import winnow.door.session.syntax.Cell;
import winnow.query.exec.Typing;
import winnow.query.exec.function.ColumnCast;
import winnow.query.sql.syntax.Sql;

/**
 * Chooses how the constants and parameters of an INSERT reach one column. Where reading the bytes
 * as the column's type gives what a cast would, they are read so.
 *
 * @param key whether the column refuses a value that it cannot hold exactly
 */
public record CellReaders(Type target, boolean key, ZoneId zone) {
  /** A column of one row. */
  public Column valueOf(Cell.Literal constant) {
    ColumnBuilder value = new ColumnBuilder(target.form(), 1);
    Sql text = constant.text();
    of(constant.type() == null ? Type.TEXT : constant.type(), false, null)
        .read(text.bytes(), text.from(), text.to(), value);
    return value.build();
  }

  /** For values that were sent as the source type, and are perhaps cast to another on the way. */
  ValueReader of(Type source, boolean binary, @Nullable Type cast) {
    Type element = source.element();
    if (element != null && target.kind().isText() && (cast == null || cast.kind().isText())) {
      return respelling(element, of(Type.TEXT, false, cast));
    }
    if (cast == null || cast.equals(source)) {
      return of(source, binary);
    }
    return converting(new CellReaders(cast, key && isImplied(cast), zone).of(source, binary), cast);
  }

  private ValueReader of(Type source, boolean binary) {
    Kind from = source.kind();
    Kind to = target.kind();
    if (source.precision() == Type.ANY) {
      if (from == Kind.TEXT || from == Kind.VARCHAR) {
        return plain(target, false);
      } else if (from == to) {
        return plain(target, binary);
      } else if (binary && from.isInteger() && to.isInteger() && Typing.widens(source, target)) {
        return plain(source, true);
      } else if (!binary && to.isNumber() && (from.isInteger() || from == Kind.NUMERIC)) {
        ValueReader direct = plain(target, false);
        return to.isInteger()
            ? wholeOr(direct, () -> converting(plain(source, false), source))
            : direct;
      }
    }
    return converting(plain(source, binary), source);
  }

  /** An array has one text, however a driver has quoted or spelled its elements. */
  private ValueReader respelling(Type element, ValueReader text) {
    ValueReader reader = reader(element, false, key && !element.kind().isFloat(), zone);
    ValueWriter writer = ValueWriter.text(element, zone);
    return (bytes, from, to, into) -> {
      String array = respelled(bytes, from, to, element, reader, writer);
      if (array == null) {
        text.read(bytes, from, to, into);
      } else {
        text.read(array, into);
      }
    };
  }

  /** Null if it cannot be read with nothing lost, as one of several dimensions cannot. */
  private static @Nullable String respelled(
      byte[] bytes, int from, int to, Type element, ValueReader reader, ValueWriter writer) {
    StringJoiner array = new StringJoiner(",", "{", "}");
    try {
      // Refuses bytes that are no UTF-8, which decoding would replace.
      ValueReader.binary(Type.TEXT).read(bytes, from, to, new ColumnBuilder(Type.TEXT.form(), 1));
      for (String sent : ArrayText.elements(new String(bytes, from, to - from, UTF_8))) {
        ColumnBuilder value = new ColumnBuilder(element.form(), 1);
        if (sent != null) {
          reader.read(sent, value);
        }
        array.add(ArrayText.quote(sent == null ? null : writer.string(value.build(), 0)));
      }
    } catch (WinnowException unreadable) {
      if (unreadable.state().code().matches("22...|0A000")) {
        return null;
      }
      throw unreadable;
    }
    return array.toString();
  }

  /** Drivers name a value's bare type. Digits after it are the user's wish to round. */
  private static boolean isImplied(Type type) {
    return type.precision() == Type.ANY;
  }

  private ValueReader plain(Type type, boolean binary) {
    // A float is what the client asked for. The cast to the key checks it.
    boolean exact = key && !type.kind().isFloat() && (type.equals(target) || isImplied(type));
    return reader(type, binary, exact, zone);
  }

  static ValueReader reader(Type type, boolean binary, boolean exact, ZoneId zone) {
    if (binary) {
      return exact ? ValueReader.exactBinary(type) : ValueReader.binary(type);
    }
    return ColumnCast.textReader(type, exact, zone);
  }

  private ValueReader converting(ValueReader first, Type middle) {
    ColumnCast cast = new ColumnCast(middle, target, key, zone);
    return (bytes, from, to, into) -> {
      ColumnBuilder one = new ColumnBuilder(middle.form(), 1);
      first.read(bytes, from, to, one);
      into.add(cast.apply(one.build()), 0);
    };
  }

  private static ValueReader wholeOr(ValueReader whole, Supplier<ValueReader> rounding) {
    Supplier<ValueReader> other = Suppliers.memoize(rounding::get);
    return (bytes, from, to, into) ->
        (isWhole(bytes, from, to) ? whole : other.get()).read(bytes, from, to, into);
  }

  private static boolean isWhole(byte[] bytes, int from, int to) {
    for (int at = from; at < to; at++) {
      if (bytes[at] == '.' || bytes[at] > '9') {
        return false;
      }
    }
    return true;
  }
}
