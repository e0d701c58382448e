package winnow.query.exec.window;

import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import winnow.base.row.Batch;
import winnow.base.row.Column;
import winnow.base.row.Kind;
import winnow.base.row.Type;
import winnow.query.exec.function.Calls;
import winnow.query.exec.function.Coercions;
import winnow.query.exec.function.Compiler;
import winnow.query.exec.function.FunctionErrors;
import winnow.query.exec.vector.RowOrder;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Expr;
import winnow.query.plan.SortKey;
import winnow.query.plan.WindowCall;

/** Finds one call's frames, for each page in turn. */
final class Frames {
  /** Farther than any row, and yet no overflow. */
  private static final long FAR = Long.MAX_VALUE / 4;

  /** Rows {@code [from[i], to[i])} for each row of a page. Neither end ever moves back. */
  record Spans(long[] from, long[] to) {
    boolean changesAt(int row) {
      return from[row] != from[row - 1] || to[row] != to[row - 1];
    }

    Spans slice(int first, int end) {
      return new Spans(Arrays.copyOfRange(from, first, end), Arrays.copyOfRange(to, first, end));
    }
  }

  private final WindowCall.Frame frame;
  private final Function<WindowLayout, long[]> start;
  private final Function<WindowLayout, long[]> end;

  Frames(WindowCall.Frame frame, List<SortKey> order, Compiler compiler) {
    this.frame = frame;
    this.start = edge(frame.start(), 0, order, compiler);
    this.end = edge(frame.end(), 1, order, compiler);
  }

  /** Whether an edge of the frame depends on the values of the sort key. */
  static boolean readOrder(WindowCall.Frame frame) {
    return frame.unit() == WindowCall.Unit.RANGE
        && (frame.start().offset() != null || frame.end().offset() != null);
  }

  /** The pieces of each row's frame, in order. There are several if it excludes rows. */
  List<Spans> of(WindowLayout layout) {
    long[] from = start.apply(layout);
    long[] ends = end.apply(layout);
    long[] to = new long[from.length];
    for (int row = 0; row < to.length; row++) {
      to[row] = Math.max(from[row], ends[row]);
    }
    Spans whole = new Spans(from, to);
    return switch (frame.exclusion()) {
      case NO_OTHERS -> List.of(whole);
      case CURRENT_ROW ->
          List.of(within(whole, from, layout.rowsAhead(0)), within(whole, layout.rowsAhead(1), to));
      case GROUP ->
          List.of(
              within(whole, from, layout.peersAhead(0)), within(whole, layout.peersAhead(1), to));
      case TIES ->
          List.of(
              within(whole, from, layout.peersAhead(0)),
              within(whole, layout.rowsAhead(0), layout.rowsAhead(1)),
              within(whole, layout.peersAhead(1), to));
    };
  }

  private static Spans within(Spans whole, long[] from, long[] to) {
    Spans part = new Spans(new long[from.length], new long[from.length]);
    Arrays.setAll(part.from, row -> Math.clamp(from[row], whole.from[row], whole.to[row]));
    Arrays.setAll(part.to, row -> Math.clamp(to[row], part.from[row], whole.to[row]));
    return part;
  }

  /** A start is the first row at the bound, and an end ({@code past} is 1) the first beyond it. */
  private Function<WindowLayout, long[]> edge(
      WindowCall.Bound bound, int past, List<SortKey> order, Compiler compiler) {
    if (bound.edge() == WindowCall.Edge.UNBOUNDED_PRECEDING) {
      return layout -> layout.start;
    } else if (bound.edge() == WindowCall.Edge.UNBOUNDED_FOLLOWING) {
      return layout -> layout.end;
    }
    Expr offset = bound.offset();
    boolean preceding = bound.edge() == WindowCall.Edge.PRECEDING;
    if (offset != null && frame.unit() == WindowCall.Unit.RANGE) {
      return byValue(offset, preceding, past, order.getFirst(), compiler);
    }
    long distance =
        offset == null ? 0 : Math.min(FAR, Vectors.longs(checked(offset, Type.INT8, compiler))[0]);
    long step = (preceding ? -distance : distance) + past;
    return frame.unit() == WindowCall.Unit.ROWS
        ? layout -> layout.rowsAhead(step)
        : layout -> layout.peersAhead(step);
  }

  private static Column checked(Expr offset, Type type, Compiler compiler) {
    Expr.Literal value = compiler.constant(Coercions.toType(offset, type));
    if (value.isNull()) {
      throw FunctionErrors.coded("22004", "frame offset must not be null");
    }
    if (compiler.constant(Calls.of("<", value, new Expr.Untyped("0"))).equals(Expr.Literal.TRUE)) {
      throw FunctionErrors.coded("22013", "frame offset must not be negative");
    }
    return Vectors.constant(value.value(), type, 1);
  }

  private static ByValue byValue(
      Expr offset, boolean preceding, int past, SortKey key, Compiler compiler) {
    Kind kind = key.value().type().kind();
    Expr value =
        Coercions.toKind(
            key.value(),
            kind.isInteger()
                ? Kind.NUMERIC
                : kind.isFloat() ? Kind.FLOAT8 : kind == Kind.DATE ? Kind.TIMESTAMP : kind);
    Expr moved = Calls.of(preceding == key.descending() ? "+" : "-", value, offset);
    checked(moved.operands().get(1), moved.operands().get(1).type(), compiler);
    if (kind.isFloat()) {
      // Infinity less Infinity is NaN, but as an edge it leaves out no number.
      Expr nan = new Expr.Untyped("NaN");
      Expr undefined = Calls.of("and", Calls.of("=", moved, nan), Calls.of("<>", value, nan));
      Expr farthest = new Expr.Untyped((past == 0) == key.descending() ? "Infinity" : "-Infinity");
      moved = Calls.caseOf(List.of(undefined), List.of(farthest), moved);
    }
    return new ByValue(
        compiler.projection(List.of(Coercions.toType(value, moved.type()))),
        compiler.projection(List.of(moved)),
        new RowOrder(List.of(new SortKey(moved, key.descending(), key.nullsFirst()))),
        past);
  }

  /** An edge of RANGE with an offset: a cursor that moves on until it reaches each row's bound. */
  private static final class ByValue implements Function<WindowLayout, long[]> {
    private final UnaryOperator<Batch> valuesOf;
    private final UnaryOperator<Batch> boundsOf;
    private final RowOrder order;
    private final int past;
    private long at;

    ByValue(
        UnaryOperator<Batch> valuesOf, UnaryOperator<Batch> boundsOf, RowOrder order, int past) {
      this.valuesOf = valuesOf;
      this.boundsOf = boundsOf;
      this.order = order;
      this.past = past;
    }

    @Override
    public long[] apply(WindowLayout layout) {
      Batch bounds = boundsOf.apply(layout.page.rows());
      WindowPage page = layout.page;
      Batch values = valuesOf.apply(page.rows());
      long[] edges = new long[layout.size()];
      for (int row = 0; row < edges.length; row++) {
        at = layout.position(row) == layout.start[row] ? layout.start[row] : at;
        for (; at < layout.end[row]; at++) {
          if (!page.holds(at)) {
            page = layout.pages.page(layout.pages.pageOf(at));
            values = valuesOf.apply(page.rows());
          }
          if (order.compare(values, (int) (at - page.first()), bounds, row) >= past) {
            break;
          }
        }
        edges[row] = at;
      }
      return edges;
    }
  }
}
