package winnow.query.exec.window;

import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Column;
import winnow.base.row.LongColumn;
import winnow.base.row.Type;
import winnow.query.exec.function.Compiler;
import winnow.query.exec.vector.RowOrder;
import winnow.query.plan.Expr;
import winnow.query.plan.SortKey;

/** Finds where some keys change in a stream of batches, none of which is empty. */
final class Boundaries {
  private final List<Type> types;
  private final RowOrder order;
  private final UnaryOperator<Batch> keysOf;
  private @Nullable Batch last;

  Boundaries(List<Expr> keys, Compiler compiler) {
    this.order = new RowOrder(keys.stream().map(SortKey::ascending).toList());
    this.types = Expr.types(keys);
    this.keysOf = compiler.projection(keys);
  }

  /** For each row of the next batch, whether it is the first with its keys. */
  boolean[] next(Batch batch) {
    Batch keys = keysOf.apply(batch);
    boolean[] opens = new boolean[batch.rows()];
    opens[0] = last == null || order.compare(last, last.rows() - 1, keys, 0) != 0;
    for (int key = 0; key < types.size(); key++) {
      mark(types.get(key), keys.column(key), opens);
    }
    last = keys;
    return opens;
  }

  private static void mark(Type type, Column column, boolean[] opens) {
    if (column instanceof LongColumn longs && longs.nulls() == null && !type.kind().isFloat()) {
      long[] values = longs.values();
      for (int row = 1; row < opens.length; row++) {
        opens[row] |= values[row] != values[row - 1];
      }
      return;
    }
    for (int row = 1; row < opens.length; row++) {
      opens[row] =
          opens[row]
              || column.isNull(row) != column.isNull(row - 1)
              || (!column.isNull(row) && RowOrder.compare(type, column, row - 1, column, row) != 0);
    }
  }
}
