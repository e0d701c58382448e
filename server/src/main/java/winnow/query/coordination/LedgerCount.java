package winnow.query.coordination;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.LongColumn;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.Frozen;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Segments;
import winnow.cluster.ledger.Volumes;
import winnow.query.plan.AggregateCall;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.read.Fragment;
import winnow.query.read.ReadPlan;

/**
 * Counts all rows of a table that has very many segments. The ledger knows their rows and losers,
 * so only the extents that reach past the watermark, or are not frozen, are read.
 */
final class LedgerCount {
  /** Fewer are read in a few milliseconds, which also shows that they can be. */
  private static final int MIN_SEGMENTS = 512;

  private LedgerCount() {}

  /**
   * What a fragment makes of the rows from {@code fromSeq} up to the query's watermark.
   *
   * @param read runs the fragment over a plan
   */
  static Batches rows(
      QueryAttempt query, Fragment fragment, long fromSeq, Function<ReadPlan, Batches> read) {
    LedgerState state = query.state();
    Plan.Scan scan = fragment.scan();
    long table = scan.table().id();
    Segments.Sums sums = state.extents().sumsOf(table);
    if (fromSeq > 0
        || query.floorOf(scan).seq() > 0
        || sums.segments() < MIN_SEGMENTS
        || scan.mode().dropsCancels()
        || !countsAllRows(fragment)
        || !state.extents().holderSets().stream()
            .allMatch(set -> set.holders().stream().anyMatch(state.cluster()::isUp))) {
      return read.apply(query.plan(fromSeq, scan));
    }
    long count = count(scan.mode(), sums.rows(), sums.losers());
    long firstSeq = query.watermark();
    Set<Long> uncounted = new HashSet<>();
    Volumes volumes = query.shared().reads().volumes();
    for (Frozen later :
        WinnowException.await(
            volumes.overlapping(state, table, query.watermark(), Long.MAX_VALUE))) {
      count -= count(scan.mode(), later.rows(), later.losers());
      firstSeq = Math.min(firstSeq, later.firstSeq());
      uncounted.add(later.id());
    }
    for (Extent log : state.extents().unfrozen().values()) {
      if (log.table() == table && log.rows() > 0) {
        firstSeq = Math.min(firstSeq, log.seqs().seqAt(0));
        uncounted.add(log.id());
      }
    }
    Batches rest = read.apply(query.plan(firstSeq, scan).only(uncounted));
    Batches counted = Batches.of(List.of(Batch.of(LongColumn.of(new long[] {count}))));
    return () -> {
      Batch batch = counted.next();
      return batch != null ? batch : rest.next();
    };
  }

  private static boolean countsAllRows(Fragment fragment) {
    if (!(fragment.plan() instanceof Plan.Aggregate top)
        || fragment.sketch() != null
        || !top.keys().isEmpty()
        || top.calls().size() != 1) {
      return false;
    }
    AggregateCall call = top.calls().getFirst();
    Plan input =
        top.input() instanceof Plan.Project none && none.outputs().isEmpty()
            ? none.input()
            : top.input();
    return call.function().equals("count")
        && call.arguments().isEmpty()
        && call.filter().equals(Expr.Literal.TRUE)
        && input instanceof Plan.Scan scan
        && scan.filter().equals(Expr.Literal.TRUE);
  }

  private static long count(Plan.Mode mode, long rows, long losers) {
    return mode == Plan.Mode.WINNERS ? rows - losers : mode == Plan.Mode.EXCLUDED ? losers : rows;
  }
}
