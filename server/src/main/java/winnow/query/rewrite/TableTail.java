package winnow.query.rewrite;

import com.google.common.math.LongMath;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Type;
import winnow.query.plan.Datum;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;

/**
 * Says that a query gives a row for each of a table's winners from some {@code _seq} on.
 *
 * @param start a constant or a parameter
 * @param strict whether the rows begin only after it
 */
public record TableTail(long table, Expr start, boolean strict) {
  /** Null if the plan may leave out any other rows. */
  public static @Nullable TableTail of(Plan plan) {
    return switch (plan) {
      case Plan.Project _, Plan.Sort _ -> of(plan.children().getFirst());
      case Plan.Scan scan when scan.mode() == Plan.Mode.WINNERS || scan.mode() == Plan.Mode.RAW ->
          ofScan(scan);
      default -> null;
    };
  }

  private static @Nullable TableTail ofScan(Plan.Scan scan) {
    long table = scan.table().id();
    if (scan.filter().equals(Expr.Literal.TRUE)) {
      return new TableTail(table, Expr.Literal.of(0, Type.INT8), false);
    }
    return scan.filter() instanceof Expr.Call(String operator, List<Expr> sides, _, _)
            && (operator.equals(">=") || operator.equals(">"))
            && ColumnOrigins.isColumn(sides.getFirst(), scan, Plan.Scan.SEQ)
        ? new TableTail(table, ColumnOrigins.uncast(sides.getLast()), operator.equals(">"))
        : null;
  }

  /** For a run with these arguments; the greatest long if it is not known. */
  public long firstSeq(Batch arguments) {
    Expr value =
        start instanceof Expr.Parameter parameter
            ? Expr.Literal.of(arguments.column(parameter.index()), 0, parameter.type())
            : start;
    return value instanceof Expr.Literal(Datum.Word(long seq), Type type) && type.kind().isInteger()
        ? LongMath.saturatedAdd(seq, strict ? 1 : 0)
        : Long.MAX_VALUE;
  }
}
