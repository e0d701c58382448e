package winnow.query.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Objects;
import winnow.base.row.BytesColumn;
import winnow.base.row.Column;
import winnow.base.row.DictColumn;
import winnow.base.row.Interval;
import winnow.base.row.LongColumn;
import winnow.base.row.ObjectColumn;

/** One value, held as a column would hold it. Unlike a column, it is equal to its copies. */
public sealed interface Datum {
  Datum NULL = new Null();

  record Null() implements Datum {}

  record Word(long value) implements Datum {}

  record Bytes(byte[] value) implements Datum {
    @Override
    public boolean equals(Object other) {
      return other instanceof Bytes bytes && Arrays.equals(value, bytes.value);
    }

    @Override
    public int hashCode() {
      return Arrays.hashCode(value);
    }

    @Override
    public String toString() {
      return new String(value, UTF_8);
    }
  }

  record Decimal(BigDecimal value) implements Datum {}

  record Span(Interval value) implements Datum {}

  static Datum of(Column column, int row) {
    if (column.isNull(row)) {
      return NULL;
    }
    return switch (column) {
      case LongColumn longs -> new Word(longs.values()[row]);
      case BytesColumn bytes -> new Bytes(bytes.copy(row));
      case DictColumn coded -> new Bytes(coded.dictionary().copy(coded.codes()[row]));
      case ObjectColumn objects ->
          objects.values()[row] instanceof BigDecimal decimal
              ? new Decimal(decimal)
              : new Span((Interval) Objects.requireNonNull(objects.values()[row]));
    };
  }
}
