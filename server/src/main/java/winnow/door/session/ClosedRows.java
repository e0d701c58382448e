package winnow.door.session;

import java.util.Map;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.CatalogObjects;
import winnow.cluster.ledger.catalog.TableLifetime;

/**
 * Keeps a reader from finding a period closed while some of its rows have yet to show. A closing
 * holds at once, but the rows that were numbered before it may lie above the watermark. Safe from
 * any thread.
 */
final class ClosedRows {
  private record Known(Map<Long, TableLifetime> lifetimes, long endSeq) {}

  private volatile Known known = new Known(Map.of(), 0);

  /** The watermark that covers all rows of all closed periods. */
  @SuppressWarnings("ReferenceEquality") // The ledger never changes a map in place.
  long endSeq(Catalog catalog) {
    Map<Long, TableLifetime> lifetimes = catalog.objects().lifetimes();
    Known last = known;
    if (last.lifetimes != lifetimes) {
      long end =
          lifetimes.values().stream().mapToLong(one -> one.closed().endSeq()).max().orElse(0);
      last = new Known(lifetimes, end);
      known = last;
    }
    return last.endSeq;
  }

  /**
   * For a block's listings: with only the closings whose rows its watermark covers, and the floors
   * that it reads by.
   */
  static Catalog coveredBy(Catalog catalog, long watermark) {
    CatalogObjects objects = catalog.objects();
    for (var each : catalog.objects().lifetimes().entrySet()) {
      TableLifetime lifetime = each.getValue();
      if (lifetime.closed().endSeq() > watermark || lifetime.floor().since() > watermark) {
        TableLifetime seen =
            lifetime
                .with(lifetime.closed().coveredBy(watermark))
                .with(lifetime.floor().seenAt(watermark));
        objects = objects.with(each.getKey(), seen);
      }
    }
    return catalog.with(objects);
  }
}
