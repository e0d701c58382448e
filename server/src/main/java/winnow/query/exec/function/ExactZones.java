package winnow.query.exec.function;

import java.time.ZoneId;
import java.util.List;
import winnow.base.value.Times;
import winnow.base.value.ValueErrors;
import winnow.query.plan.Expr;

/**
 * Twins of the functions that convert between an instant and a zone's time. They are for keys, and
 * refuse a time that the zone's clocks show twice or never.
 */
public final class ExactZones {
  private static final String PREFIX = "exact ";

  private ExactZones() {}

  static void define(Library library) {
    library.strict(
        PREFIX + "timezone(text,timestamptz) timestamp",
        row -> {
          ZoneId zone = TimeFunctions.zone(row.text(0));
          return once(CallContext.toLocal(row.word(1), zone), zone);
        });
    library.strict(
        PREFIX + "timezone(text,timestamp) timestamptz",
        row -> toUtc(row.word(1), TimeFunctions.zone(row.text(0))));
    library.strict(
        PREFIX + "make_timestamptz(int4,int4,int4,int4,int4,float8) timestamptz",
        row -> toUtc(TimeFunctions.timestamp(row), row.context().zone()));
    library.strict(
        PREFIX + "make_timestamptz(int4,int4,int4,int4,int4,float8,text) timestamptz",
        row -> toUtc(TimeFunctions.timestamp(row), TimeFunctions.offsetOrZone(row.text(6))));
    TimePictures.define(
        library,
        PREFIX + "to_timestamp(text,text) timestamptz",
        (items, row) -> {
          TimeParts parts = PictureReader.read(items, row.text(0));
          once(parts.local(), parts.offsetOr(row.context().zone()));
          return parts.instant(row.context().zone());
        });
  }

  /** The name of the call's twin, or its own. */
  public static String twin(String function, List<Expr> arguments) {
    boolean converts =
        switch (function) {
          case "make_timestamptz" -> true;
          case "timezone", "to_timestamp" -> arguments.getFirst().type().kind().isText();
          default -> false;
        };
    return converts ? PREFIX + function : function;
  }

  private static long toUtc(long localMicros, ZoneId zone) {
    return CallContext.toUtc(once(localMicros, zone), zone);
  }

  private static long once(long localMicros, ZoneId zone) {
    if (!Times.isInfinite(localMicros) && !Times.occursOnce(localMicros, zone)) {
      throw ValueErrors.ambiguousKey(zone);
    }
    return localMicros;
  }
}
