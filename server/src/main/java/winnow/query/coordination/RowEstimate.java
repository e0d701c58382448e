package winnow.query.coordination;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import winnow.query.exec.Typing;
import winnow.query.exec.vector.Streams;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.read.ReadPiece;
import winnow.query.read.ReadPlan;

/**
 * About how many rows pass a scan's filter, from short runs that lie evenly over its table. A
 * condition that a few hundredths of the rows meet is told to within a fifth.
 *
 * @param fruitful some extents in which rows pass
 */
public record RowEstimate(long rows, ReadPlan fruitful) {
  /** Up to this many rows are all taken to pass, since asking would cost more than it saves. */
  public static final long FEW_ROWS = 4 << 20;

  private static final int RUN_ROWS = 32;
  private static final int MAX_RUNS = 2048;
  private static final int LEAST_STEP_ROWS = 1 << 16;

  static RowEstimate of(QueryAttempt query, Plan.Scan scan) {
    ReadPlan all = query.plan(0, scan);
    long rows = all.rows();
    if (rows <= FEW_ROWS
        || (scan.filter().equals(Expr.Literal.TRUE) && scan.mode() != Plan.Mode.EXCLUDED)) {
      return new RowEstimate(rows, all);
    }
    ReadPlan runs = runsOf(all, Math.max(LEAST_STEP_ROWS, rows / MAX_RUNS));
    Plan count =
        new Plan.Aggregate(scan, List.of(), List.of(Typing.aggregate("count")), Plan.Phase.PARTIAL);
    try (RemoteRows counted = new RemoteRows(query, query.fragment(count, List.of()), runs)) {
      Streams.drain(counted, _ -> {});
      return new RowEstimate(
          (long) ((double) counted.scanned().rowsPassed() * (double) rows / (double) runs.rows()),
          all.only(
              requireNonNull(counted.fruitfulPlan()).parts().stream()
                  .map(part -> part.piece().extent())
                  .collect(Collectors.toSet())));
    }
  }

  private static ReadPlan runsOf(ReadPlan all, long stepRows) {
    List<ReadPlan.Part> parts = new ArrayList<>();
    long next = stepRows / 2;
    for (ReadPlan.Part part : all.parts()) {
      ReadPiece whole = part.piece();
      ReadPiece runs = ReadPiece.of(whole.extent(), 0, 0);
      for (; next < whole.rows(); next += stepRows) {
        int from = whole.start() + (int) next;
        runs = runs.plus(whole.within(from, from + RUN_ROWS));
      }
      next -= whole.rows();
      if (!runs.isEmpty()) {
        parts.add(new ReadPlan.Part(runs, part.holders()));
      }
    }
    return all.with(parts);
  }
}
