package winnow.query.exec.function;

import java.util.BitSet;
import java.util.Set;
import winnow.base.row.Batch;
import winnow.base.row.Column;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Expr;

/**
 * An expression that is needed for only some rows of a batch, so that the others must raise no
 * error. A cheap one is computed for all rows, which avoids copying, until that first fails.
 */
public final class Selective {
  private static final Set<String> CHEAP =
      Set.of(
          "+",
          "-",
          "*",
          "=",
          "<>",
          "<",
          "<=",
          ">",
          ">=",
          "and",
          "or",
          "not",
          "is null",
          "is not null",
          "coalesce",
          "nullif",
          FarDates.AS_TIME,
          "abs");

  private final Expr expr;
  private final BitSet read;
  private final Evaluator evaluator;
  private boolean speculating;

  Selective(Expr expr, Evaluator evaluator) {
    this.expr = expr;
    this.read = expr.columns();
    this.evaluator = evaluator;
    this.speculating = isCheap(expr);
  }

  static boolean isCheap(Expr expr) {
    boolean own =
        switch (expr) {
          case Expr.Call call -> CHEAP.contains(call.function());
          case Expr.Cast cast ->
              cast.type().kind().isText() == cast.operand().type().kind().isText();
          default -> true;
        };
    boolean objects = expr.type().form() == Type.Form.OBJECT && expr.type().scale() == Type.ANY;
    return own && !objects && expr.operands().stream().allMatch(Selective::isCheap);
  }

  Evaluator ofAllRows() {
    return evaluator;
  }

  /** A column as long as the batch, which is right in {@code rows[0..count)}. These ascend. */
  public Column evaluate(Batch batch, int[] rows, int count) {
    if (count == batch.rows() || expr instanceof Expr.Ref || expr instanceof Expr.Literal) {
      return evaluator.evaluate(batch);
    }
    if (count == 0) {
      return Column.allNull(expr.type(), batch.rows());
    }
    if (speculating && count * 4L >= batch.rows()) {
      try {
        return evaluator.evaluate(batch);
      } catch (WinnowException perhapsOfAnotherRow) {
        speculating = false;
      }
    }
    Column packed = evaluator.evaluate(Vectors.gather(batch, read, rows, count));
    int[] places = new int[batch.rows()];
    for (int i = 0; i < count; i++) {
      places[rows[i]] = i;
    }
    return Vectors.view(packed, places, places.length);
  }
}
