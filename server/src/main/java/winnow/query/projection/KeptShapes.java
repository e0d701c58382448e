package winnow.query.projection;

import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.query.exec.aggregate.CallParts;
import winnow.query.exec.function.Stability;
import winnow.query.plan.AggregateCall;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;

/** Which queries can be kept up to date by their new rows. */
public final class KeptShapes {

  private KeptShapes() {}

  /** The aggregate of a materialized view's plan. The error for any other shape names the part. */
  public static KeptAggregate require(Plan view) {
    String part = unkeptPart(view);
    if (part != null) {
      throw refusal(part);
    }
    Plan top = view;
    while (!(top instanceof Plan.Aggregate aggregate)) {
      top = top.children().getFirst();
    }
    KeptAggregate kept = KeptAggregate.of(aggregate);
    if (kept == null) {
      throw refusal("a hidden column other than _seq, or such deeply nested expressions");
    }
    return kept;
  }

  public static WinnowException refusal(String part) {
    return new WinnowException(
        SqlState.NOT_SUPPORTED,
        "a materialized view cannot have " + part,
        "It can have WHERE, expressions, GROUP BY, HAVING, count, sum, avg, min and max, of one table or its latest."
            + " Put the rest in an ordinary view over it.");
  }

  /** Null if the plan can be kept. */
  public static @Nullable String unkeptPart(Plan plan) {
    return unkeptParts(plan, false).findFirst().orElse(null);
  }

  private static Stream<String> unkeptParts(Plan plan, boolean grouped) {
    Stream<String> own =
        switch (plan) {
          case Plan.Project _, Plan.Filter _ -> Stream.of();
          case Plan.Sort _ -> grouped ? Stream.of("ORDER BY in a subquery") : Stream.of();
          case Plan.Aggregate aggregate ->
              grouped
                  ? Stream.of("a second level of grouping")
                  : aggregate.calls().stream().flatMap(call -> Stream.ofNullable(unkeptCall(call)));
          case Plan.Scan scan
              when scan.mode() != Plan.Mode.WINNERS && scan.mode() != Plan.Mode.LATEST ->
              Stream.of(scan.mode().name().toLowerCase(Locale.ROOT) + " rows");
          case Plan.Scan _ ->
              grouped ? Stream.of() : Stream.of("a query without GROUP BY or an aggregate");
          case Plan.Join _ -> Stream.of("a join or a subquery");
          case Plan.Limit _ -> Stream.of("LIMIT or OFFSET");
          case Plan.Window _ -> Stream.of("a window function or DISTINCT ON");
          case Plan.Union _ -> Stream.of("UNION, INTERSECT, EXCEPT or grouping sets");
          case Plan.Recursion _ -> Stream.of("WITH RECURSIVE");
          case Plan.Expand expand -> Stream.of(expand.function() + "()");
          case Plan.SystemScan _ -> Stream.of("a system table");
          case Plan.Shared _ -> Stream.of("a WITH query that is read twice");
          default -> Stream.of("a query of no table");
        };
    boolean below = grouped || plan instanceof Plan.Aggregate;
    return Stream.of(
            own,
            plan.exprs().stream().flatMap(KeptShapes::changingCalls),
            plan.children().stream().flatMap(child -> unkeptParts(child, below)))
        .flatMap(parts -> parts);
  }

  private static @Nullable String unkeptCall(AggregateCall call) {
    if (!CallParts.exist(call)) {
      return "the aggregate " + call.function() + "()";
    } else if (call.distinct()) {
      return call.function() + "(DISTINCT ...)";
    } else if (!call.order().isEmpty()) {
      return "ORDER BY inside " + call.function() + "()";
    }
    boolean rounds = call.type().kind().isFloat() && Set.of("sum", "avg").contains(call.function());
    return rounds ? call.function() + "() of floats, which depends on the order of the rows" : null;
  }

  static Stream<String> changingCalls(Expr expr) {
    return expr instanceof Expr.Call call && Stability.of(call.function()) != Stability.IMMUTABLE
        ? Stream.of(call.function() + "(), which reads more than the row")
        : expr.operands().stream().flatMap(KeptShapes::changingCalls);
  }
}
