package winnow.query.position;

import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.BytesColumn;
import winnow.base.row.LongColumn;
import winnow.base.row.Type;
import winnow.query.coordination.QueryAttempt;
import winnow.query.exec.Typing;
import winnow.query.plan.Datum;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.plan.SortKey;
import winnow.query.rewrite.ColumnOrigins;
import winnow.query.rewrite.KeySearch;
import winnow.query.rewrite.Plans;
import winnow.query.split.PlanSplitter;
import winnow.query.sql.rel.ProbedTables;

/**
 * What rows' numbers or times are compared with, where that can be computed without those rows.
 *
 * @param source a subquery, the other side of a join, or one empty row for a constant
 * @param value reads the source's columns
 */
record Position(Plan source, Expr value) {
  private static final Plan NO_TABLE = new Plan.Values(List.of(List.of()), List.of());

  /**
   * Null if it depends on the rows, or on more than one side of a join.
   *
   * @param value reads the columns of this plan, or those of its sides if it is a join's condition
   */
  static @Nullable Position of(Plan plan, Expr value, Set<NumberedRows> rows) {
    if (Typing.isVolatile(value)) {
      return null;
    } else if (value.columns().isEmpty()) {
      return new Position(NO_TABLE, value);
    }
    List<Plan> inputs = plan.children();
    boolean isJoin = plan instanceof Plan.Join;
    for (int side = 0; side < inputs.size() && (isJoin || inputs.size() == 1); side++) {
      Plan input = inputs.get(side);
      Expr below = ColumnOrigins.beneath(plan, side, value);
      if (below == null) {
        continue;
      } else if (rows.stream().anyMatch(each -> each.areReadBy(input))) {
        return of(input, below, rows);
      }
      // An outer join adds NULLs, of which a default can make a position that the source lacks.
      boolean isWhole =
          !(plan instanceof Plan.Join join)
              || join.kind() == Plan.JoinKind.INNER
              || ColumnOrigins.uncast(below) instanceof Expr.Ref;
      return isWhole && canRunAlone(input) ? new Position(input, below) : null;
    }
    return null;
  }

  private static boolean canRunAlone(Plan plan) {
    return !Plans.has(plan, Plan.Input.class::isInstance)
        && !Plans.anyExpr(plan, Typing::isVolatile);
  }

  /** Whether it has at most one value. */
  boolean isSingle() {
    return source.equals(NO_TABLE) || hasOneRow(source);
  }

  private static boolean hasOneRow(Plan plan) {
    return switch (plan) {
      case Plan.Scan scan -> {
        BytesColumn keys = scan.mode().dropsLosers() ? KeySearch.keysOf(scan) : null;
        yield keys != null && keys.size() == 1;
      }
      case Plan.Limit limit -> number(1).equals(limit.count());
      case Plan.Project _, Plan.Filter _, Plan.Shared _, Plan.Join _ ->
          plan.children().stream().allMatch(Position::hasOneRow);
      default -> isTotal(plan);
    };
  }

  /** Whether a plan is an aggregate without groups, as each scalar subquery is. */
  static boolean isTotal(Plan plan) {
    return plan instanceof Plan.Project project
        ? isTotal(project.input())
        : plan instanceof Plan.Aggregate total && total.keys().isEmpty();
  }

  /** Whether it comes from a table that the role reads only through views. */
  boolean isHidden(QueryAttempt query) {
    return !Plans.tables(source).stream().allMatch(query.context().mayRead()::test);
  }

  /**
   * A part of a view may have rows that the view leaves out. It may run only if the reader's own
   * conditions cannot probe those. No condition moves into a total. So one of the reader's own
   * tells what it could have selected, and a view's tells only what the view's author asked, unless
   * the reader tests its value.
   */
  boolean mayRun(QueryAttempt query) {
    if (!isHidden(query)) {
      return true;
    }
    ProbedTables probed = query.viewBounds().probed();
    return isTotal(source)
        ? Collections.disjoint(Plans.tables(source), probed.byTotal())
        : Collections.disjoint(Plans.tables(source), probed.byColumn())
            && !Plans.has(source, Position::makesRows);
  }

  private static boolean makesRows(Plan plan) {
    return plan instanceof Plan.Values
        || plan instanceof Plan.Expand
        || plan instanceof Plan.SystemScan;
  }

  /**
   * The first number, or microsecond, of the later rows.
   *
   * @param isAfter whether a row at the position itself goes with the earlier ones
   */
  Position cut(boolean byTime, boolean isAfter) {
    if (byTime) {
      Expr time = Typing.cast(value, Type.TIMESTAMPTZ);
      Expr step = Typing.cast(new Expr.Untyped("1 microsecond"), Type.INTERVAL);
      return new Position(source, isAfter ? call("+", time, step) : time);
    }
    Expr real = Typing.cast(value, Type.FLOAT8);
    Expr whole = isAfter ? call("+", call("floor", real), number(1)) : call("ceil", real);
    Expr bounded = call("least", call("greatest", whole, number(0)), number(1L << 62));
    return new Position(
        source, Expr.onlyIf(call("is not null", real), Typing.cast(bounded, Type.INT8)));
  }

  /** Of a {@link #cut}, its least value from some on. That may run the source. */
  OptionalLong leastFrom(QueryAttempt query, long lowest) {
    if (query.execution().foldIfSafe(value) instanceof Expr.Literal(Datum known, _)
        && source.equals(NO_TABLE)) {
      return known instanceof Datum.Word(long word) && word >= lowest
          ? OptionalLong.of(word)
          : OptionalLong.empty();
    }
    Expr each = new Expr.Ref(0, value.type());
    Plan values =
        new Plan.Filter(
            new Plan.Project(source, List.of(value)),
            call(">=", each, Expr.Literal.of(lowest, value.type())));
    Plan least =
        new Plan.Limit(new Plan.Sort(values, List.of(SortKey.ascending(each))), number(1), null);
    try (Batches rows = query.run(new PlanSplitter(query, true).split(query.bound(least)))) {
      Batch row = rows.next();
      return row == null
          ? OptionalLong.empty()
          : OptionalLong.of(((LongColumn) row.column(0)).values()[0]);
    }
  }

  static Expr number(long value) {
    return Expr.Literal.of(value, Type.INT8);
  }

  static Expr call(String function, Expr... arguments) {
    return Typing.call(function, List.of(arguments));
  }
}
