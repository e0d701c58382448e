package winnow.door.session;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.ZoneId;
import winnow.base.row.Column;
import winnow.base.row.ColumnBuilder;
import winnow.base.row.Kind;
import winnow.base.row.SqlState;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.base.value.ByteSink;
import winnow.base.value.Numerics;
import winnow.base.value.ValueReader;
import winnow.base.value.ValueWriter;

/**
 * Stores values of one type in a column of another, by PostgreSQL's assignment casts. Unlike there,
 * text may be assigned to any type, and is read as COPY would read it.
 */
final class Assignment {
  private final Type source;
  private final Type target;
  private final boolean unchanged;
  private final ValueWriter writer;
  private final ValueReader reader;
  private final ByteSink text = new ByteSink(0);

  Assignment(Type source, Type target, ZoneId zone) {
    Kind from = source.kind();
    Kind to = target.kind();
    if (!(from == to
        || from.isText()
        || to.isText()
        || (from.isNumber() && to.isNumber())
        || (from.isTime() && to.isTime()))) {
      throw new WinnowException(
          SqlState.DATATYPE_MISMATCH,
          "column is of type " + to.sqlName() + " but expression is of type " + from.sqlName(),
          "You will need to rewrite or cast the expression.");
    }
    this.source = source;
    this.target = target;
    // A computed numeric may come in any form, whatever its type.
    unchanged = (source.equals(target) && to != Kind.NUMERIC) || widens(from, to);
    writer = ValueWriter.text(source, zone);
    reader = ValueReader.text(target, zone);
  }

  /** Reads values that were sent as the source type into a column of the target type. */
  static ValueReader reader(Type source, boolean binary, Type target, ZoneId zone) {
    Kind from = source.kind();
    Kind to = target.kind();
    if (source.precision() == Type.ANY) {
      if (from == Kind.TEXT || from == Kind.VARCHAR || (from == to && !binary)) {
        return ValueReader.text(target, zone);
      }
      if (binary && (from == to || widens(from, to))) {
        return ValueReader.binary(from == to ? target : source);
      }
      if (!binary && to.isNumber() && (from.isInteger() || from == Kind.NUMERIC)) {
        ValueReader direct = ValueReader.text(target, zone);
        if (!to.isInteger()) {
          return direct;
        }
        ValueReader rounding = then(ValueReader.text(source, zone), source, target, zone);
        return (bytes, start, end, into) ->
            (isWhole(bytes, start, end) ? direct : rounding).read(bytes, start, end, into);
      }
    }
    return then(
        binary ? ValueReader.binary(source) : ValueReader.text(source, zone), source, target, zone);
  }

  /** Reads with a reader of the middle type, and then assigns. */
  static ValueReader then(ValueReader first, Type middle, Type target, ZoneId zone) {
    Assignment assignment = new Assignment(middle, target, zone);
    return (bytes, from, to, into) -> {
      ColumnBuilder one = new ColumnBuilder(middle.form(), 1);
      first.read(bytes, from, to, one);
      assignment.assign(one.build(), 0, into);
    };
  }

  void assign(Column column, int row, ColumnBuilder into) {
    if (unchanged || column.isNull(row)) {
      into.add(column, row);
      return;
    }
    text.truncate(0);
    writeFor(target.kind(), column, row);
    reader.read(text.array(), 0, text.size(), into);
  }

  /** Writes the text that the target's reader turns into the cast's result. */
  private void writeFor(Kind to, Column column, int row) {
    Kind from = source.kind();
    double real = from.isFloat() ? Double.longBitsToDouble(ValueWriter.longAt(column, row)) : 0;
    if (from == Kind.NUMERIC && to.isInteger()) {
      BigDecimal value = Numerics.get(source, column, row);
      text.putText(value.setScale(0, RoundingMode.HALF_UP).toPlainString());
    } else if (from.isFloat() && Double.isFinite(real) && to.isInteger()) {
      text.putText(new BigDecimal(Math.rint(real)).toPlainString());
    } else if (from.isFloat() && Double.isFinite(real) && to == Kind.NUMERIC) {
      text.putText(Numerics.ofFloat(real, from).toString());
    } else if (from == Kind.BOOL) {
      text.putText(ValueWriter.longAt(column, row) == 0 ? "false" : "true");
    } else {
      writer.write(column, row, text);
      while (from == Kind.CHAR && text.size() > 0 && text.array()[text.size() - 1] == ' ') {
        text.truncate(text.size() - 1);
      }
    }
  }

  private static boolean isWhole(byte[] bytes, int from, int to) {
    for (int at = from; at < to; at++) {
      if (bytes[at] == '.' || bytes[at] > '9') {
        return false;
      }
    }
    return true;
  }

  private static boolean widens(Kind from, Kind to) {
    return (from == Kind.FLOAT4 && to == Kind.FLOAT8)
        || (from.isInteger() && to.isInteger() && from.compareTo(to) <= 0);
  }
}
