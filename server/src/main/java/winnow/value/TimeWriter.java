package winnow.value;

import java.time.LocalDate;
import java.time.ZoneId;
import winnow.row.Column;
import winnow.row.Kind;
import winnow.row.Type;

/** Dates and timestamps as ISO text. */
final class TimeWriter implements ValueWriter {
  private final Kind kind;
  private final ZoneId zone;

  TimeWriter(Type type, ZoneId zone) {
    this.kind = type.kind();
    this.zone = zone;
  }

  @Override
  public void write(Column column, int row, ByteSink out) {
    long value = ValueWriter.longAt(column, row);
    if (Times.isInfinite(value)) {
      out.putText(value > 0 ? "infinity" : "-infinity");
      return;
    }
    int offsetSeconds = kind == Kind.TIMESTAMPTZ ? Times.offsetSeconds(value, zone) : 0;
    long local = value + offsetSeconds * Times.MICROS_PER_SECOND;
    LocalDate date =
        LocalDate.ofEpochDay(
            kind == Kind.DATE ? value : Math.floorDiv(local, Times.MICROS_PER_DAY));
    int year = date.getYear();
    out.putDecimal(year > 0 ? year : 1L - year, 4);
    writePart('-', date.getMonthValue(), out);
    writePart('-', date.getDayOfMonth(), out);
    if (kind != Kind.DATE) {
      out.put(' ');
      writeClock(Math.floorMod(local, Times.MICROS_PER_DAY), out);
    }
    if (kind == Kind.TIMESTAMPTZ) {
      writeOffset(offsetSeconds, out);
    }
    if (year <= 0) {
      out.putText(" BC");
    }
  }

  /** Writes the size of a span as hours, minutes and seconds, without trailing zeros. */
  static void writeClock(long micros, ByteSink out) {
    long seconds = Math.abs(micros / Times.MICROS_PER_SECOND);
    out.putDecimal(seconds / 3600, 2);
    writePart(':', (int) (seconds / 60 % 60), out);
    writePart(':', (int) (seconds % 60), out);
    long fraction = Math.abs(micros % Times.MICROS_PER_SECOND);
    if (fraction != 0) {
      int digits = 6;
      for (; fraction % 10 == 0; fraction /= 10) {
        digits--;
      }
      out.put('.');
      out.putDecimal(fraction, digits);
    }
  }

  private static void writeOffset(int offsetSeconds, ByteSink out) {
    int size = Math.abs(offsetSeconds);
    writePart(offsetSeconds < 0 ? '-' : '+', size / 3600, out);
    if (size % 3600 != 0) {
      writePart(':', size / 60 % 60, out);
    }
    if (size % 60 != 0) {
      writePart(':', size % 60, out);
    }
  }

  private static void writePart(char separator, int twoDigits, ByteSink out) {
    out.put(separator);
    out.putShort((twoDigits / 10) << Byte.SIZE | twoDigits % 10 | 0x3030);
  }
}
