package winnow.query.plan;

import java.util.List;
import java.util.function.UnaryOperator;

/** How a shuffle chooses each row's bucket. Rows with equal keys share one. */
public sealed interface Spread {
  Spread map(UnaryOperator<Expr> change);

  record ByHash(List<Expr> keys) implements Spread {
    @Override
    public Spread map(UnaryOperator<Expr> change) {
      return new ByHash(Expr.map(keys, change));
    }
  }

  /**
   * Buckets that are stretches of the key index, so that each finds its winners in few shards.
   *
   * @param seed the cluster's, for hashing keys
   */
  record ByShard(long table, long seed, List<Expr> key, boolean versioned) implements Spread {
    @Override
    public Spread map(UnaryOperator<Expr> change) {
      return new ByShard(table, seed, Expr.map(key, change), versioned);
    }
  }

  /**
   * Buckets that follow one another in an order.
   *
   * @param bounds the keys at which each bucket but the first starts, in that order
   */
  record ByRange(List<SortKey> order, List<List<Datum>> bounds) implements Spread {
    @Override
    public Spread map(UnaryOperator<Expr> change) {
      return new ByRange(SortKey.map(order, change), bounds);
    }
  }
}
