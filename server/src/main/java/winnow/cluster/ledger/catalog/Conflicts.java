package winnow.cluster.ledger.catalog;

import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/** The errors of a change that lost a race for the catalog. */
public final class Conflicts {
  public static final SqlState CONFLICT = new SqlState("40001");

  private Conflicts() {}

  public static WinnowException conflict(String what) {
    return new WinnowException(
        CONFLICT, "another connection changed the same table: " + what, "Try again.");
  }

  /** For a write whose statement found its table. The name may stand for another by now. */
  public static WinnowException droppedMeanwhile() {
    return conflict("it has been dropped");
  }
}
