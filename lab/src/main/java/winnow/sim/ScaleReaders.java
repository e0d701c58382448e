package winnow.sim;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import winnow.base.row.Batch;
import winnow.base.row.KeyEncoding;
import winnow.base.row.LongColumn;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.cluster.ledger.LedgerState;
import winnow.query.exec.Typing;
import winnow.query.plan.AggregateCall;
import winnow.query.plan.Bindings;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.read.Fragment;
import winnow.query.read.ReadPlan;
import winnow.query.read.RowFetch;
import winnow.query.read.ScanCoordinator;
import winnow.verdict.shard.KeyLookup;

/** Reads of a table of distinct numbers, made as a query makes them. */
record ScaleReaders(Table table) {
  private static final AggregateCall COUNT =
      Typing.aggregate(
          "count", List.of(new Expr.Ref(0, Type.INT8)), false, Expr.Literal.TRUE, List.of());

  /** The key as its row has it, or empty if it has no winner. */
  CompletableFuture<Optional<Long>> lookUp(Services node, LedgerState state, long key) {
    return node.lookup()
        .find(
            state, state.watermark(), table.id(), KeyEncoding.encode(Batch.of(LongColumn.of(key))))
        .thenCompose(
            winner ->
                winner.seqs()[0] == KeyLookup.ABSENT
                    ? CompletableFuture.completedFuture(Optional.empty())
                    : valueOf(node, state, winner).thenApply(Optional::of));
  }

  CompletableFuture<Long> count(Services node, LedgerState state) {
    return count(node, state, 0);
  }

  CompletableFuture<Long> count(Services node, LedgerState state, long firstSeq) {
    Plan partial = new Plan.Aggregate(scan(), List.of(), List.of(COUNT), Plan.Phase.PARTIAL);
    return sum(
        node,
        ReadPlan.of(node.reads().volumes(), state, firstSeq, state.watermark(), scan()),
        partial);
  }

  private CompletableFuture<Long> valueOf(
      Services node, LedgerState state, KeyLookup.Winners winner) {
    RowFetch.Ask ask =
        new RowFetch.Ask(
            table.id(), winner.extents()[0], winner.offsets()[0], winner.seqs()[0], new int[1]);
    return node.reads()
        .rowFetch()
        .fetch(state, ask)
        .thenApply(row -> sum(List.of(row)))
        .exceptionallyCompose(
            _ ->
                sum(
                    node,
                    ReadPlan.of(
                        node.reads().volumes(), state, state.watermark(), table.id(), winner),
                    scan()));
  }

  private Plan.Scan scan() {
    return new Plan.Scan(table, Plan.Mode.WINNERS, List.of(0), Expr.Literal.TRUE);
  }

  private static CompletableFuture<Long> sum(
      Services node, CompletableFuture<ReadPlan> planning, Plan plan) {
    return planning
        .thenApply(rows -> node.reads().open(rows, Fragment.of(plan, Bindings.NONE)))
        .thenCompose(read -> sum(read, 0).whenComplete((_, _) -> read.close()));
  }

  private static CompletableFuture<Long> sum(ScanCoordinator read, long sofar) {
    return read.next()
        .thenCompose(
            page ->
                page.isEmpty()
                    ? CompletableFuture.completedFuture(sofar)
                    : sum(read, sofar + sum(page.get())));
  }

  private static long sum(List<Batch> batches) {
    long sum = 0;
    for (Batch batch : batches) {
      for (int row = 0; row < batch.rows(); row++) {
        sum += ((LongColumn) batch.column(0)).values()[row];
      }
    }
    return sum;
  }
}
