package winnow.exec;

import java.util.function.Function;
import winnow.plan.Expr;
import winnow.plan.Plan;
import winnow.row.Batches;

/**
 * One query's work on one node. It is safe from any thread, and each object that it makes is for
 * one thread at a time. Closing it frees their memory and files.
 */
@SuppressWarnings("DoNotCallSuggester")
public final class Execution implements AutoCloseable {
  /** The plan with its parameters filled in and its constant expressions computed. */
  public Plan bind(Plan plan) {
    throw new UnsupportedOperationException();
  }

  /** Runs a plan as its rows are pulled. A leaf's rows must already have passed its filter. */
  public Batches run(Plan plan, Function<Plan.Leaf, Batches> leaves) {
    throw new UnsupportedOperationException();
  }

  public RowFilter filter(Expr condition) {
    throw new UnsupportedOperationException();
  }

  /** An aggregate that is fed by its caller. Its plan's input is not run. */
  public Aggregation aggregation(Plan.Aggregate aggregate) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void close() {}
}
