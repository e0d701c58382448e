package winnow.exec.window;

import java.util.Arrays;
import java.util.List;
import winnow.exec.function.Calls;
import winnow.exec.function.Coercions;
import winnow.exec.function.Compiler;
import winnow.exec.function.Errors;
import winnow.exec.vector.Order;
import winnow.exec.vector.Vectors;
import winnow.plan.Expr;
import winnow.plan.SortKey;
import winnow.plan.WindowCall;
import winnow.row.Batch;
import winnow.row.Column;
import winnow.row.Kind;
import winnow.row.Type;

/** Each row's frame: rows {@code [from[row], to[row])}. */
record Frames(int[] from, int[] to) {
  static Frames of(WindowCall.Frame frame, Layout layout, List<SortKey> order, Compiler compiler) {
    int[] from = edge(frame.unit(), frame.start(), 0, layout, order, compiler);
    int[] to = edge(frame.unit(), frame.end(), 1, layout, order, compiler);
    Arrays.setAll(to, row -> Math.max(from[row], to[row]));
    return new Frames(from, to);
  }

  /** A start is the first row at the bound, and an end ({@code past} is 1) the first beyond it. */
  private static int[] edge(
      WindowCall.Unit unit,
      WindowCall.Bound bound,
      int past,
      Layout layout,
      List<SortKey> order,
      Compiler compiler) {
    if (bound.edge() == WindowCall.Edge.UNBOUNDED_PRECEDING
        || bound.edge() == WindowCall.Edge.UNBOUNDED_FOLLOWING) {
      return (bound.edge() == WindowCall.Edge.UNBOUNDED_PRECEDING ? layout.start : layout.end)
          .clone();
    }
    Expr offset = bound.offset();
    boolean preceding = bound.edge() == WindowCall.Edge.PRECEDING;
    if (offset != null && unit == WindowCall.Unit.RANGE) {
      return byValue(offset, preceding, past, layout, order, compiler);
    }
    long distance =
        offset == null
            ? 0
            : Math.min(Integer.MAX_VALUE, Vectors.longs(checked(offset, Type.INT8, compiler))[0]);
    long step = (preceding ? -distance : distance) + past;
    int[] edges = new int[layout.size()];
    Arrays.setAll(
        edges,
        row ->
            unit == WindowCall.Unit.ROWS
                ? Math.clamp(row + step, layout.start[row], layout.end[row])
                : layout
                    .peerStart[
                    Math.clamp(
                        layout.peer[row] + step,
                        layout.peer[layout.start[row]],
                        layout.peer[layout.end[row] - 1] + 1)]);
    return edges;
  }

  private static Column checked(Expr offset, Type type, Compiler compiler) {
    Expr.Literal value = compiler.constant(Coercions.toType(offset, type));
    if (value.isNull()) {
      throw Errors.coded("22004", "frame offset must not be null");
    }
    if (compiler.constant(Calls.of("<", value, new Expr.Untyped("0"))).equals(Expr.Literal.TRUE)) {
      throw Errors.coded("22013", "frame offset must not be negative");
    }
    return Vectors.constant(value.value(), type, 1);
  }

  private static int[] byValue(
      Expr offset,
      boolean preceding,
      int past,
      Layout layout,
      List<SortKey> order,
      Compiler compiler) {
    if (order.size() != 1) {
      throw Errors.coded(
          "42P20", "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column");
    }
    SortKey key = order.getFirst();
    Kind kind = key.value().type().kind();
    Expr value =
        Coercions.toKind(
            key.value(),
            kind.isInteger()
                ? Kind.NUMERIC
                : kind.isFloat() ? Kind.FLOAT8 : kind == Kind.DATE ? Kind.TIMESTAMP : kind);
    Expr distance =
        Coercions.isUntyped(offset) && !Coercions.isImplicit(kind, Kind.FLOAT8)
            ? Coercions.toKind(offset, Kind.INTERVAL)
            : offset;
    Expr moved = Calls.of(preceding == key.descending() ? "+" : "-", value, distance);
    checked(moved.operands().get(1), moved.operands().get(1).type(), compiler);
    Batch values =
        compiler.projection(List.of(Coercions.toType(value, moved.type()))).apply(layout.rows);
    Batch bounds = compiler.projection(List.of(moved)).apply(layout.rows);
    Order ranks = new Order(List.of(new SortKey(moved, key.descending(), key.nullsFirst())));
    int[] edges = new int[layout.size()];
    for (int row = 0, at = 0; row < edges.length; row++) {
      at = Math.max(at, layout.start[row]);
      while (at < layout.end[row] && ranks.compare(values, at, bounds, row) < past) {
        at++;
      }
      edges[row] = at;
    }
    return edges;
  }
}
