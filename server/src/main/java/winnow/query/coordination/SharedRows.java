package winnow.query.coordination;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batches;
import winnow.query.exec.RowSpool;
import winnow.query.exec.vector.Streams;
import winnow.query.plan.Plan;
import winnow.query.rewrite.Plans;

/**
 * The rows that a query computes once and replays: those of each {@link Plan.Shared}, and in a step
 * of a recursion the rows that the step before made.
 */
public final class SharedRows {
  private final QueryAttempt query;
  private final @Nullable SharedRows outer;
  private final int recursion;
  private final @Nullable RowSpool last;
  private final Map<Integer, RowSpool> shared = new HashMap<>();

  public SharedRows(QueryAttempt query) {
    this(query, null, 0, null);
  }

  private SharedRows(
      QueryAttempt query, @Nullable SharedRows outer, int recursion, @Nullable RowSpool last) {
    this.last = last;
    this.query = query;
    this.outer = outer;
    this.recursion = recursion;
  }

  /** What one step of a recursion sees. Rows that do not depend on the step stay shared. */
  public SharedRows forStep(int id, @Nullable RowSpool made) {
    return new SharedRows(query, this, id, made);
  }

  /** The rows that the step before made, for the input that stands for them. */
  public Plan lastStep(Plan.Input input) {
    return query.input(input.types(), requireNonNull(ownerOf(input).last).read());
  }

  /** One more reading of rows that are computed, as {@code run} says, when they are first read. */
  public Plan read(Plan.Shared shared, Function<Plan, Batches> run) {
    SharedRows owner = ownerOf(shared);
    return query.input(
        shared.types(),
        Streams.lazy(
            () -> {
              RowSpool spool = owner.shared.get(shared.id());
              if (spool == null) {
                spool = new RowSpool(shared.types(), query.execution().scratch());
                owner.shared.put(shared.id(), spool);
                Streams.drain(run.apply(shared.input()), spool::add);
              }
              return spool.read();
            }));
  }

  private SharedRows ownerOf(Plan plan) {
    return outer == null
            || Plans.has(plan, each -> each instanceof Plan.Input input && input.id() == recursion)
        ? this
        : outer.ownerOf(plan);
  }

  /** Frees what was shared within one step. */
  public void close() {
    shared.values().forEach(RowSpool::close);
  }
}
