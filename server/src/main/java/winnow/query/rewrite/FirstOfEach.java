package winnow.query.rewrite;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Type;
import winnow.query.exec.Typing;
import winnow.query.exec.aggregate.BestRows;
import winnow.query.plan.Datum;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.plan.SortKey;

/**
 * Turns {@code row_number() = 1}, and so DISTINCT ON, into an aggregate that keeps each partition's
 * best row. That needs no sort, and holders can drop most rows before any is sent.
 */
public final class FirstOfEach {
  /** Comparisons of a row's number with a constant that only 1 passes. */
  private static final Set<String> TESTS =
      Set.of("n = 1", "n <= 1", "n < 2", "1 = n", "1 >= n", "2 > n");

  private FirstOfEach() {}

  /** Null unless the filter keeps only the first rows of a window that does nothing but number. */
  public static @Nullable Plan asAggregate(Plan.Filter filter) {
    Plan.Project shown =
        filter.input() instanceof Plan.Project project
            ? project
            : new Plan.Project(filter.input(), Expr.refs(filter.types()));
    if (!(shown.input() instanceof Plan.Window window && window.input() instanceof Plan.Sort sort)
        || window.partition().isEmpty()
        || !window.calls().stream().allMatch(call -> call.function().equals("row_number"))
        || !shown.outputs().stream().allMatch(Expr.Ref.class::isInstance)
        || window.exprs().stream().anyMatch(Typing::isVolatile)) {
      return null;
    }
    int width = sort.types().size();
    Predicate<Expr> isNumber = output -> output.columns().length() > width;
    List<Expr> rest = new ArrayList<>(filter.condition().conjuncts());
    if (!rest.removeIf(term -> passesOnlyFirst(term, shown.outputs(), isNumber))) {
      return null;
    }
    Plan firsts = bestRows(window, sort.input(), shown.outputs(), isNumber);
    return rest.isEmpty() ? firsts : new Plan.Filter(firsts, Expr.and(rest));
  }

  private static boolean passesOnlyFirst(Expr term, List<Expr> columns, Predicate<Expr> isNumber) {
    Function<Expr, String> spelling =
        operand ->
            switch (operand) {
              case Expr.Ref ref when isNumber.test(columns.get(ref.index())) -> "n";
              case Expr.Literal(Datum.Word(long value), Type type) when type.kind().isInteger() ->
                  Long.toString(value);
              default -> "?";
            };
    return term instanceof Expr.Call call
        && TESTS.contains(
            call.arguments().stream()
                .map(spelling)
                .collect(Collectors.joining(" " + call.function() + " ")));
  }

  private static Plan bestRows(
      Plan.Window window, Plan rows, List<Expr> outputs, Predicate<Expr> isNumber) {
    // A group shows the first of its equal keys, such as 1.0, where its best row may have 1.00.
    List<@Nullable Expr> yielded = new ArrayList<>();
    window.partition().forEach(key -> yielded.add(key.type().equalsMayDiffer() ? null : key));
    yielded.addAll(SortKey.values(window.order()));
    List<Expr> more =
        outputs.stream()
            .filter(output -> !isNumber.test(output) && !yielded.contains(output))
            .distinct()
            .toList();
    yielded.addAll(more);
    Plan groups =
        new Plan.Aggregate(
            rows, window.partition(), BestRows.calls(window.order(), more), Plan.Phase.COMPLETE);
    List<Expr> columns = Expr.refs(groups.types());
    Expr one = Expr.Literal.of(1, Type.INT8);
    return new Plan.Project(
        groups,
        Expr.map(
            outputs, output -> isNumber.test(output) ? one : columns.get(yielded.indexOf(output))));
  }
}
