package winnow.query.exec.window;

import java.util.List;
import java.util.function.UnaryOperator;
import winnow.base.row.Batch;
import winnow.base.row.Column;
import winnow.base.row.LongColumn;
import winnow.query.exec.function.Compiler;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Plan;
import winnow.query.plan.SortKey;
import winnow.query.plan.WindowCall;

/**
 * Adds row_number, rank and dense_rank to sorted rows as they pass, so a partition may be of any
 * size.
 */
public final class Ranks implements UnaryOperator<Batch> {
  private static final List<String> FUNCTIONS = List.of("row_number", "rank", "dense_rank");

  private final List<WindowCall> calls;
  private final Boundaries partitions;
  private final Boundaries peers;
  private long rowNumber;
  private long rank;
  private long denseRank;

  public Ranks(Plan.Window plan, Compiler compiler) {
    this.calls = plan.calls();
    this.partitions = new Boundaries(plan.partition(), compiler);
    this.peers =
        new Boundaries(
            calls.stream().allMatch(call -> call.function().equals("row_number"))
                ? List.of()
                : SortKey.values(plan.order()),
            compiler);
  }

  public static boolean suffices(Plan.Window plan) {
    return plan.calls().stream().allMatch(call -> FUNCTIONS.contains(call.function()));
  }

  @Override
  public Batch apply(Batch batch) {
    boolean[] opensPartition = partitions.next(batch);
    boolean[] opensPeers = peers.next(batch);
    long[][] values = new long[FUNCTIONS.size()][batch.rows()];
    for (int row = 0; row < batch.rows(); row++) {
      rowNumber = opensPartition[row] ? 1 : rowNumber + 1;
      if (opensPartition[row] || opensPeers[row]) {
        rank = rowNumber;
        denseRank = opensPartition[row] ? 1 : denseRank + 1;
      }
      values[0][row] = rowNumber;
      values[1][row] = rank;
      values[2][row] = denseRank;
    }
    List<Column> columns =
        calls.stream()
            .<Column>map(call -> LongColumn.of(values[FUNCTIONS.indexOf(call.function())]))
            .toList();
    return Vectors.beside(batch, new Batch(batch.rows(), columns));
  }
}
