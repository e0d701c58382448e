package winnow.rows.repair;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.Callbacks;
import winnow.base.host.DiskRoom.Use;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Setting;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.HolderSet;
import winnow.cluster.ledger.Holding;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.OtherCopies;
import winnow.cluster.ledger.Vouch;
import winnow.rows.store.Absences;
import winnow.rows.store.FileId;
import winnow.rows.store.HolderPlacement;
import winnow.rows.store.LocalStore;
import winnow.rows.store.Throttle;

/**
 * Keeps this node's files and the ledger in step. Again and again it compares the two, and does its
 * own part of what is missing, so nobody hands out work and a crash loses none.
 */
public final class Repair {
  private static final Logger LOG = LoggerFactory.getLogger(Repair.class);
  private static final long SURVEY_MILLIS = 1_000;
  private static final long RETRY_MILLIS = 1_000;
  private static final long MAX_RETRY_MILLIS = 16_000;
  private static final long RETURN_MILLIS = 15_000;

  /**
   * A tiny extent is mostly waiting, and takes one slot. Larger ones fill the links, and take more.
   */
  private static final int SLOTS = 32;

  private static final int MAX_SLOTS_EACH = 8;
  private static final int ROWS_PER_SLOT = 1 << 11;

  private record Setback(long untilMillis, long forMillis) {}

  private final Host host;
  private final Ledger ledger;
  private final LocalStore store;
  private final Loop loop;
  private final Janitor janitor;
  private final ArchiveWatch archives;
  private final Archiver archiver;
  private final StubCutter stubs;
  private final ExpiryGrace grace;
  private final StubRemover remover;
  private final Mender mender;
  private final Inventory inventory;
  private final Losses losses;
  private final Throttle repairRate;
  private final Throttle balanceRate;
  private final long balanceRows;
  private final long downMillis;
  private final Absences absences = new Absences();
  private final SegmentWatch watch = new SegmentWatch();

  /** Segments that this node should hold, and did not have sound when it last looked. */
  private final Set<FileId> doubtful = new LinkedHashSet<>();

  private final Map<Long, Setback> setbacks = new HashMap<>();
  private final Deque<Holding> queue = new ArrayDeque<>();
  private final Set<Long> underWay = new HashSet<>();
  private final Set<Long> lackedAtStart = new HashSet<>();
  private volatile int lacking;
  private volatile @Nullable Integer shortfall;

  /** The most that was lacking since the archives' present pass began. Null before the first. */
  private @Nullable Integer mostInPass;

  private long restsUntilMillis = Long.MIN_VALUE;
  private int busySlots;

  /**
   * Those of them whose work makes up a missing copy. It never waits for the slots of other work.
   */
  private int urgentSlots;

  private Set<Holding> wanted = Set.of();
  private HolderPlacement placement;
  private RepairPlanner planner;

  private Repair(Host host, Ledger ledger, LocalStore store) {
    this.host = host;
    this.ledger = ledger;
    this.store = store;
    this.loop = host.loop("repair");
    VolumeFiles volumes = new VolumeFiles(host.disk());
    volumes.serve(host);
    this.archives = new ArchiveWatch(host, ledger, store, volumes, loop);
    this.archiver = new Archiver(host, ledger, loop);
    this.stubs = new StubCutter(host, ledger, store.extentFiles());
    this.remover = new StubRemover(host, ledger, loop);
    GreatestKey.serve(host, ledger, store);
    this.grace = new ExpiryGrace(host, ledger);
    this.janitor = new Janitor(host, ledger.self(), store, archives, stubs::noteArrival);
    PlacementGroupMender placementGroups = new PlacementGroupMender(host, ledger, volumes, loop);
    this.mender = new Mender(host, ledger, store, loop, janitor, archives, placementGroups);
    this.losses = new Losses(mender, loop);
    this.inventory =
        new Inventory(ledger, host.disk(), store.extentFiles(), archives, placementGroups, loop);
    this.repairRate = new Throttle(host.settings().getLong(Setting.REPAIR_BYTES_PER_SECOND));
    this.balanceRate = new Throttle(host.settings().getLong(Setting.BALANCE_BYTES_PER_SECOND));
    this.balanceRows = host.settings().getLong(Setting.BALANCE_LEAST_ROWS);
    this.downMillis = host.settings().getLong(Setting.REPAIR_DOWN_MILLIS);
    this.placement = new HolderPlacement(ledger.state().cluster());
    this.planner = plannerFor(ledger.state().cluster(), new Balance(ledger.state(), balanceRows));
  }

  public static Repair start(Host host, Ledger ledger, LocalStore store) {
    Repair repair = new Repair(host, ledger, store);
    host.network().serve(Vouch.class, repair.loop, (_, request) -> repair.mender.vouch(request));
    host.network()
        .serve(OtherCopies.Ask.class, repair.loop, (_, ask) -> repair.inventory.show(ask));
    host.meters().gauge("winnow.repair.lacking", repair, Repair::lacking);
    ledger.replica().subscribeToClusterAndCatalog(repair.loop, repair::noteReturn);
    repair.loop.execute(repair::catchUp);
    Scrubber.start(host, ledger, store.extentFiles());
    return repair;
  }

  /** How many of the copies that this node should hold are missing or damaged. */
  public int lacking() {
    return lacking;
  }

  /**
   * As {@link #lacking}, but it falls only once the archived files are checked too, since a lacked
   * segment may just have joined them. If new ones await a check by then, it falls to the most that
   * was lacking during the pass that ended. Null until they first are checked.
   */
  public @Nullable Integer shortfall() {
    return shortfall;
  }

  /** The tables of rows that this node should hold, and of which no holder has a sound copy. */
  public List<Long> lostTables() {
    return losses.tables();
  }

  /**
   * The files may be newer than the state that the node starts with, so they wait for a fresh one.
   */
  private void catchUp() {
    Callbacks.on(
        loop,
        ledger.read(),
        _ -> {
          survey();
          loop.every(SURVEY_MILLIS, this::survey);
        },
        _ -> loop.after(SURVEY_MILLIS, this::catchUp));
  }

  private void survey() {
    LedgerState state = ledger.state();
    watch.advanceTo(state, holding -> noteChange(state, holding));
    janitor.sweep(state);
    stubs.survey();
    grace.advance(state);
    remover.advance(state);
    boolean awaitsPass = lacking == 0 && !Integer.valueOf(0).equals(shortfall);
    boolean beganPass = archives.survey(state, awaitsPass);
    Balance balance = new Balance(state, balanceRows);
    planner = plannerFor(state.cluster(), balance);
    archiver.advance(planner);
    List<Holding> lacked = lackedSegments(state);
    lacked.addAll(archives.lackedPlacementGroups(state));
    List<Holding> moves = segmentsToMove(state);
    for (Extent extent : state.extents().unfrozen().values()) {
      Holding log = Holding.of(extent);
      if (lacks(log)) {
        lacked.add(log);
      } else if (actsOn(log)) {
        moves.add(log);
      }
    }
    store.noteLost(losses.survey(lacked));
    noteLacking(lacked);
    noteShortfall(beganPass);
    if (isJustBack(state.cluster())) {
      moves.removeIf(holding -> holding.isFrozen() && !isUrgent(holding));
    }
    moves.sort(
        Comparator.comparingLong(h -> h.holders().stream().filter(state.cluster()::isUp).count()));
    queue.clear();
    queue.addAll(lacked);
    queue.addAll(moves);
    List<Holding> spare = queue.isEmpty() ? balance.wantedBy(ledger.self(), planner) : List.of();
    wanted =
        spare.isEmpty() || !store.health().room().allows(Use.BALANCE)
            ? Set.of()
            : Set.copyOf(spare);
    spare.stream().filter(wanted::contains).forEach(queue::add);
    setbacks.values().removeIf(old -> old.untilMillis + MAX_RETRY_MILLIS < host.nowMillis());
    dispatch();
  }

  /**
   * Its key shards catch up first. In a large cluster the writers then move back to it, since those
   * who have its files have been doing its work too.
   */
  private boolean isJustBack(Cluster cluster) {
    return cluster.isRestarting(ledger.self()) || host.nowMillis() < restsUntilMillis;
  }

  /** The mark may come and go between two surveys. */
  private void noteReturn(LedgerState state) {
    if (state.cluster().isRestarting(ledger.self()) && host.patience().isLargeCluster()) {
      restsUntilMillis = host.nowMillis() + RETURN_MILLIS;
    }
  }

  private void noteChange(LedgerState state, Holding segment) {
    archiver.noteChange(state, segment.table());
    FileId file = FileId.of(segment);
    if (!segment.holders().contains(ledger.self()) || segment.in(state) == null) {
      if (store.extentFiles().has(file)) {
        janitor.watch(file);
      }
    } else if (lacks(segment)) {
      doubtful.add(file);
    }
  }

  private List<Holding> lackedSegments(LedgerState state) {
    List<Holding> lacked = new ArrayList<>();
    doubtful.addAll(store.extentFiles().damagedFiles());
    doubtful.removeIf(
        file -> {
          Holding holding = Holding.find(state, file.table(), file.extent());
          boolean listed = holding != null && file.segment() && FileId.of(holding).equals(file);
          return !(listed && lacks(requireNonNull(holding)) && lacked.add(holding));
        });
    return lacked;
  }

  /** The segments are walked only while this node has a part in mending some set of holders. */
  private List<Holding> segmentsToMove(LedgerState state) {
    List<Holding> moves = new ArrayList<>();
    Set<List<Integer>> sets =
        state.extents().holderSets().stream()
            .map(HolderSet::holders)
            .filter(holders -> planner.involves(holders, ledger.self()))
            .collect(Collectors.toSet());
    if (!sets.isEmpty()) {
      Holding.forEach(
          state,
          holding -> {
            if (holding.isFrozen() && sets.contains(holding.holders()) && actsOn(holding)) {
              moves.add(holding);
            }
          });
    }
    return moves;
  }

  private RepairPlanner plannerFor(Cluster cluster, Balance balance) {
    absences.observe(cluster, host.nowMillis());
    placement = placement.of(cluster);
    var overdue =
        new RepairPlanner.Overdue(
            absences.longerThan(downMillis), absences.actuallyLongerThan(downMillis));
    return new RepairPlanner(cluster, placement, overdue, balance);
  }

  /** A node that starts without its rows counts as faulty until it has tried for each of them. */
  private void noteLacking(List<Holding> lacked) {
    lacking = lacked.size();
    Set<Long> extents = new HashSet<>();
    lacked.forEach(holding -> extents.add(holding.extent()));
    // Placement groups are found later than segments, once their volumes have been read.
    if (shortfall == null && lackedAtStart.addAll(Sets.difference(extents, setbacks.keySet()))) {
      LOG.warn("This node lacks {} extents that it should hold, and will fetch them", lacking);
    }
    lackedAtStart.retainAll(extents);
    store.health().setRestoring(!lackedAtStart.isEmpty());
  }

  private void noteShortfall(boolean beganPass) {
    Integer before = shortfall;
    Integer most = mostInPass == null ? null : Math.max(mostInPass, lacking);
    boolean allChecked = !archives.isChecking();
    if (allChecked) {
      shortfall = lacking;
    } else if (beganPass && most != null) {
      shortfall = most;
    } else if (before != null && lacking > before) {
      shortfall = lacking;
    }
    mostInPass = beganPass || allChecked ? Integer.valueOf(lacking) : most;
  }

  private boolean lacks(Holding holding) {
    return holding.rows() > 0
        && holding.holders().contains(ledger.self())
        && (holding.form() == Holding.Form.PLACEMENT_GROUP
            ? archives.lacks(holding)
            : !store.extentFiles().hasSound(FileId.of(holding), holding.rows()));
  }

  private boolean actsOn(Holding holding) {
    if (holding.form() == Holding.Form.OPEN_LOG) {
      return holding.holders().contains(ledger.self()) && planner.mustClose(holding.holders());
    }
    var step = planner.next(holding);
    return step.isPresent() && step.get().actor() == ledger.self();
  }

  private void dispatch() {
    while (!queue.isEmpty() && (isUrgent(queue.element()) ? urgentSlots : busySlots) < SLOTS) {
      Holding queued = queue.remove();
      int urgent = isUrgent(queued) ? slotsFor(queued) : 0;
      long extent = queued.extent();
      Setback setback = setbacks.get(extent);
      if (underWay.contains(extent)
          || (setback != null && host.nowMillis() < setback.untilMillis)) {
        continue;
      }
      CompletableFuture<?> work = begin(queued);
      if (work != null) {
        underWay.add(extent);
        busySlots += slotsFor(queued);
        urgentSlots += urgent;
        Callbacks.on(
            loop, work, _ -> succeeded(queued, urgent), failure -> failed(queued, urgent, failure));
      }
    }
  }

  /** A holder may be lost while a placement group is on its way. */
  private Throttle unhurriedRate(Holding holding) {
    return isUrgent(holding) ? repairRate : balanceRate;
  }

  private boolean isUrgent(Holding holding) {
    return mender.isShort(holding) || lacks(holding);
  }

  /** Decides afresh, since the survey may be a second old. Null if there is nothing to do. */
  private @Nullable CompletableFuture<?> begin(Holding queued) {
    LedgerState state = ledger.state();
    Holding holding = queued.in(state);
    if (holding != null && wanted.contains(holding)) {
      return mender.join(
          holding, Balance.with(holding.holders(), ledger.self()), () -> unhurriedRate(holding));
    }
    if (holding == null || !(lacks(holding) || actsOn(holding))) {
      return null;
    }
    if (holding.form() == Holding.Form.OPEN_LOG) {
      return mender.close(holding);
    }
    if (lacks(holding)) {
      return losses.watch(holding, () -> mender.fetch(holding, repairRate));
    }
    RepairPlanner.Step step = planner.next(holding).orElseThrow();
    return switch (step.kind()) {
      case RESTORE -> mender.join(holding, step.holders(), () -> repairRate);
      case SHIFT -> mender.join(holding, step.holders(), () -> unhurriedRate(holding));
      case DROP -> mender.keepOnly(holding, step, state.index());
    };
  }

  private static int slotsFor(Holding holding) {
    return holding.form() == Holding.Form.PLACEMENT_GROUP
        ? MAX_SLOTS_EACH
        : Math.clamp(holding.rows() / ROWS_PER_SLOT, 1, MAX_SLOTS_EACH);
  }

  private void ended(Holding holding, int urgent) {
    urgentSlots -= urgent;
    underWay.remove(holding.extent());
    busySlots -= slotsFor(holding);
  }

  private void succeeded(Holding holding, int urgent) {
    host.meters().counter("winnow.repair.steps").increment();
    ended(holding, urgent);
    queue.addFirst(holding);
    dispatch();
  }

  private void failed(Holding holding, int urgent, WinnowException failure) {
    LOG.warn("Extent {} is not repaired yet: {}", holding.extent(), failure.getMessage());
    ended(holding, urgent);
    lackedAtStart.remove(holding.extent());
    Setback last = setbacks.get(holding.extent());
    long pause = last == null ? RETRY_MILLIS : Math.min(MAX_RETRY_MILLIS, 2 * last.forMillis);
    setbacks.put(holding.extent(), new Setback(host.nowMillis() + pause, pause));
    dispatch();
  }
}
