package winnow.query.sql;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import winnow.query.plan.Expr;
import winnow.query.plan.Expr.Ref;
import winnow.query.plan.SortKey;
import winnow.query.sql.rel.Rel;

/**
 * Tells whether two subqueries may be one, however their names were spelled. It leaves out some
 * details, such as a window's frame, so equal shapes justify only a refusal.
 */
final class SubqueryShape {
  private final BitSet outer;
  private final Map<Ref, Ref> renumbered = new HashMap<>();
  private final List<Object> parts = new ArrayList<>();

  private SubqueryShape(BitSet outer) {
    this.outer = outer;
  }

  /** Variables other than the {@code outer} ones are known only by their order. */
  static boolean areAlike(Block.Wanted one, Block.Wanted other, BitSet outer) {
    List<Object> shape = new SubqueryShape(outer).of(one);
    return !shape.isEmpty() && shape.equals(new SubqueryShape(outer).of(other));
  }

  private List<Object> of(Block.Wanted value) {
    switch (value) {
      case Block.Scalar(Rel rows, Expr only) -> add(value, rows, only);
      case Block.Any(Rel rows, Expr test) -> add(value, rows, test);
      case Block.Exists(Rel rows) -> add(value, rows, Expr.Literal.TRUE);
      case Block.Windowed _, Block.Each _, Block.Beside _ -> {}
    }
    return parts;
  }

  private void add(Block.Wanted value, Rel rows, Expr result) {
    add(rows);
    parts.add(List.of(value.getClass(), plain(result)));
  }

  private void add(Rel rel) {
    rel.inputs().forEach(this::add);
    parts.add(List.of(rel.getClass(), details(rel)));
    rel.exprs().forEach(expr -> parts.add(plain(expr)));
    rel.outputs().forEach(variable -> parts.add(plain(variable)));
  }

  private static List<?> details(Rel rel) {
    return switch (rel) {
      case Rel.Scan scan -> List.of(scan.table(), scan.mode());
      case Rel.Join join -> List.of(join.kind());
      case Rel.Sort sort -> SortKey.map(sort.keys(), _ -> Expr.Literal.TRUE);
      case Rel.Aggregate groups ->
          groups.calls().stream()
              .map(call -> List.of(call.value().function(), call.value().distinct()))
              .toList();
      default -> List.of();
    };
  }

  private Expr plain(Expr expr) {
    if (expr instanceof Ref variable && !outer.get(variable.index())) {
      Ref next = new Ref(outer.length() + renumbered.size(), variable.type());
      return renumbered.computeIfAbsent(variable, _ -> next);
    }
    return expr.mapOperands(this::plain);
  }
}
