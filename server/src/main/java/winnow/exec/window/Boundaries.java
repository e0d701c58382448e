package winnow.exec.window;

import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import winnow.exec.function.Compiler;
import winnow.exec.vector.Order;
import winnow.plan.Expr;
import winnow.plan.SortKey;
import winnow.row.Batch;

/** Finds where some keys change in a stream of batches, none of which is empty. */
final class Boundaries {
  private final Order order;
  private final UnaryOperator<Batch> keysOf;
  private @Nullable Batch last;

  Boundaries(List<Expr> keys, Compiler compiler) {
    this.order = new Order(keys.stream().map(SortKey::ascending).toList());
    this.keysOf = compiler.projection(keys);
  }

  /** For each row of the next batch, whether it is the first with its keys. */
  boolean[] next(Batch batch) {
    Batch keys = keysOf.apply(batch);
    boolean[] opens = new boolean[batch.rows()];
    opens[0] = last == null || order.compare(last, last.rows() - 1, keys, 0) != 0;
    for (int row = 1; row < opens.length; row++) {
      opens[row] = order.compare(keys, row - 1, keys, row) != 0;
    }
    last = keys;
    return opens;
  }
}
