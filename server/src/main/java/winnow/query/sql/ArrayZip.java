package winnow.query.sql;

import java.util.ArrayList;
import java.util.List;
import winnow.base.row.Type;
import winnow.query.exec.Typing;
import winnow.query.exec.aggregate.Aggregates;
import winnow.query.plan.AggregateCall;
import winnow.query.plan.Expr;
import winnow.query.plan.Expr.Ref;
import winnow.query.plan.SortKey;
import winnow.query.sql.rel.Exprs;
import winnow.query.sql.rel.Rel;
import winnow.query.sql.rel.RelVariables;

/**
 * Several arrays side by side: a row for each place of the longest, in order, with NULL for those
 * that have ended. The elements of all are grouped by their places, so each array is read once.
 */
final class ArrayZip {
  private final RelVariables variables;
  private final Ref place;
  private final List<Bound> arrays = new ArrayList<>();
  private final List<Ref> elements = new ArrayList<>();

  ArrayZip(RelVariables variables) {
    this.variables = variables;
    place = variables.fresh(Type.INT8);
  }

  /** Takes an array's elements with their places, and gives their variable in {@link #rows}. */
  Ref add(Bound array) {
    arrays.add(array);
    elements.add(variables.fresh(Typing.typed(array.outputs().getFirst()).type()));
    return elements.getLast();
  }

  Ref first() {
    return elements.getFirst();
  }

  Ref place() {
    return place;
  }

  Rel rows() {
    Ref source = variables.fresh(Type.INT8);
    List<Ref> own = variables.fresh(elements.stream().map(Ref::type).toList());
    List<Rel.Branch> branches = new ArrayList<>();
    List<Rel.Def<AggregateCall>> calls = new ArrayList<>();
    for (int at = 0; at < arrays.size(); at++) {
      Bound array = arrays.get(at);
      List<Expr> values = new ArrayList<>();
      own.forEach(one -> values.add(Expr.Literal.ofNull(one.type())));
      values.set(at, Typing.typed(array.outputs().getFirst()));
      values.addAll(List.of(Exprs.bigint(at), array.outputs().getLast()));
      branches.add(new Rel.Branch(array.rel(), values));
      Expr isOwn = Exprs.call("=", source, Exprs.bigint(at));
      calls.add(
          new Rel.Def<>(
              elements.get(at),
              Typing.aggregate(
                  Aggregates.ONLY_VALUE, List.of(own.get(at)), false, isOwn, List.of())));
    }
    Rel all = new Rel.Union(branches, Rel.concat(own, List.of(source, place)));
    return new Rel.Sort(
        new Rel.Aggregate(all, List.of(new Rel.Def<Expr>(place, place)), calls),
        List.of(SortKey.ascending(place)));
  }
}
