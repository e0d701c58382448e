package winnow.query.exec.function;

import java.util.List;
import winnow.base.row.Batch;
import winnow.base.row.LongColumn;
import winnow.base.row.Type;
import winnow.query.exec.vector.KeyHashes;
import winnow.query.plan.Datum;
import winnow.query.plan.Expr;

/**
 * Tests in which of some equal ranges a value's {@link KeyHashes hash} lies. SQL cannot call it. It
 * has the holders leave out the rows of a projection's other slices.
 */
public final class HashParts {
  static final String FUNCTION = "in hash part";

  private HashParts() {}

  /** NULL has a hash too, so the test is never NULL. */
  public static Expr test(Expr value, int seed, int part, int parts) {
    return new Expr.Call(
        FUNCTION,
        List.of(
            value,
            Expr.Literal.of(seed, Type.INT4),
            Expr.Literal.of(part, Type.INT4),
            Expr.Literal.of(parts, Type.INT4)),
        Type.BOOL);
  }

  public static boolean isTest(Expr expr) {
    return expr instanceof Expr.Call call && call.function().equals(FUNCTION);
  }

  static Kernel kernel(Expr.Call test) {
    KeyHashes hashes = new KeyHashes(List.of(test.arguments().getFirst().type()), number(test, 1));
    int part = number(test, 2);
    int parts = number(test, 3);
    return (arguments, rows) -> {
      long[] hashed = hashes.of(new Batch(rows, List.of(arguments[0])));
      long[] passes = new long[rows];
      for (int row = 0; row < rows; row++) {
        passes[row] = ((hashed[row] >>> Integer.SIZE) * parts) >>> Integer.SIZE == part ? 1 : 0;
      }
      return LongColumn.of(passes);
    };
  }

  private static int number(Expr.Call test, int argument) {
    return (int) ((Datum.Word) ((Expr.Literal) test.arguments().get(argument)).value()).value();
  }
}
