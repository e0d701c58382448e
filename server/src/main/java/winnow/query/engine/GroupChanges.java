package winnow.query.engine;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import winnow.base.row.Batches;
import winnow.base.row.WinnowException;
import winnow.query.engine.kept.GroupMerge;
import winnow.query.engine.kept.KeptAggregate;
import winnow.query.engine.kept.KeptLayout;
import winnow.query.exec.Streams;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.read.Fragment;
import winnow.query.read.ReadPlan;

/** Computes from a table what the stored groups of an aggregate gained between two watermarks. */
final class GroupChanges {
  /** Each sequence number may supersede a row, whose place is held until it is read. */
  private static final long MOST_AT_ONCE = 1 << 19;

  private static final long LEAST_AT_ONCE = 1 << 14;
  private static final int POOL_BYTES_PER_NUMBER = 512;

  /**
   * So many new rows may be shuffled, where the keeper would else sort all holders' partial groups.
   */
  private static final long MANY_NUMBERS = 4 << 20;

  private GroupChanges() {}

  /** The keys and states, a row for each group, as any query would compute them. */
  static Batches computed(Query query, KeptAggregate stored) {
    return query.run(new PlanSplitter(query, true).split(plan(query, stored)));
  }

  private static Plan.Aggregate plan(Query query, KeptAggregate stored) {
    ReadPlan.requireReadable(query.state(), query.watermark(), stored.table());
    return (Plan.Aggregate)
        query.bound(
            stored.over(Objects.requireNonNull(query.state().catalog().table(stored.table()))));
  }

  /**
   * From a watermark, or from 0, up to the query's: stored rows in order, of the groups that pass a
   * condition.
   */
  static Batches since(long from, Query query, KeptLayout layout, Expr onKeys) {

    GroupMerge merge = new GroupMerge(layout, query.execution());
    if (from == 0) {
      return merge.sort(computed(query, layout.stored().narrowed(onKeys)));
    }

    Plan.Aggregate bound = plan(query, layout.stored().narrowed(onKeys));
    Plan.Scan scan = (Plan.Scan) bound.input();
    Fragment states = query.fragment(bound.as(Plan.Phase.PARTIAL, scan), List.of());
    Batches added =
        query.watermark() - from < MANY_NUMBERS
            ? query.remote(states, query.plan(from, scan))
            : computed(query, layout.stored().narrowed(onKeys).from(from));
    if (!layout.subtracts()) {
      return merge.sort(added);
    }
    Batches taken =
        Streams.map(
            superseded(from, query, states), query.execution().projection(layout.negation()));
    return merge.sort(Streams.concat(2, part -> part == 0 ? added : taken));
  }

  /** What a fragment had made at a watermark of the rows that have since left {@code latest}. */
  private static Batches superseded(long from, Query query, Fragment states) {
    long step =
        Math.clamp(
            query.onSmallestNode(query.shared().workspace().memoryBytes()) / POOL_BYTES_PER_NUMBER,
            LEAST_AT_ONCE,
            MOST_AT_ONCE);
    Fragment former = states.inMode(Plan.Mode.UNCANCELLED);
    LongFunction<CompletableFuture<ReadPlan>> find =
        start ->
            query
                .shared()
                .reads()
                .superseded(
                    query.state(),
                    states.scan().table().id(),
                    from,
                    start,
                    Math.min(query.watermark(), start + step));
    // The key shards answer this while the holders read the new rows.
    CompletableFuture<ReadPlan> first = find.apply(from);
    return Streams.concat(
        Math.toIntExact(Math.ceilDiv(query.watermark() - from, step)),
        part ->
            query.remote(
                former, WinnowException.await(part == 0 ? first : find.apply(from + part * step))));
  }
}
