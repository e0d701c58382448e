package winnow.query.sql;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Type;
import winnow.query.exec.Typing;
import winnow.query.plan.Expr;
import winnow.query.plan.Expr.Ref;
import winnow.query.plan.Plan;
import winnow.query.plan.Plan.JoinKind;
import winnow.query.plan.SortKey;
import winnow.query.plan.WindowCall;
import winnow.query.sql.rel.Exprs;
import winnow.query.sql.rel.Facts;
import winnow.query.sql.rel.Rel;
import winnow.query.sql.rel.Rel.Def;
import winnow.query.sql.rel.RelVariables;
import winnow.query.sql.syntax.QuerySyntax;
import winnow.query.sql.syntax.Term;
import winnow.query.sql.syntax.Tokens;

/** Binds what surrounds a SELECT: WITH, VALUES, set operations, and their ORDER BY and LIMIT. */
final class QueryBinder {
  private final BindingContext statement;
  private final RelVariables variables;

  QueryBinder(BindingContext statement) {
    this.statement = statement;
    this.variables = statement.variables();
  }

  Bound bind(QuerySyntax query, Scope outer) {
    Scope scope = with(query.with(), outer);
    Bound body =
        switch (query.body()) {
          case QuerySyntax.Select select ->
              new SelectBinder(statement, scope).bind(select, query.order());
          case QuerySyntax.Values values -> sorted(values(values.rows(), scope), query, scope);
          case QuerySyntax.SetOperation operation ->
              sorted(combine(operation, scope), query, scope);
          case QuerySyntax.Nested nested -> sorted(bind(nested.query(), scope), query, scope);
        };
    return query.limit() == null && query.offset() == null ? body : limited(body, query, scope);
  }

  Scope with(List<QuerySyntax.With> entries, Scope outer) {
    Scope scope = outer;
    for (QuerySyntax.With written : entries) {
      scope = written.recursive() ? scope.inner(WithEntry.later(written.name())) : scope;
    }
    Set<String> names = new HashSet<>();
    for (QuerySyntax.With written : entries) {
      if (!names.add(written.name())) {
        throw SqlErrors.repeated("WITH query name \"" + written.name() + "\"");
      }
      WithEntry entry = new WithEntry(written.name());
      Scope after = scope.inner(entry);
      entry.define(
          written,
          written.recursive()
              ? new RecursionBinder(statement, entry, after).bind(written)
              : bind(written.query(), scope));
      scope = after;
    }
    return scope;
  }

  /** Ties, and bounds that are not constant, make a limit a filter on the rows' ranks. */
  private Bound limited(Bound body, QuerySyntax query, Scope scope) {
    Block block = new Block(statement);
    Expr count = count(query.limit(), new TermBinder(block, scope, "LIMIT"));
    Expr offset = count(query.offset(), new TermBinder(block, scope, "OFFSET"));
    if (!query.ties()
        && Stream.of(count, offset).allMatch(each -> each == null || Exprs.reads(each).isEmpty())) {
      return new Bound(new Rel.Limit(body.rel(), count, offset), body.outputs(), body.names());
    }
    List<SortKey> order = Facts.order(body.rel());
    Def<WindowCall> number = new Def<>(variables.fresh(Type.INT8), Exprs.rowNumber());
    Def<WindowCall> rank =
        query.ties()
            ? new Def<>(
                variables.fresh(Type.INT8),
                Typing.window("rank", List.of(), Expr.Literal.TRUE, WindowCall.Frame.DEFAULT))
            : number;
    Rel unsorted = body.rel() instanceof Rel.Sort sort ? sort.input() : body.rel();
    SelectStage stage =
        new SelectStage(
            block,
            new Rel.Window(
                unsorted, List.of(), order, Stream.of(number, rank).distinct().toList()));
    stage.filter(Exprs.withinLimit(number.variable(), rank.variable(), count, offset));
    return new Bound(
        order.isEmpty() ? stage.rel() : new Rel.Sort(stage.rel(), order),
        body.outputs(),
        body.names());
  }

  private @Nullable Expr count(@Nullable Term term, TermBinder terms) {
    return term == null ? null : terms.learn(Typing.coerce(terms.bind(term), Type.INT8));
  }

  private Bound sorted(Bound unsorted, QuerySyntax query, Scope outer) {
    if (query.order().isEmpty()) {
      return unsorted;
    }
    Bound rows = unsorted.computed(variables);
    Block block = new Block(statement);
    TermBinder terms = new TermBinder(block, outer.inner(Names.of(rows)), "ORDER BY");
    List<SortKey> keys = new SelectList(rows.names(), rows.outputs()).order(query.order(), terms);
    SelectStage stage = new SelectStage(block, rows.rel());
    keys = SortKey.map(keys, stage::take);
    return new Bound(new Rel.Sort(stage.rel(), keys), rows.outputs(), rows.names());
  }

  Bound values(List<List<Term>> written, Scope scope) {
    Block block = new Block(statement);
    TermBinder terms = new TermBinder(block, scope, "VALUES");
    return values(block, written.stream().map(terms::bindAll).toList());
  }

  /** Supplies what the rows want from this block, and leaves what they want from another. */
  Bound values(Block block, List<List<Expr>> bound) {
    int width = bound.getFirst().size();
    if (bound.stream().anyMatch(row -> row.size() != width)) {
      throw SqlErrors.syntax("VALUES lists must all be the same length");
    }
    List<Type> types = commonTypes(bound);
    List<List<Expr>> rows = bound.stream().map(row -> coerce(row, types)).toList();
    List<Ref> columns = variables.fresh(types);
    Rel rel;
    if (rows.stream()
        .allMatch(
            row -> Exprs.reads(row).isEmpty() && row.stream().noneMatch(Typing::isVolatile))) {
      rel = new Rel.Source(new Plan.Values(rows, types), columns);
    } else {
      List<Rel.Branch> branches = new ArrayList<>();
      for (List<Expr> row : rows) {
        SelectStage stage = new SelectStage(block, Rel.unit());
        List<Expr> values = Expr.map(row, stage::take);
        branches.add(new Rel.Branch(stage.rel(), values));
      }
      rel = inWrittenOrder(new Rel.Union(branches, columns));
    }
    List<String> names = IntStream.rangeClosed(1, width).mapToObj(i -> "column" + i).toList();
    return new Bound(rel, List.copyOf(columns), names);
  }

  /** Rows that are computed for each outer row keep their order only if they carry their place. */
  private Rel inWrittenOrder(Rel.Union rows) {
    if (rows.branches().size() == 1 || rows.free().isEmpty()) {
      return rows;
    }
    List<Rel.Branch> branches = new ArrayList<>();
    for (Rel.Branch row : rows.branches()) {
      List<Expr> values = Rel.concat(row.values(), List.of(Exprs.bigint(branches.size())));
      branches.add(new Rel.Branch(row.input(), values));
    }
    Ref place = variables.fresh(Type.INT8);
    return new Rel.Sort(
        new Rel.Union(branches, Rel.concat(rows.variables(), List.of(place))),
        List.of(new SortKey(place, false, false)));
  }

  private static List<Type> commonTypes(List<List<Expr>> rows) {
    return IntStream.range(0, rows.getFirst().size())
        .mapToObj(i -> Typing.commonType(rows.stream().map(row -> row.get(i)).toList()))
        .toList();
  }

  List<Expr> coerce(List<Expr> row, List<Type> types) {
    return IntStream.range(0, row.size())
        .mapToObj(i -> statement.parameters().learnFrom(Typing.coerce(row.get(i), types.get(i))))
        .toList();
  }

  private Bound combine(QuerySyntax.SetOperation operation, Scope scope) {
    List<Bound> inputs = operation.inputs().stream().map(input -> bind(input, scope)).toList();
    List<String> names = inputs.getFirst().names();
    if (inputs.stream().anyMatch(input -> input.outputs().size() != names.size())) {
      throw SqlErrors.syntax(
          "each %s query must have the same number of columns"
              .formatted(operation.operator().toUpperCase(Locale.ROOT)));
    }
    List<Type> types = commonTypes(inputs.stream().map(Bound::outputs).toList());
    List<Bound> alike =
        inputs.stream()
            .map(input -> new Bound(input.rel(), coerce(input.outputs(), types), names))
            .toList();
    Bound all =
        operation.operator().equals("union") ? union(alike, types) : match(operation, alike);
    return operation.all() ? all : distinct(all);
  }

  private Bound union(List<Bound> inputs, List<Type> types) {
    List<Ref> columns = variables.fresh(types);
    List<Rel.Branch> branches =
        inputs.stream().map(input -> new Rel.Branch(input.rel(), input.outputs())).toList();
    return new Bound(
        new Rel.Union(branches, columns), List.copyOf(columns), inputs.getFirst().names());
  }

  /** INTERSECT and EXCEPT. With ALL, the nth copy of a row matches only the other side's nth. */
  private Bound match(QuerySyntax.SetOperation operation, List<Bound> inputs) {
    List<Bound> sides = inputs.stream().map(input -> input.computed(variables)).toList();
    List<Bound> keyed = operation.all() ? sides.stream().map(this::numberCopies).toList() : sides;
    Bound left = keyed.getFirst();
    Bound right = keyed.getLast();
    List<Expr> same =
        IntStream.range(0, left.outputs().size())
            .mapToObj(i -> Exprs.same(left.outputs().get(i), right.outputs().get(i)))
            .toList();
    JoinKind kind = operation.operator().equals("except") ? JoinKind.ANTI : JoinKind.SEMI;
    Rel matched = new Rel.Join(kind, left.rel(), right.rel(), Expr.and(same));
    return new Bound(matched, sides.getFirst().outputs(), left.names());
  }

  private Bound numberCopies(Bound rows) {
    Def<WindowCall> number = new Def<>(variables.fresh(Type.INT8), Exprs.rowNumber());
    return new Bound(
        new Rel.Window(rows.rel(), rows.outputs(), List.of(), List.of(number)),
        Rel.concat(rows.outputs(), List.of(number.variable())),
        rows.names());
  }

  Bound distinct(Bound rows) {
    if (rows.outputs().isEmpty()) {
      throw Tokens.unsupported("DISTINCT or a set operation without columns");
    }
    List<Def<Expr>> keys =
        rows.outputs().stream().map(Typing::typed).map(variables::define).toList();
    return new Bound(
        new Rel.Aggregate(rows.rel(), keys, List.of()),
        List.copyOf(Def.variables(keys)),
        rows.names());
  }
}
