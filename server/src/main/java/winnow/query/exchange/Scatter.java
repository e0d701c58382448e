package winnow.query.exchange;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import winnow.base.row.Batch;
import winnow.base.row.BytesColumn;
import winnow.base.row.KeyEncoding;
import winnow.base.row.Type;
import winnow.query.exec.Execution;
import winnow.query.exec.Streams;
import winnow.query.exec.vector.Dealer;
import winnow.query.exec.vector.Dictionaries;
import winnow.query.exec.vector.HeldVectors;
import winnow.query.exec.vector.Partitioner;
import winnow.query.exec.vector.RangePartitioner;
import winnow.query.exec.vector.StoredForm;
import winnow.query.plan.Expr;
import winnow.query.plan.SortKey;
import winnow.query.plan.Spread;
import winnow.verdict.index.KeyHash;
import winnow.verdict.index.PackedKeys;

/**
 * One thread's way into an output. It holds rows until each bucket can have a fair block of them,
 * or its buffer is full.
 */
final class Scatter {
  private static final int ROWS_PER_BLOCK = 2048;

  private final Output output;
  private final int buckets;
  private final long maxHeldBytes;
  private final Function<Batch, int[]> splitter;
  private final HeldVectors held;
  private final List<Type> types;
  private final List<int[]> parts = new ArrayList<>();

  Scatter(Step.Start stage, Spread spread, Execution execution, Output output, long bufferBytes) {
    this.buckets = stage.bucketCount();
    this.output = output;
    // Dealing copies them.
    this.maxHeldBytes = bufferBytes / 2;
    this.splitter =
        switch (spread) {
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
              execution.projection(shards.key()).andThen(keys -> splitByShard(shards, keys));
        };
    this.types = stage.fragment().plan().types();
    this.held = new HeldVectors(types);
  }

  private int[] splitByShard(Spread.ByShard shards, Batch keys) {
    BytesColumn packed =
        PackedKeys.of(KeyEncoding.encode(StoredForm.of(keys, Expr.types(shards.key()))));
    KeyHash hash = new KeyHash(shards.seed());
    int[] parts = new int[keys.rows()];
    Arrays.setAll(
        parts, row -> (int) ((hash.place(shards.table(), packed, row) * buckets) >>> Integer.SIZE));
    return parts;
  }

  void add(Batch batch) {
    held.add(batch);
    parts.add(splitter.apply(batch));
    if (held.rows() >= buckets * ROWS_PER_BLOCK || held.sizeBytes() >= maxHeldBytes) {
      flush();
    }
  }

  void flush() {
    if (held.rows() == 0) {
      return;
    }
    List<Batch> dealt = Dealer.deal(held.takeEach(), types, parts, buckets);
    parts.clear();
    for (int bucket = 0; bucket < buckets; bucket++) {
      int number = bucket;
      Streams.drain(
          Streams.of(dealt.get(bucket)), block -> output.add(number, Dictionaries.compact(block)));
    }
  }
}
