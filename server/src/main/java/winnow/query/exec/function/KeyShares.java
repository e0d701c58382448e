package winnow.query.exec.function;

import java.util.List;
import winnow.base.row.Batch;
import winnow.base.row.Column;
import winnow.base.row.LongColumn;
import winnow.base.row.Type;
import winnow.query.exec.vector.Partitioner;
import winnow.query.exec.vector.Vectors;

/**
 * {@code key_share(value, seed)}: which thousandth of all values this one falls in. It is the hash
 * of query shuffles, which has nothing in common with that of the key index.
 */
public final class KeyShares {
  public static final int SHARES = 1000;

  /** Below every seed that splits rows, so that a share's rows spread evenly in a shuffle. */
  private static final int FIRST_SEED = Integer.MIN_VALUE / 2;

  private KeyShares() {}

  static void define(Library library) {
    for (String kind :
        "bool int8 numeric text uuid date timestamp timestamptz bytea".split(" ", -1)) {
      library.factory(
          "key_share(" + kind + ",int4) int4",
          (call, _) ->
              (arguments, rows) -> shares(call.arguments().getFirst().type(), arguments, rows));
    }
  }

  private static Column shares(Type type, Column[] arguments, int rows) {
    long[] seeds = Vectors.longs(arguments[1]);
    long[] shares = new long[rows];
    for (int from = 0, to; from < rows; from = to) {
      to = from + 1;
      while (to < rows && seeds[to] == seeds[from]) {
        to++;
      }
      int[][] byShare =
          new Partitioner(List.of(type), SHARES, FIRST_SEED + (int) seeds[from])
              .split(new Batch(to - from, List.of(Vectors.slice(arguments[0], from, to))));
      for (int share = 0; share < SHARES; share++) {
        for (int row : byShare[share]) {
          shares[from + row] = share;
        }
      }
    }
    return new LongColumn(shares, Vectors.anyNull(rows, arguments), rows);
  }
}
