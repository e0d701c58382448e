package winnow.query.sql;

import java.util.List;
import winnow.base.row.Kind;
import winnow.base.row.SqlState;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.query.exec.Typing;
import winnow.query.plan.Expr;
import winnow.query.plan.Expr.Ref;
import winnow.query.plan.Plan;
import winnow.query.sql.rel.Rel;
import winnow.query.sql.syntax.QuerySyntax;
import winnow.query.sql.syntax.Tokens;

/** Binds an entry of WITH RECURSIVE. The scope already holds the entry. */
record RecursionBinder(BindingContext statement, WithEntry entry, Scope scope) {
  Bound bind(QuerySyntax.With written) {
    QueryBinder queries = new QueryBinder(statement);
    QuerySyntax query = written.query();
    if (!(query.body() instanceof QuerySyntax.SetOperation union
        && union.operator().equals("union"))) {
      return queries.bind(query, scope);
    }
    Scope inner = queries.with(query.with(), scope);
    List<QuerySyntax> seeds = union.inputs().subList(0, union.inputs().size() - 1);
    Bound seed =
        queries.bind(
            seeds.size() == 1
                ? seeds.getFirst()
                : QuerySyntax.of(new QuerySyntax.SetOperation("union", union.all(), seeds)),
            inner);

    // Later rows may have other lengths and scales than the first.
    List<Type> types =
        seed.outputs().stream()
            .map(
                value ->
                    value.type().element() != null ? value.type() : Type.of(value.type().kind()))
            .toList();
    int id = -1 - statement.variables().fresh(Type.BOOL).index();
    List<Ref> last = statement.variables().fresh(types);
    entry.defineForOneUse(
        written,
        new Bound(
            new Rel.Source(new Plan.Input(id, types), last), List.copyOf(last), seed.names()));
    Bound step = queries.bind(union.inputs().getLast(), inner);
    if (!entry.wasUsed()) {
      return queries.bind(query, scope);
    }
    if (!query.order().isEmpty() || query.limit() != null || query.offset() != null) {
      throw Tokens.unsupported("ORDER BY, LIMIT or OFFSET in a recursive query");
    }
    checkTypes(seed, step);
    List<Ref> columns = statement.variables().fresh(types);
    Rel rows =
        new Rel.Recursion(
            id,
            new Rel.Branch(seed.rel(), queries.coerce(seed.outputs(), types)),
            new Rel.Branch(step.rel(), queries.coerce(step.outputs(), types)),
            !union.all(),
            columns);
    if (!rows.free().isEmpty()) {
      throw Tokens.unsupported("a recursive query that reads an outer query's columns");
    }
    return new Bound(rows, List.copyOf(columns), seed.names());
  }

  private void checkTypes(Bound seed, Bound step) {
    if (step.outputs().size() != seed.outputs().size()) {
      throw SqlErrors.syntax("each UNION query must have the same number of columns");
    }
    for (int i = 0; i < seed.outputs().size(); i++) {
      Expr first = Typing.typed(seed.outputs().get(i));
      Kind overall = Typing.commonType(List.of(first, step.outputs().get(i))).kind();
      if (overall != first.type().kind()) {
        throw new WinnowException(
            SqlState.DATATYPE_MISMATCH,
            "recursive query \"%s\" column %d has type %s in non-recursive term but type %s overall"
                .formatted(entry.name(), i + 1, first.type().kind().sqlName(), overall.sqlName()),
            "Cast the output of the non-recursive term to the correct type.");
      }
    }
  }
}
