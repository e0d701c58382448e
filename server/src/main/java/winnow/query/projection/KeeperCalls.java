package winnow.query.projection;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import winnow.base.host.HeapShare;
import winnow.base.host.Hedge;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.MemoryPool;
import winnow.base.host.Setting;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Member;
import winnow.cluster.overlay.Routes;

/**
 * What a coordinator's reads of projections share: whom to ask first, how long to wait, and room
 * for the answers. All coordinators ask a slice's keepers in one order, so that only one has to
 * step at its readers' pace. Safe from any thread.
 */
public final class KeeperCalls {
  static final long CALL_TIMEOUT_MILLIS = 60_000;

  /** How often a waiting reader looks whether its keeper still seems up. */
  static final long LOOK_MILLIS = 100;

  /**
   * Asking a second keeper makes it step too. So a reader waits this many times as long as for a
   * look-up that is as slow, and at least {@link #LEAST_WAIT_MILLIS}.
   */
  private static final int WAIT_FACTOR = 4;

  private static final long LEAST_WAIT_MILLIS = 150;
  private static final long OUTRUN_MILLIS = 5000;

  /** For so long after its return, a keeper may take seconds even to refuse. */
  private static final long COLD_MILLIS = 60_000;

  private static final long NEWS_MILLIS = 1000;
  private static final int REMEMBERED = 4096;
  private static final int LEAST_ROOM_BYTES = 16 << 10;

  /** A query that holds no more than this needs no turn. */
  private static final int MOST_ROOM_BYTES = 480 << 10;

  private static final Duration SIZES_HOLD = Duration.ofMinutes(1);

  private record Days(long projection, int first, int last) {}

  final Host host;
  final Loop loop;

  /** Those that this node has open, by their ids. */
  final Map<Long, RemoteRead> reads = new ConcurrentHashMap<>();

  /** It starts at random, so that no other process gives a read the same id. */
  private final AtomicLong lastRead;

  private final Ledger ledger;
  private final Routes routes;
  private final Hedge hedge = new Hedge();
  private final MemoryPool firstPages;

  /** By node, until when it is asked last. */
  private final Map<Integer, Long> outrunUntil = new ConcurrentHashMap<>();

  /** By node, until when it counts as having only just come back. */
  private final Map<Integer, Long> coldUntil = new ConcurrentHashMap<>();

  /** By id, since when a projection has answered every live read. */
  private final Cache<Long, Long> answering = newCache();

  /** The ids of those whose aggregates have taken long to scan while they were being made. */
  private final Cache<Long, Boolean> slowToScan = newCache();

  /** By table, when one of its projections last began to answer. */
  private final Cache<Long, Long> newsMillis = newCache();

  /** How many stored rows such reads lately had to go through. */
  private final Cache<Days, Long> storedRows;

  /** By the shape of an aggregate, what one segment lately cost its scan. */
  private final Cache<Long, Long> segmentCosts;

  public KeeperCalls(Host host, Ledger ledger) {
    this.host = host;
    this.ledger = ledger;
    routes = new Routes(host, ledger);
    loop = host.lightLoop("keepers");
    storedRows = newSizes(host);
    segmentCosts = newSizes(host);
    firstPages = new MemoryPool(HeapShare.READ_PAGES.of(host) / 2);
    lastRead = new AtomicLong(host.random().nextLong() >>> 2);
    host.network()
        .listen(GroupMessages.Busy.class, Runnable::run, (_, busy) -> noteBusy(busy.read()));
    host.network()
        .listen(GroupMessages.Slow.class, Runnable::run, (_, slow) -> noteSlow(slow.read()));
    ledger.replica().subscribeToClusterAndCatalog(Runnable::run, this::noteReturns);
  }

  private void noteReturns(LedgerState state) {
    for (Member member : state.cluster().unretired()) {
      if (member.restarting()) {
        coldUntil.put(member.id(), Long.MAX_VALUE);
      } else {
        coldUntil.replace(member.id(), Long.MAX_VALUE, host.nowMillis() + COLD_MILLIS);
      }
    }
  }

  boolean isCold(int node) {
    return host.nowMillis() < coldUntil.getOrDefault(node, Long.MIN_VALUE);
  }

  long scanMillis(Projections.Entry projection) {
    return GroupKeepers.scanMillis(ledger.state(), projection.layout().shown().table());
  }

  private void noteSlow(long id) {
    RemoteRead read = reads.get(id);
    if (read != null) {
      read.warned.complete(true);
    }
  }

  private void noteBusy(long id) {
    RemoteRead read = reads.get(id);
    if (read != null) {
      read.noteBusy();
    }
  }

  long nextRead() {
    return lastRead.incrementAndGet();
  }

  private static <K> Cache<K, Long> newSizes(Host host) {
    return Caffeine.newBuilder()
        .executor(Runnable::run)
        .ticker(() -> TimeUnit.MILLISECONDS.toNanos(host.nowMillis()))
        .expireAfterWrite(SIZES_HOLD)
        .maximumSize(REMEMBERED)
        .build();
  }

  /** Notes the size of a read that names no leading key. */
  public void noteStoredRows(Projections.Entry projection, WantedGroups wanted, long rows) {
    storedRows.put(new Days(projection.id(), wanted.firstDay(), wanted.lastDay()), rows);
  }

  /** 0 if none was lately noted. */
  public long storedRows(Projections.Entry projection, WantedGroups wanted) {
    Long rows =
        storedRows.getIfPresent(new Days(projection.id(), wanted.firstDay(), wanted.lastDay()));
    return rows == null ? 0 : rows;
  }

  /** Measures it, on this thread, unless that was lately done. */
  public long segmentCost(long shape, LongSupplier measure) {
    Long known = segmentCosts.getIfPresent(shape);
    if (known == null) {
      known = measure.getAsLong();
      segmentCosts.put(shape, known);
    }
    return known;
  }

  private static <V> Cache<Long, V> newCache() {
    return Caffeine.newBuilder().executor(Runnable::run).maximumSize(REMEMBERED).build();
  }

  /**
   * Room for the rows that come with the {@link GroupMessages.Opened} of so many slices. When many
   * readers wait, each gets little, and asks again for a larger answer.
   */
  public MemoryPool.Claim firstPages(int slices) {
    MemoryPool.Claim room = firstPages.claim(0);
    long least = (long) slices * LEAST_ROOM_BYTES;
    if (!room.tryResize(Math.max(least, MOST_ROOM_BYTES), firstPages.capacityBytes() / 2)) {
      room.resize(least);
    }
    return room;
  }

  /** A slice's keepers that seem up, in the order in which to ask them. */
  List<Integer> keepersOf(Projections.Entry projection, int slice) {
    return promptFirst(GroupKeepers.of(ledger.state().cluster(), projection, slice));
  }

  List<Integer> promptFirst(List<Integer> all) {
    Cluster cluster = ledger.state().cluster();
    List<Integer> keepers = new ArrayList<>(all);
    keepers.removeIf(node -> !seemsUp(node));
    keepers.sort(Comparator.comparing(node -> cluster.lags(node) || isOutrun(node)));
    return keepers;
  }

  boolean seemsUp(int node) {
    return Routes.seemsUp(ledger.state().cluster(), host.network(), node);
  }

  /** How long a keeper has for its answer before the next is asked too. */
  long waitMillis() {
    // A large cluster's step waits for the slowest of many holders, whichever keeper takes it.
    return host.patience().forSize(Math.max(LEAST_WAIT_MILLIS, WAIT_FACTOR * hedge.millisAfter(1)));
  }

  void noteAnswer(long tookMillis) {
    hedge.note(tookMillis);
    host.patience().retries().succeeded();
  }

  /** A keeper that is merely late is raced only while this node can afford it. */
  boolean mayRace(int late) {
    return !seemsUp(late) || isOutrun(late) || host.patience().retries().spend(1);
  }

  /** Has a keeper asked last, until a while after it has answered a call that it was late for. */
  void noteOutrun(int node, CompletableFuture<?> call) {
    outrunUntil.put(node, Long.MAX_VALUE);
    var _ = call.whenComplete((_, _) -> outrunUntil.put(node, host.nowMillis() + OUTRUN_MILLIS));
  }

  private boolean isOutrun(int node) {
    Long until = outrunUntil.get(node);
    return until != null && host.nowMillis() < until;
  }

  /** Notes whether a projection's keepers had its groups for a live read. */
  public void noteLiveRead(Projections.Entry projection, boolean answered) {
    if (!answered) {
      answering.invalidate(projection.id());
    } else if (answering.getIfPresent(projection.id()) == null) {
      answering.put(projection.id(), host.nowMillis());
      newsMillis.put(projection.layout().shown().table(), host.nowMillis());
    }
  }

  /**
   * Whether a projection of these tables has begun to answer since a time. It is false for the
   * first second, so that one which comes and goes causes few fresh starts.
   */
  public boolean hasNews(Set<Long> tables, long sinceMillis) {
    return host.nowMillis() - sinceMillis >= NEWS_MILLIS
        && newsMillis.getAllPresent(tables).values().stream().anyMatch(at -> at >= sinceMillis);
  }

  public boolean hasBegunToAnswer(Projections.Entry projection, long sinceMillis) {
    Long begun = answering.getIfPresent(projection.id());
    return begun != null && begun >= sinceMillis;
  }

  public void noteSlowScan(Projections.Entry projection) {
    slowToScan.put(projection.id(), true);
  }

  public boolean isSlowToScan(Projections.Entry projection) {
    return slowToScan.getIfPresent(projection.id()) != null;
  }

  /** Whether messages travel by the overlay, and slices take {@link SplitStep}s. */
  public boolean isLargeCluster() {
    return !routes.isDirect();
  }

  /** As {@link Keeper#runRows}. */
  public long runRows() {
    return host.settings().getInt(Setting.PROJECTION_RUN_ROWS);
  }

  public long nowMillis() {
    return host.nowMillis();
  }
}
