package winnow.query.projection;

import java.time.ZoneId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Kind;
import winnow.base.row.Type;
import winnow.query.exec.Typing;
import winnow.query.exec.function.Stability;
import winnow.query.exec.function.TimeBucket;
import winnow.query.plan.Expr;

/**
 * States a query's expressions as functions of a projection's keys, where all rows of a group give
 * them one value. The results read the keys by their indexes. For one thread.
 */
public final class StoredKeys {
  private final List<Expr> keys;
  private final List<Expr> terms;
  private final Map<Expr, TimeBucket> buckets = new LinkedHashMap<>();

  /** The terms are the query's, which tell what times its rows can have. */
  public StoredKeys(List<Expr> keys, List<Expr> terms, ZoneId zone) {
    this.keys = keys;
    this.terms = terms;
    for (int key = 0; key < keys.size(); key++) {
      TimeBucket bucket = TimeBucket.of(keys.get(key), zone);
      if (bucket != null) {
        buckets.put(column(key), bucket);
      }
    }
  }

  /** Null if the rows of a group could differ in it. */
  public @Nullable Expr restate(Expr expr) {
    return restate(expr, true);
  }

  /** A function could tell apart values that share a group, such as 1.0 and 1.00. */
  private @Nullable Expr restate(Expr expr, boolean mayShowAnyEqual) {
    if (expr instanceof Expr.Literal) {
      return expr;
    }
    int key = keys.indexOf(expr);
    if (key >= 0) {
      return mayShowAnyEqual || !expr.type().equalsMayDiffer() ? column(key) : null;
    } else if (expr instanceof Expr.Ref) {
      return narrowed(expr);
    } else if (expr instanceof Expr.Call call
        && Stability.of(call.function()) == Stability.UNSTABLE) {
      return null;
    }
    Expr ofBuckets = buckets.isEmpty() ? null : ofBuckets(expr);
    return ofBuckets != null ? ofBuckets : withOperands(expr);
  }

  private @Nullable Expr withOperands(Expr expr) {
    boolean compares = KeptAggregate.compares(expr);
    boolean[] failed = {false};
    Expr restated =
        expr.mapOperands(
            operand -> {
              Expr known = failed[0] ? null : restate(operand, compares);
              failed[0] = known == null;
              return known == null ? operand : known;
            });
    return failed[0] ? null : restated;
  }

  /** Binding takes a cast such as {@code code::text} off a column that is compared. */
  private @Nullable Expr narrowed(Expr column) {
    Kind from = column.type().kind();
    for (int key = 0; key < keys.size(); key++) {
      if (keys.get(key) instanceof Expr.Cast(Expr operand, Type to)
          && operand.equals(column)
          && Typing.widens(column.type(), to)
          && to.precision() == Type.ANY
          && (from.isInteger()
              ? !to.kind().isFloat()
              : from == Kind.VARCHAR && to.kind() == Kind.TEXT)) {
        return Typing.cast(column(key), column.type());
      }
    }
    return null;
  }

  private @Nullable Expr ofBuckets(Expr expr) {
    TimeRange range = TimeRange.of(expr);
    if (range != null) {
      return ofBuckets(range);
    }
    for (var entry : buckets.entrySet()) {
      TimeBucket bucket = entry.getValue();
      TimeRange times = TimeRange.of(bucket.time(), terms);
      Expr same = bucket.restate(expr, entry.getKey(), times.least(), times.most());
      if (same != null) {
        return same;
      }
    }
    return null;
  }

  /** One key must tell the range's rows from all others. Coarser keys then narrow the read. */
  private @Nullable Expr ofBuckets(TimeRange range) {
    List<Expr> bounds = new ArrayList<>();
    boolean exact = false;
    for (var entry : buckets.entrySet()) {
      TimeBucket bucket = entry.getValue();
      if (range.isOf(bucket.time())) {
        exact |=
            (!range.hasStart() || bucket.startsAt(range.least()))
                && (!range.hasEnd() || bucket.startsAt(range.most() + 1));
        long least = bucket.keyAt(range.least()).orElse(Long.MIN_VALUE);
        long most = bucket.keyAt(range.most()).orElse(Long.MAX_VALUE);
        bounds.addAll(new TimeRange(entry.getKey(), least, most).terms());
      }
    }
    return exact && !bounds.isEmpty() ? Expr.and(bounds) : null;
  }

  /** The most of a range that is whole buckets of some key; null if no bucket fits in it. */
  public @Nullable TimeRange wholeBuckets(TimeRange range) {
    TimeRange best = null;
    for (TimeBucket bucket : buckets.values()) {
      TimeRange whole = range.isOf(bucket.time()) ? within(range, bucket) : null;
      if (whole != null
          && (best == null || (whole.least() <= best.least() && whole.most() >= best.most()))) {
        best = whole;
      }
    }
    return best;
  }

  private static @Nullable TimeRange within(TimeRange range, TimeBucket bucket) {
    OptionalLong start =
        range.hasStart() ? bucket.nearestStart(range.least(), 1) : OptionalLong.of(range.least());
    OptionalLong end =
        range.hasEnd() ? bucket.nearestStart(range.most() + 1, -1) : OptionalLong.of(range.most());
    if (start.isEmpty() || end.isEmpty() || start.getAsLong() >= end.getAsLong()) {
      return null;
    }
    return new TimeRange(
        range.time(), start.getAsLong(), range.hasEnd() ? end.getAsLong() - 1 : range.most());
  }

  private Expr column(int key) {
    return new Expr.Ref(key, keys.get(key).type());
  }
}
