package winnow.query.split;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import winnow.base.row.Batch;
import winnow.base.row.Type;
import winnow.query.coordination.QueryAttempt;
import winnow.query.coordination.Sample;
import winnow.query.exec.Typing;
import winnow.query.exec.vector.Streams;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Datum;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.plan.SortKey;
import winnow.query.rewrite.Plans;

/**
 * A LIMIT or OFFSET too large for holders to keep their first rows. A sample suggests a range of
 * the first sort key around the wanted rows, a count proves that it holds them, and only it is
 * sorted.
 */
final class DeepLimit {
  private DeepLimit() {}

  /** The same rows from a shorter sort, or else from the whole one. Its input is still open. */
  static Plan.Limit narrowed(
      QueryAttempt query, Plan.Sort open, long count, long offset, UnaryOperator<Plan> seal) {
    Sample sample = Sample.of(query, open, seal);
    SortKey key = open.keys().getFirst();
    Expr started = within(key, sample.firstKeyBeyond(offset, -1), true);
    Expr kept =
        Expr.and(List.of(started, within(key, sample.firstKeyBeyond(offset + count, 1), false)));
    if (!kept.equals(Expr.Literal.TRUE)) {
      Plan.Aggregate counts =
          new Plan.Aggregate(
              open.input(),
              List.of(),
              Stream.of(Expr.Literal.TRUE, started, kept)
                  .map(filter -> Typing.aggregate("count", List.of(), false, filter, List.of()))
                  .toList(),
              Plan.Phase.PARTIAL);
      Batch row =
          Streams.all(query.run(counts.as(Plan.Phase.FINAL, seal.apply(counts)))).getFirst();
      long all = Vectors.longs(row.column(0))[0];
      long skipped = all - Vectors.longs(row.column(1))[0];
      if (skipped <= offset
          && skipped + Vectors.longs(row.column(2))[0] >= Math.min(all, offset + count)) {
        return limit(
            new Plan.Sort(Plans.filtered(open.input(), kept, query.execution()), open.keys()),
            count,
            offset - skipped);
      }
    }
    return limit(open, count, offset);
  }

  private static Plan.Limit limit(Plan sort, long count, long offset) {
    return new Plan.Limit(
        sort, Expr.Literal.of(count, Type.INT8), Expr.Literal.of(offset, Type.INT8));
  }

  /** Whether a row is at a bound, or on its inner side. */
  private static Expr within(SortKey key, Datum bound, boolean isStart) {
    if (bound.equals(Datum.NULL)) {
      return Expr.Literal.TRUE;
    }
    Expr test =
        Typing.call(
            isStart == key.descending() ? "<=" : ">=",
            List.of(key.value(), new Expr.Literal(bound, key.value().type())));
    return isStart == key.nullsFirst()
        ? test
        : Typing.call("or", List.of(test, Typing.call("is null", List.of(key.value()))));
  }
}
