package winnow.query.engine;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.DiskRoom;
import winnow.base.host.HeapShare;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.MemoryPool;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Restoration;
import winnow.query.engine.kept.GroupKeepers;
import winnow.query.engine.kept.GroupMessages;
import winnow.query.engine.kept.KeptLayout;
import winnow.query.engine.kept.RunFolder;
import winnow.query.engine.kept.ViewLayouts;

/**
 * Decides which aggregates this node keeps, and has them brought up to date while nobody reads
 * them.
 */
final class GroupKeeping {
  private static final Logger LOG = LoggerFactory.getLogger(GroupKeeping.class);
  private static final long TICK_MILLIS = 250;

  /**
   * Fewer steps cost less, since more rows share each group. They leave more for the next reader.
   */
  private static final long STEP_MILLIS = 2000;

  private static final long STANDBY_STEP_MILLIS = 20_000;

  /** A node neither stands in for a keeper nor gives up its groups for a change that lasts less. */
  private static final long SETTLING_MILLIS = 30_000;

  private final Host host;
  private final Ledger ledger;
  private final ViewLayouts views;
  private final KeeperWork work;
  private final RunFolder folder;
  private final CachedGroups cached;
  private final Map<String, KeptGroups> kept = new ConcurrentHashMap<>();

  /** Since when it has been a keeper of what it lacks, or no keeper of what it has. */
  private final Map<String, Long> changedMillis = new HashMap<>();

  private CompletableFuture<Boolean> tick = CompletableFuture.completedFuture(true);

  /** The names that an earlier process left files of. */
  private Set<String> found;

  GroupKeeping(Host host, Queries.Shared shared, KeeperWork work) {
    this.host = host;
    this.ledger = shared.ledger();
    this.views = shared.views();
    this.work = work;
    folder =
        new RunFolder(
            host.disk(),
            new MemoryPool(HeapShare.KEPT_GROUPS.of(host)),
            DiskRoom.keptFromQueries(host.disk(), host.settings()));
    found = folder.names();
    cached = new CachedGroups(host, ledger, work, folder);
  }

  void start(Loop loop) {
    loop.every(
        TICK_MILLIS,
        () -> {
          if (tick.isDone()) {
            tick =
                KeeperWork.inBackground(this::tend)
                    .exceptionally(
                        failure -> {
                          LOG.warn("Materialized views cannot be kept up to date", failure);
                          return false;
                        });
          }
        });
  }

  @Nullable KeptGroups find(GroupMessages.Open open) {
    return open.unnamed() == null
        ? kept.get(open.name())
        : cached.find(open.name(), open.unnamed(), open.page().bindings().zone());
  }

  List<GroupMessages.ViewCopy> describe() {
    LedgerState state = ledger.state();
    Stream<GroupMessages.ViewCopy> copies =
        allViews(state).stream()
            .flatMap(
                view ->
                    Stream.ofNullable(kept.get(nameOf(view, state)))
                        .map(groups -> groups.describe(view.id())));
    Stream<GroupMessages.ViewCopy> unplanned =
        views.failures().entrySet().stream()
            .filter(
                view ->
                    Stream.ofNullable(state.catalog().views().get(view.getKey()))
                        .anyMatch(known -> GroupKeepers.of(state, known).contains(ledger.self())))
            .map(
                view ->
                    new GroupMessages.ViewCopy(
                        view.getKey(), ledger.self(), 0, 0, 0, view.getValue().code()));
    return Stream.concat(copies, unplanned).toList();
  }

  /** None during a restore, whose watermark may still be one at which no rows can be read. */
  private List<ViewLayouts.Entry> allViews(LedgerState state) {
    return Restoration.running(state.catalog()) != null
        ? List.of()
        : views.byTable().values().stream().flatMap(List::stream).toList();
  }

  private static String nameOf(ViewLayouts.Entry view, LedgerState state) {
    return GroupKeepers.nameOf(view.layout(), 0, state, state.watermark());
  }

  private boolean tend() {
    LedgerState state = ledger.state();
    Map<String, ViewLayouts.Entry> named =
        allViews(state).stream()
            .collect(Collectors.toMap(view -> nameOf(view, state), view -> view));
    kept.forEach(
        (name, groups) -> {
          if (!named.containsKey(name) || groups.stack().isUnusable()) {
            drop(name);
          }
        });
    changedMillis.keySet().retainAll(named.keySet());
    named.forEach((name, view) -> tend(name, view, state.cluster()));
    found.stream().filter(name -> !named.containsKey(name)).forEach(folder::deleteAll);
    found = Set.of();
    cached.tend();
    return true;
  }

  private void tend(String name, ViewLayouts.Entry view, Cluster cluster) {
    int self = ledger.self();
    boolean isKeeper = view.keepers().contains(self);
    if (isKeeper == kept.containsKey(name)) {
      changedMillis.remove(name);
    } else if (!isKeeper) {
      if (hasSettled(name)) {
        drop(name);
      }
    } else if (hasSettled(name)
        || GroupKeepers.usual(cluster, view.layout().shown().table(), 0).contains(self)) {
      keep(name, view.layout());
    }
    KeptGroups groups = found.contains(name) ? keep(name, view.layout()) : kept.get(name);
    if (groups != null && isKeeper) {
      groups.tend(view.keepers().getFirst() == self ? STEP_MILLIS : STANDBY_STEP_MILLIS);
    }
  }

  private boolean hasSettled(String name) {
    return host.nowMillis() - changedMillis.computeIfAbsent(name, _ -> host.nowMillis())
        >= SETTLING_MILLIS;
  }

  private KeptGroups keep(String name, KeptLayout layout) {
    return kept.computeIfAbsent(
        name, _ -> new KeptGroups(host, ledger, work, folder, layout, name));
  }

  private void drop(String name) {
    Objects.requireNonNull(kept.remove(name)).stack().drop();
  }
}
