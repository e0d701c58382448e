package winnow.query.sql;

import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.query.exec.Typing;
import winnow.query.plan.Expr;
import winnow.query.plan.Expr.Ref;
import winnow.query.sql.rel.Rel;
import winnow.query.sql.rel.RelVariables;
import winnow.query.sql.syntax.QuerySyntax;
import winnow.query.sql.syntax.Tokens;

/** A query named by WITH. Each use is planned for its own needs, yet all see the same rows. */
final class WithEntry {
  private final String name;
  private @Nullable Bound query;
  private boolean used;
  private boolean recursing;
  private boolean later;

  WithEntry(String name) {
    this.name = name;
  }

  /** In WITH RECURSIVE, an entry's name hides a table's also from the entries before it. */
  static WithEntry later(String name) {
    WithEntry entry = new WithEntry(name);
    entry.later = true;
    return entry;
  }

  String name() {
    return name;
  }

  void define(QuerySyntax.With written, Bound bound) {
    List<String> names =
        Names.of(bound).as(name, written.columns()).columns().stream()
            .map(Names.Column::name)
            .toList();
    query = new Bound(bound.rel(), Expr.map(bound.outputs(), Typing::typed), names);
    used = false;
    recursing = false;
  }

  /** Makes the name stand for the rows that the last step of its own recursion made. */
  void defineForOneUse(QuerySyntax.With written, Bound last) {
    define(written, last);
    recursing = true;
  }

  boolean wasUsed() {
    return used;
  }

  /** The rows, under variables that no other use has. */
  Bound use(RelVariables variables) {
    if (later) {
      throw Tokens.unsupported("an entry of WITH RECURSIVE that reads a later one");
    }
    if (query == null || (recursing && used)) {
      throw new WinnowException(
          new SqlState("42P19"),
          "recursive reference to query \""
              + name
              + "\" must appear once, in the last part of a UNION");
    }
    Rel rows;
    List<Expr> values = query.outputs();
    if (!used) {
      query = query.computed(variables);
      values = query.outputs();
      rows = query.rel().free().isEmpty() ? variables.rereadable(query.rel(), values) : query.rel();
      query = new Bound(rows, values, query.names());
    } else {
      rows = variables.copy(variables.rereadable(query.rel()));
    }
    used = true;
    List<Ref> renamed = variables.fresh(Expr.types(values));
    Rel hidden = new Rel.Union(List.of(new Rel.Branch(rows, values)), renamed);
    return new Bound(hidden, List.copyOf(renamed), query.names());
  }
}
