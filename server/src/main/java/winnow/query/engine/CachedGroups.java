package winnow.query.engine;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Host;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.query.engine.kept.GroupKeepers;
import winnow.query.engine.kept.KeptAggregate;
import winnow.query.engine.kept.KeptLayout;
import winnow.query.engine.kept.RunFolder;
import winnow.query.engine.kept.ViewLayouts;

/**
 * The large aggregates that a node keeps without a view, because they are asked for again and
 * again. They are brought up to date only by their readers, and do not outlive the process.
 */
final class CachedGroups {
  static final long IDLE_MILLIS = 600_000;
  private static final int MOST_KEPT = 8;
  private static final int MOST_CANDIDATES = 1024;
  private static final long MOST_BYTES_EACH = 512 << 20;

  private record Used(KeptGroups groups, long millis) {}

  private final Host host;
  private final Ledger ledger;
  private final KeeperWork work;
  private final RunFolder folder;
  private final Map<String, Used> kept = new ConcurrentHashMap<>();
  private final Cache<String, Boolean> askedOnce =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumSize(MOST_CANDIDATES)
          .expireAfterWrite(Duration.ofMillis(IDLE_MILLIS))
          .build();

  CachedGroups(Host host, Ledger ledger, KeeperWork work, RunFolder folder) {
    this.host = host;
    this.ledger = ledger;
    this.work = work;
    this.folder = folder;
  }

  /**
   * Null unless they are kept. Making them costs a run of the query, so the first request does not.
   */
  @Nullable KeptGroups find(String name, KeptAggregate aggregate, String zone) {
    Used used =
        kept.compute(
            name,
            (_, known) -> {
              if (known != null) {
                return new Used(known.groups, host.nowMillis());
              }
              if (askedOnce.asMap().put(name, true) == null || kept.size() >= MOST_KEPT) {
                return null;
              }
              KeptGroups groups =
                  new KeptGroups(
                      host,
                      ledger,
                      work,
                      folder,
                      new KeptLayout(ViewLayouts.NO_VIEW, aggregate, zone),
                      name);
              groups.tend(0);
              return new Used(groups, host.nowMillis());
            });
    return used == null ? null : used.groups;
  }

  void tend() {
    LedgerState state = ledger.state();
    kept.forEach(
        (name, used) -> {
          KeptGroups groups = used.groups;
          if (host.nowMillis() - used.millis >= IDLE_MILLIS
              || groups.stack().isUnusable()
              || groups.describe(ViewLayouts.NO_VIEW).bytes() > MOST_BYTES_EACH
              || state.catalog().table(groups.layout().shown().table()) == null
              || !name.equals(GroupKeepers.nameOf(groups.layout(), 0, state, state.watermark()))) {
            kept.remove(name);
            groups.stack().drop();
          } else {
            groups.merge();
          }
        });
  }
}
