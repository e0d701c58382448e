package winnow.query.exchange;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import winnow.base.row.Batch;
import winnow.base.row.Type;
import winnow.query.exec.Execution;
import winnow.query.exec.vector.Dictionaries;
import winnow.query.exec.vector.HeldVectors;
import winnow.query.exec.vector.Partitioner;
import winnow.query.exec.vector.RangePartitioner;
import winnow.query.exec.vector.VectorAppender;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Expr;
import winnow.query.plan.SortKey;
import winnow.query.plan.Spread;

/**
 * One thread's way into an output. It splits as many rows at once as stay in the processor's cache,
 * and gathers each bucket's pieces until they make a fair block.
 */
final class Scatter {
  private static final int SPLIT_ROWS_PER_BUCKET = 48;
  private static final int SPLIT_BYTES = 512 << 10;

  private final Output output;
  private final List<Type> types;
  private final long blockBytes;
  private final Function<Batch, int[][]> splitter;
  private final HeldVectors unsplit;
  private final List<List<Batch>> pieces;
  private final int[] rows;
  private final long[] bytes;

  Scatter(Step.Start stage, Spread spread, Execution execution, Output output, long maxHeldBytes) {
    int buckets = stage.bucketCount();
    this.output = output;
    this.types = stage.fragment().plan().types();
    this.blockBytes = maxHeldBytes / buckets;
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
    this.unsplit = new HeldVectors(types);
    this.pieces = Stream.<List<Batch>>generate(ArrayList::new).limit(buckets).toList();
    this.rows = new int[buckets];
    this.bytes = new long[buckets];
  }

  void add(Batch batch) {
    unsplit.add(batch);
    if (unsplit.rows() >= rows.length * SPLIT_ROWS_PER_BUCKET
        || unsplit.sizeBytes() >= SPLIT_BYTES) {
      split();
    }
  }

  private void split() {
    Batch all = unsplit.take();
    long rowBytes = Vectors.rowBytes(all);
    int[][] chosen = splitter.apply(all);
    for (int bucket = 0; bucket < rows.length; bucket++) {
      int count = chosen[bucket].length;
      if (count > 0) {
        pieces.get(bucket).add(Dictionaries.gather(all, chosen[bucket]));
        rows[bucket] += count;
        bytes[bucket] += count * rowBytes;
      }
      if (rows[bucket] >= Vectors.BATCH_ROWS || bytes[bucket] > blockBytes) {
        emit(bucket);
      }
    }
  }

  private void emit(int bucket) {
    if (rows[bucket] > 0) {
      output.add(bucket, Dictionaries.compact(VectorAppender.concat(pieces.get(bucket), types)));
      pieces.get(bucket).clear();
      rows[bucket] = 0;
      bytes[bucket] = 0;
    }
  }

  void flush() {
    if (unsplit.rows() > 0) {
      split();
    }
    IntStream.range(0, rows.length).forEach(this::emit);
  }
}
