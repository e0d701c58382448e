package winnow.query.split;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.query.coordination.QueryAttempt;
import winnow.query.exec.JoinFanOut;
import winnow.query.exec.Typing;
import winnow.query.exec.vector.Streams;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.AggregateCall;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;

/** A join's smaller side, which has been read whole. */
record SmallSide(QueryAttempt query, Plan.Join join, boolean isLeft, List<Batch> rows) {
  /** Finding a row through the key index costs as much as scanning this many. */
  static final int ROWS_PER_LOOKUP = 1000;

  /** Bounds what one batch of scanned rows can grow to on a holder. */
  private static final int MAX_BROADCAST_MATCHES = 16;

  /** Pairs that go straight into an aggregate are not held, though each may start a group. */
  private static final int MAX_SUMMED_MATCHES = 64;

  Plan plan() {
    return isLeft ? join.left() : join.right();
  }

  Expr own(Plan.JoinKey key) {
    return isLeft ? key.left() : key.right();
  }

  Expr other(Plan.JoinKey key) {
    return isLeft ? key.right() : key.left();
  }

  /** Whether a batch of the other side has to be tried with only a few of these rows. */
  boolean hasFewMatches(boolean summed) {
    List<Expr> keys = join.keys().stream().map(this::own).toList();
    boolean firstWillDo = !join.kind().yieldsRight() && join.residual().equals(Expr.Literal.TRUE);
    if (firstWillDo
        || isUnique(plan(), keys)
        || isUnique(
            isLeft ? join.right() : join.left(), join.keys().stream().map(this::other).toList())) {
      return true;
    }
    int most = summed ? MAX_SUMMED_MATCHES : MAX_BROADCAST_MATCHES;
    return !repeatsMoreThan(most, keys)
        || (summed
            && rows.size() == 1
            && JoinFanOut.rangesKeepItWithin(most, join, rows.getFirst(), query.execution()));
  }

  /** The counts are not kept: they could not spill, and their groups may have filled the pool. */
  private boolean repeatsMoreThan(int most, List<Expr> keys) {
    try (Batches groups = stream(grouped(keys, List.of(Typing.aggregate("count"))))) {
      for (Batch batch; (batch = groups.next()) != null; ) {
        long[] counts = Vectors.longs(batch.columns().getLast());
        if (Arrays.stream(counts, 0, batch.rows()).anyMatch(count -> count > most)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Whether it is sure that no two rows have the same values of these expressions. */
  static boolean isUnique(Plan plan, List<Expr> values) {
    List<Expr> columns = Expr.refs(plan.types());
    return switch (plan) {
      case Plan.Scan scan ->
          scan.mode().dropsLosers()
              && scan.key().stream()
                  .map(scan.columns()::indexOf)
                  .allMatch(at -> at >= 0 && values.contains(columns.get(at)));
      case Plan.Aggregate aggregate ->
          values.containsAll(columns.subList(0, aggregate.keys().size()));
      case Plan.Project project -> isUnique(project.input(), project.beneath(values));
      case Plan.Filter filter -> isUnique(filter.input(), values);
      case Plan.Join inner when !inner.kind().keepsRight() -> {
        int width = inner.left().types().size();
        yield isUnique(
                inner.left(), values.stream().filter(v -> v.columns().length() <= width).toList())
            && (!inner.kind().yieldsRight()
                || isUnique(
                    inner.right(), inner.keys().stream().map(Plan.JoinKey::right).toList()));
      }
      default -> false;
    };
  }

  boolean hasNull(Expr key) {
    return run(new Plan.Project(input(), List.of(key))).stream()
        .anyMatch(batch -> IntStream.range(0, batch.rows()).anyMatch(batch.column(0)::isNull));
  }

  /** An expression's values, without the NULLs. */
  List<Batch> values(Expr key) {
    Plan values = new Plan.Project(input(), List.of(key));
    List<Batch> all = run(values);
    if (all.stream().allMatch(batch -> Vectors.nulls(batch.column(0)) == null)) {
      return all;
    }
    return run(new Plan.Filter(values, Typing.call("is not null", Expr.refs(values.types()))));
  }

  List<Batch> aggregate(List<Expr> by, List<AggregateCall> calls) {
    return run(grouped(by, calls));
  }

  private Plan grouped(List<Expr> by, List<AggregateCall> calls) {
    return new Plan.Aggregate(input(), by, calls, Plan.Phase.COMPLETE);
  }

  private Plan input() {
    return new Plan.Input(0, plan().types());
  }

  private List<Batch> run(Plan overRows) {
    return Streams.all(stream(overRows));
  }

  private Batches stream(Plan overRows) {
    return query.execution().run(overRows, _ -> Batches.of(rows));
  }
}
