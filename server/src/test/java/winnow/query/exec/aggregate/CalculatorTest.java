package winnow.query.exec.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ForwardingList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import winnow.base.row.Type;
import winnow.query.exec.function.Compiler;
import winnow.query.plan.AggregateCall;
import winnow.query.plan.Expr;

class CalculatorTest {
  private static final int CALLS = 1_200;

  private int comparisons;

  /** A scan makes one for each few rows of a wide table. */
  @Test
  void startingOneComparesNoCallWithAllOthers() {
    List<AggregateCall> calls = IntStream.range(0, CALLS).mapToObj(this::greatestOf).toList();

    Calculator calculator = new Calculator(calls, new Compiler(null));

    calculator.ensure(1);
    assertThat(calculator.states(0, 1)).hasSize(CALLS);
    assertThat(comparisons).isLessThan(CALLS);
  }

  private AggregateCall greatestOf(int column) {
    List<Expr> plain = List.of(new Expr.Ref(column, Type.INT8));
    List<Expr> counted =
        new ForwardingList<>() {
          @Override
          protected List<Expr> delegate() {
            return plain;
          }

          @Override
          public boolean equals(Object other) {
            comparisons++;
            return super.equals(other);
          }

          @Override
          public int hashCode() {
            return plain.hashCode();
          }
        };
    return Aggregates.plain("max", new Expr.Call("abs", counted, Type.INT8));
  }
}
