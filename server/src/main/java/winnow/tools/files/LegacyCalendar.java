package winnow.tools.files;

import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Calendar;
import java.util.GregorianCalendar;
import java.util.Map;
import java.util.TimeZone;
import java.util.function.LongUnaryOperator;
import winnow.base.row.WinnowException;
import winnow.tools.client.Problems;

/**
 * Reads the old dates of a Parquet or Avro file as its writer meant them. Hive, Spark 2, and later
 * Sparks in the mode LEGACY count the days before 15 October 1582 in the Julian calendar.
 *
 * @param days whether dates and ordinary timestamps are written so
 * @param int96 the same for timestamps of the type INT96
 * @param inUtc whether the writer's zone is known to be UTC. In others, times before 1900 are also
 *     shifted by offsets that depend on the writer's Java.
 * @param copied whether another program wrote the file, and may only have kept the footer's keys
 */
record LegacyCalendar(boolean days, boolean int96, boolean inUtc, boolean copied) {
  private static final String SPARK = "org.apache.spark.";
  private static final LocalDate FIRST_GREGORIAN_DAY = LocalDate.of(1582, 10, 15);
  private static final int FIRST_YEAR_OF_AGREED_OFFSETS = 1900;

  /** From the keys and values in Parquet's footer or Avro's header. */
  static LegacyCalendar of(Map<String, String> footer, boolean copied) {
    // The oldest Sparks give their schema, and no version.
    String version =
        String.valueOf(
            footer.getOrDefault(
                SPARK + "version",
                footer.containsKey(SPARK + "sql.parquet.row.metadata") ? "2." : ""));
    boolean old =
        version.matches("[12]\\..*")
            || "false"
                .equals(
                    footer.getOrDefault("writer.date.proleptic", footer.get("writer.proleptic")));
    String zone = footer.getOrDefault(SPARK + "timeZone", footer.get("writer.time.zone"));
    return new LegacyCalendar(
        old || footer.containsKey(SPARK + "legacyDateTime"),
        old || version.startsWith("3.0.") || footer.containsKey(SPARK + "legacyINT96"),
        zone != null && zone.matches("(Etc/)?(UTC|GMT)|Z|\\+00:00"),
        copied);
  }

  LocalDate date(LocalDate written) {
    return days ? relabelled(written) : written;
  }

  /** Turns the counts of one of Avro's logical types into those of SQL's calendar. */
  LongUnaryOperator recounted(String logicalType) {
    return switch (days ? logicalType : "") {
      case "date" ->
          day ->
              day < FIRST_GREGORIAN_DAY.toEpochDay() && day == (int) day
                  ? date(LocalDate.ofEpochDay(day)).toEpochDay()
                  : day;
      case "timestamp-millis" -> count -> recounted(count, ChronoUnit.MILLIS);
      case "timestamp-micros" -> count -> recounted(count, ChronoUnit.MICROS);
      default -> LongUnaryOperator.identity();
    };
  }

  private long recounted(long count, ChronoUnit unit) {
    Instant written = Instant.EPOCH.plus(count, unit);
    return count + unit.between(written, time(written, false).toInstant(ZoneOffset.UTC));
  }

  /** In UTC. */
  LocalDateTime time(Instant written, boolean isInt96) {
    LocalDateTime time = LocalDateTime.ofInstant(written, ZoneOffset.UTC);
    if (!(isInt96 ? int96 : days) || time.getYear() >= FIRST_YEAR_OF_AGREED_OFFSETS) {
      return time;
    }
    if (!inUtc) {
      throw refusal("a time before 1900, which depends on the writer's time zone");
    }
    return relabelled(time.toLocalDate()).atTime(time.toLocalTime());
  }

  private LocalDate relabelled(LocalDate written) {
    if (!written.isBefore(FIRST_GREGORIAN_DAY)) {
      return written;
    }
    if (copied) {
      throw refusal("a day before 1582, which the program that rewrote it may have converted");
    }
    Calendar julian = new GregorianCalendar(TimeZone.getTimeZone(ZoneOffset.UTC));
    julian.setTimeInMillis(Duration.ofDays(written.toEpochDay()).toMillis());
    int year = julian.get(Calendar.YEAR);
    try {
      return LocalDate.of(
          julian.get(Calendar.ERA) == GregorianCalendar.BC ? 1 - year : year,
          julian.get(Calendar.MONTH) + 1,
          julian.get(Calendar.DAY_OF_MONTH));
    } catch (DateTimeException leapDay) {
      throw refusal("29 February " + year + ", a day that SQL's calendar lacks");
    }
  }

  private static WinnowException refusal(String what) {
    return Problems.of(
        "the file is in the legacy calendar of Spark and Hive, and has " + what,
        "Write it with spark.sql.parquet.datetimeRebaseModeInWrite and int96RebaseModeInWrite set to CORRECTED, or for Avro spark.sql.avro.datetimeRebaseModeInWrite.");
  }
}
