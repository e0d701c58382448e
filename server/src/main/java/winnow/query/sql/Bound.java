package winnow.query.sql;

import java.util.List;
import winnow.query.exec.Typing;
import winnow.query.plan.Expr;
import winnow.query.sql.rel.Rel;
import winnow.query.sql.rel.Rel.Def;
import winnow.query.sql.rel.RelVariables;

/**
 * A query with its names and types resolved.
 *
 * @param outputs over the variables of {@code rel}; a quoted literal may still lack its type
 */
record Bound(Rel rel, List<Expr> outputs, List<String> names) {

  /** The same query, with a new variable for each output. */
  Bound computed(RelVariables variables) {
    List<Def<Expr>> defs = outputs.stream().map(Typing::typed).map(variables::define).toList();
    return new Bound(new Rel.Extend(rel, defs), List.copyOf(Def.variables(defs)), names);
  }
}
