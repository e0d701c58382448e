package winnow.rows.store;

import winnow.cluster.ledger.LedgerState;

/** The extents that this node holds. Safe from any thread; calls may block on the disk. */
public interface Store {
  /**
   * Opens an extent as of a state that this node has applied, or of a later one if it has been
   * frozen since.
   *
   * @throws winnow.row.WinnowException if this node lacks any of its numbered rows or its exclusion
   *     set. The caller asks another holder.
   */
  Copy open(LedgerState state, long table, long extent);

  /** Says that reading this copy raised DATA_CORRUPTED, so that it is repaired. */
  void reportDamage(long table, long extent);
}
