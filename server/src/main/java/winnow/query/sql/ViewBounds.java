package winnow.query.sql;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.sql.rel.ProbedTables;
import winnow.query.sql.rel.RowNumbers;

/**
 * Who wrote a statement's bounds on {@code _seq}, since its plan does not say where a view ends.
 *
 * @param views those through which it may follow {@code _seq}
 * @param showing those of them whose readers can test the numbers themselves
 * @param authors by a comparison's {@link RowNumbers#markOf mark}, the views that it lies within
 * @param marked the statement's plan with those marks, if it has any
 */
public record ViewBounds(
    Set<String> views,
    Set<String> showing,
    List<Set<String>> authors,
    @Nullable Plan marked,
    ProbedTables probed) {
  public static final ViewBounds NONE =
      new ViewBounds(Set.of(), Set.of(), List.of(Set.of()), null, ProbedTables.NONE);

  /** Such a bound came with the view's query, so it is no position from before that. */
  public boolean isConstantOf(String view, Expr comparison) {
    return authors.get(RowNumbers.markOf(comparison)).contains(view)
        && comparison.columns().cardinality() == 1;
  }

  /** A bound within a view says nothing of what the view's reader does with the numbers. */
  public boolean standsBeside(Expr bound, Expr other) {
    Set<String> around = authors.get(RowNumbers.markOf(other));
    return authors.get(RowNumbers.markOf(bound)).stream()
        .filter(showing::contains)
        .allMatch(around::contains);
  }
}
