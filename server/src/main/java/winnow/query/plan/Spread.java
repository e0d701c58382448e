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
