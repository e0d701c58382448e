package winnow.query.exec.function;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Column;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Expr;

/**
 * One query's constants, each repeated for the rows of a batch. A query may have many thousands, so
 * its evaluators share them, and those past a budget are filled in for each batch. Safe from any
 * thread.
 */
final class Repeats {
  private static final int BUDGET_ROWS = 1 << 20;

  /** A column this short is no larger than its evaluator. */
  private static final int FEW_ROWS = 16;

  private final Map<Expr.Literal, Column> kept = new HashMap<>();
  private long keptRows;

  Evaluator of(Expr.Literal literal) {
    return new Evaluator() {
      private @Nullable Column filled;

      @Override
      public Column evaluate(Batch batch) {
        int rows = batch.rows();
        if (filled == null || filled.size() < rows) {
          filled = rows <= FEW_ROWS ? fill(literal, rows) : share(literal, rows);
        }
        return filled == null ? fill(literal, rows) : Vectors.head(filled, rows);
      }
    };
  }

  /** Null if the budget is spent. A shorter column that it replaces may still be in use. */
  private synchronized @Nullable Column share(Expr.Literal literal, int rows) {
    Column known = kept.get(literal);
    if (known != null && known.size() >= rows) {
      return known;
    }
    int length = known == null ? rows : Math.max(rows, 2 * known.size());
    if (keptRows + length > BUDGET_ROWS) {
      return null;
    }
    Column made = fill(literal, length);
    keptRows += length;
    kept.put(literal, made);
    return made;
  }

  private static Column fill(Expr.Literal literal, int rows) {
    return Vectors.constant(literal.value(), literal.type(), rows);
  }
}
