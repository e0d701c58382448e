package winnow.query.engine;

import static winnow.query.engine.ArrivalBound.LAST_MICROS;
import static winnow.query.engine.LowerBounds.call;

import com.google.common.collect.Range;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Type;
import winnow.base.value.Times;
import winnow.cluster.ledger.Catalog;
import winnow.cluster.ledger.Restoration;
import winnow.query.plan.Datum;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;

/**
 * Turns the arrival time of the row that a job saw last into its position. A report asks in the
 * same words, but from a time of its own choosing, at which hardly ever a row arrived.
 */
record ArrivalPositions(Query query) {
  private static final long MICROS_PER_MILLI = 1000;
  private static final long UNKNOWN = Long.MIN_VALUE;

  /**
   * The first position in a stale range that some constants give, or 0. Among the many times of a
   * report some would be a row's by chance, so whole seconds count only in first place, and any
   * other millisecond at which no row arrived ends the search.
   *
   * @param times the earliest first
   */
  long firstStaleSeq(ArrivalBound bound, List<Expr> times, List<Range<Long>> stale) {
    long end = stale.stream().mapToLong(Range::upperEndpoint).max().orElse(0);
    for (int at = 0; at < times.size() && end > 0; at++) {
      long seenMicros = beginning(bound, times.get(at));
      if (seenMicros == UNKNOWN || (at > 0 && isWholeSecond(seenMicros))) {
        continue;
      }
      long seq = seqAfter(seenMicros);
      if (stale.stream().anyMatch(range -> range.contains(seq))) {
        return seq;
      } else if (seq >= end || (seq == 0 && !isWholeSecond(seenMicros))) {
        break;
      }
    }
    return 0;
  }

  private static boolean isWholeSecond(long micros) {
    return micros % Times.MICROS_PER_SECOND == 0;
  }

  /**
   * The time at which the comparison with a constant begins to hold, if that is a whole
   * millisecond.
   */
  private long beginning(ArrivalBound bound, Expr position) {
    LongPredicate passes =
        micros ->
            query.execution().foldIfSafe(bound.at(micros, position)).equals(Expr.Literal.TRUE);
    if (passes.test(0) || !passes.test(LAST_MICROS)) {
      return UNKNOWN;
    }
    long firstMicros = first(LAST_MICROS, passes);
    long odd = firstMicros % MICROS_PER_MILLI;
    return odd > 1 ? UNKNOWN : firstMicros - odd;
  }

  /** 0 unless a row arrived at this time. */
  private long seqAfter(long seenMicros) {
    long next = first(query.watermark(), seq -> lastArrivalBelow(seq + 1) > seenMicros);
    Restoration.Gap gap = gapBelow(next);
    if (lastArrivalBelow(next) == seenMicros) {
      return gap == null ? next : gap.saved();
    }
    // The times of the rows that a backup lacks are gone, so any odd millisecond may be one.
    boolean mayBeLost = gap != null && next < query.watermark() && !isWholeSecond(seenMicros);
    return mayBeLost ? next - 1 : 0;
  }

  private long lastArrivalBelow(long endSeq) {
    Restoration.Gap gap = gapBelow(endSeq);
    if (gap != null) {
      return lastArrivalBelow(gap.saved());
    }
    Expr time = call("arrival_time", Expr.Literal.of(endSeq - 1, Type.INT8));
    Plan known = query.bound(new Plan.Values(List.of(List.of(time)), List.of(time.type())));
    return known.exprs().getFirst() instanceof Expr.Literal(Datum.Word(long micros), _)
        ? micros
        : UNKNOWN;
  }

  /** The gap that holds the number just below this one. */
  private Restoration.@Nullable Gap gapBelow(long endSeq) {
    Catalog catalog = query.state().catalog();
    Restoration.Gap around = Restoration.gapAround(catalog, endSeq);
    return around == null ? Restoration.gapAround(catalog, endSeq - 1) : around;
  }

  /** The least number from 0 on that passes a test which all higher ones pass, or else the end. */
  private static long first(long end, LongPredicate passes) {
    long low = 0;
    long high = end;
    while (low < high) {
      long middle = low + (high - low) / 2;
      if (passes.test(middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
