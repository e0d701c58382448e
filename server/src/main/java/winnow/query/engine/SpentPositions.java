package winnow.query.engine;

import static winnow.query.engine.LowerBounds.call;

import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import winnow.base.row.Kind;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.catalog.ClosedPeriod;
import winnow.cluster.ledger.catalog.TableLifetime;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.read.ExpiredRows;
import winnow.query.read.Pushdown;

/**
 * Tells whether a scan that found no position may have sought a {@linkplain TableLifetime#spent
 * spent} key. Only its value tells such a key from one that never came.
 */
record SpentPositions(Query query, Plan.Scan scan, TableLifetime lifetime) {
  private static final Set<String> LOWER_BOUNDS = Set.of(">", ">=", "=");

  /** By the newest state, since the key index does not wait for the query's. */
  static SpentPositions of(Query query, Plan.Scan scan) {
    return in(query.shared().ledger().state(), query, scan);
  }

  /**
   * Asks a majority, since a shard may have dropped keys for an entry that this node still lacks.
   */
  static SpentPositions ofCommitted(Query query, Plan.Scan scan) {
    return in(WinnowException.await(query.shared().ledger().read()), query, scan);
  }

  private static SpentPositions in(LedgerState state, Query query, Plan.Scan scan) {
    return new SpentPositions(query, scan, state.catalog().objects().lifetimeOf(scan.table().id()));
  }

  boolean mayExist() {
    return scan.columns().contains(Plan.Scan.SEQ)
        && lifetime.spent().bound() != ClosedPeriod.NO_BOUND;
  }

  boolean mayPassFilter() {
    return mayExist()
        && ExpiredRows.mayPassSpentKeys(Pushdown.of(scan), lifetime)
        && scan.filter().conjuncts().stream().noneMatch(this::asksForLaterDays);
  }

  /** {@link Pushdown} has no condition for a date that is compared with a time. */
  private boolean asksForLaterDays(Expr term) {
    if (!(term instanceof Expr.Call(String operator, List<Expr> sides, _, _)
        && LOWER_BOUNDS.contains(operator))) {
      return false;
    }
    Expr time = sides.getFirst();
    return time.type().kind().isTime()
        && time.operands().size() == 1
        && time.operands().getFirst() instanceof Expr.Ref day
        && day.type().kind() == Kind.DATE
        && ColumnOrigins.isColumn(day, scan, lifetime.closed().column())
        && query
            .execution()
            .foldIfSafe(call("<", ofLastSpent(time), sides.getLast()))
            .equals(Expr.Literal.TRUE);
  }

  /** Takes an expression that reads only the closed column. */
  private Expr ofLastSpent(Expr expr) {
    return expr.substitute(
        at -> Expr.Literal.of(lifetime.spent().bound() - 1, scan.types().get(at)));
  }

  /**
   * False if a join in the plan matches the scan's closed column only with values that are not
   * spent.
   *
   * @param hasRow runs a plan
   */
  boolean mayPassJoins(Plan plan, Predicate<Plan> hasRow) {
    if (plan instanceof Plan.Join join && join.kind() != Plan.JoinKind.ANTI) {
      boolean full = join.kind() == Plan.JoinKind.FULL;
      boolean keepsLeft = full || join.kind() == Plan.JoinKind.LEFT;
      for (Plan.JoinKey key : join.keys()) {
        if (!(keepsLeft || mayMatch(join.left(), key.left(), join.right(), key.right(), hasRow))
            || !(join.kind().keepsRight()
                || mayMatch(join.right(), key.right(), join.left(), key.left(), hasRow))) {
          return false;
        }
      }
    }
    return plan.children().stream().allMatch(input -> mayPassJoins(input, hasRow));
  }

  private boolean mayMatch(Plan side, Expr own, Plan other, Expr value, Predicate<Plan> hasRow) {
    if (!side.equals(scan)) {
      List<Plan> inputs = side.children();
      for (int at = 0; at < inputs.size() && passesRowsOn(side); at++) {
        Expr below = ColumnOrigins.beneath(side, at, own);
        if (below != null) {
          return mayMatch(inputs.get(at), below, other, value, hasRow);
        }
      }
      return true;
    } else if (!ColumnOrigins.isColumn(own, scan, lifetime.closed().column())) {
      return true;
    }
    return hasRow.test(new Plan.Filter(other, call("<=", value, ofLastSpent(own))));
  }

  private static boolean passesRowsOn(Plan plan) {
    return plan instanceof Plan.Project || plan instanceof Plan.Filter || plan instanceof Plan.Join;
  }
}
