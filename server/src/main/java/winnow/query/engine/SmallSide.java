package winnow.query.engine;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.query.exec.Typing;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.AggregateCall;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.read.Pushdown;
import winnow.rows.segment.Condition;

/** What a join's smaller side, which has been read whole, tells about how to read the other. */
final class SmallSide {
  /** Bounds what one batch of scanned rows can grow to on a holder. */
  private static final int MAX_BROADCAST_MATCHES = 16;

  /** A longer list is slower to test than the broadcast join that follows it. */
  private static final int SHORT_LIST = 256;

  private static final int LONGEST_LIST = 1 << 16;

  /** Finding a row through the key index costs as much as scanning this many. */
  static final int ROWS_PER_LOOKUP = 1000;

  private final Query query;
  private final Plan.Join join;
  private final boolean isLeft;
  private final List<Batch> rows;
  private final Plan side;
  private final List<Expr> keys;

  SmallSide(Query query, Plan.Join join, boolean isLeft, List<Batch> rows) {
    this.query = query;
    this.join = join;
    this.isLeft = isLeft;
    this.rows = rows;
    this.side = isLeft ? join.left() : join.right();
    this.keys = join.keys().stream().map(key -> isLeft ? key.left() : key.right()).toList();
  }

  /** Whether a row of the other side has to be tried with only a few of these. */
  boolean hasFewMatches() {
    boolean firstWillDo = !join.kind().yieldsRight() && join.residual().equals(Expr.Literal.TRUE);
    if (firstWillDo || Plans.isUnique(side, keys)) {
      return true;
    }
    for (Batch batch : aggregate(keys, List.of(Typing.aggregate("count")))) {
      long[] counts = Vectors.longs(batch.columns().getLast());
      if (Arrays.stream(counts, 0, batch.rows()).anyMatch(count -> count > MAX_BROADCAST_MATCHES)) {
        return false;
      }
    }
    return true;
  }

  /** Leaves rows that can match no key out of the larger side's scans, if the join drops them. */
  Plan narrow(Plan larger, boolean broadcast) {
    boolean keepsUnmatched =
        switch (join.kind()) {
          case INNER, SEMI -> false;
          case LEFT, ANTI -> !isLeft;
          case RIGHT -> isLeft;
          case FULL -> true;
        };
    List<Plan.JoinKey> strict = join.keys().stream().filter(key -> !key.nullsMatch()).toList();
    Plan found =
        keepsUnmatched || strict.size() < 2
            ? null
            : new WholeKeys(
                    query,
                    side,
                    rows,
                    strict.stream().map(key -> isLeft ? key.left() : key.right()).toList())
                .lookUp(
                    larger, strict.stream().map(key -> isLeft ? key.right() : key.left()).toList());
    if (found != null) {
      return found;
    }
    Plan narrowed = larger;
    for (int i = 0; i < keys.size() && !keepsUnmatched; i++) {
      Plan.JoinKey key = join.keys().get(i);
      if (!key.nullsMatch() || !hasNull(keys.get(i))) {
        narrowed = push(narrowed, isLeft ? key.right() : key.left(), keys.get(i), broadcast);
      }
    }
    return narrowed;
  }

  private boolean hasNull(Expr key) {
    Batch counts =
        aggregate(List.of(), List.of(Typing.aggregate("count"), Typing.aggregate("count", key)))
            .getFirst();
    return Vectors.longs(counts.column(0))[0] != Vectors.longs(counts.column(1))[0];
  }

  private Plan push(Plan plan, Expr tested, Expr known, boolean broadcast) {
    return switch (plan) {
      case Plan.Aggregate aggregate
          when aggregate.phase() == Plan.Phase.COMPLETE
              && tested.columns().length() <= aggregate.keys().size() ->
          plan.mapChildren(
              input -> push(input, tested.substitute(aggregate.keys()::get), known, broadcast));
      case Plan.Window window when window.partition().contains(tested) ->
          plan.mapChildren(input -> push(input, tested, known, broadcast));
      case Plan.Union _, Plan.Filter _, Plan.Sort _ ->
          plan.mapChildren(input -> push(input, tested, known, broadcast));
      case Plan.Project project -> {
        Expr below = project.beneath(tested);
        yield below == null
            ? plan
            : plan.mapChildren(input -> push(input, below, known, broadcast));
      }
      case Plan.Scan scan -> {
        Expr test = test(scan, tested, known, broadcast);
        yield filtered(scan, Expr.and(List.of(scan.filter(), test)));
      }
      default -> plan;
    };
  }

  /** A list of the known values, or else their range; TRUE unless a scan can test it by itself. */
  private Expr test(Plan.Scan scan, Expr tested, Expr known, boolean broadcast) {
    List<Condition> probe =
        Pushdown.of(filtered(scan, new Expr.In(tested, List.of()))).conditions();
    if (probe.isEmpty()) {
      return Expr.Literal.TRUE;
    }
    long lookups =
        scan.table().key().contains(probe.getFirst().column())
            ? (long) Plans.tableRows(scan.table().id(), query.state()) / ROWS_PER_LOOKUP
            : 0;
    long longest = broadcast ? Math.clamp(lookups, SHORT_LIST, LONGEST_LIST) : LONGEST_LIST;
    boolean few = rows.stream().mapToLong(Batch::rows).sum() <= LONGEST_LIST;
    List<Batch> values = few ? aggregate(List.of(known), List.of()) : List.of();
    Expr test = Expr.Literal.TRUE;
    if (few && values.stream().mapToLong(Batch::rows).sum() <= longest) {
      List<Expr> list = new ArrayList<>();
      values.forEach(
          batch ->
              IntStream.range(0, batch.rows())
                  .forEach(row -> list.add(Expr.Literal.of(batch.column(0), row, known.type()))));
      test = new Expr.In(tested, List.copyOf(list));
    } else if (known.type().kind().isInteger() || known.type().kind().isTime()) {
      Batch ends =
          aggregate(
                  List.of(),
                  List.of(Typing.aggregate("min", known), Typing.aggregate("max", known)))
              .getFirst();
      test =
          Expr.and(
              List.of(
                  Typing.call(
                      ">=", List.of(tested, Expr.Literal.of(ends.column(0), 0, known.type()))),
                  Typing.call(
                      "<=", List.of(tested, Expr.Literal.of(ends.column(1), 0, known.type())))));
    }
    return Pushdown.of(filtered(scan, test)).residual().equals(Expr.Literal.TRUE)
        ? test
        : Expr.Literal.TRUE;
  }

  private static Plan.Scan filtered(Plan.Scan scan, Expr filter) {
    return new Plan.Scan(scan.table(), scan.mode(), scan.columns(), filter);
  }

  private List<Batch> aggregate(List<Expr> by, List<AggregateCall> calls) {
    Plan plan = new Plan.Aggregate(new Plan.Input(0, side.types()), by, calls, Plan.Phase.COMPLETE);
    return Pulled.all(query.execution().run(plan, _ -> Batches.of(rows)));
  }
}
