package winnow.exec;

import org.jspecify.annotations.Nullable;
import winnow.exec.function.Calls;
import winnow.exec.function.Coercions;
import winnow.exec.function.Compiler;
import winnow.exec.function.Errors;
import winnow.exec.function.Evaluator;
import winnow.exec.vector.Appender;
import winnow.exec.vector.Order;
import winnow.exec.vector.Vectors;
import winnow.plan.Datum;
import winnow.plan.Expr;
import winnow.plan.Plan;
import winnow.row.Batch;
import winnow.row.Batches;
import winnow.row.Column;
import winnow.row.LongColumn;
import winnow.row.Type;

/** generate_series of numbers or timestamps. */
final class Series implements Batches {
  private final Type type;
  private final Evaluator advance;
  private final Column stop;
  private final int direction;
  private final long integerStep;
  private @Nullable Column current;

  Series(Plan.Series plan, Compiler compiler) {
    this.type = plan.start().type();
    Expr.Literal start = compiler.constant(plan.start());
    Expr.Literal end = compiler.constant(Coercions.toKind(plan.stop(), type.kind()));
    Expr.Literal step = compiler.constant(plan.step());
    if (compiler.constant(Calls.of("=", step, new Expr.Untyped("0"))).equals(Expr.Literal.TRUE)) {
      throw Errors.invalid("step size cannot equal zero");
    }
    this.direction =
        compiler.constant(Calls.of("<", step, new Expr.Untyped("0"))).equals(Expr.Literal.TRUE)
            ? -1
            : 1;
    this.integerStep =
        type.kind().isInteger() && step.value() instanceof Datum.Word(long value) ? value : 0;
    this.advance =
        compiler.compile(Coercions.toType(Calls.of("+", new Expr.Ref(0, type), step), type));
    this.stop = Vectors.constant(compiler.constant(Coercions.toType(end, type)).value(), type, 1);
    this.current =
        start.isNull() || end.isNull() || step.isNull()
            ? null
            : Vectors.constant(start.value(), type, 1);
  }

  @Override
  public @Nullable Batch next() {
    Vectors.checkCanceled();
    Appender out = new Appender(type, Vectors.BATCH_ROWS);
    while (current != null
        && out.size() < Vectors.BATCH_ROWS
        && Order.compare(type, current, 0, stop, 0) * direction <= 0) {
      out.add(current, 0);
      current =
          integerStep == 0 ? advance.evaluate(Batch.of(current)) : after(Vectors.longs(current)[0]);
    }
    return out.size() == 0 ? null : Batch.of(out.build());
  }

  /** A series of integers may run up to the end of their range. */
  private @Nullable Column after(long value) {
    long next = value + integerStep;
    return Long.compare(next, value) == direction ? LongColumn.of(next) : null;
  }
}
