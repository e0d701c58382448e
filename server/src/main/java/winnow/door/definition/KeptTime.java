package winnow.door.definition;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import winnow.base.row.ColumnBuilder;
import winnow.base.row.Interval;
import winnow.base.row.ObjectColumn;
import winnow.base.row.SqlState;
import winnow.base.row.TableOption;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.base.value.ValueReader;

/** How long something is kept, as a table's option gives it. */
record KeptTime(Interval interval) {
  private static final long STEPS = 50;
  private static final long LEAST_STEP_MILLIS = 1_000;
  private static final long MOST_STEP_MILLIS = 3_600_000;
  private static final long MOST_DAYS = 366_000;

  /** Throws unless the text is an interval with units, from a second to a thousand years. */
  static KeptTime parse(TableOption option, String text) {
    return parse(option.sqlName(), text, " RESET (%s) turns it off.".formatted(option.sqlName()));
  }

  /** The same for any other option. A month has 30 days. */
  static long millis(String option, String text) {
    return parse(option, text, "").roughly().toMillis();
  }

  private static KeptTime parse(String option, String text, String furtherHint) {
    byte[] bytes = text.getBytes(UTF_8);
    ColumnBuilder value = new ColumnBuilder(Type.INTERVAL.form(), 1);
    ValueReader.text(Type.INTERVAL, ZoneOffset.UTC).read(bytes, 0, bytes.length, value);
    Interval read = (Interval) Objects.requireNonNull(((ObjectColumn) value.build()).values()[0]);
    KeptTime time = new KeptTime(read);
    // A bare 90 would be seconds, where days were surely meant.
    if (text.matches("[-+.\\d\\s]*")
        || read.months() < 0
        || read.days() < 0
        || read.micros() < 0
        || time.roughly().toSeconds() < 1
        || time.roughly().toDays() > MOST_DAYS) {
      throw new WinnowException(
          SqlState.INVALID_PARAMETER,
          "invalid value for %s: \"%s\"".formatted(option, text),
          "Give a time with its unit, from '1 second' to '1000 years'." + furtherHint);
    }
    return time;
  }

  /**
   * This long before a time, by the calendar of UTC. It moves in steps of a fiftieth, from a second
   * to an hour, since each move of a floor empties the table's caches.
   */
  long before(long millis) {
    long exact =
        Instant.ofEpochMilli(millis)
            .atOffset(ZoneOffset.UTC)
            .minusMonths(interval.months())
            .minusDays(interval.days())
            .minus(interval.micros(), ChronoUnit.MICROS)
            .toInstant()
            .toEpochMilli();
    long step = Math.clamp(roughly().toMillis() / STEPS, LEAST_STEP_MILLIS, MOST_STEP_MILLIS);
    return exact - Math.floorMod(exact, step);
  }

  private Duration roughly() {
    return Duration.ofDays(30L * interval.months() + interval.days())
        .plus(interval.micros(), ChronoUnit.MICROS);
  }
}
