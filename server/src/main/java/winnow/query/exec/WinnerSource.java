package winnow.query.exec;

import winnow.base.row.Batches;
import winnow.query.plan.Plan;

/** Runs the operators that need the cluster, of which the executor knows nothing. */
public interface WinnerSource {
  WinnerSource NONE =
      (_, _, _) -> {
        throw new IllegalStateException("this workspace is in no cluster");
      };

  Batches run(Plan.OnWinners operator, Batches losers, Execution execution);
}
