package winnow.query.exec.function;

import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Column;
import winnow.base.row.LongColumn;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Stamp;
import winnow.cluster.ledger.Timeline;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Expr;

/** {@code arrival_time(_seq)}: when a row was numbered. */
final class ArrivalTimes implements Kernel {
  static final String NAME = "arrival_time";

  /** For checks: no row up to this one arrived later, though the clocks may have gone back. */
  private static final String LATEST = "latest arrival";

  private final LongFunction<@Nullable Stamp> stamps;
  private final long watermark;

  /** See {@link DecisiveTimes}. */
  private final boolean decisive;

  private final boolean latest;

  /** Neighbouring rows mostly share a stamp. */
  private @Nullable Stamp last;

  private ArrivalTimes(Expr.Call call, CallContext context) {
    this.decisive = DecisiveTimes.isMarked(call);
    this.latest = call.function().equals(LATEST);
    this.stamps = context.stamps();
    this.watermark = context.bindings().watermark();
  }

  static void define(Library library) {
    library.factory(NAME + " / " + LATEST + "(int8) timestamptz", ArrivalTimes::new);
  }

  @Override
  public Column apply(Column[] arguments, int rows) {
    long[] seqs = Vectors.longs(arguments[0]);
    boolean[] absent = Vectors.nulls(arguments[0]);
    long[] micros = new long[rows];
    boolean[] nulls = new boolean[rows];
    for (int row = 0; row < rows; row++) {
      boolean given = absent == null || !absent[row];
      Stamp stamp = given ? stampOf(seqs[row]) : null;
      long millis = stamp == null ? Timeline.UNKNOWN_TIME : millisOf(stamp);
      nulls[row] = millis == Timeline.UNKNOWN_TIME;
      if (decisive && given && nulls[row]) {
        throw unknown(seqs[row]);
      }
      micros[row] = nulls[row] ? 0 : millis * 1000;
    }
    return new LongColumn(micros, nulls, rows);
  }

  private long millisOf(Stamp stamp) {
    long millis = stamp.arrivalMillis();
    return latest && millis != Timeline.UNKNOWN_TIME
        ? Math.max(millis, stamp.firstMillis())
        : millis;
  }

  private static WinnowException unknown(long seq) {
    return new WinnowException(
        SqlState.INVALID_PARAMETER,
        "no arrival time is known for _seq " + seq + ", so it cannot decide which rows count",
        "Filter by _seq instead, or say what an unknown time counts as, such as"
            + " coalesce(arrival_time(_seq), now()). To find such rows, use arrival_time(_seq) IS"
            + " NULL.");
  }

  private @Nullable Stamp stampOf(long seq) {
    if (seq < 0 || seq >= watermark) {
      return null;
    }
    if (last == null || seq < last.firstSeq() || seq >= last.endSeq()) {
      last = stamps.apply(seq);
    }
    return last;
  }
}
