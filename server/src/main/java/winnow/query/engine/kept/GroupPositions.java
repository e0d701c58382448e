package winnow.query.engine.kept;

import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import winnow.base.row.Batch;
import winnow.base.row.Column;
import winnow.base.row.LongColumn;
import winnow.base.row.Type;
import winnow.query.exec.vector.KeyHashes;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Expr;

/**
 * The order in which groups are stored. The high half of a position hashes the first key, and the
 * low half all keys. So the groups of one first key lie together, and can be divided however many
 * they are. Different groups may share a position.
 */
public final class GroupPositions {
  private static final int HALF_BITS = 31;

  /** All positions are from 0 up to this. */
  public static final long END = 1L << (2 * HALF_BITS);

  private static final int FIRST_SEED = 101;
  private static final int ALL_SEED = 102;

  private final KeyHashes first;
  private final KeyHashes all;

  public GroupPositions(KeptLayout layout) {
    List<Type> keys = Expr.types(layout.stored().keys());
    first = new KeyHashes(keys.subList(0, Math.min(1, keys.size())), FIRST_SEED);
    all = new KeyHashes(keys, ALL_SEED);
  }

  /** Puts their positions before rows of keys and states. */
  public Batch addTo(Batch groups) {
    long[] high = first.of(groups);
    long[] low = all.of(groups);
    long[] positions = new long[groups.rows()];
    for (int row = 0; row < positions.length; row++) {
      positions[row] = (half(high[row]) << HALF_BITS) | half(low[row]);
    }
    return Vectors.beside(Batch.of(LongColumn.of(positions)), groups);
  }

  /** The starts and ends of the ascending ranges in which these values of the first key lie. */
  public long[] rangesOf(Column values) {
    return Arrays.stream(first.of(Batch.of(values)), 0, values.size())
        .map(GroupPositions::half)
        .sorted()
        .distinct()
        .flatMap(high -> LongStream.of(high << HALF_BITS, (high + 1) << HALF_BITS))
        .toArray();
  }

  /** The part of some ranges that lies in {@code [from, to)}. */
  public static long[] within(long[] ranges, long from, long to) {
    LongStream.Builder kept = LongStream.builder();
    for (int i = 0; i < ranges.length && ranges[i] < to; i += 2) {
      if (ranges[i + 1] > from) {
        kept.add(Math.max(from, ranges[i])).add(Math.min(to, ranges[i + 1]));
      }
    }
    return kept.build().toArray();
  }

  /** How many of some ascending positions are below one. */
  static int countBelow(long[] positions, int count, long position) {
    int low = 0;
    for (int high = count; low < high; ) {
      int middle = (low + high) >>> 1;
      if (positions[middle] < position) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private static long half(long hash) {
    return hash >>> (Long.SIZE - HALF_BITS);
  }
}
