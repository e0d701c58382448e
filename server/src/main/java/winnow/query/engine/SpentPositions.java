package winnow.query.engine;

import static winnow.query.engine.LowerBounds.call;

import java.util.List;
import java.util.function.Predicate;
import winnow.cluster.ledger.catalog.TableLifetime;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.read.ExpiredRows;
import winnow.query.read.Pushdown;

/**
 * Tells whether a scan that found no position may have sought a {@linkplain TableLifetime#spent
 * spent} key. Only its value tells such a key from one that never came.
 */
record SpentPositions(Plan.Scan scan, TableLifetime lifetime) {
  /** By the newest state, since the key index does not wait for the query's. */
  static SpentPositions of(Query query, Plan.Scan scan) {
    return new SpentPositions(
        scan, query.shared().ledger().state().catalog().objects().lifetimeOf(scan.table().id()));
  }

  boolean mayPassFilter() {
    return scan.columns().contains(Plan.Scan.SEQ)
        && ExpiredRows.mayPassSpentKeys(Pushdown.of(scan), lifetime);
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
    long lastSpent = lifetime.spent().bound() - 1;
    Expr last = own.substitute(at -> Expr.Literal.of(lastSpent, scan.types().get(at)));
    return hasRow.test(new Plan.Filter(other, call("<=", value, last)));
  }

  private static boolean passesRowsOn(Plan plan) {
    return plan instanceof Plan.Project || plan instanceof Plan.Filter || plan instanceof Plan.Join;
  }
}
