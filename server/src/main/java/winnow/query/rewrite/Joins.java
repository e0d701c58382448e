package winnow.query.rewrite;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import winnow.base.row.Batch;
import winnow.base.row.Type;
import winnow.query.exec.Execution;
import winnow.query.exec.Typing;
import winnow.query.plan.AggregateCall;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.plan.Plan.JoinKind;

/** Rewrites of a join, one of whose sides is smaller. */
public final class Joins {

  private Joins() {}

  /** The same rows, from a join with the sides changed over. */
  public static Plan.Project swapSides(Plan.Join join) {
    int left = join.left().types().size();
    int right = join.right().types().size();
    List<Expr> swapped =
        Expr.refs(
            Stream.concat(join.right().types().stream(), join.left().types().stream()).toList());
    List<Expr> original = new ArrayList<>(swapped.subList(right, right + left));
    original.addAll(swapped.subList(0, right));
    JoinKind kind =
        switch (join.kind()) {
          case LEFT -> JoinKind.RIGHT;
          case RIGHT -> JoinKind.LEFT;
          default -> join.kind();
        };
    List<Plan.JoinKey> keys =
        join.keys().stream()
            .map(key -> new Plan.JoinKey(key.right(), key.left(), key.nullsMatch()))
            .toList();
    return new Plan.Project(
        new Plan.Join(
            kind, join.right(), join.left(), keys, join.residual().substitute(original::get)),
        original);
  }

  /** A join on keys alone, with one row for each key of these right rows: the key and the calls. */
  public static Plan.Join withGroupedRight(Plan.Join join, Plan right, List<AggregateCall> calls) {
    List<Expr> values = join.keys().stream().map(Plan.JoinKey::right).toList();
    List<Expr> columns = Expr.refs(Expr.types(values));
    return new Plan.Join(
        join.kind(),
        join.left(),
        values.isEmpty() ? right : new Plan.Aggregate(right, values, calls, Plan.Phase.COMPLETE),
        IntStream.range(0, values.size())
            .mapToObj(
                i ->
                    new Plan.JoinKey(
                        join.keys().get(i).left(), columns.get(i), join.keys().get(i).nullsMatch()))
            .toList(),
        join.residual());
  }

  /** An inner join whose right side is this one row, as a filter that a scan can prune by. */
  public static Plan withOneRow(Plan.Join join, List<Batch> rows, Execution execution) {
    Batch row = rows.stream().filter(batch -> batch.rows() > 0).findAny().orElseThrow();
    List<Type> types = join.right().types();
    List<Expr> values =
        IntStream.range(0, types.size())
            .<Expr>mapToObj(i -> Expr.Literal.of(row.column(i), 0, types.get(i)))
            .toList();
    List<Expr> columns =
        Stream.concat(Expr.refs(join.left().types()).stream(), values.stream()).toList();
    List<Expr> terms = new ArrayList<>();
    for (Plan.JoinKey key : join.keys()) {
      terms.add(
          Typing.call(
              key.nullsMatch() ? "is not distinct from" : "=",
              List.of(key.left(), key.right().substitute(values::get))));
    }
    terms.add(join.residual().substitute(columns::get));
    return new Plan.Project(Plans.filtered(join.left(), Expr.and(terms), execution), columns);
  }
}
