package winnow.rows.repair;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.ExtentCommand;
import winnow.cluster.ledger.Holding;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.Vouch;
import winnow.cluster.overlay.ZoneRule;
import winnow.rows.store.FileId;
import winnow.rows.store.LocalStore;
import winnow.rows.store.Throttle;

/** Carries out single repairs. Its methods run on the loop that the janitor runs on. */
final class Mender {
  /**
   * A placement group is read through segment by segment, and may take this much longer for each.
   */
  private static final long PLACEMENT_GROUP_SEGMENT_MILLIS = 1_000;

  private final Host host;
  private final Ledger ledger;
  private final LocalStore store;
  private final Loop loop;
  private final Janitor janitor;
  private final ArchiveWatch archives;
  private final PlacementGroupMender placementGroups;

  Mender(
      Host host,
      Ledger ledger,
      LocalStore store,
      Loop loop,
      Janitor janitor,
      ArchiveWatch archives,
      PlacementGroupMender placementGroups) {
    this.host = host;
    this.ledger = ledger;
    this.store = store;
    this.loop = loop;
    this.janitor = janitor;
    this.archives = archives;
    this.placementGroups = placementGroups;
  }

  CompletableFuture<?> close(Holding holding) {
    return ledger.propose(new ExtentCommand.Close(holding.extent()));
  }

  /** Fetches the copy afresh. What is left of this node's own is the last resort. */
  CompletableFuture<?> fetch(Holding holding, Throttle throttle) {
    if (holding.form() == Holding.Form.PLACEMENT_GROUP) {
      return placementGroups
          .fetch(
              holding,
              one ->
                  store.extentFiles().hasSound(FileId.of(one), 0)
                      ? completedFuture(true)
                      : fetch(one, throttle))
          .thenRunAsync(() -> archives.noteFetched(holding), loop);
    }
    return from(
            holding,
            sources ->
                store.transfers().fetch(FileId.of(holding), holding.rows(), sources, throttle))
        .exceptionallyCompose(failure -> thaw(holding, failure));
  }

  private CompletableFuture<Boolean> from(
      Holding holding, Function<List<Integer>, CompletableFuture<Boolean>> download) {
    int self = ledger.self();
    List<Integer> sources = new ArrayList<>(holding.holders());
    Collections.rotate(sources, Long.hashCode(holding.extent()));
    sources.removeIf(source -> source != self && !ledger.state().cluster().isUp(source));
    sources.sort(Comparator.comparing(ledger.state().cluster()::lags));
    sources.sort(Comparator.comparing(source -> source == self || host.network().suspects(source)));
    if (sources.isEmpty()) {
      return CompletableFuture.failedFuture(
          new WinnowException(SqlState.UNAVAILABLE, "no holder is up"));
    }
    return download
        .apply(sources)
        .whenComplete((_, _) -> store.extentFiles().noteListed(FileId.of(holding)));
  }

  /** Fails as the fetch did, unless this is a log of which only a segment is left. */
  private CompletableFuture<Boolean> thaw(Holding holding, Throwable unfetched) {
    Extent extent = ledger.state().extents().unfrozen().get(holding.extent());
    CompletableFuture<Boolean> thawed =
        extent == null
            ? completedFuture(false)
            : store
                .transfers()
                .thaw(FileId.of(holding), extent.seqs())
                .thenCompose(done -> done ? completedFuture(true) : freezeIfExpired(extent));
    return thawed.thenCompose(done -> done ? thawed : CompletableFuture.failedFuture(unfetched));
  }

  /** A log of which only a stub is left would keep its table's expired rows from being freed. */
  private CompletableFuture<Boolean> freezeIfExpired(Extent extent) {
    long floor = ledger.state().catalog().floorOf(extent.table()).seq();
    if (!extent.closed() || !extent.isCovered(floor) || !extent.holders().contains(ledger.self())) {
      return completedFuture(false);
    }
    return store
        .transfers()
        .stubFor(extent)
        .thenCompose(stub -> stub.isEmpty() ? completedFuture(false) : freeze(extent, stub.get()));
  }

  private CompletableFuture<Boolean> freeze(Extent extent, FileId stub) {
    long losers = ExtentCommand.Freeze.checksumOf(extent.losers());
    return ledger
        .propose(
            new ExtentCommand.Freeze(
                extent.id(), extent.holders(), extent.rows(), losers, stub.checksum()))
        .thenApply(_ -> true);
  }

  /**
   * Makes this node one more holder. The rate is asked for anew for each segment of a placement
   * group.
   */
  CompletableFuture<?> join(Holding holding, List<Integer> holders, Supplier<Throttle> rate) {
    if (holding.form() == Holding.Form.PLACEMENT_GROUP) {
      return joinPlacementGroup(holding, holders, rate);
    }
    FileId file = FileId.of(holding);
    janitor.spare(file);
    return fetchUnlessSound(holding, rate.get())
        .thenCompose(_ -> ledger.propose(holding.moveTo(holders)))
        .whenCompleteAsync((_, failure) -> janitor.release(file, failure == null), loop);
  }

  /**
   * A segment of which no sound copy can be had must not keep the rest of its placement group short
   * of copies. This node then takes a damaged copy, since the ledger lets any holder but the last
   * be retired. It says that it lacks the placement group, keeps trying, and does not vouch for it,
   * so no other holder is dropped on its account.
   */
  private CompletableFuture<?> joinPlacementGroup(
      Holding placementGroup, List<Integer> holders, Supplier<Throttle> rate) {
    AtomicBoolean incomplete = new AtomicBoolean();
    Function<Holding, CompletableFuture<?>> fetchIfPossible =
        segment -> {
          boolean asksAll = areAllUp(segment);
          return fetchUnlessSound(segment, rate.get())
              .thenApply(_ -> true)
              .exceptionallyComposeAsync(
                  failure -> {
                    if (!isDamage(failure)
                        || !isShort(placementGroup)
                        || !asksAll
                        || !areAllUp(segment)) {
                      return CompletableFuture.failedFuture(failure);
                    }
                    incomplete.set(true);
                    return salvage(segment, rate.get());
                  },
                  loop);
        };
    archives.spare(placementGroup);
    return placementGroups
        .fetch(placementGroup, fetchIfPossible)
        .thenCompose(_ -> ledger.propose(placementGroup.moveTo(holders)))
        .whenCompleteAsync(
            (_, failure) -> {
              archives.release(placementGroup, failure == null);
              if (incomplete.get()) {
                archives.noteLacking(placementGroup);
              }
            },
            loop);
  }

  /** A holder that is down may have a sound copy, and must stay the last that can be retired. */
  boolean areAllUp(Holding holding) {
    Cluster cluster = ledger.state().cluster();
    return holding.holders().stream().allMatch(id -> cluster.isUp(id) || cluster.isRetired(id));
  }

  /** Succeeds also if no holder has the file at all. */
  private CompletableFuture<Boolean> salvage(Holding segment, Throttle throttle) {
    return from(
            segment, sources -> store.transfers().salvage(FileId.of(segment), sources, throttle))
        .exceptionallyCompose(
            failure ->
                isDamage(failure)
                    ? completedFuture(false)
                    : CompletableFuture.failedFuture(failure));
  }

  static boolean isDamage(Throwable failure) {
    return WinnowException.of(failure).state().equals(SqlState.DATA_CORRUPTED);
  }

  /** Whether fewer of its holders are up than the cluster keeps copies, or in too few zones. */
  boolean isShort(Holding holding) {
    Cluster cluster = ledger.state().cluster();
    List<Integer> up = holding.holders().stream().filter(cluster::isUp).toList();
    return up.size() < cluster.copies() || !ZoneRule.of(cluster).allowsCopies(up);
  }

  /** A log that is already here may never have been synced, so only a segment is taken as it is. */
  private CompletableFuture<?> fetchUnlessSound(Holding holding, Throttle throttle) {
    return holding.isSegment() && isSound(holding)
        ? completedFuture(true)
        : fetch(holding, throttle);
  }

  /** Drops the other holders, once each voucher has vouched for its copy. */
  CompletableFuture<?> keepOnly(Holding holding, RepairPlanner.Step step, long index) {
    CompletableFuture<Boolean> all = CompletableFuture.completedFuture(true);
    for (int holder : step.vouchers()) {
      var answer =
          new Vouch(holding, index)
              .ask(host, ledger.state(), holder, PLACEMENT_GROUP_SEGMENT_MILLIS);
      all = all.thenCombine(answer, Boolean::logicalAnd);
    }
    return all.thenCompose(
        sound -> {
          if (!sound) {
            throw new WinnowException(SqlState.WRONG_STATE, "a holder has to mend its copy first");
          }
          return ledger.propose(holding.moveTo(step.holders()));
        });
  }

  CompletableFuture<Boolean> vouch(Vouch request) {
    return ledger
        .await(state -> state.index() >= request.index(), Vouch.TIMEOUT_MILLIS)
        .thenComposeAsync(_ -> vouchFor(request.holding()), loop);
  }

  private CompletableFuture<Boolean> vouchFor(Holding holding) {
    if (holding.isDroppedIn(ledger.state())) {
      return completedFuture(true);
    }
    if (holding.form() != Holding.Form.PLACEMENT_GROUP) {
      return completedFuture(isSound(holding) || hasFrozenSoundly(holding));
    }
    return placementGroups
        .isSound(holding, this::isSound)
        .thenApplyAsync(
            sound -> {
              if (!sound) {
                archives.noteLacking(holding);
              }
              return sound;
            },
            loop);
  }

  /** A log may have become a segment since the asker looked. */
  private boolean hasFrozenSoundly(Holding asked) {
    Holding now = asked.in(ledger.state());
    return !asked.isFrozen() && now != null && now.isSegment() && isSound(now);
  }

  private boolean isSound(Holding holding) {
    FileId file = FileId.of(holding);
    return store.extentFiles().hasSound(file, holding.rows())
        && store.extentFiles().scrub(file, holding.rows()) > 0;
  }
}
