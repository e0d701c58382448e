package winnow.query.exchange;

import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import winnow.base.row.Batch;
import winnow.base.row.BytesColumn;
import winnow.base.row.KeyEncoding;
import winnow.query.exec.Execution;
import winnow.query.exec.vector.Partitioner;
import winnow.query.exec.vector.RangePartitioner;
import winnow.query.exec.vector.StoredForm;
import winnow.query.plan.Expr;
import winnow.query.plan.SortKey;
import winnow.query.plan.Spread;
import winnow.verdict.index.KeyHash;
import winnow.verdict.index.PackedKeys;

/** Chooses the buckets of a shuffle's rows. */
final class Scatter {
  private Scatter() {}

  /** Gives the bucket of each row of a batch. For one thread. */
  static Function<Batch, int[]> of(Spread spread, int buckets, Execution execution) {
    return switch (spread) {
      // Operators split again with seeds from 0 up when they spill, so this one must differ.
      case Spread.ByHash(List<Expr> keys) ->
          execution
              .projection(keys)
              .andThen(new Partitioner(Expr.types(keys), buckets, -1)::partsOf);
      case Spread.ByRange ranges ->
          execution
              .projection(SortKey.values(ranges.order()))
              .andThen(new RangePartitioner(ranges)::partsOf);
      case Spread.ByShard shards ->
          execution.projection(shards.key()).andThen(keys -> splitByShard(shards, keys, buckets));
    };
  }

  private static int[] splitByShard(Spread.ByShard shards, Batch keys, int buckets) {
    BytesColumn packed =
        PackedKeys.of(
            KeyEncoding.encode(StoredForm.of(keys, Expr.types(shards.key()))), shards.versioned());
    KeyHash hash = new KeyHash(shards.seed());
    int[] parts = new int[keys.rows()];
    Arrays.setAll(
        parts, row -> (int) ((hash.place(shards.table(), packed, row) * buckets) >>> Integer.SIZE));
    return parts;
  }
}
