package winnow.query.coordination;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import winnow.base.row.Batch;
import winnow.base.row.Type;
import winnow.query.exec.Typing;
import winnow.query.exec.vector.Streams;
import winnow.query.exec.vector.VectorAppender;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Datum;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.plan.SortKey;

/**
 * A fair sample of the keys of a sort's rows, in their order.
 *
 * @param population about how many rows there are
 */
public record Sample(Batch keys, long population) {
  private static final int ROWS = 2048;

  /**
   * The rows that draw the lowest numbers are the sample, and the highest of those tells how many
   * drew.
   */
  public static Sample of(QueryAttempt query, Plan.Sort open, UnaryOperator<Plan> seal) {
    int width = open.keys().size();
    List<Expr> outputs = new ArrayList<>(SortKey.values(open.keys()));
    outputs.add(Typing.call("random", List.of()));
    List<Expr> columns = Expr.refs(Expr.types(outputs));
    UnaryOperator<Plan> lowest =
        rows ->
            new Plan.Limit(
                new Plan.Sort(rows, List.of(SortKey.ascending(columns.getLast()))),
                Expr.Literal.of(ROWS, Type.INT8),
                null);
    List<SortKey> order =
        IntStream.range(0, width)
            .mapToObj(
                i ->
                    new SortKey(
                        columns.get(i),
                        open.keys().get(i).descending(),
                        open.keys().get(i).nullsFirst()))
            .toList();
    Plan drawn = lowest.apply(seal.apply(lowest.apply(new Plan.Project(open.input(), outputs))));
    Batch sample =
        VectorAppender.concat(Streams.all(query.run(new Plan.Sort(drawn, order))), drawn.types());
    long[] draws = Vectors.longs(sample.column(width));
    double highest =
        IntStream.range(0, sample.rows())
            .mapToDouble(row -> Double.longBitsToDouble(draws[row]))
            .max()
            .orElse(1);
    return new Sample(
        Vectors.columns(sample, 0, width),
        sample.rows() < ROWS ? sample.rows() : (long) (ROWS / highest));
  }

  /** The keys that cut the rows into up to this many even parts. */
  List<List<Datum>> bounds(int most) {
    int parts = Math.min(keys.rows(), most);
    return IntStream.range(1, parts)
        .map(part -> part * keys.rows() / parts)
        .mapToObj(row -> keys.columns().stream().map(key -> Datum.of(key, row)).toList())
        .toList();
  }

  /**
   * A value of the first key that very likely stands before (direction -1) or after (1) a place in
   * the order; NULL if none does.
   */
  public Datum firstKeyBeyond(long place, int direction) {
    double expected = (double) place * keys.rows() / (double) Math.max(1, population);
    double row = expected + direction * (4 * Math.sqrt(expected) + 8);
    return row < 0 || row >= keys.rows() ? Datum.NULL : Datum.of(keys.column(0), (int) row);
  }
}
