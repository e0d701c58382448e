package winnow.query.rewrite;

import java.util.BitSet;
import java.util.List;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.plan.Spread;

/** Keeps columns that nothing reads, such as those of a scan's filter, out of shuffles. */
public final class ShuffledColumns {
  private ShuffledColumns() {}

  /** The same aggregate, of a shuffle by its keys of just the columns that it reads. */
  public static Plan.Aggregate byKeys(Plan.Aggregate aggregate) {
    BitSet read = new BitSet();
    aggregate.exprs().forEach(expr -> read.or(expr.columns()));
    List<Expr> all = Expr.refs(aggregate.input().types());
    Plan rows =
        read.cardinality() == all.size() || read.isEmpty()
            ? aggregate.input()
            : new Plan.Project(aggregate.input(), read.stream().mapToObj(all::get).toList());
    List<Expr> kept = Expr.refs(rows.types());
    Plan.Aggregate narrow =
        (Plan.Aggregate)
            aggregate.map(
                _ -> rows,
                expr -> expr.substitute(column -> kept.get(read.get(0, column).cardinality())));
    return narrow.as(Plan.Phase.COMPLETE, new Plan.Shuffle(rows, new Spread.ByHash(narrow.keys())));
  }
}
