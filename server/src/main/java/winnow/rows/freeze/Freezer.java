package winnow.rows.freeze;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.Callbacks;
import winnow.base.host.DiskRoom.Use;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Request;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.LifetimeCommand;
import winnow.cluster.overlay.Routes;
import winnow.rows.store.FileId;
import winnow.rows.store.HolderPlacement;
import winnow.rows.store.LocalStore;

/**
 * Turns the finished extents that this node holds into segments. The holders stand in a line, and
 * one builds unless someone ahead of it says that it will. Two that build at once only waste work.
 */
public final class Freezer {
  /** Asks a holder whether it means to freeze an extent, and has not failed at it. */
  public record Intends(long extent) implements Request<Boolean> {}

  private static final Logger LOG = LoggerFactory.getLogger(Freezer.class);
  private static final long LOOK_MILLIS = 250;
  private static final long ASK_MILLIS = 2_000;
  private static final long RETRY_MILLIS = 250;
  private static final long OUTAGE_REST_MILLIS = 8_000;
  private static final long NO_OUTAGE = Long.MIN_VALUE / 2;
  private static final int MAX_DOUBLINGS = 5;
  private static final int MAX_SPREADING = 16;
  private static final int FAILURES_BEFORE_AVOIDING = 2;

  private static final class Job {
    final Map<Integer, Integer> failuresByHolder = new HashMap<>();
    long notBeforeMillis;
    long askedMillis;
    int failures;
    boolean mine;
    boolean busy;
    boolean stubOnly;
    @Nullable Built built;

    Job(long nowMillis) {
      notBeforeMillis = nowMillis;
      askedMillis = nowMillis;
    }
  }

  private final Host host;
  private final Ledger ledger;
  private final LocalStore store;
  private final Loop loop;
  private final SegmentWorkers workshop;
  private final TreeMap<Long, Job> jobs = new TreeMap<>();

  /** Jobs that only wait for a worker, or for their turn to be spread, oldest first. */
  private final TreeSet<Long> toBuild = new TreeSet<>();

  private final TreeSet<Long> toSpread = new TreeSet<>();
  private HolderPlacement placement;

  /** When the present outage began. */
  private long outageMillis = NO_OUTAGE;

  private int building;
  private int spreading;

  private Freezer(Host host, Ledger ledger, LocalStore store) {
    this.host = host;
    this.ledger = ledger;
    this.store = store;
    this.loop = host.loop("freeze");
    this.workshop = new SegmentWorkers(host, store);
    this.placement = new HolderPlacement(ledger.state().cluster());
  }

  public static SegmentWorkers start(Host host, Ledger ledger, LocalStore store) {
    Freezer freezer = new Freezer(host, ledger, store);
    Loop loop = freezer.loop;
    Adoptions adoptions = new Adoptions(host.settings(), ledger, store, freezer.workshop);
    host.network().serve(Adopt.class, loop, adoptions::answer);
    host.network()
        .serve(
            Intends.class,
            loop,
            (_, question) -> CompletableFuture.completedFuture(freezer.intends(question.extent)));
    loop.every(LOOK_MILLIS, freezer::look);
    return freezer.workshop;
  }

  /** Expired rows go only once they are frozen, so full disks must not hold that up. */
  static Use useOf(LedgerState state, long id) {
    Extent extent = state.extents().unfrozen().get(id);
    long floor = extent == null ? 0 : state.catalog().floorOf(extent.table()).seq();
    return extent != null && extent.seqs().rowsBelow(floor) > 0 ? Use.EXPIRY : Use.ROWS;
  }

  /** Whether only its keys are still needed. */
  static boolean isFreed(LedgerState state, Extent extent) {
    return extent.isCovered(state.catalog().floorOf(extent.table()).freed());
  }

  private HolderPlacement placementOf(Extent extent) {
    return useOf(ledger.state(), extent.id()) == Use.EXPIRY ? placement.withFullDisks() : placement;
  }

  private boolean intends(long extent) {
    Job job = jobs.get(extent);
    return job != null && job.mine && job.failures < FAILURES_BEFORE_AVOIDING;
  }

  private void look() {
    LedgerState state = ledger.state();
    placement = placement.of(state.cluster());
    if (!Routes.hasOutage(state.cluster())) {
      outageMillis = NO_OUTAGE;
    } else if (outageMillis == NO_OUTAGE) {
      outageMillis = host.nowMillis();
    }
    jobs.keySet().removeIf(id -> !state.extents().unfrozen().containsKey(id));
    for (Extent extent : state.extents().unfrozen().values()) {
      if (extent.closed() && !toBuild.contains(extent.id()) && !toSpread.contains(extent.id())) {
        advance(state, extent.id());
      }
    }
  }

  /** The end of one job costs the same however many wait. */
  private void proceed(long extent) {
    LedgerState state = ledger.state();
    advance(state, extent);
    while (building < workshop.workers() && !toBuild.isEmpty()) {
      advance(state, toBuild.removeFirst());
    }
    while (spreading < MAX_SPREADING && !toSpread.isEmpty()) {
      advance(state, toSpread.removeFirst());
    }
  }

  private boolean isFinishedHere(LedgerState state, @Nullable Extent extent) {
    return extent != null
        && extent.closed()
        && extent.holders().contains(ledger.self())
        && extent.isCovered(state.watermark())
        && state.catalog().table(extent.table()) != null;
  }

  private void advance(LedgerState state, long id) {
    Extent extent = state.extents().unfrozen().get(id);
    if (extent == null || !isFinishedHere(state, extent)) {
      jobs.remove(id);
      return;
    }
    Job job = jobs.computeIfAbsent(id, _ -> new Job(host.nowMillis()));
    if (job.busy || host.nowMillis() < dueMillis(state, extent, job)) {
      return;
    }
    if (!isUsable(extent, ledger.self())
        || !store.extentFiles().hasSound(FileId.log(extent.table(), extent.id()), extent.rows())) {
      job.mine = false;
      return;
    }
    if (!job.mine) {
      claim(extent, job);
    }
    if (job.built != null
        && (!store.extentFiles().hasSound(job.built.file(), 0)
            || job.stubOnly != wantsStub(state, extent, job))) {
      job.built = null;
    }
    if (!job.mine) {
      return;
    }
    if (job.built == null && building < workshop.workers()) {
      build(state, extent, job);
    } else if (job.built != null && spreading < MAX_SPREADING) {
      spread(state, extent, job, job.built);
    } else {
      (job.built == null ? toBuild : toSpread).add(id);
    }
  }

  /**
   * A lost zone closes every open extent at once, and each segment then needs new holders. That
   * waits until the feeds have caught up, and is spread over as long again. So do the extents that
   * they fill meanwhile.
   */
  private long dueMillis(LedgerState state, Extent extent, Job job) {
    if (!host.patience().isLargeCluster()) {
      return job.notBeforeMillis;
    }
    boolean cutShort =
        !extent.holders().stream()
            .allMatch(id -> Routes.seemsUp(state.cluster(), host.network(), id));
    long restMillis = OUTAGE_REST_MILLIS + Math.floorMod(scattered(extent), OUTAGE_REST_MILLIS);
    return Math.max(
        job.notBeforeMillis, (cutShort ? job.notBeforeMillis : outageMillis) + restMillis);
  }

  private static int scattered(Extent extent) {
    return Long.hashCode(extent.id() * 0x9E3779B97F4A7C15L) >>> 1;
  }

  private void claim(Extent extent, Job job) {
    List<Integer> line = new ArrayList<>(extent.holders());
    Collections.rotate(line, scattered(extent));
    // One feed can fill its writer's cores, while the other holders have time.
    line.sort(Comparator.comparing(holder -> holder == extent.writer()));
    line.sort(Comparator.comparing(ledger.state().cluster()::lags));
    long askMillis = host.patience().millis(ASK_MILLIS);
    List<Integer> ahead =
        line.subList(0, line.indexOf(ledger.self())).stream()
            .filter(id -> isUsable(extent, id))
            .toList();
    if (ahead.isEmpty()) {
      job.mine = true;
    } else if (host.nowMillis() >= job.askedMillis + ahead.size() * askMillis) {
      CompletableFuture<Boolean> anyone = CompletableFuture.completedFuture(false);
      for (int holder : ahead) {
        var answer = host.network().call(holder, new Intends(extent.id()), askMillis);
        anyone = anyone.thenCombine(answer.exceptionally(_ -> false), Boolean::logicalOr);
      }
      job.busy = true;
      anyone.thenAcceptAsync(
          taken -> {
            job.busy = false;
            job.mine = !taken;
            job.askedMillis = host.nowMillis();
          },
          loop);
    }
  }

  /** A segment that has failed may be larger than the room here, or on other holders. */
  private static boolean wantsStub(LedgerState state, Extent extent, Job job) {
    return job.failures > 0
        && isFreed(state, extent)
        && state.releases().level() >= LifetimeCommand.Free.UNFROZEN_LEVEL;
  }

  private void build(LedgerState state, Extent extent, Job job) {
    job.stubOnly = wantsStub(state, extent, job);
    job.busy = true;
    building++;
    Callbacks.on(
        loop,
        job.stubOnly ? workshop.buildStub(state, extent) : workshop.build(state, extent),
        segment -> {
          building--;
          job.busy = false;
          job.built = segment;
          proceed(extent.id());
        },
        failure -> {
          building--;
          retryLater(extent, job, failure);
        });
  }

  private void spread(LedgerState state, Extent extent, Job job, Built segment) {
    List<Integer> holders = chooseHolders(extent, job);
    if (!placement.isSafeOn(holders)) {
      job.failuresByHolder.clear();
      return;
    }
    job.busy = true;
    spreading++;
    Attempt attempt =
        new Attempt(
            host,
            ledger,
            state.index(),
            extent,
            segment,
            holder -> loop.execute(() -> job.failuresByHolder.merge(holder, 1, Integer::sum)));
    Callbacks.on(
        loop,
        attempt.run(holders),
        _ -> {
          spreading--;
          job.busy = false;
          proceed(extent.id());
        },
        failure -> {
          spreading--;
          if (failure.state().equals(SqlState.INTERNAL)) {
            job.built = null;
          }
          retryLater(extent, job, failure);
        });
  }

  /**
   * The log's holders, with others in place of those that cannot take the segment now. One that
   * lags stays, since it checks the segment against its own log.
   */
  private List<Integer> chooseHolders(Extent extent, Job job) {
    IntPredicate able =
        id ->
            isUsable(extent, id)
                && (id == ledger.self()
                    || job.failuresByHolder.getOrDefault(id, 0) < FAILURES_BEFORE_AVOIDING);
    List<Integer> staying = extent.holders().stream().filter(able::test).toList();
    IntPredicate prompt = able.and(id -> !ledger.state().cluster().lags(id));
    HolderPlacement among = placementOf(extent);
    List<Integer> holders = among.fill(staying, extent.writer(), placement.copies(), prompt);
    holders = among.fill(holders, extent.writer(), placement.leastCopies(), able);
    return among.withSecondZone(holders, ledger.self(), able);
  }

  private boolean isUsable(Extent extent, int id) {
    return placementOf(extent).takesCopies(id)
        && (id == ledger.self() || !host.network().suspects(id));
  }

  private void retryLater(Extent extent, Job job, WinnowException failure) {
    if (isFinishedHere(ledger.state(), ledger.state().extents().unfrozen().get(extent.id()))) {
      boolean unexpected = failure.state().equals(SqlState.INTERNAL);
      LOG.warn(
          "Extent {} is not frozen yet: {}",
          extent.id(),
          failure.getMessage(),
          unexpected ? failure : null);
    }
    job.busy = false;
    job.notBeforeMillis =
        host.nowMillis() + (RETRY_MILLIS << Math.min(MAX_DOUBLINGS, job.failures++));
    proceed(extent.id());
  }
}
