package winnow.door.session.transaction;

import java.util.Set;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.catalog.Conflicts;

/**
 * The table against which a transaction last checked rows. Writes go by the node's own catalog,
 * which may lack an acknowledged change, so rows that do not fit it may still be right.
 */
public final class LastTarget {
  /** The classes of errors after which a client does not send its rows again. */
  private static final Set<String> FINAL_ERRORS = Set.of("22", "23", "42");

  private final WriteServices node;
  private @Nullable Table table;

  LastTarget(WriteServices node) {
    this.node = node;
  }

  /** One that the transaction itself has made or changed does not count. */
  public void note(Table target) {
    table = target.equals(node.ledger().state().catalog().table(target.id())) ? target : null;
  }

  void forget() {
    table = null;
  }

  /** The failure itself, or a conflict if the table has changed. */
  WinnowException explain(WinnowException failure) {
    boolean isFinal = FINAL_ERRORS.contains(failure.state().code().substring(0, 2));
    return isFinal && table != null && hasChanged(table)
        ? Conflicts.conflict(failure.getMessage())
        : failure;
  }

  private boolean hasChanged(Table checked) {
    try {
      LedgerState state = node.lease().holds() ? node.ledger().state() : node.lease().renew();
      return !checked.equals(state.catalog().table(checked.id()));
    } catch (WinnowException noMajority) {
      return false;
    }
  }
}
