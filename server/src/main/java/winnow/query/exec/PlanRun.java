package winnow.query.exec;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.query.exec.function.Compiler;
import winnow.query.exec.function.Conjunction;
import winnow.query.exec.function.FunctionErrors;
import winnow.query.exec.memory.Scratch;
import winnow.query.exec.vector.HeldVectors;
import winnow.query.exec.vector.Streams;
import winnow.query.exec.vector.Vectors;
import winnow.query.exec.window.WindowRun;
import winnow.query.plan.Datum;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.plan.SortKey;

/** One run of a bound plan. No operator starts until it is first pulled. */
final class PlanRun {
  private final Compiler compiler;
  private final Scratch scratch;
  private final JoinTables tables;
  private final GroupTables groups;
  private final Function<Plan.Leaf, Batches> leaves;
  private final BiFunction<Plan.OnWinners, Batches, Batches> winners;
  private final Map<Integer, RowSpool> shared = new HashMap<>();

  PlanRun(
      Compiler compiler,
      Scratch scratch,
      JoinTables tables,
      GroupTables groups,
      Function<Plan.Leaf, Batches> leaves,
      BiFunction<Plan.OnWinners, Batches, Batches> winners) {
    this.winners = winners;
    this.compiler = compiler;
    this.scratch = scratch;
    this.tables = tables;
    this.groups = groups;
    this.leaves = leaves;
  }

  Batches start(Plan plan) {
    return withSpools(open(plan));
  }

  Batches startInputOf(Plan operator) {
    return withSpools(inputOf(operator));
  }

  private Batches withSpools(Batches rows) {
    return Streams.closing(rows, () -> shared.values().forEach(RowSpool::close));
  }

  private Batches open(Plan plan) {
    return Streams.lazy(
        () ->
            switch (plan) {
              case Plan.Leaf leaf -> Streams.map(leaves.apply(leaf), UnaryOperator.identity());
              case Plan.Values values -> values(values);
              case Plan.Expand expand ->
                  Streams.flatMap(open(expand.input()), Expansion.of(expand, compiler));
              case Plan.Recursion _ ->
                  throw new IllegalArgumentException("a recursion's steps are run one by one");
              case Plan.Filter filter ->
                  Stride.map(
                      open(filter.input()),
                      filter.exprs(),
                      new Conjunction(filter.condition(), compiler)::filter);
              case Plan.Project(Plan.Window window, List<Expr> outputs) -> window(window, outputs);
              case Plan.Project project ->
                  Stride.map(
                      inputOf(project), project.outputs(), compiler.projection(project.outputs()));
              case Plan.Aggregate aggregate -> aggregate(aggregate, new BitSet());
              case Plan.Sort sort -> sort(sort.input(), sort.keys(), Long.MAX_VALUE);
              case Plan.Limit limit -> limit(limit);
              case Plan.Join join -> join(join, ColumnUse.all(join));
              case Plan.Union union ->
                  Streams.concat(union.inputs().size(), i -> open(union.inputs().get(i)));
              case Plan.Window window -> window(window, Expr.refs(window.types()));
              case Plan.Shuffle shuffle -> open(shuffle.input());
              case Plan.OnWinners operator -> winners.apply(operator, open(operator.input()));
              case Plan.Shared once -> spool(once).read();
            });
  }

  private Batches inputOf(Plan operator) {
    Plan input = operator.children().getFirst();
    return input instanceof Plan.Join join
        ? Streams.lazy(() -> join(join, ColumnUse.by(operator)))
        : open(input);
  }

  private Batches join(Plan.Join join, ColumnUse use) {
    return new HashJoin(join, use, compiler, scratch, tables, groups)
        .run(open(join.left()), open(join.right()));
  }

  private Batches aggregate(Plan.Aggregate aggregate, BitSet unreadKeys) {
    Batches input =
        aggregate.input() instanceof Plan.Aggregate inner
            ? aggregate(inner, GroupTables.unreadBy(aggregate))
            : inputOf(aggregate);
    return groups.run(aggregate, unreadKeys, compiler, input);
  }

  private Batches values(Plan.Values values) {
    Batch nothing = new Batch(1, List.of());
    Iterator<List<Expr>> rest = values.rows().iterator();
    return () -> {
      HeldVectors rows = new HeldVectors(values.types());
      while (rest.hasNext()
          && rows.rows() < Vectors.BATCH_ROWS
          && rows.sizeBytes() < Vectors.BATCH_BYTES) {
        rows.add(compiler.projection(rest.next()).apply(nothing));
      }
      return rows.rows() == 0 ? null : rows.take();
    };
  }

  private Batches sort(Plan input, List<SortKey> keys, long wanted) {
    return keys.isEmpty()
        ? open(input)
        : new Sort(keys, input.types(), wanted, compiler, scratch).consume(open(input));
  }

  private Batches window(Plan.Window window, List<Expr> outputs) {
    WindowRun run = new WindowRun(window, outputs, compiler, scratch);
    Batches sorted =
        window.input() instanceof Plan.Sort(Plan rows, List<SortKey> keys)
                && window.equals(
                    Plan.Window.sorting(rows, window.partition(), window.order(), window.calls()))
            ? new Sort(keys, rows.types(), Long.MAX_VALUE, compiler, scratch)
                .consume(open(rows), run.sort())
            : run.sort().mark(open(window.input()));
    return Stride.map(run.compute(sorted), run.outputs(), compiler.projection(run.outputs()));
  }

  private Batches limit(Plan.Limit limit) {
    long offset = bound(limit.offset(), 0, "OFFSET", "2201X");
    long count = bound(limit.count(), Long.MAX_VALUE, "LIMIT", "2201W");
    long wanted = count + Math.min(offset, Long.MAX_VALUE - count);
    return new Limit(
        limit.input() instanceof Plan.Sort sort
            ? Streams.lazy(() -> sort(sort.input(), sort.keys(), wanted))
            : open(limit.input()),
        offset,
        count);
  }

  private long bound(@Nullable Expr expr, long absent, String clause, String code) {
    long value =
        expr != null && compiler.constant(expr).value() instanceof Datum.Word word
            ? word.value()
            : absent;
    if (value < 0) {
      throw FunctionErrors.coded(code, clause + " must not be negative");
    }
    return value;
  }

  private RowSpool spool(Plan.Shared plan) {
    RowSpool spool = shared.get(plan.id());
    if (spool == null) {
      spool = new RowSpool(plan.types(), scratch);
      shared.put(plan.id(), spool);
      Streams.drain(open(plan.input()), spool::add);
    }
    return spool;
  }
}
