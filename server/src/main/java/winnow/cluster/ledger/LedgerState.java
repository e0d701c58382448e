package winnow.cluster.ledger;

/**
 * Everything the cluster has agreed on, as of one ledger entry. Immutable, so any thread may keep
 * and read it.
 */
public record LedgerState(
    long index, Cluster cluster, Catalog catalog, Extents extents, Order order, KeyMap keyMap) {
  public static final LedgerState EMPTY =
      new LedgerState(
          -1, Cluster.UNFOUNDED, Catalog.EMPTY, Extents.EMPTY, Order.EMPTY, KeyMap.NONE);

  /** The state after an entry that changes nothing, such as a rejected command. */
  public LedgerState at(long entryIndex) {
    return new LedgerState(entryIndex, cluster, catalog, extents, order, keyMap);
  }

  public long watermark() {
    return order.watermark();
  }

  public LedgerState with(Cluster changed) {
    return new LedgerState(index, changed, catalog, extents, order, keyMap);
  }

  public LedgerState with(Catalog changed) {
    return new LedgerState(index, cluster, changed, extents, order, keyMap);
  }

  public LedgerState with(Extents changed) {
    return new LedgerState(index, cluster, catalog, changed, order, keyMap);
  }

  public LedgerState with(Order changed) {
    return new LedgerState(index, cluster, catalog, extents, changed, keyMap);
  }

  public LedgerState with(KeyMap changed) {
    return new LedgerState(index, cluster, catalog, extents, order, changed);
  }
}
