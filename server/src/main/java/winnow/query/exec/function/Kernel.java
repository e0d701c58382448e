package winnow.query.exec.function;

import java.util.function.LongBinaryOperator;
import java.util.function.LongUnaryOperator;
import winnow.base.row.Column;
import winnow.base.row.LongColumn;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Expr;

/** Computes a function for every row of its arguments. NULL rows hold arbitrary values. */
interface Kernel {
  Column apply(Column[] arguments, int rows);

  /** Makes the kernel for one use of a function. */
  interface Factory {
    Kernel make(Expr.Call call, CallContext context);
  }

  /** A function from long to long that gives NULL for NULL. */
  static Kernel unary(LongUnaryOperator function) {
    return (arguments, rows) -> map(arguments[0], function);
  }

  static LongColumn map(Column column, LongUnaryOperator function) {
    long[] in = Vectors.longs(column);
    boolean[] nulls = Vectors.nulls(column);
    long[] out = new long[column.size()];
    for (int row = 0; row < out.length; row++) {
      if (nulls == null || !nulls[row]) {
        out[row] = function.applyAsLong(in[row]);
      }
    }
    return new LongColumn(out, nulls, out.length);
  }

  static Kernel binary(LongBinaryOperator function) {
    return (arguments, rows) -> {
      long[] left = Vectors.longs(arguments[0]);
      long[] right = Vectors.longs(arguments[1]);
      boolean[] nulls = Vectors.anyNull(rows, arguments);
      long[] out = new long[rows];
      for (int row = 0; row < rows; row++) {
        if (nulls == null || !nulls[row]) {
          out[row] = function.applyAsLong(left[row], right[row]);
        }
      }
      return new LongColumn(out, nulls, rows);
    };
  }
}
