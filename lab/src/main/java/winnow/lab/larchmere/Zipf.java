package winnow.lab.larchmere;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Draws ids with Zipf's law in constant time, by the alias method. Popular ids are scattered. */
final class Zipf {
  private static final long SCATTER = 7_919;

  /** For each id: the chance of keeping it in the high half, and its alias in the low half. */
  private final long[] cells;

  private final char[] ranks;

  Zipf(int ids) {
    ranks = new char[ids];
    double[] shares = shares(ids, 1);
    double[] weight = new double[ids];
    for (int rank = 0; rank < ids; rank++) {
      int id = (int) ((rank + 1) * SCATTER % ids);
      weight[id] = shares[rank] * ids;
      ranks[id] = (char) (rank + 1);
    }
    ArrayDeque<Integer> light = new ArrayDeque<>();
    ArrayDeque<Integer> heavy = new ArrayDeque<>();
    cells = new long[ids];
    for (int id = 0; id < ids; id++) {
      cells[id] = id;
      (weight[id] < 1 ? light : heavy).add(id);
    }
    while (!light.isEmpty() && !heavy.isEmpty()) {
      int small = light.remove();
      int large = heavy.remove();
      cells[small] = (long) (weight[small] * 0x1p32) << 32 | large;
      weight[large] -= 1 - weight[small];
      (weight[large] < 1 ? light : heavy).add(large);
    }
  }

  /** The share of each rank, summing to one. An exponent of 0 makes them equal. */
  static double[] shares(int ranks, double exponent) {
    double[] weights =
        IntStream.range(0, ranks).mapToDouble(r -> Math.pow(r + 1, -exponent)).toArray();
    double total = Arrays.stream(weights).sum();
    return Arrays.stream(weights).map(weight -> weight / total).toArray();
  }

  /** 1 for the most popular id. */
  int rank(int id) {
    return ranks[id];
  }

  int draw(long randomBits) {
    int id = (int) (((randomBits >>> 32) * cells.length) >>> 32);
    long cell = cells[id];
    return (randomBits & 0xFFFFFFFFL) < (cell >>> 32) ? id : (int) cell;
  }
}
