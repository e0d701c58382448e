package winnow.query.read;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import winnow.base.row.Batch;
import winnow.base.row.Type;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.AggregateCall;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;

/** Follows the columns of a fragment's small sides to its top, to see what its page may get. */
final class JoinedWidths {
  private final List<List<Batch>> sides;

  private JoinedWidths(List<List<Batch>> sides) {
    this.sides = sides;
  }

  /** The most bytes of small sides that one joined row can add to the fragment's rows or groups. */
  static long kept(Fragment fragment) {
    JoinedWidths widths = new JoinedWidths(fragment.inputs());
    if (!(fragment.plan() instanceof Plan.Aggregate aggregate)) {
      return Arrays.stream(widths.columns(fragment.plan())).sum();
    }
    long[] input = widths.columns(aggregate.input());
    long bytes = Arrays.stream(computed(aggregate.keys(), input)).sum();
    for (AggregateCall call : aggregate.calls()) {
      if (call.state().stream().anyMatch(type -> type.form() != Type.Form.LONG)) {
        bytes += Arrays.stream(computed(call.arguments(), input)).sum();
        bytes += call.order().stream().mapToLong(key -> computed(key.value(), input)).sum();
      }
    }
    return bytes;
  }

  private long[] columns(Plan node) {
    return switch (node) {
      case Plan.Input(int id, List<Type> types) ->
          IntStream.range(0, types.size()).mapToLong(i -> widest(sides.get(id), i)).toArray();
      case Plan.Project project -> computed(project.outputs(), columns(project.input()));
      case Plan.Join join when !join.kind().yieldsRight() -> columns(join.left());
      case Plan.Join _, Plan.Filter _, Plan.Sort _, Plan.Limit _ -> inputColumns(node);
      default -> {
        long any = Arrays.stream(inputColumns(node)).sum();
        yield node.types().stream().mapToLong(type -> isText(type) ? any : 0).toArray();
      }
    };
  }

  private long[] inputColumns(Plan node) {
    return node.children().stream().map(this::columns).flatMapToLong(Arrays::stream).toArray();
  }

  private static long widest(List<Batch> side, int column) {
    return side.stream()
        .mapToLong(batch -> Vectors.widestRow(Vectors.columns(batch, column, column + 1)))
        .max()
        .orElse(0);
  }

  private static long[] computed(List<Expr> exprs, long[] input) {
    return exprs.stream().mapToLong(expr -> computed(expr, input)).toArray();
  }

  /** A text is taken to be as long as all that it is made of. */
  private static long computed(Expr expr, long[] input) {
    return expr instanceof Expr.Ref || isText(expr.type())
        ? expr.columns().stream().mapToLong(column -> input[column]).sum()
        : 0;
  }

  private static boolean isText(Type type) {
    return type.form() == Type.Form.BYTES;
  }
}
