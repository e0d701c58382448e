package winnow.query.exec.function;

import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.time.zone.ZoneOffsetTransition;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Kind;
import winnow.base.row.LongColumn;
import winnow.base.row.WinnowException;
import winnow.base.value.Times;
import winnow.query.exec.function.TimeFields.Unit;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Bindings;
import winnow.query.plan.Datum;
import winnow.query.plan.Expr;

/**
 * A key that puts times into buckets, as {@code t::date}, {@code date_trunc} and {@code date_bin}
 * do. It never falls as time goes on, except perhaps where a zone's clocks change. Its values come
 * from the expression itself, so they are those that rows get. For one thread.
 */
public final class TimeBucket {
  /** No change of the clocks disorders times that are further from it than this. */
  private static final long REACH_MICROS = 2 * Times.MICROS_PER_DAY;

  /** Times within this, and buckets up to half as long, leave room for arithmetic. */
  private static final long FAR = 1L << 61;

  private static final int MAX_CHANGES = 64;

  private static final List<Unit> OF_MONTHS = List.of(Unit.MONTH, Unit.QUARTER, Unit.YEAR);

  /** A function of a time that is the same throughout each unit on a zone's clocks. */
  private record Rounding(Expr operand, Unit unit, ZoneId zone) {}

  private final Expr key;
  private final Expr time;
  private final ZoneId zone;
  private final ZoneId session;
  private final @Nullable Rounding rounding;
  private @Nullable Evaluator evaluator;

  private TimeBucket(
      Expr key, Expr time, ZoneId zone, ZoneId session, @Nullable Rounding rounding) {
    this.key = key;
    this.time = time;
    this.zone = zone;
    this.session = session;
    this.rounding = rounding;
  }

  /** Null for any other expression. Its constants must be folded, and the zone normalized. */
  public static @Nullable TimeBucket of(Expr key, ZoneId session) {
    if (key instanceof Expr.Call(String function, List<Expr> arguments, _, _)
        && function.equals("date_bin")
        && arguments.getFirst() instanceof Expr.Literal(Datum.Span _, _)
        && arguments.getLast() instanceof Expr.Literal(Datum.Word _, _)) {
      return new TimeBucket(key, arguments.get(1), ZoneOffset.UTC, session, null);
    }
    Rounding rounding = key.type().kind().isTime() ? roundingOf(key, session) : null;
    if (rounding == null) {
      return null;
    }
    Rounding inner = key instanceof Expr.Cast ? roundingOf(rounding.operand, session) : null;
    if (inner != null && isWholeDays(inner.unit) && inner.zone.equals(rounding.zone)) {
      rounding = inner;
    }
    Expr operand = rounding.operand;
    if (operand instanceof Expr.Cast(Expr source, _)) {
      Kind from = source.type().kind();
      if (from == Kind.TIMESTAMPTZ && operand.type().kind() == Kind.TIMESTAMP) {
        return new TimeBucket(key, source, session, session, rounding);
      } else if (from == Kind.DATE && rounding.zone.equals(zoneOf(operand, session))) {
        return new TimeBucket(key, source, ZoneOffset.UTC, session, rounding);
      }
    } else if (operand instanceof Expr.Call(String function, List<Expr> arguments, _, _)
        && function.equals("timezone")
        && operand.type().kind() == Kind.TIMESTAMP) {
      ZoneId local = named(arguments.getFirst());
      return local == null
          ? null
          : new TimeBucket(key, arguments.getLast(), local, session, rounding);
    }
    return new TimeBucket(key, operand, rounding.zone, session, rounding);
  }

  private static @Nullable Rounding roundingOf(Expr expr, ZoneId session) {
    if (expr instanceof Expr.Cast(Expr operand, _)) {
      return expr.type().kind() == Kind.DATE && hasTimeOfDay(operand)
          ? new Rounding(operand, Unit.DAY, zoneOf(operand, session))
          : null;
    }
    if (!(expr instanceof Expr.Call(String function, List<Expr> arguments, _, _))
        || !List.of("date_trunc", "extract", "date_part").contains(function)
        || !hasTimeOfDay(arguments.get(1))) {
      return null;
    }
    Unit unit = unitOf(arguments.getFirst(), function.equals("date_trunc"));
    ZoneId zone =
        arguments.size() > 2 ? named(arguments.getLast()) : zoneOf(arguments.get(1), session);
    return unit == null || zone == null ? null : new Rounding(arguments.get(1), unit, zone);
  }

  private static @Nullable Unit unitOf(Expr name, boolean truncates) {
    try {
      Unit unit =
          name instanceof Expr.Literal(Datum.Bytes text, _) ? Unit.parse(text.toString()) : null;
      return switch (unit) {
        case MINUTE, HOUR, DAY, WEEK, MONTH, QUARTER, YEAR -> unit;
        case MILLISECONDS, SECOND -> truncates ? unit : null;
        case DOW, ISODOW, DOY, ISOYEAR -> truncates ? null : Unit.DAY;
        case null, default -> null;
      };
    } catch (WinnowException unknown) {
      return null;
    }
  }

  private static @Nullable ZoneId named(Expr name) {
    try {
      return name instanceof Expr.Literal(Datum.Bytes text, _)
          ? TimeFunctions.zone(text.toString()).normalized()
          : null;
    } catch (WinnowException unknown) {
      return null;
    }
  }

  private static boolean hasTimeOfDay(Expr value) {
    return value.type().kind().isTime() && value.type().kind() != Kind.DATE;
  }

  private static ZoneId zoneOf(Expr time, ZoneId session) {
    return time.type().kind() == Kind.TIMESTAMPTZ ? session : ZoneOffset.UTC;
  }

  private static boolean isWholeDays(Unit unit) {
    return unit.micros % Times.MICROS_PER_DAY == 0;
  }

  /** What is put into buckets, which is mostly a column. */
  public Expr time() {
    return time;
  }

  /**
   * The key of a time, if no earlier time has a higher key and no later one a lower. Else nothing.
   */
  public OptionalLong keyAt(long at) {
    try {
      if (at < -FAR || at > FAR) {
        return OptionalLong.empty();
      }
      for (ZoneOffsetTransition change : changes(at - REACH_MICROS, at + REACH_MICROS)) {
        if (keyOf(micros(change) - 1) > keyOf(micros(change))) {
          return OptionalLong.empty();
        }
      }
      return OptionalLong.of(keyOf(at));
    } catch (WinnowException outOfRange) {
      return OptionalLong.empty();
    }
  }

  /** Whether the key tells the times from this one on from all that are earlier. */
  public boolean startsAt(long at) {
    return keyAt(at - 1).orElse(Long.MAX_VALUE) < keyAt(at).orElse(Long.MIN_VALUE);
  }

  /** The nearest time at which a bucket starts, from this one on in a direction of 1 or -1. */
  public OptionalLong nearestStart(long from, int direction) {
    long inside = direction > 0 ? from - 1 : from;
    OptionalLong own = keyAt(inside);
    if (own.isEmpty()) {
      return own;
    }
    long far = 1;
    while (far < FAR && keyAt(inside + direction * far).equals(own)) {
      far *= 2;
    }
    for (long near = far / 2; far - near > 1; ) {
      long middle = near + (far - near) / 2;
      if (keyAt(inside + direction * middle).equals(own)) {
        near = middle;
      } else {
        far = middle;
      }
    }
    long start = direction > 0 ? inside + far : inside - far + 1;
    return startsAt(start) ? OptionalLong.of(start) : OptionalLong.empty();
  }

  /**
   * A coarser function of the same time, such as its month, as a function of the key. Null if it is
   * none, for the times from {@code least} to {@code most}.
   */
  public @Nullable Expr restate(Expr coarser, Expr keyValue, long least, long most) {
    Rounding asked = rounding == null ? null : roundingOf(coarser, session);
    if (rounding == null
        || asked == null
        || !asked.operand.equals(rounding.operand)
        || !asked.zone.equals(rounding.zone)
        || !divides(rounding.unit, asked.unit)
        || !keepsOffsets(rounding, least, most)) {
      return null;
    }
    Expr start = Coercions.toKind(keyValue, asked.operand.type().kind());
    return coarser.mapOperands(operand -> operand.equals(asked.operand) ? start : operand);
  }

  private static boolean divides(Unit fine, Unit coarse) {
    return fine.micros > 0
        ? coarse.micros % fine.micros == 0
        : fine == coarse
            || (OF_MONTHS.contains(fine) && OF_MONTHS.indexOf(coarse) > OF_MONTHS.indexOf(fine));
  }

  /** The start of a short bucket must show on the clocks as it was computed, with one offset. */
  private boolean keepsOffsets(Rounding own, long least, long most) {
    if (own.zone instanceof ZoneOffset || isWholeDays(own.unit)) {
      return true;
    } else if (least < -FAR || most > FAR || !own.operand.equals(time)) {
      return false;
    }
    List<ZoneOffsetTransition> changes = changes(least - REACH_MICROS, most);
    return changes.size() < MAX_CHANGES
        && changes.stream()
            .allMatch(change -> CallContext.toLocal(micros(change), zone) % own.unit.micros == 0);
  }

  private List<ZoneOffsetTransition> changes(long after, long until) {
    if (zone instanceof ZoneOffset) {
      return List.of();
    }
    List<ZoneOffsetTransition> changes = new ArrayList<>();
    ZoneOffsetTransition change =
        zone.getRules().nextTransition(Instant.EPOCH.plus(after, ChronoUnit.MICROS));
    while (change != null && micros(change) <= until && changes.size() < MAX_CHANGES) {
      changes.add(change);
      change = zone.getRules().nextTransition(change.getInstant());
    }
    return changes;
  }

  private static long micros(ZoneOffsetTransition change) {
    return change.toEpochSecond() * Times.MICROS_PER_SECOND;
  }

  private long keyOf(long at) {
    if (evaluator == null) {
      evaluator = new Compiler(new CallContext(Bindings.NONE, session)).compile(ofColumn(key));
    }
    return Vectors.longs(evaluator.evaluate(Batch.of(LongColumn.of(at))))[0];
  }

  private Expr ofColumn(Expr part) {
    return part.equals(time) ? new Expr.Ref(0, time.type()) : part.mapOperands(this::ofColumn);
  }
}
