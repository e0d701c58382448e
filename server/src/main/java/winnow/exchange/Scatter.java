package winnow.exchange;

import java.util.List;
import java.util.function.Function;
import winnow.exec.Execution;
import winnow.exec.vector.Dictionaries;
import winnow.exec.vector.Held;
import winnow.exec.vector.Partitioner;
import winnow.exec.vector.RangePartitioner;
import winnow.plan.Expr;
import winnow.plan.SortKey;
import winnow.plan.Spread;
import winnow.row.Batch;

/** One thread's way into an output. It gathers enough rows to give each bucket a fair block. */
final class Scatter {
  private static final int ROWS_PER_BLOCK = 16_384;

  private final Output output;
  private final int buckets;
  private final long maxHeldBytes;
  private final Function<Batch, int[][]> splitter;
  private final Held held;

  Scatter(Step.Start stage, Spread spread, Execution execution, Output output, long maxHeldBytes) {
    this.maxHeldBytes = maxHeldBytes;
    this.output = output;
    this.buckets = stage.bucketCount();
    this.splitter =
        switch (spread) {
          // Operators split again with seeds from 0 up when they spill, so this one must differ.
          case Spread.ByHash(List<Expr> keys) ->
              execution
                  .projection(keys)
                  .andThen(new Partitioner(Expr.types(keys), buckets, -1)::split);
          case Spread.ByRange ranges ->
              execution
                  .projection(SortKey.values(ranges.order()))
                  .andThen(new RangePartitioner(ranges)::split);
        };
    this.held = new Held(stage.fragment().plan().types());
  }

  void add(Batch batch) {
    held.add(batch);
    if (held.rows() >= buckets * ROWS_PER_BLOCK || held.sizeBytes() >= maxHeldBytes) {
      flush();
    }
  }

  void flush() {
    if (held.rows() == 0) {
      return;
    }
    Batch all = held.take();
    int[][] rows = splitter.apply(all);
    for (int bucket = 0; bucket < buckets; bucket++) {
      if (rows[bucket].length > 0) {
        output.add(bucket, Dictionaries.compact(all.gather(rows[bucket], rows[bucket].length)));
      }
    }
  }
}
