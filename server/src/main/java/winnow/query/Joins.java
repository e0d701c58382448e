package winnow.query;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import winnow.exec.Execution;
import winnow.exec.Typing;
import winnow.plan.AggregateCall;
import winnow.plan.Expr;
import winnow.plan.Plan;
import winnow.plan.Plan.JoinKind;
import winnow.read.Pushdown;
import winnow.row.Batch;
import winnow.row.LongColumn;
import winnow.row.Type;

/** Rewrites of a join, one of whose sides is smaller. */
final class Joins {
  /** Bounds what one batch of scanned rows can grow to on a holder. */
  private static final int MAX_BROADCAST_MATCHES = 16;

  /** A longer list is slower to test than the broadcast join that follows it. */
  private static final int SHORT_LIST = 256;

  private Joins() {}

  /** The same rows, from a join with the sides changed over. */
  static Plan.Project swapSides(Plan.Join join) {
    int left = join.left().types().size();
    int right = join.right().types().size();
    List<Expr> swapped =
        Expr.refs(
            Stream.concat(join.right().types().stream(), join.left().types().stream()).toList());
    List<Expr> original = new ArrayList<>(swapped.subList(right, right + left));
    original.addAll(swapped.subList(0, right));
    JoinKind kind =
        switch (join.kind()) {
          case LEFT -> JoinKind.RIGHT;
          case RIGHT -> JoinKind.LEFT;
          default -> join.kind();
        };
    List<Plan.JoinKey> keys =
        join.keys().stream()
            .map(key -> new Plan.JoinKey(key.right(), key.left(), key.nullsMatch()))
            .toList();
    return new Plan.Project(
        new Plan.Join(
            kind, join.right(), join.left(), keys, join.residual().substitute(original::get)),
        original);
  }

  /** An inner join whose right side is this one row, as a filter that a scan can prune by. */
  static Plan withOneRow(Plan.Join join, List<Batch> rows, Execution execution) {
    Batch row = rows.stream().filter(batch -> batch.rows() > 0).findAny().orElseThrow();
    List<Type> types = join.right().types();
    List<Expr> values =
        IntStream.range(0, types.size())
            .<Expr>mapToObj(i -> Expr.Literal.of(row.column(i), 0, types.get(i)))
            .toList();
    List<Expr> columns =
        Stream.concat(Expr.refs(join.left().types()).stream(), values.stream()).toList();
    List<Expr> terms = new ArrayList<>();
    for (Plan.JoinKey key : join.keys()) {
      terms.add(
          Typing.call(
              key.nullsMatch() ? "is not distinct from" : "=",
              List.of(key.left(), key.right().substitute(values::get))));
    }
    terms.add(join.residual().substitute(columns::get));
    return new Plan.Project(filter(join.left(), Expr.and(terms), execution), columns);
  }

  private static Plan filter(Plan plan, Expr condition, Execution execution) {
    return switch (plan) {
      case Plan.Project project
          when project.outputs().stream().allMatch(Expr.Ref.class::isInstance) ->
          project.mapChildren(
              input -> filter(input, condition.substitute(project.outputs()::get), execution));
      case Plan.Scan scan ->
          new Plan.Scan(
              scan.table(),
              scan.mode(),
              scan.columns(),
              Expr.and(List.of(scan.filter(), execution.foldIfSafe(condition))));
      default -> new Plan.Filter(plan, condition);
    };
  }

  /** Each distinct key of one side, and then how many rows have it. */
  static Plan.Aggregate countKeys(Plan.Join join, boolean ofLeft, Plan side) {
    List<Expr> keys = join.keys().stream().map(key -> ofLeft ? key.left() : key.right()).toList();
    AggregateCall count = Typing.aggregate("count", List.of(), false, Expr.Literal.TRUE, List.of());
    return new Plan.Aggregate(side, keys, List.of(count), Plan.Phase.COMPLETE);
  }

  /** Whether parts of the left side can be joined to a right side with these keys one by one. */
  static boolean mayBroadcast(Plan.Join join, List<Batch> countedKeys) {
    if (join.kind().keepsRight()) {
      return false;
    }
    for (Batch batch : countedKeys) {
      LongColumn counts = (LongColumn) batch.columns().getLast();
      boolean triesAll = join.kind().yieldsRight() || !join.residual().equals(Expr.Literal.TRUE);
      for (int row = 0; row < batch.rows() && triesAll; row++) {
        if (counts.values()[row] > MAX_BROADCAST_MATCHES) {
          return false;
        }
      }
    }
    return true;
  }

  /** Leaves rows that can match no key out of the larger side's scan, if the join drops them. */
  static Plan narrow(
      Plan.Join join,
      boolean leftIsSmaller,
      Plan larger,
      List<Batch> countedKeys,
      boolean broadcast) {
    boolean keepsUnmatched =
        switch (join.kind()) {
          case INNER, SEMI -> false;
          case LEFT, ANTI -> !leftIsSmaller;
          case RIGHT -> leftIsSmaller;
          case FULL -> true;
        };
    Plan narrowed = larger;
    for (int i = 0; i < join.keys().size() && !keepsUnmatched; i++) {
      Plan.JoinKey key = join.keys().get(i);
      Expr known = leftIsSmaller ? key.left() : key.right();
      List<Expr> values = new ArrayList<>();
      for (Batch batch : countedKeys) {
        for (int row = 0; row < batch.rows(); row++) {
          values.add(Expr.Literal.of(batch.column(i), row, known.type()));
        }
      }
      if (!key.nullsMatch()) {
        Expr tested = leftIsSmaller ? key.right() : key.left();
        narrowed =
            push(narrowed, new Expr.In(tested, values.stream().distinct().toList()), broadcast);
      }
    }
    return narrowed;
  }

  /** Adds the test to the scan below, but only where it needs no executor. */
  private static Plan push(Plan plan, Expr.In test, boolean broadcast) {
    return switch (plan) {
      case Plan.Union union -> union.mapChildren(branch -> push(branch, test, broadcast));
      case Plan.Filter filter ->
          new Plan.Filter(push(filter.input(), test, broadcast), filter.condition());
      case Plan.Project project -> {
        Expr below = test.operand().substitute(project.outputs()::get);
        yield new Plan.Project(
            push(project.input(), new Expr.In(below, test.list()), broadcast), project.outputs());
      }
      case Plan.Scan scan -> {
        Pushdown alone =
            Pushdown.of(new Plan.Scan(scan.table(), scan.mode(), scan.columns(), test));
        boolean pays =
            !alone.conditions().isEmpty()
                && (!broadcast
                    || test.list().size() <= SHORT_LIST
                    || scan.table().key().contains(alone.conditions().getFirst().column()));
        Expr both = Expr.and(List.of(scan.filter(), test));
        yield pays ? new Plan.Scan(scan.table(), scan.mode(), scan.columns(), both) : scan;
      }
      default -> plan;
    };
  }
}
