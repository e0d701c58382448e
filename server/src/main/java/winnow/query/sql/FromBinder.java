package winnow.query.sql;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import winnow.base.row.SqlState;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.query.exec.Typing;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan.JoinKind;
import winnow.query.sql.Names.Column;
import winnow.query.sql.rel.Exprs;
import winnow.query.sql.rel.Facts;
import winnow.query.sql.rel.Guards;
import winnow.query.sql.rel.Rel;
import winnow.query.sql.rel.RelVariables;
import winnow.query.sql.syntax.QuerySyntax;
import winnow.query.sql.syntax.Tokens;

/** Binds a FROM clause: its joins, aliases and subqueries. */
final class FromBinder {
  /** Some rows, and what their columns are called. */
  record Rows(Rel rel, Names names) {
    static Rows of(Bound query) {
      return new Rows(query.rel(), Names.of(query));
    }

    /** With a {@link CountedRows#PRESENT}, if some column can serve as that. */
    static Rows countable(Bound query) {
      List<Column> present =
          query.outputs().stream()
              .filter(output -> Facts.isNeverNull(output, query.rel()))
              .limit(1)
              .map(output -> new Column(CountedRows.PRESENT, output, true))
              .toList();
      return new Rows(query.rel(), Names.of(query).and(new Names(List.of(), present)));
    }

    Rows as(String table, List<String> columns) {
      return new Rows(rel, names.as(table, columns));
    }
  }

  private final Block block;
  private final BindingContext statement;
  private final RelVariables variables;
  private final Scope outer;

  FromBinder(Block block, Scope outer) {
    this.block = block;
    this.statement = block.statement();
    this.variables = statement.variables();
    this.outer = outer;
  }

  Rows bind(List<QuerySyntax.From> items) {
    if (items.isEmpty()) {
      return new Rows(Rel.unit(), Names.NONE);
    }
    Rows all = bind(items.getFirst(), outer);
    for (QuerySyntax.From item : items.subList(1, items.size())) {
      Rows next = bind(item, outer.inner(all.names()));
      Rel pairs = joined(JoinKind.INNER, all.rel(), next.rel(), Expr.Literal.TRUE);
      all = new Rows(pairs, all.names().and(next.names()));
    }
    return all;
  }

  /** {@code lateral} also holds the tables to the left, which functions and LATERAL may read. */
  private Rows bind(QuerySyntax.From from, Scope lateral) {
    return switch (from) {
      case QuerySyntax.Named named -> named(named);
      case QuerySyntax.Derived derived ->
          Rows.countable(
              new QueryBinder(statement)
                  .bind(
                      derived.query(),
                      derived.lateral()
                          ? Scope.below(new TermBinder(block, lateral, "FROM"))
                          : outer)
                  .computed(variables));
      case QuerySyntax.Function function -> function(function, function.call().name(), lateral);
      case QuerySyntax.Aliased(QuerySyntax.Function function, String name, List<String> columns) ->
          function(function, name, lateral).as(name, columns);
      case QuerySyntax.Aliased(QuerySyntax.Join join, String name, List<String> columns) -> {
        Rows joined = join(join, lateral);
        List<Column> shown = joined.names().columns().stream().filter(c -> !c.hidden()).toList();
        yield new Rows(joined.rel(), new Names(List.of(), shown)).as(name, columns);
      }
      case QuerySyntax.Aliased aliased ->
          bind(aliased.from(), lateral).as(aliased.name(), aliased.columns());
      case QuerySyntax.Join join -> join(join, lateral);
    };
  }

  private Rows named(QuerySyntax.Named named) {
    Rows rows = new Tables(statement, outer).find(named);
    String name = named.name();
    boolean isPublic =
        named.schema() == null && outer.withEntry(name) == null && !name.startsWith("pg_");
    return new Rows(rows.rel(), rows.names().in(isPublic ? "public" : named.schema(), name));
  }

  private Rows function(QuerySyntax.Function function, String name, Scope lateral) {
    return Rows.of(asVariables(new RowFunctions(statement, lateral).table(function, name)))
        .as(name, List.of());
  }

  /** Only a variable turns NULL where an outer join pads the row. */
  private Bound asVariables(Bound rows) {
    return rows.outputs().stream().allMatch(Expr.Ref.class::isInstance)
        ? rows
        : rows.computed(variables);
  }

  private Rows join(QuerySyntax.Join join, Scope lateral) {
    Rows left = bind(join.left(), lateral);
    Rows right = bind(Introspection.rightOf(join), lateral.inner(left.names()));
    JoinKind kind = JoinKind.valueOf(join.kind().toUpperCase(Locale.ROOT));
    if (kind != JoinKind.INNER
        && kind != JoinKind.LEFT
        && right.rel().free().intersects(left.rel().yielded())) {
      throw SqlErrors.badReference("the JOIN type must be INNER or LEFT for a LATERAL reference");
    }
    Names names = left.names().and(right.names());
    List<Expr> conditions = new ArrayList<>();
    if (join.on() != null) {
      conditions.add(
          new TermBinder(block, outer.inner(names), "JOIN conditions").condition(join.on()));
    } else {
      List<String> common = join.natural() ? commonNames(left, right) : join.using();
      statement.noteImplied(join, common.stream().map(List::of));
      names = new Names(names.tables(), merge(kind, common, left, right, conditions));
    }
    Expr condition = Expr.and(conditions);
    if (kind == JoinKind.INNER) {
      SelectStage pairs =
          new SelectStage(block, joined(kind, left.rel(), right.rel(), Expr.Literal.TRUE));
      pairs.filter(condition);
      return new Rows(pairs.rel(), names);
    }
    return new Rows(
        kind == JoinKind.RIGHT
            ? outerJoin(JoinKind.LEFT, right.rel(), left.rel(), condition)
            : outerJoin(kind, left.rel(), right.rel(), condition),
        names);
  }

  private Rel joined(JoinKind kind, Rel left, Rel right, Expr condition) {
    return Guards.join(variables, kind, left, right, condition, List.of());
  }

  private Rel outerJoin(JoinKind kind, Rel leftRows, Rel rightRows, Expr written) {
    SelectStage left = new SelectStage(block, leftRows);
    SelectStage right = new SelectStage(block, rightRows);
    Expr condition = supplyOnOneSide(written, new ArrayList<>(), left, right);
    return joined(kind, left.rel(), right.rel(), condition);
  }

  /**
   * An outer join's condition cannot wait until after the join for its subqueries. Their guards are
   * the conditions that one side can test for all its rows.
   */
  private Expr supplyOnOneSide(Expr expr, List<Expr> reached, SelectStage left, SelectStage right) {
    if (block.wanted(expr) == null) {
      return Guards.mapOperands(
          expr, reached, (operand, guard) -> supplyOnOneSide(operand, guard, left, right));
    }
    BitSet read = block.readBy(expr);
    boolean readsRight = read.intersects(right.rel().yielded());
    if (readsRight && read.intersects(left.rel().yielded())) {
      throw Tokens.unsupported(
          "a subquery that reads both sides of an outer join in its condition");
    }
    BitSet otherSide = (readsRight ? left : right).rel().yielded();
    List<Expr> guard =
        reached.stream()
            .filter(term -> !Exprs.readsAny(term, otherSide) && !Guards.mayFail(term))
            .toList();
    return (readsRight ? right : left).takeIf(Expr.and(guard), expr, SelectStage.Place.OPERAND);
  }

  private static List<String> commonNames(Rows left, Rows right) {
    List<String> theirs = shownNames(right);
    return shownNames(left).stream().filter(theirs::contains).toList();
  }

  private static List<String> shownNames(Rows rows) {
    return rows.names().columns().stream().filter(c -> !c.hidden()).map(Column::name).toList();
  }

  /** The columns of a join with USING: each common one once, and then the others. */
  private static List<Column> merge(
      JoinKind kind, List<String> common, Rows left, Rows right, List<Expr> conditions) {
    if (Set.copyOf(common).size() < common.size()) {
      throw new WinnowException(
          SqlState.DUPLICATE_COLUMN, "a column name appears more than once in USING clause");
    }
    List<Column> columns = new ArrayList<>();
    for (String name : common) {
      Expr first = usingColumn(left, name, "left");
      Expr second = usingColumn(right, name, "right");
      Type type = Typing.commonType(List.of(first, second));
      conditions.add(Exprs.call("=", first, second));
      Expr value =
          switch (kind) {
            case FULL -> Exprs.call("coalesce", first, second);
            case RIGHT -> second;
            case INNER -> !first.type().equals(type) && second.type().equals(type) ? second : first;
            default -> first;
          };
      columns.add(new Column(name, Typing.coerce(value, type), false));
    }
    Rel.<Column>concat(left.names().columns(), right.names().columns()).stream()
        .filter(column -> !common.contains(column.name()))
        .forEach(columns::add);
    return columns;
  }

  private static Expr usingColumn(Rows rows, String name, String side) {
    Column column = Names.find(rows.names().columns(), name);
    column = column != null ? column : Names.findLater(rows.names().columns(), name);
    if (column == null) {
      throw new WinnowException(
          SqlState.UNDEFINED_COLUMN,
          "column \"%s\" specified in USING clause does not exist in %s table"
              .formatted(name, side));
    }
    return column.value();
  }
}
