package winnow.query.sql.rel;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import winnow.base.row.Table;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.plan.Plan.JoinKind;

/**
 * Orders inner joins greedily. The largest input streams past hash tables of the others, which are
 * taken smallest first among those that an equality ties to the ones before.
 */
final class JoinOrder {
  private static final double EQUALITY_PASSES = 0.02;
  private static final double CONDITION_PASSES = 0.3;
  private static final double ROWS_PER_GROUP = 20;
  private static final double COMPUTED_ROWS = 500;

  private record Input(Rel rel, BitSet yielded, double rows) {}

  private final ToLongFunction<Table> tableRows;

  JoinOrder(ToLongFunction<Table> tableRows) {
    this.tableRows = tableRows;
  }

  Rel join(List<Rel> rels, List<Expr> conditions) {
    List<Input> waiting = new ArrayList<>();
    rels.forEach(rel -> waiting.add(new Input(rel, rel.yielded(), rows(rel))));
    List<Expr> unused = new ArrayList<>(conditions);
    Input first = Collections.max(waiting, Comparator.comparingDouble(Input::rows));
    waiting.removeIf(input -> input == first);
    Rel joined = first.rel();
    BitSet known = first.yielded();
    while (!waiting.isEmpty()) {
      List<Input> tied = waiting.stream().filter(input -> isTied(input, known, unused)).toList();
      Input next =
          Collections.min(tied.isEmpty() ? waiting : tied, Comparator.comparingDouble(Input::rows));
      waiting.removeIf(input -> input == next);
      known.or(next.yielded());
      List<Expr> ready = new ArrayList<>();
      unused.removeIf(term -> Exprs.readsOnly(term, known) && ready.add(term));
      joined = new Rel.Join(JoinKind.INNER, joined, next.rel(), Expr.and(ready));
    }
    return joined;
  }

  private static boolean isTied(Input input, BitSet known, List<Expr> conditions) {
    return conditions.stream()
        .anyMatch(term -> Equality.between(term, known, input.yielded()) != null);
  }

  /** A guess, from the tables' sizes and the shape of the conditions. */
  private double rows(Rel rel) {
    return switch (rel) {
      case Rel.Scan scan -> Math.max(1, (double) tableRows.applyAsLong(scan.table()));
      case Rel.Source source ->
          source.plan() instanceof Plan.Values values ? values.rows().size() : COMPUTED_ROWS;
      case Rel.Expand expand -> Math.max(COMPUTED_ROWS, rows(expand.input()));
      case Rel.Filter filter -> filtered(filter);
      case Rel.Aggregate aggregate ->
          aggregate.keys().isEmpty() ? 1 : rows(aggregate.input()) / ROWS_PER_GROUP;
      case Rel.Limit limit when Exprs.count(limit.count()) >= 0 ->
          Math.min((double) Exprs.count(limit.count()), rows(limit.input()));
      case Rel.Join join ->
          join.kind().yieldsRight()
              ? Math.max(rows(join.left()), rows(join.right()))
              : rows(join.left()) * CONDITION_PASSES;
      default -> rel.inputs().stream().mapToDouble(this::rows).sum();
    };
  }

  private double filtered(Rel.Filter filter) {
    List<Expr> terms = filter.condition().conjuncts();
    if (filter.input() instanceof Rel.Scan scan
        && scan.key().stream()
            .allMatch(key -> terms.stream().anyMatch(term -> Conditions.pins(term, key)))) {
      return 1;
    }
    double rows = rows(filter.input());
    for (Expr term : terms) {
      rows *= Exprs.isCall(term, "=") ? EQUALITY_PASSES : CONDITION_PASSES;
    }
    return rows;
  }
}
