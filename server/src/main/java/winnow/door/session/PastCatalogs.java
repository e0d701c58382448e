package winnow.door.session;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import winnow.cluster.ledger.CatalogCommit;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.NameChanges;
import winnow.cluster.ledger.catalog.PastNames;
import winnow.door.session.setting.AsOf;
import winnow.door.session.transaction.Changes;

/** Gives queries of the past their catalogs. Safe from any thread. */
final class PastCatalogs {
  private static final int KEPT_MOMENTS = 1_000;

  /** Later than every watermark, as are the changes that a transaction has yet to commit. */
  private static final long UNCOMMITTED = Long.MAX_VALUE - 1;

  private record Key(long version, PastNames.Moment moment) {}

  /** So that the readers of one moment share their plans. */
  private final Cache<Key, Long> versions =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(KEPT_MOMENTS).build();

  private final Cache<AsOf, PastNames.Moment> moments =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(KEPT_MOMENTS).build();

  private final ClosedRows closedRows = new ClosedRows();

  /** The least watermark at which a live read may see this state's catalog. */
  long firstWatermarkOf(LedgerState state) {
    return Math.max(state.barriers().shownAt(), closedRows.endSeq(state.catalog()));
  }

  /** Null unless a query has lately been prepared for it. Each run finds it anew. */
  PastNames.@Nullable Moment momentOf(AsOf asOf) {
    return moments.getIfPresent(asOf);
  }

  void note(AsOf asOf, PastNames.Moment moment) {
    moments.put(asOf, moment);
  }

  /**
   * The state as a transaction's query sees it. At the transaction's own watermark its changes hold
   * already. To {@code winnow.as_of} they are as late as any other connection's.
   */
  LedgerState at(PastNames.Moment moment, LedgerState real, Changes changes) {
    LedgerState state = changes.over(real);
    Catalog catalog = state.catalog();
    if (moment.chosen() && changes.size() > 0) {
      catalog =
          new NameChanges(
                  real.catalog(),
                  catalog,
                  CatalogCommit.relations(changes.steps()),
                  real.releases().level())
              .numbered(UNCOMMITTED, Set.of());
    }
    if (moment.watermark() >= catalog.objects().past().lastChange()) {
      return state;
    }
    long version =
        versions.get(new Key(catalog.version(), moment), _ -> Changes.provisionalVersion());
    return state.with(catalog.at(version, moment));
  }
}
