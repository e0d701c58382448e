package winnow.query.read;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import winnow.base.host.HeapShare;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Setting;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.overlay.Routes;
import winnow.query.exec.Workspace;
import winnow.query.plan.Plan;
import winnow.query.schedule.Priority;
import winnow.query.schedule.ReaderCores;
import winnow.query.schedule.WorkKind;
import winnow.rows.store.Store;
import winnow.verdict.shard.KeyLookup;

/** Serves pages of this node's copies. Look-ups have their own threads, and wait for no scan. */
final class Holder {
  /** A holder further behind than this is passed over for another. */
  private static final long CATCH_UP_MILLIS = 500;

  /** One row by its key goes before the small scans, which may compute anything. */
  private static final WorkKind ROW_FETCH = new WorkKind(Priority.HIGH, 0);

  private static final int MAX_DEFAULT_THREADS = 16;
  private static final int ASIDE_PER_SLOW_TURN = 4;
  private static final int CORES_PER_LOOKUP_THREAD = 4;

  /** What all of a holder's turns use. */
  record Shared(
      Host host,
      Store store,
      Workspace workspace,
      Tails tails,
      KeyRanges keyRanges,
      LatestRows latest) {
    Shared with(Store other) {
      return new Shared(host, other, workspace, tails, keyRanges, latest);
    }

    /** For one scan of the latest rows. */
    Shared with(Map<Long, SupersededSet> sets) {
      return new Shared(
          host, store, workspace, tails, keyRanges, new LatestRows(sets, latest.totals()));
    }
  }

  private final Shared shared;
  private final Ledger ledger;
  private final RowFetch rows;
  private final KeptJoins keptJoins;
  private final SupersededSetFetcher superseded;
  private final Scheduler scans;
  private final Scheduler lookups;
  private final Scheduler followers;

  private final SlowReads slowReads;
  private final Set<Turn> turns = ConcurrentHashMap.newKeySet();

  /** A cancel may overtake its request, which travels in another lane. */
  private final Cache<Long, Boolean> cancelled;

  private Holder(
      Host host,
      Ledger ledger,
      Store store,
      KeyLookup keys,
      Workspace workspace,
      ReaderCores cores,
      Loop loop) {
    long summaryBytes = HeapShare.LOG_SUMMARIES.of(host);
    superseded = new SupersededSetFetcher(host, keys, workspace);
    this.shared =
        new Shared(
            host,
            store,
            workspace,
            new Tails(summaryBytes * 3 / 4),
            new KeyRanges(summaryBytes / 4),
            new LatestRows(Map.of(), new OutdatedTotals(host, loop, workspace)));
    this.ledger = ledger;
    keptJoins = new KeptJoins(workspace, loop);
    cancelled =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .ticker(() -> TimeUnit.MILLISECONDS.toNanos(host.nowMillis()))
            .expireAfterWrite(Duration.ofSeconds(1))
            .build();
    int fixed = host.settings().getInt(Setting.READ_THREADS, 0);
    IntSupplier threads = () -> fixed > 0 ? fixed : Math.min(MAX_DEFAULT_THREADS, cores.threads());
    int few = Math.clamp(host.cores() / CORES_PER_LOOKUP_THREAD, 1, MAX_DEFAULT_THREADS / 2);
    scans = new Scheduler(host, "scan", cores, threads);
    lookups = new Scheduler(host, "lookup", cores, () -> few);
    followers = new Scheduler(host, "follow", cores, () -> few);
    // A thread has the rank of the one that starts it, and requests come from lower ones.
    followers.submit(WorkKind.OTHER, 0, () -> {});
    slowReads =
        new SlowReads(host::nowMillis, Math.max(1, scans.mostAside() / ASIDE_PER_SLOW_TURN));
    rows = new RowFetch(host, loop, ledger, store, this::fetchRow);
  }

  boolean isScanning() {
    return !turns.isEmpty();
  }

  static Holder start(
      Host host,
      Ledger ledger,
      Store store,
      KeyLookup keys,
      Workspace workspace,
      ReaderCores cores,
      Loop loop) {
    Holder holder = new Holder(host, ledger, store, keys, workspace, cores, loop);
    Routes routes = new Routes(host, ledger);
    host.network().serve(ScanRequest.class, Runnable::run, (_, request) -> holder.answer(request));
    host.network()
        .serve(
            Relay.Ask.class,
            loop,
            (_, ask) ->
                new Relay(holder.shared, holder.scans, holder.lookups, routes, ask).start(loop));
    host.network()
        .serve(Probes.Ask.class, Runnable::run, (_, _) -> CompletableFuture.completedFuture(true));
    host.network().listen(Cancel.class, Runnable::run, (_, cancel) -> holder.cancel(cancel.read()));
    WideReads.serve(host, loop);
    host.meters().gauge("winnow.read.turns", holder.turns, Set::size);
    host.network().serve(RowFetch.Ask.class, holder::fetchRow, (_, ask) -> holder.rows.answer(ask));
    return holder;
  }

  private void fetchRow(Runnable work) {
    lookups.submit(ROW_FETCH, 0, work);
  }

  RowFetch rowFetch() {
    return rows;
  }

  LocalScan scan(ReadPlan plan, Fragment fragment) {
    return new LocalScan(shared, ledger.state(), plan, fragment);
  }

  /**
   * A large cluster's new rows lie on the few holders of its heaviest feeds, where the steps of all
   * projections meet too. A share of the scans' time is less there than a follower needs.
   */
  private Scheduler schedulerFor(ScanRequest request) {
    if (request.isLookup()) {
      return lookups;
    }
    return shared.host.patience().isLargeCluster()
            && request.isShortTail()
            && request.fragment().priority() != Priority.LOW
            && request.follows()
        ? followers
        : scans;
  }

  /** With an older state, the live sets would lack losers that the watermark covers. */
  private CompletableFuture<Page> answer(ScanRequest request) {
    Scheduler scheduler = schedulerFor(request);
    return ledger
        .await(
            state -> state.index() >= request.ledgerIndex(),
            shared.host.patience().millis(CATCH_UP_MILLIS))
        .thenCompose(
            state ->
                request.fragment().scan().mode() == Plan.Mode.LATEST
                    ? answerLatest(scheduler, state, request)
                    : answer(shared, scheduler, state, request));
  }

  private CompletableFuture<Page> answer(
      Shared used, Scheduler scheduler, LedgerState state, ScanRequest request) {
    return used.store.withColdRows(
        store -> attempt(used.with(store), scheduler, state, request),
        page -> page.withheld() || !page.covered().isEmpty(),
        Runnable::run);
  }

  private CompletableFuture<Page> attempt(
      Shared used, Scheduler scheduler, LedgerState state, ScanRequest request) {
    boolean slow = slowReads.enter(request.read());
    return CompletableFuture.completedFuture(request.fragment().inputs().isEmpty())
        .thenCompose(
            plain ->
                plain
                    ? run(new Turn(used, scheduler, state, request, null), slow)
                    : runJoins(used, scheduler, state, request, slow))
        .whenComplete(
            (_, error) -> {
              if (slow) {
                slowReads.leave();
              } else if (error != null && SlowReads.isNoPlace(WinnowException.of(error))) {
                slowReads.add(request.read());
              }
            });
  }

  /** The coordinator asks again for the pieces whose sets do not fit this turn. */
  private CompletableFuture<Page> answerLatest(
      Scheduler scheduler, LedgerState state, ScanRequest request) {
    long table = request.fragment().scan().table().id();
    ReadPlan.requireReadable(state, request.watermark(), table);
    List<ReadPiece> pieces =
        superseded.fitting(state, table, request.watermark(), request.pieces());
    return superseded
        .fetch(state, table, request.watermark(), pieces)
        .thenCompose(
            sets -> {
              ExpiredRows.requireVersionsKept(
                  ledger.state(), table, request.floor(), request.watermark());
              return answer(shared.with(sets), scheduler, state, request.of(pieces));
            });
  }

  private CompletableFuture<Page> runJoins(
      Shared used, Scheduler scheduler, LedgerState state, ScanRequest request, boolean slow) {
    KeptJoins.OfRead joins = keptJoins.borrow(request);
    Supplier<Turn> turn = () -> new Turn(used, scheduler, state, request, joins);
    return CompletableFuture.supplyAsync(turn, Runnable::run)
        .thenCompose(
            first ->
                run(first, slow)
                    .exceptionallyCompose(
                        error ->
                            first.overran()
                                ? run(turn.get(), slow)
                                : CompletableFuture.failedFuture(error)))
        .whenComplete(
            (page, _) ->
                keptJoins.giveBack(
                    joins,
                    page != null
                        && page.covered().stream().mapToLong(ReadPiece::rows).sum()
                            < request.rows()));
  }

  private void cancel(long read) {
    cancelled.put(read, true);
    turns.forEach(turn -> turn.cancelIfOf(read));
    keptJoins.cancel(read);
  }

  private CompletableFuture<Page> run(Turn turn, boolean slow) {
    turns.add(turn);
    if (cancelled.getIfPresent(turn.read()) != null) {
      turn.cancelIfOf(turn.read());
    }
    return turn.start(slow).whenComplete((_, _) -> turns.remove(turn));
  }

  void run(WorkKind kind, Runnable step) {
    scans.submit(kind, scans.nextPlace(), step);
  }
}
