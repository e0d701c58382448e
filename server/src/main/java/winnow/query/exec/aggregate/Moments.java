package winnow.query.exec.aggregate;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;
import winnow.base.row.BytesColumn;
import winnow.base.row.Column;
import winnow.base.row.DictColumn;
import winnow.query.exec.vector.Vectors;

/**
 * The count, sums and central second moments of pairs of floats, updated by the method of Youngs
 * and Cramer as in PostgreSQL. A state is those six doubles, big-endian.
 */
final class Moments implements Accumulator {
  static final int N = 0;
  static final int SX = 1;
  static final int SY = 2;
  static final int SXX = 3;
  static final int SYY = 4;
  static final int SXY = 5;
  private static final int WIDTH = 6;

  /** PostgreSQL divides for a variance, and multiplies by the inverse for a regression. */
  private final boolean divides;

  private double[] moments = {};

  Moments(boolean divides) {
    this.divides = divides;
  }

  static double[] decode(byte[] state) {
    double[] values = new double[WIDTH];
    ByteBuffer.wrap(state).asDoubleBuffer().get(values);
    return values;
  }

  @Override
  public void grow(int capacity) {
    moments = Arrays.copyOf(moments, Math.multiplyExact(capacity, WIDTH));
  }

  /** The inputs are y, then x; or one that is both. */
  @Override
  public void add(Column[] inputs, int[] rows, int[] groups, int count) {
    long[] ys = Vectors.longs(inputs[0]);
    long[] xs = Vectors.longs(inputs[inputs.length - 1]);
    for (int i = 0; i < count; i++) {
      int at = groups[i] * WIDTH;
      double x = Double.longBitsToDouble(xs[rows[i]]);
      double y = Double.longBitsToDouble(ys[rows[i]]);
      double n = ++moments[at + N];
      moments[at + SX] += x;
      moments[at + SY] += y;
      double dx = x * n - moments[at + SX];
      double dy = y * n - moments[at + SY];
      double weight = n == 1 ? 0 : 1 / (n * (n - 1));
      moments[at + SXX] += divides && n > 1 ? dx * dx / (n * (n - 1)) : dx * dx * weight;
      moments[at + SYY] += dy * dy * weight;
      moments[at + SXY] += dx * dy * weight;
    }
  }

  @Override
  public void merge(Column states, int[] rows, int[] groups, int count) {
    BytesColumn bytes = DictColumn.plain(states);
    for (int i = 0; i < count; i++) {
      double[] other = decode(bytes.copy(rows[i]));
      int at = groups[i] * WIDTH;
      double n = moments[at + N];
      if (n > 0 && other[N] > 0) {
        double dx = moments[at + SX] / n - other[SX] / other[N];
        double dy = moments[at + SY] / n - other[SY] / other[N];
        double weight = n * other[N] / (n + other[N]);
        other[SXX] += dx * dx * weight;
        other[SYY] += dy * dy * weight;
        other[SXY] += dx * dy * weight;
      }
      for (int field = 0; field < WIDTH; field++) {
        moments[at + field] += other[field];
      }
    }
  }

  @Override
  public Column state(int from, int to) {
    ByteBuffer bytes = ByteBuffer.allocate((to - from) * WIDTH * Double.BYTES);
    bytes.asDoubleBuffer().put(moments, from * WIDTH, (to - from) * WIDTH);
    int[] offsets =
        IntStream.rangeClosed(0, to - from).map(group -> group * WIDTH * Double.BYTES).toArray();
    return new BytesColumn(bytes.array(), offsets, null, to - from);
  }

  @Override
  public long sizeBytes() {
    return 8L * moments.length;
  }
}
