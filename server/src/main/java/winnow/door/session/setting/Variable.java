package winnow.door.session.setting;

import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.base.value.Times;
import winnow.cluster.ledger.Release;
import winnow.query.coordination.QueryContext;
import winnow.query.schedule.Priority;

/**
 * A setting that SET and SHOW know. One that would change an answer takes only the values under
 * which Winnow's answer is PostgreSQL's.
 *
 * @param check gives a value's canonical form, or null if it is not accepted
 */
public record Variable(String name, String initial, Function<String, @Nullable String> check) {
  /** The settings that the protocol tells a client of whenever they change. */
  public static final List<String> REPORTED =
      List.of(
          "application_name",
          "client_encoding",
          "DateStyle",
          "default_transaction_read_only",
          "in_hot_standby",
          "integer_datetimes",
          "IntervalStyle",
          "is_superuser",
          "server_encoding",
          "server_version",
          "session_authorization",
          "standard_conforming_strings",
          "TimeZone");

  /** The role's own TimeZone, which many drivers replace at login. It can only be read. */
  public static final String ROLE_ZONE = "winnow.role_time_zone";

  private static final int MAX_ZONE_HOURS = 18;
  private static final Pattern DURATION = Pattern.compile("(\\d{1,9}) *(ms|s|min|h|d)?");
  private static final Map<String, Long> MILLIS =
      Map.of("ms", 1L, "s", 1000L, "min", 60_000L, "h", 3_600_000L, "d", 86_400_000L);
  private static final String ISOLATION =
      "serializable|repeatable read|read committed|read uncommitted";

  public static final Map<String, Variable> KNOWN =
      Stream.of(
              new Variable(AsOf.SETTING, "", v -> v),
              new Variable("winnow.fresh", "off", Variable::onOrOff),
              new Variable("winnow.cache", "on", Variable::onOrOff),
              new Variable("winnow.atomic", "on", Variable::onOrOff),
              new Variable(QueryContext.CHECK_POSITIONS, "on", Variable::onOrOff),
              new Variable("winnow.check_copies", "on", Variable::onOrOff),
              matching(Priority.SETTING, Priority.NORMAL.word(), "low|normal|high"),
              new Variable("TimeZone", "UTC", Variable::zone),
              new Variable("statement_timeout", "0", Variable::duration),
              new Variable("idle_in_transaction_session_timeout", "0", Variable::duration),
              new Variable("lock_timeout", "0", Variable::duration),
              new Variable("default_transaction_read_only", "off", Variable::onOrOff),
              new Variable("transaction_read_only", "off", Variable::onOrOff),
              new Variable("application_name", "", v -> v),
              new Variable("search_path", "\"$user\", public", Variable::searchPath),
              matching("client_min_messages", "notice", "debug[1-5]?|log|notice|warning|error"),
              matching("extra_float_digits", "1", "[123]"),
              matching("row_security", "on", "on|off"),
              matching("jit", "off", "on|off"),
              new Variable("synchronize_seqscans", "off", Variable::onOrOff),
              new Variable("check_function_bodies", "on", Variable::onOrOff),
              new Variable("role", "none", v -> v),
              always("synchronous_commit", "on", "on|off|local|remote_write|remote_apply"),
              always("transaction_isolation", "repeatable read", ISOLATION),
              always("default_transaction_isolation", "repeatable read", ISOLATION),
              always("client_encoding", "UTF8", "'?utf-?8'?|unicode|sql_ascii"),
              always("DateStyle", "ISO, MDY", "iso(, *(mdy|dmy|ymd))?"),
              always("IntervalStyle", "postgres", "postgres"),
              always("password_encryption", "scram-sha-256", "scram-sha-256"),
              always("bytea_output", "hex", "hex"),
              always("standard_conforming_strings", "on", "on|true"),
              fixed("server_version", "15.0"),
              fixed("server_version_num", "150000"),
              fixed("winnow.release", Release.OWN.name()),
              fixed(ROLE_ZONE, "UTC"),
              fixed("server_encoding", "UTF8"),
              fixed("integer_datetimes", "on"),
              fixed("in_hot_standby", "off"),
              fixed("max_identifier_length", "63"),
              fixed("max_index_keys", "32"),
              fixed("default_table_access_method", "heap"),
              fixed("lc_collate", "C"),
              fixed("lc_ctype", "C"),
              fixed("is_superuser", "off"),
              fixed("session_authorization", ""),
              fixed("current_user", ""))
          .collect(Collectors.toUnmodifiableMap(v -> lower(v.name()), v -> v));

  public static long millis(String duration) {
    Matcher parts = DURATION.matcher(duration);
    return parts.matches()
        ? Long.parseLong(parts.group(1))
            * MILLIS.getOrDefault(parts.group(2) == null ? "ms" : parts.group(2), 1L)
        : -1;
  }

  private static Variable matching(String name, String initial, String accepted) {
    return new Variable(name, initial, v -> lower(v).matches(accepted) ? lower(v) : null);
  }

  /** A setting whose accepted values all give what its one value gives, or less. */
  private static Variable always(String name, String value, String accepted) {
    return new Variable(name, value, v -> lower(v).matches(accepted) ? value : null);
  }

  private static Variable fixed(String name, String value) {
    return new Variable(name, value, v -> null);
  }

  private static @Nullable String onOrOff(String value) {
    return switch (lower(value)) {
      case "on", "true", "t", "yes", "1" -> "on";
      case "off", "false", "f", "no", "0" -> "off";
      default -> null;
    };
  }

  private static @Nullable String duration(String value) {
    long millis = millis(value);
    if (millis <= 0) {
      return millis == 0 ? "0" : null;
    }
    for (String unit : List.of("d", "h", "min", "s")) {
      long each = MILLIS.getOrDefault(unit, 1L);
      if (millis % each == 0) {
        return millis / each + unit;
      }
    }
    return millis <= 999_999_999 ? millis + "ms" : null;
  }

  /** A bare number counts hours east of Greenwich, and is kept in POSIX's form, which is west. */
  private static @Nullable String zone(String value) {
    if (value.matches("[+-]?[0-9]+(\\.[0-9]*)?")) {
      double westMinutes = -60 * Double.parseDouble(value);
      if (westMinutes != Math.rint(westMinutes) || Math.abs(westMinutes) > 60 * MAX_ZONE_HOURS) {
        return null;
      }
      return westMinutes == 0 ? "UTC" : ZoneOffset.ofTotalSeconds(60 * (int) westMinutes).getId();
    }
    return Times.zone(value) == null ? null : lower(value).equals("utc") ? "UTC" : value;
  }

  /**
   * Names are always looked for in pg_catalog and public, so no other schema that has tables may
   * come before public. As in PostgreSQL, those that do not exist are passed over.
   */
  private static @Nullable String searchPath(String value) {
    return Stream.of(lower(value).replace("\"", "").strip().split(" *, *"))
            .takeWhile(schema -> !schema.equals("public"))
            .anyMatch(Set.of("raw", "excluded", "latest", "sys", "information_schema")::contains)
        ? null
        : value;
  }

  private static String lower(String text) {
    return text.toLowerCase(Locale.ROOT);
  }
}
