package winnow.query.exec.function;

import java.util.List;
import winnow.base.row.Column;
import winnow.base.row.LongColumn;
import winnow.base.row.Type;
import winnow.query.plan.Expr;

/** The functions that keep a set of longs as words of bits. SQL cannot call them. */
public final class BitWords {
  static final String WORD = "word of";
  static final String BIT = "bit of";
  static final String COUNT = "bits set in";

  private BitWords() {}

  public static Expr wordOf(Expr value) {
    return new Expr.Call(WORD, List.of(value), Type.INT8);
  }

  public static Expr bitOf(Expr value) {
    return new Expr.Call(BIT, List.of(value), Type.INT8);
  }

  public static Expr countOf(Expr word) {
    return new Expr.Call(COUNT, List.of(word), Type.INT4);
  }

  static Column apply(String function, LongColumn column) {
    long[] in = column.values();
    long[] out = new long[column.size()];
    switch (function) {
      case WORD -> {
        for (int row = 0; row < out.length; row++) {
          out[row] = in[row] >> 6;
        }
      }
      case BIT -> {
        for (int row = 0; row < out.length; row++) {
          out[row] = 1L << in[row];
        }
      }
      default -> {
        for (int row = 0; row < out.length; row++) {
          out[row] = Long.bitCount(in[row]);
        }
      }
    }
    return new LongColumn(out, column.nulls(), out.length);
  }
}
