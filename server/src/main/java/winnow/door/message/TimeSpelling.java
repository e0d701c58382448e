package winnow.door.message;

import java.time.LocalTime;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import winnow.base.row.Table;
import winnow.base.row.TableOption;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;

/**
 * How a format's time of day becomes text, since no column has such a type. A table's keys have one
 * spelling for all formats, or a resend in another format would count twice.
 */
public enum TimeSpelling {
  /** 14:30:00 and 14:30:00.5. */
  FULL,

  /** 14:30 and 14:30:00.500, as from Parquet up to 0.6.0. */
  SHORT,

  /** The table's keys may have either. */
  UNKNOWN;

  /** That of a table's keys. */
  public static TimeSpelling of(Table table) {
    String stated = table.option(TableOption.TIME_OF_DAY);
    return stated == null ? FULL : valueOf(stated.toUpperCase(Locale.ROOT));
  }

  /** Whether the table's key could hold a time of day, and no option says how. */
  public static boolean isUnstatedIn(Table table) {
    return table.option(TableOption.TIME_OF_DAY) == null && mattersIn(table);
  }

  /** Whether the table's key could hold a time of day. */
  public static boolean mattersIn(Table table) {
    return table.key().stream()
        .anyMatch(at -> table.fields().get(at).type().form() != Type.Form.LONG);
  }

  public Table statedIn(Table table) {
    return table.withOptions(Map.of(TableOption.TIME_OF_DAY.sqlName(), word()), List.of());
  }

  public String word() {
    return name().toLowerCase(Locale.ROOT);
  }

  public String write(LocalTime time) {
    return switch (this) {
      case FULL -> DateTimeFormatter.ISO_LOCAL_TIME.format(time);
      case SHORT -> time.toString();
      case UNKNOWN ->
          throw new WinnowException(
              ExpectedColumns.UNSETTLED,
              "the table may be from before 0.7.0, and no time_of_day says whether its keys have 14:30:00 or 14:30",
              "Say which with ALTER TABLE ... SET (time_of_day = full), or = short if they came from Parquet.");
    };
  }
}
