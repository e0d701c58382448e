package winnow.door.message;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.LocalDate;
import java.time.temporal.ChronoField;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.base.value.ByteSink;
import winnow.base.value.Numerics;
import winnow.base.value.ValueErrors;

/** Writes the typed values of other formats as SQL spells them, with every digit. */
public final class ValueText {
  private static final long SECONDS_PER_DAY = 86_400;

  private ValueText() {}

  /** The digits are in two's complement, with the highest byte first. */
  public static void decimal(byte[] unscaled, int length, int scale, ByteSink out) {
    long value = length > 0 && unscaled[0] < 0 ? -1 : 0;
    for (int at = 0; at < length; at++) {
      if (value << Byte.SIZE >> Byte.SIZE != value) {
        out.putText(new BigDecimal(new BigInteger(unscaled, 0, length), scale).toPlainString());
        return;
      }
      value = value << Byte.SIZE | (unscaled[at] & 0xff);
    }
    decimal(value, scale, out);
  }

  public static void decimal(long unscaled, int scale, ByteSink out) {
    if (scale == 0) {
      out.putDecimal(unscaled, 1);
    } else if (scale < 0 || scale > Type.MAX_LONG_DIGITS) {
      out.putText(BigDecimal.valueOf(unscaled, scale).toPlainString());
    } else {
      if (unscaled < 0) {
        out.put('-');
      }
      long one = Numerics.powerOfTen(scale);
      out.putDecimal(Math.abs(unscaled / one), 1);
      part('.', Math.abs(unscaled % one), scale, out);
    }
  }

  public static void date(long epochDay, ByteSink out) {
    if (!infinity(Debezium.infiniteDate(epochDay), out)) {
      era(day(epochDay, out), out);
    }
  }

  /** Writes the word if there is one, and says whether it did. */
  static boolean infinity(@Nullable String word, ByteSink out) {
    if (word != null) {
      out.putText(word);
    }
    return word != null;
  }

  /** A time since 1970, which is in UTC or else in no zone. */
  public static void time(long seconds, long nanos, boolean utc, ByteSink out) {
    int year = day(Math.floorDiv(seconds, SECONDS_PER_DAY), out);
    long ofDay = Math.floorMod(seconds, SECONDS_PER_DAY);
    part(' ', ofDay / 3600, 2, out);
    part(':', ofDay / 60 % 60, 2, out);
    part(':', ofDay % 60, 2, out);
    if (nanos % 1000 != 0) {
      part('.', nanos, 9, out);
    } else if (nanos % 1_000_000 != 0) {
      part('.', nanos / 1000, 6, out);
    } else if (nanos != 0) {
      part('.', nanos / 1_000_000, 3, out);
    }
    if (utc) {
      out.put('Z');
    }
    era(year, out);
  }

  /** Returns the year, in which 0 is 1 BC. */
  private static int day(long epochDay, ByteSink out) {
    if (!ChronoField.EPOCH_DAY.range().isValidValue(epochDay)) {
      throw new WinnowException(ValueErrors.DATETIME_OVERFLOW, "a date or time is out of range");
    }
    LocalDate date = LocalDate.ofEpochDay(epochDay);
    out.putDecimal(date.getYear() < 1 ? 1L - date.getYear() : date.getYear(), 4);
    part('-', date.getMonthValue(), 2, out);
    part('-', date.getDayOfMonth(), 2, out);
    return date.getYear();
  }

  private static void era(int year, ByteSink out) {
    if (year < 1) {
      out.putText(" BC");
    }
  }

  private static void part(char before, long value, int digits, ByteSink out) {
    out.put(before);
    out.putDecimal(value, digits);
  }
}
