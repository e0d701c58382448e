package winnow.query.sql;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Field;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.query.exec.Typing;
import winnow.query.exec.function.DecisiveTimes;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.sql.rel.Lowering;
import winnow.query.sql.rel.PushDown;
import winnow.query.sql.rel.Rel;
import winnow.query.sql.rel.RowNumbers;
import winnow.query.sql.syntax.QueryParser;
import winnow.query.sql.syntax.QuerySyntax;
import winnow.query.sql.syntax.Term;
import winnow.query.sql.syntax.Tokens;

/**
 * Turns the text of a query into a plan: parse it, bind names and types, turn subqueries into
 * joins, push conditions down, order the joins, and drop unread columns.
 */
public final class Planner {
  private static final Set<String> IDLE_EXPLAIN_OPTIONS =
      Set.of("verbose", "costs", "buffers", "timing", "summary", "settings", "wal");

  private static final List<Field> EXPLAIN_FIELDS =
      List.of(new Field("QUERY PLAN", Type.TEXT, true));

  private Planner() {}

  /**
   * Plans SELECT, VALUES, TABLE, WITH or EXPLAIN.
   *
   * @param declared the parameter types that the client gave; null or absent ones are inferred
   * @throws WinnowException with PostgreSQL's code for the mistake
   */
  public static Planned plan(Schemas schemas, String sql, List<@Nullable Type> declared) {
    return plan(schemas, sql, declared, Set.of(), false);
  }

  /**
   * Plans a query whose outputs at these places fill key columns.
   *
   * @param forOutsider whether its user may not read all that its views do
   */
  public static Planned plan(
      Schemas schemas,
      String sql,
      List<@Nullable Type> declared,
      Set<Integer> keys,
      boolean forOutsider) {
    Tokens in = new Tokens(sql);
    Explain explain = explain(in);
    QuerySyntax query = new QueryParser(in).statement();
    BindingContext statement = new BindingContext(schemas, declared, forOutsider);
    Bound bound = new QueryBinder(statement).bind(query, Scope.EMPTY);
    Map<Integer, Type> arrays = statement.parameters().arrays();
    Map<Integer, Integer> bare = Map.of();
    if (statement.parameters().wereInferred()) {
      bare =
          keys.isEmpty()
              ? bare
              : bareParameters(query, new BindingContext(schemas, declared, forOutsider));
      // A parameter has one type, so uses that came before the deciding one are bound again.
      statement =
          new BindingContext(schemas, new ArrayList<>(statement.parameters().types()), forOutsider);
      bound = new QueryBinder(statement).bind(query, Scope.EMPTY);
    }
    List<Expr> outputs = Expr.map(bound.outputs(), Typing::typed);
    Rel rel = PushDown.rewrite(bound.rel(), outputs, statement.variables(), schemas.tableRows());
    Plan marked = new Lowering(statement.variables()).plan(rel, outputs);
    ViewBounds viewBounds = statement.viewBounds(bound.rel(), marked);
    Plan plan = viewBounds.marked() == null ? marked : RowNumbers.withoutMarks(marked);
    Typing.checkArrays(plan, statement.readsCatalog());
    Tables.requireReadable(plan, schemas.catalog().names());
    List<Field> fields = new ArrayList<>();
    for (int i = 0; i < outputs.size(); i++) {
      String name = bound.names().get(i);
      Type type = outputs.get(i).type();
      fields.add(
          new Field(
              name,
              statement.readsCatalog() ? Introspection.announced(query, name, type) : type,
              false));
    }
    ExactKeys exact = new ExactKeys();
    return new Planned(
        DecisiveTimes.mark(exact.apply(plan, keys)),
        explain == Explain.NONE ? List.copyOf(fields) : EXPLAIN_FIELDS,
        statement.parameters().types(),
        arrays,
        exact.parameters(),
        bare,
        explain,
        // The counts and keys of a run tell of rows that a view leaves out.
        statement.relations(explain == Explain.ANALYZE),
        statement.relations(true),
        viewBounds,
        statement.viewsMayFail());
  }

  /** PostgreSQL reads a select list before its WHERE clause, so that is left out. */
  private static Map<Integer, Integer> bareParameters(QuerySyntax query, BindingContext statement) {
    if (query.body() instanceof QuerySyntax.Nested nested && query.with().isEmpty()) {
      return bareParameters(nested.query(), statement);
    }
    if (!(query.body() instanceof QuerySyntax.Select select)
        || select.items().stream().noneMatch(item -> item.term() instanceof Term.Parameter)) {
      return Map.of();
    }
    QuerySyntax.Select list =
        new QuerySyntax.Select(
            select.distinctOn(),
            select.items(),
            select.from(),
            null,
            select.groupingSets(),
            select.having(),
            select.windows());
    List<Expr> outputs;
    try {
      outputs =
          new QueryBinder(statement)
              .bind(new QuerySyntax(query.with(), list, List.of(), null, null, false), Scope.EMPTY)
              .outputs();
    } catch (WinnowException needsTheTypesFromItsCondition) {
      return Map.of();
    }
    Map<Integer, Integer> bare = new HashMap<>();
    for (int place = 0; place < outputs.size(); place++) {
      if (outputs.get(place) instanceof Expr.UntypedParameter parameter) {
        bare.put(place, parameter.index());
      }
    }
    return Map.copyOf(bare);
  }

  private static Explain explain(Tokens in) {
    if (!in.accept("explain")) {
      return Explain.NONE;
    }
    boolean analyze;
    if (in.sees("(") && in.peek(1).isName() && !in.peek(1).is("select")) {
      analyze = in.inParentheses(() -> in.list(() -> asksToAnalyze(in))).contains(true);
    } else {
      analyze = in.accept("analyze") || in.accept("analyse");
      in.accept("verbose");
    }
    return analyze ? Explain.ANALYZE : Explain.PLAN;
  }

  private static boolean asksToAnalyze(Tokens in) {
    String option = in.label();
    String value = in.sees(",") || in.sees(")") ? "true" : in.take().text();
    if (option.equals("analyze") || option.equals("analyse")) {
      return !Set.of("false", "off", "0").contains(value);
    }
    if (!IDLE_EXPLAIN_OPTIONS.contains(option) && !(option + " " + value).equals("format text")) {
      throw Tokens.unsupported("EXPLAIN (" + option + " " + value + ")");
    }
    return false;
  }
}
