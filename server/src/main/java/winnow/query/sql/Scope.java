package winnow.query.sql;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.catalog.View;
import winnow.query.plan.Expr;
import winnow.query.sql.syntax.Tokens;

/**
 * The names that an expression can see, innermost first.
 *
 * @param arguments what $1, $2 and so on stand for inside a built-in function's body
 * @param depth how many queries enclose it, counting those of the WITH entries that it is inside
 * @param enclosing where the innermost subquery stands in the query around it
 * @param view the one whose text it is in
 */
record Scope(
    @Nullable Scope outer,
    Names names,
    @Nullable WithEntry with,
    @Nullable List<Expr> arguments,
    int depth,
    @Nullable TermBinder enclosing,
    @Nullable View view) {
  private static final int VIEW_DEPTH = 8;

  static final Scope EMPTY = new Scope(null, Names.NONE, null, null, 0, null, null);

  /** The scope of a built-in view's or function's body, which sees nothing of the query. */
  static Scope builtIn(List<Expr> arguments) {
    return new Scope(null, Names.NONE, null, arguments, 0, null, null);
  }

  /** The scope of the text of a view that is named here. */
  Scope inside(View named) {
    if (depth + VIEW_DEPTH > Tokens.MAX_DEPTH) {
      throw Tokens.tooDeep();
    }
    return new Scope(null, Names.NONE, null, null, depth + VIEW_DEPTH, null, named);
  }

  Scope inner(Names more) {
    return new Scope(this, more, null, arguments, depth, enclosing, view);
  }

  /** The scope of a subquery that stands where this binder works. */
  static Scope below(TermBinder terms) {
    Scope scope = terms.scope();
    return new Scope(
        scope.outer, scope.names, scope.with, scope.arguments, scope.depth, terms, scope.view);
  }

  Scope inner(WithEntry entry) {
    if (depth >= Tokens.MAX_DEPTH) {
      throw Tokens.tooDeep();
    }
    return new Scope(this, Names.NONE, entry, arguments, depth + 1, enclosing, view);
  }

  @Nullable WithEntry withEntry(String name) {
    for (Scope scope = this; scope != null; scope = scope.outer) {
      if (scope.with != null && scope.with.name().equals(name)) {
        return scope.with;
      }
    }
    return null;
  }

  /** Null if no table has a column of this name. */
  Names.@Nullable Column column(String name) {
    Names.Column found = null;
    for (Scope scope = this; scope != null && found == null; scope = scope.outer) {
      found = Names.find(scope.names.columns(), name);
    }
    return found;
  }

  /** Of this scope, and of all around it. */
  List<Names.Column> allColumns() {
    List<Names.Column> all = new ArrayList<>();
    for (Scope scope = this; scope != null; scope = scope.outer) {
      all.addAll(scope.names.columns());
    }
    return all;
  }

  /**
   * The table with this name, which may follow its schema. A stored view may name a wrong schema,
   * since earlier releases let it.
   */
  Names.Range table(List<String> table) {
    String schema = table.size() > 1 ? table.get(table.size() - 2) : null;
    Names.Range fallback = null;
    for (Scope scope = this; scope != null; scope = scope.outer) {
      Names.Range range = scope.names.table(table.getLast());
      if (range != null && (schema == null || schema.equals(range.schema()))) {
        return range;
      }
      if (range != null && fallback == null && (range.schema() == null || view != null)) {
        fallback = range;
      }
    }
    if (fallback == null) {
      throw new WinnowException(
          SqlState.UNDEFINED_TABLE,
          "missing FROM-clause entry for table \"" + String.join(".", table) + "\"");
    }
    return fallback;
  }
}
