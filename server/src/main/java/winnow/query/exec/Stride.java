package winnow.query.exec;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.Kind;
import winnow.base.row.SqlState;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.query.exec.function.HashParts;
import winnow.query.exec.function.KeyFilter;
import winnow.query.exec.memory.QueryTask;
import winnow.query.exec.vector.Streams;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Expr;

/**
 * How many rows to take at once through expressions whose cost for a row is unknown. It starts with
 * few, and follows the memory that the last ones took. For one thread at a time.
 */
public final class Stride {
  private static final int FIRST_ROWS = 1;
  private static final int MAX_GROWTH = 64;
  private static final long TARGET_BYTES = 2 << 20;
  private static final int MANY_EXPRESSIONS = 64;

  private int rows = FIRST_ROWS;

  /** Whether a few rows may take much memory or time. */
  public static boolean isNeededFor(List<Expr> exprs) {
    return exprs.size() > MANY_EXPRESSIONS || exprs.stream().anyMatch(Stride::mayBeCostly);
  }

  private static boolean mayBeCostly(Expr expr) {
    return switch (expr) {
      case Expr.Ref _, Expr.Literal _, Expr.In _ -> false;
      case Expr.Call call when KeyFilter.isTest(call) -> false;
      case Expr.Call call when call.function().equals("=") || HashParts.isTest(call) ->
          call.arguments().stream().anyMatch(Stride::mayBeCostly);
      case Expr _ when passesNumbersOn(expr) ->
          expr.operands().stream().anyMatch(Stride::mayBeCostly);
      default ->
          expr.type().form() == Type.Form.BYTES
              || (expr.type().form() == Type.Form.OBJECT && expr.type().kind() == Kind.NUMERIC)
              || expr.operands().stream()
                  .anyMatch(each -> each.type().form() == Type.Form.BYTES || mayBeCostly(each));
    };
  }

  /** Whether it gives one of its numeric operands, perhaps with another sign. */
  private static boolean passesNumbersOn(Expr expr) {
    return expr.type().kind() == Kind.NUMERIC
        && switch (expr) {
          case Expr.Case _ -> true;
          case Expr.Call call -> call.function().equals("-") && call.arguments().size() == 1;
          case Expr.Cast cast ->
              cast.operand().type().kind() == Kind.NUMERIC
                  && cast.operand().type().scale() == cast.type().scale();
          default -> false;
        };
  }

  /** How many rows to take next. */
  public int rows() {
    return rows;
  }

  /** Works on some rows, and learns from it. */
  public void take(int count, Runnable work) {
    long fitting = TARGET_BYTES * count / Math.max(1, QueryTask.footprint().measure(work));
    long most = Math.max(rows, (long) count * MAX_GROWTH);
    rows = Math.clamp(Math.min(fitting, most), 1, 4 * Vectors.BATCH_ROWS);
  }

  /** Hands on a whole batch, a stride at a time. */
  void feed(Batch batch, Consumer<Batch> sink) {
    for (int from = 0; from < batch.rows(); ) {
      from += feed(batch, from, sink);
    }
  }

  private int feed(Batch batch, int from, Consumer<Batch> sink) {
    Batch slice = batch.slice(from, Math.min(batch.rows(), from + rows));
    take(slice.rows(), () -> sink.accept(slice));
    return slice.rows();
  }

  /** As {@link Streams#map}, for a change that computes these expressions. */
  static Batches map(Batches input, List<Expr> exprs, UnaryOperator<Batch> change) {
    if (!isNeededFor(exprs)) {
      return Streams.map(input, change);
    }
    Stride stride = new Stride();
    return Streams.map(
        Streams.flatMap(input, batch -> stride.changing(batch, change)), UnaryOperator.identity());
  }

  private Batches changing(Batch batch, UnaryOperator<Batch> change) {
    int[] from = {0};
    return () -> {
      @Nullable Batch[] changed = {null};
      while (changed[0] == null && from[0] < batch.rows()) {
        try {
          from[0] += feed(batch, from[0], slice -> changed[0] = change.apply(slice));
        } catch (WinnowException failure) {
          // The rows may have turned wider than those before them.
          if (rows == 1 || !failure.state().equals(SqlState.LIMIT_EXCEEDED)) {
            throw failure;
          }
          rows = 1;
        }
      }
      return changed[0];
    };
  }
}
