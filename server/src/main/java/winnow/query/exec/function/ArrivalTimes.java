package winnow.query.exec.function;

import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Column;
import winnow.base.row.LongColumn;
import winnow.cluster.ledger.Stamp;
import winnow.query.exec.vector.Vectors;

/** {@code arrival_time(_seq)}: when a row was numbered. */
final class ArrivalTimes implements Kernel {
  private final LongFunction<@Nullable Stamp> stamps;
  private final long watermark;

  /** Neighbouring rows mostly share a stamp. */
  private @Nullable Stamp last;

  private ArrivalTimes(CallContext context) {
    this.stamps = context.stamps();
    this.watermark = context.bindings().watermark();
  }

  static void define(Library library) {
    library.factory("arrival_time(int8) timestamptz", (_, context) -> new ArrivalTimes(context));
  }

  @Override
  public Column apply(Column[] arguments, int rows) {
    long[] seqs = Vectors.longs(arguments[0]);
    boolean[] absent = Vectors.nulls(arguments[0]);
    long[] micros = new long[rows];
    boolean[] nulls = new boolean[rows];
    for (int row = 0; row < rows; row++) {
      Stamp stamp = absent != null && absent[row] ? null : stampOf(seqs[row]);
      nulls[row] = stamp == null || stamp.isBlind();
      micros[row] = stamp == null ? 0 : stamp.firstMillis() * 1000;
    }
    return new LongColumn(micros, nulls, rows);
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
