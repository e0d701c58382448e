package winnow.query.split;

import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.query.coordination.QueryAttempt;
import winnow.query.coordination.SharedRows;
import winnow.query.exec.NewRows;
import winnow.query.exec.RowSpool;
import winnow.query.exec.vector.Streams;
import winnow.query.plan.Plan;

/**
 * The rows of WITH RECURSIVE. Each step is split anew, so it finds the partners of a few rows
 * through the key index, and shuffles many. The next step starts only when its rows are wanted.
 */
final class Recursion implements Batches {
  private static final Batches SPENT = () -> null;

  private final QueryAttempt query;
  private final Plan.Recursion plan;
  private final SharedRows shared;
  private final NewRows unseen;
  private final Batches rows = Streams.chain(this::nextStep);
  private @Nullable RowSpool made;
  private boolean madeAny;

  Recursion(QueryAttempt query, Plan.Recursion plan, SharedRows shared) {
    this.query = query;
    this.plan = plan;
    this.shared = shared;
    this.unseen = new NewRows(plan.types(), query.execution().scratch());
  }

  private @Nullable Batches nextStep() {
    if (made != null && !madeAny) {
      return null;
    }
    RowSpool last = made;
    RowSpool next = new RowSpool(plan.types(), query.execution().scratch());
    int firstInput = query.inputs().size();
    SharedRows ofStep = shared.forStep(plan.id(), last);
    Plan step =
        new PlanSplitter(query, true, ofStep).split(last == null ? plan.seed() : plan.step());
    madeAny = false;
    Streams.drain(
        Streams.map(query.run(step), plan.distinct() ? unseen : UnaryOperator.identity()),
        batch -> {
          next.add(batch);
          madeAny = true;
        });
    for (int id = firstInput; id < query.inputs().size(); id++) {
      query.inputs().set(id, SPENT).close();
    }
    ofStep.close();
    if (last != null) {
      last.close();
    }
    made = next;
    return next.read();
  }

  @Override
  public @Nullable Batch next() {
    return rows.next();
  }

  @Override
  public void close() {
    unseen.close();
    if (made != null) {
      made.close();
    }
  }
}
