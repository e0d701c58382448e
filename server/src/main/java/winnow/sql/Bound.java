package winnow.sql;

import java.util.List;
import winnow.exec.Typing;
import winnow.plan.Expr;
import winnow.row.Type;
import winnow.sql.rel.Rel;
import winnow.sql.rel.Rel.Def;
import winnow.sql.rel.Variables;

/**
 * A query with its names and types resolved.
 *
 * @param outputs over the variables of {@code rel}; a quoted literal may still lack its type
 */
record Bound(Rel rel, List<Expr> outputs, List<String> names) {
  static boolean isUntyped(Expr expr) {
    return expr instanceof Expr.Untyped || expr instanceof Expr.UntypedParameter;
  }

  /** What nothing gave a type is text. */
  static Expr typed(Expr expr) {
    return isUntyped(expr) ? Typing.coerce(expr, Type.TEXT) : expr;
  }

  /** The same query, with a new variable for each output. */
  Bound computed(Variables variables) {
    List<Def<Expr>> defs = outputs.stream().map(Bound::typed).map(variables::define).toList();
    return new Bound(new Rel.Extend(rel, defs), List.copyOf(Def.variables(defs)), names);
  }
}
