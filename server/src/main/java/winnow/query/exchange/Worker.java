package winnow.query.exchange;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import winnow.base.host.DiskCalls;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Network;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Ledger;
import winnow.query.exec.Execution;
import winnow.query.exec.Workspace;
import winnow.query.exec.memory.QueryResources;
import winnow.query.read.ReadService;
import winnow.query.schedule.FairQueue;
import winnow.query.schedule.Priority;

/** A node's part in anyone's exchanges: it runs its shares of stages, and serves their output. */
final class Worker {
  static final long POLL_MILLIS = 250;
  static final long LEASE_MILLIS = 20_000;

  /** The lease of a job whose coordinator is down, and so may never end it. */
  private static final long ORPHAN_MILLIS = 2500;

  private static final long CATCH_UP_MILLIS = 500;
  private static final int MAX_JOBS = 256;
  private static final int MAX_YOUNG_SHARES = 4;

  /** An older share may never end, so others start beside it, as far as memory allows. */
  private static final long YOUNG_MILLIS = 2000;

  private static final long MEMORY_PER_SHARE = 20 << 20;

  /** A share's threads keep what they have while they wait for more, so all must fit at once. */
  private static final long MEMORY_PER_THREAD = 32 << 20;

  private final Host host;
  private final Ledger ledger;
  private final ReadService reads;
  private final Workspace workspace;
  private final Loop loop;
  private final IntSupplier threads;

  /** Reads blocks, which may be on disk. */
  private final Loop fetches;

  /** Shares block on the network, so they cannot run on loops. */
  private final ExecutorService pool;

  private final Map<Long, Lease> jobs = new ConcurrentHashMap<>();

  /** A job's end travels in another lane than its stages, and may overtake them. */
  private final Set<Long> dropped = new HashSet<>();

  private final FairQueue<Share> waiting = new FairQueue<>();
  private final Set<Share> young = new HashSet<>();
  private final long maxBusyShares;
  private final Set<Share> busy = new HashSet<>();

  /** What this node holds for one job, for as long as it hears of it. */
  private static final class Lease {
    final Execution execution;
    final Map<Integer, Share> shares = new HashMap<>();
    final long sinceMillis;
    long heardMillis;

    Lease(Execution execution, long sinceMillis) {
      this.sinceMillis = sinceMillis;
      this.execution = execution;
    }
  }

  Worker(
      Host host,
      Ledger ledger,
      ReadService reads,
      Workspace workspace,
      IntSupplier threads,
      ExecutorService pool) {
    this.pool = pool;
    this.host = host;
    this.ledger = ledger;
    this.reads = reads;
    this.workspace = workspace;
    this.threads = threads;
    this.maxBusyShares = Math.max(MAX_YOUNG_SHARES, workspace.memoryBytes() / MEMORY_PER_SHARE);
    this.loop = host.loop("exchange");
    this.fetches = host.loop("exchange-fetch");
  }

  /** Safe from any thread. */
  boolean hasJobs() {
    return !jobs.isEmpty();
  }

  void serve() {
    Network network = host.network();
    network.serve(
        Step.Start.class,
        loop,
        (from, stage) ->
            caughtUp(stage.ledgerIndex()).thenComposeAsync(_ -> startOrDefer(from, stage), loop));
    network.serve(
        Step.Ready.class,
        loop,
        (from, ready) -> {
          requireDisk(from);
          if (workspace.lacksRoomToSpill()) {
            throw new WinnowException(
                SqlState.DISK_FULL, "node " + ledger.self() + " has no room to spill");
          }
          return caughtUp(ready.ledgerIndex()).thenApply(_ -> unheard(ready.partners()));
        });
    network.serve(
        Step.Poll.class,
        loop,
        (from, poll) -> {
          requireDisk(from);
          return statusSoon(share(poll.job(), poll.stage()));
        });
    network.serve(Step.Fetch.class, loop, (_, fetch) -> fetch(fetch));
    network.listen(Step.Keep.class, loop, (_, keep) -> heardOf(keep.job()));
    network.listen(Step.Drop.class, loop, (_, drop) -> drop(drop.job()));
  }

  /** Lets another node's job start again without this one, whose spills may never return. */
  private void requireDisk(int coordinator) {
    if (coordinator != ledger.self()
        && host.disk().calls().filter(DiskCalls::seemHung).isPresent()) {
      throw new WinnowException(
          SqlState.UNAVAILABLE,
          "the disk of node " + ledger.self() + " does not answer",
          "Try again.");
    }
  }

  /** With an older state, a node would take a new table for a dropped one. */
  private CompletableFuture<Boolean> caughtUp(long ledgerIndex) {
    return ledger
        .await(state -> state.index() >= ledgerIndex, host.patience().millis(CATCH_UP_MILLIS))
        .thenApply(_ -> true);
  }

  private Step.Unheard unheard(List<Integer> partners) {
    return new Step.Unheard(partners.stream().filter(host.network()::suspects).toList());
  }

  private CompletableFuture<Step.Status> startOrDefer(int coordinator, Step.Start stage) {
    if (dropped.contains(stage.job())) {
      throw lost();
    }
    if (jobs.containsKey(stage.job()) || olderJobs(stage) < MAX_JOBS) {
      return statusSoon(start(coordinator, stage));
    }
    CompletableFuture<Step.Status> later = new CompletableFuture<>();
    loop.after(POLL_MILLIS, () -> later.complete(new Step.Status(false, 0, null, true)));
    return later;
  }

  /**
   * A job that waits here keeps its places on other nodes. It waits only for older ones, in an
   * order that is the same on all nodes, so no two wait for each other.
   */
  private long olderJobs(Step.Start stage) {
    return jobs.entrySet().stream()
        .filter(
            other ->
                other.getValue().sinceMillis == stage.sinceMillis()
                    ? other.getKey() < stage.job()
                    : other.getValue().sinceMillis < stage.sinceMillis())
        .count();
  }

  private Share start(int coordinator, Step.Start stage) {
    if (!jobs.containsKey(stage.job())) {
      jobs.put(
          stage.job(), new Lease(workspace.open(stage.fragment().bindings()), stage.sinceMillis()));
      loop.after(ORPHAN_MILLIS, () -> expire(stage.job(), coordinator));
    }
    Lease job = requireNonNull(heardOf(stage.job()));
    Map<Integer, Output> earlier =
        Map.copyOf(
            Maps.transformValues(
                Maps.filterValues(job.shares, Share::hasSucceeded), Share::output));
    return job.shares.computeIfAbsent(
        stage.stage(),
        _ -> {
          Share share =
              new Share(
                  stage,
                  job.execution,
                  host.network(),
                  reads,
                  workspace.memoryBytes(),
                  ledger.self(),
                  earlier);
          waiting.add(share.kind(), 0, share);
          startWaiting();
          return share;
        });
  }

  /** A share needs only finished stages, so making it wait cannot deadlock. */
  private void startWaiting() {
    for (Share next; (next = waiting.poll(this::hasRoomFor, _ -> true)) != null; ) {
      Share share = next;
      long startMillis = host.nowMillis();
      young.add(share);
      busy.add(share);
      // On a busy node, more threads would only add to the memory in use.
      long affordable = Math.min(threads.getAsInt(), workspace.memoryBytes() / MEMORY_PER_THREAD);
      if (busy.stream().filter(each -> !each.result().isDone()).count() > 1
          || share.kind().priority() == Priority.LOW) {
        busy.forEach(Share::shareCores);
      }
      share.start(
          pool,
          (int) Math.max(1, affordable / countFrom(share.kind().priority(), busy)),
          QueryResources.coresForLongWork(host.cores()));
      Loop.Timer aging = loop.after(YOUNG_MILLIS, () -> makeRoomAfter(share));
      share
          .result()
          .whenCompleteAsync(
              (_, _) -> {
                aging.cancel();
                busy.remove(share);
                waiting.charge(share.kind(), 1000 * (host.nowMillis() - startMillis));
                makeRoomAfter(share);
              },
              loop);
    }
  }

  /** Shares of a lower priority keep none from starting. */
  private boolean hasRoomFor(Priority priority) {
    return countFrom(priority, young) < MAX_YOUNG_SHARES
        && (busy.size() < maxBusyShares || countFrom(priority, busy) == 0);
  }

  private static long countFrom(Priority lowest, Set<Share> shares) {
    return shares.stream().filter(share -> share.kind().priority().compareTo(lowest) >= 0).count();
  }

  private void makeRoomAfter(Share share) {
    young.remove(share);
    startWaiting();
  }

  private @Nullable Lease heardOf(long id) {
    Lease job = jobs.get(id);
    if (job != null) {
      job.heardMillis = host.nowMillis();
    }
    return job;
  }

  private Share share(long id, int stage) {
    Lease job = heardOf(id);
    Share share = job == null ? null : job.shares.get(stage);
    if (share == null) {
      throw lost();
    }
    return share;
  }

  /** Missing output is never read as empty. */
  private static WinnowException lost() {
    return new WinnowException(
        SqlState.UNAVAILABLE, "a node no longer has its part of the query", "Try again.");
  }

  private CompletableFuture<Step.Status> statusSoon(Share share) {
    CompletableFuture<Step.Status> status = share.result().copy();
    Loop.Timer timer =
        loop.after(POLL_MILLIS, () -> status.complete(new Step.Status(false, 0, null, false)));
    status.whenCompleteAsync((_, _) -> timer.cancel(), loop);
    return status;
  }

  private CompletableFuture<Step.Blocks> fetch(Step.Fetch fetch) {
    Share share = share(fetch.job(), fetch.stage());
    if (!share.hasSucceeded()) {
      throw lost();
    }
    return CompletableFuture.supplyAsync(
        () -> share.output().read(fetch.span(), fetch.from(), fetch.bytes()), fetches);
  }

  private void expire(long id, int coordinator) {
    Lease job = jobs.get(id);
    long leaseMillis = ledger.state().cluster().isUp(coordinator) ? LEASE_MILLIS : ORPHAN_MILLIS;
    if (job != null && host.nowMillis() - job.heardMillis < leaseMillis) {
      loop.after(ORPHAN_MILLIS / 4, () -> expire(id, coordinator));
    } else {
      drop(id);
    }
  }

  private void drop(long id) {
    if (dropped.add(id)) {
      loop.after(LEASE_MILLIS, () -> dropped.remove(id));
    }
    Lease job = jobs.remove(id);
    if (job != null) {
      job.shares.values().forEach(share -> share.fail(lost()));
      job.execution.close();
    }
  }
}
