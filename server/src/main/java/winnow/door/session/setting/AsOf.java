package winnow.door.session.setting;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import winnow.base.row.ColumnBuilder;
import winnow.base.row.LongColumn;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.base.value.Times;
import winnow.base.value.ValueReader;
import winnow.base.value.ValueWriter;

/** The point in the past that a session reads at. Digits alone are a watermark, never a date. */
public sealed interface AsOf {
  String SETTING = "winnow.as_of";
  Pattern DIGITS = Pattern.compile("\\d*");

  record Watermark(long value) implements AsOf {}

  record Time(long millis) implements AsOf {}

  /**
   * A time is kept in UTC, so that a later SET TimeZone does not move it. Null if it is invalid.
   */
  static @Nullable String canonical(String text, ZoneId zone) {
    if (DIGITS.matcher(text).matches()) {
      return text.length() <= 18 ? text : null;
    }
    try {
      long micros = micros(text, zone);
      return Times.isInfinite(micros)
          ? null
          : ValueWriter.text(Type.TIMESTAMPTZ, ZoneOffset.UTC).string(LongColumn.of(micros), 0);
    } catch (WinnowException notATime) {
      return null;
    }
  }

  /** Null stands for live reads. */
  static @Nullable AsOf of(String canonical) {
    if (DIGITS.matcher(canonical).matches()) {
      return canonical.isEmpty() ? null : new Watermark(Long.parseLong(canonical));
    }
    return new Time(Math.floorDiv(micros(canonical, ZoneOffset.UTC), 1000));
  }

  private static long micros(String text, ZoneId zone) {
    byte[] bytes = text.getBytes(UTF_8);
    ColumnBuilder value = new ColumnBuilder(Type.Form.LONG, 1);
    ValueReader.text(Type.TIMESTAMPTZ, zone).read(bytes, 0, bytes.length, value);
    return ((LongColumn) value.build()).values()[0];
  }
}
