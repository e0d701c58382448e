package winnow.query.projection;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.Setting;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Restoration;
import winnow.cluster.overlay.Routes;

/**
 * Decides which slices this node keeps, and has them brought up to date while nobody reads them
 * here. The first keeper that can computes them, and the others copy its runs. For the keeper's
 * loop.
 */
final class GroupKeeping {
  private static final Logger LOG = LoggerFactory.getLogger(GroupKeeping.class);
  private static final long TICK_MILLIS = 250;

  /** Fewer steps cost less, since more rows share each group. They leave more for a reader. */
  private static final long STEP_MILLIS = 2000;

  /** A standby that takes over has about so much to catch up. */
  private static final long COPY_MILLIS = 1000;

  /** Runs are still merged after the last rows have come. */
  private static final long IDLE_COPY_MILLIS = 15_000;

  /** A node neither stands in for a keeper nor gives up its groups for a change that lasts less. */
  private static final long SETTLING_MILLIS = 30_000;

  /** A keeper's threads do about half of its work. The collector and the links do the rest. */
  private static final double CHARGED_PART = 0.5;

  /**
   * A slice, and where it belongs.
   *
   * @param isUsual whether this node would keep it if all were up
   */
  private record Placed(
      Projections.Entry projection, int slice, List<Integer> keepers, boolean isUsual) {}

  /** All that the placement follows from. */
  private record Basis(
      Map<Long, List<Projections.Entry>> projections, Cluster cluster, long outvotedAt) {
    boolean isSame(@Nullable Basis other) {
      return other != null
          && projections == other.projections
          && cluster == other.cluster
          && outvotedAt == other.outvotedAt;
    }
  }

  private final Keeper keeper;
  private final Supplier<Map<Long, List<Projections.Entry>>> projections;
  private final KeeperSteps steps;
  private final UnreadUpkeep unread = new UnreadUpkeep();
  private final Map<String, KeptSlice> kept = new TreeMap<>();
  private final Set<KeptSlice> copying = new HashSet<>();

  /** Those that have yet to copy what the other keepers made while this node was away. */
  private final Set<String> outdated = new HashSet<>();

  /** By name, the slices that it keeps or should. */
  private final Map<String, Placed> placed = new TreeMap<>();

  /** Since when it has been a keeper of what it lacks, or no keeper of what it has. */
  private final Map<String, Long> changedMillis = new HashMap<>();

  private @Nullable Basis basis;
  private boolean hadRoomOnDisk = true;
  private boolean wasRestarting;

  /** The names that an earlier process left files of. */
  private Set<String> found;

  GroupKeeping(
      Keeper keeper, Supplier<Map<Long, List<Projections.Entry>>> projections, KeeperSteps steps) {
    this.keeper = keeper;
    this.projections = projections;
    this.steps = steps;
    found = keeper.folder().names();
  }

  void start() {
    keeper.loop().every(TICK_MILLIS, this::tick);
  }

  /** Null unless it keeps that slice, by its newest state, and is fit to be asked for it. */
  @Nullable KeptSlice find(String name) {
    if (!kept.containsKey(name) && replace()) {
      settle();
    }
    noteReturn();
    KeptSlice slice = kept.get(name);
    return slice != null && isOutdated(slice) ? null : slice;
  }

  /**
   * A node that comes back is the first keeper again at once. It would compute all that it has
   * missed, from every holder and while its readers wait, though the others have those runs.
   */
  private void noteReturn() {
    Cluster cluster = keeper.ledger().state().cluster();
    int self = keeper.ledger().self();
    boolean isRestarting = cluster.isUp(self) && cluster.isRestarting(self);
    if (isRestarting && !wasRestarting) {
      outdated.addAll(placed.keySet());
    }
    wasRestarting = isRestarting;
  }

  private boolean isOutdated(KeptSlice slice) {
    if (outdated.contains(slice.name)
        && (!slice.isBehind(keeper.ledger().state()) || promptOthers(slice).isEmpty())) {
      outdated.remove(slice.name);
    }
    return outdated.contains(slice.name);
  }

  private List<Integer> promptOthers(KeptSlice slice) {
    Cluster cluster = keeper.ledger().state().cluster();
    return slice.keepers.stream()
        .filter(node -> node != keeper.ledger().self())
        .filter(node -> Routes.seemsPrompt(cluster, keeper.host().network(), node))
        .toList();
  }

  private void copyMissed(KeptSlice slice) {
    if (!slice.isAdvancing() && copying.add(slice)) {
      var _ =
          copy(slice, promptOthers(slice))
              .thenRun(
                  () -> {
                    copying.remove(slice);
                    outdated.remove(slice.name);
                    slice.tendedMillis = keeper.nowMillis();
                  });
    }
  }

  List<GroupMessages.ViewCopy> describe() {
    return kept.values().stream().map(KeptSlice::describe).toList();
  }

  private void tick() {
    try {
      replace();
      settle();
      noteReturn();
      keeper.folder().replaced().forgetOld(keeper.nowMillis());
      watchRoom();
      unread.note(kept.values(), keeper.ledger().state().watermark(), keeper.nowMillis());
      for (KeptSlice slice : List.copyOf(kept.values())) {
        slice.release(keeper.nowMillis() - KeptSlice.LONGEST_WAIT_MILLIS);
        steps.merge(slice);
        if (isOutdated(slice)) {
          copyMissed(slice);
        } else {
          tend(slice);
        }
      }
      steps.advance(true);
    } catch (RuntimeException failure) {
      LOG.warn("Projections cannot be kept up to date", failure);
    }
  }

  private void watchRoom() {
    keeper.folder().noteRuns(kept.values().stream().mapToLong(slice -> slice.stack.size()).sum());
    boolean hasRoom = keeper.folder().hasRoomOnDisk();
    if (hasRoom && !hadRoomOnDisk) {
      kept.values().forEach(KeptSlice::endRests);
    }
    hadRoomOnDisk = hasRoom;
  }

  /**
   * Says whether the placement may have changed. Nothing is kept during a restore, whose watermark
   * may still be one at which no rows can be read.
   */
  private boolean replace() {
    LedgerState state = keeper.ledger().state();
    boolean keepsAny =
        state.releases().level() >= WantedGroups.LEVEL
            && Restoration.running(state.catalog()) == null;
    Basis now =
        new Basis(
            keepsAny ? projections.get() : Map.of(),
            state.cluster(),
            state.barriers().outvotedAt());
    if (now.isSame(basis)) {
      return false;
    }
    placed.clear();
    now.projections.values().stream().flatMap(List::stream).forEach(each -> place(each, state));
    keeper.folder().noteStacks(placed.size());
    double share = (double) keeper.host().settings().getLong(Setting.LEARN_CPU_PERCENT) / 100;
    unread.allow(CHARGED_PART * share * keeper.host().cores());
    basis = now;
    return true;
  }

  private void place(Projections.Entry projection, LedgerState state) {
    int self = keeper.ledger().self();
    for (int slice = 0; slice < projection.slices(); slice++) {
      String name = GroupKeepers.nameOf(projection.layout(), slice, projection.slices(), state);
      List<Integer> keepers = GroupKeepers.dealt(state.cluster(), projection, slice);
      if (keepers.contains(self) || kept.containsKey(name) || found.contains(name)) {
        boolean isUsual = GroupKeepers.usual(state.cluster(), projection, slice).contains(self);
        placed.put(name, new Placed(projection, slice, keepers, isUsual));
      }
    }
  }

  /** Takes up and gives up slices. A damaged one is taken up again, without its runs. */
  private void settle() {
    List.copyOf(kept.values()).stream()
        .filter(slice -> !placed.containsKey(slice.name) || slice.stack.isUnusable())
        .forEach(slice -> drop(slice.name));
    changedMillis.keySet().retainAll(placed.keySet());
    outdated.retainAll(placed.keySet());
    placed.forEach(this::settle);
    Set<String> left = found;
    found = Set.of();
    left.stream().filter(name -> !kept.containsKey(name)).forEach(keeper.folder()::deleteAll);
  }

  private void settle(String name, Placed place) {
    boolean isKeeper = place.keepers.contains(keeper.ledger().self());
    if (!kept.containsKey(name)
        && (found.contains(name) || (isKeeper && (place.isUsual || hasSettled(name))))) {
      kept.put(name, new KeptSlice(keeper, place.projection, place.slice, name));
      if (wasRestarting) {
        outdated.add(name);
      }
    }
    if (isKeeper == kept.containsKey(name)) {
      changedMillis.remove(name);
    } else if (!isKeeper && hasSettled(name)) {
      drop(name);
    }
    KeptSlice slice = kept.get(name);
    if (slice != null) {
      slice.projection = place.projection;
      // Making a slice fills any node, and the next would have to start that step again.
      LedgerState state = keeper.ledger().state();
      slice.keepers =
          slice.isNear(state.watermark())
              ? GroupKeepers.fullLast(state.cluster(), place.keepers)
              : place.keepers;
    }
  }

  private boolean hasSettled(String name) {
    return keeper.nowMillis() - changedMillis.computeIfAbsent(name, _ -> keeper.nowMillis())
        >= SETTLING_MILLIS;
  }

  private void drop(String name) {
    KeptSlice slice = Objects.requireNonNull(kept.remove(name));
    try {
      slice.stack.drop();
    } finally {
      slice.dropped.raise();
      slice.release();
    }
  }

  /** Copies what other keepers have, and computes a slice only if none before this one will. */
  private void tend(KeptSlice slice) {
    LedgerState state = keeper.ledger().state();
    int rank = slice.keepers.indexOf(keeper.ledger().self());
    boolean isNear = slice.isNear(state.watermark());
    if (rank < 0
        || slice.isAdvancing()
        || slice.stack.isDropped()
        || copying.contains(slice)
        || unread.holdsBack(slice)
        || slice.awaitsMerges()
        || (isNear && slice.isLive() && slice.error() == null)
        || !isDue(slice, state, rank)) {
      return;
    }
    List<Integer> givers = new ArrayList<>(isNear ? slice.keepers.subList(0, rank) : slice.keepers);
    givers.removeIf(
        node ->
            node == keeper.ledger().self()
                || !Routes.seemsUp(state.cluster(), keeper.host().network(), node));
    copying.add(slice);
    var _ =
        copy(slice, givers)
            .thenCompose(
                isTended -> {
                  copying.remove(slice);
                  slice.tendedMillis = keeper.nowMillis();
                  steps.advance(false);
                  return isTended ? CompletableFuture.completedFuture(false) : compute(slice);
                })
            .thenAccept(
                hasComputed -> {
                  if (hasComputed) {
                    tend(slice);
                  }
                });
  }

  private boolean isDue(KeptSlice slice, LedgerState state, int rank) {
    long sinceMillis = keeper.nowMillis() - slice.tendedMillis;
    if (!slice.isBehind(state)) {
      return slice.mirrors && sinceMillis >= IDLE_COPY_MILLIS;
    } else if (rank > 0 && (slice.awaitsOthers || slice.isResting())) {
      return sinceMillis >= (slice.isMade() ? COPY_MILLIS : TICK_MILLIS / 2);
    }
    return !slice.isResting()
        && (sinceMillis >= STEP_MILLIS
            || !slice.isMade()
            || !slice.startsRight(state, state.watermark())
            || state.watermark() - slice.stack.end() >= keeper.runRows());
  }

  /** Says whether one of them, which comes before this node, looks after the slice. */
  private CompletableFuture<Boolean> copy(KeptSlice slice, List<Integer> givers) {
    if (givers.isEmpty()) {
      slice.awaitsOthers = false;
      return CompletableFuture.completedFuture(false);
    }
    int giver = givers.getFirst();
    return RunCopy.from(giver, keeper, slice)
        .thenCompose(
            isSound -> {
              List<Integer> keepers = slice.keepers;
              slice.awaitsOthers =
                  isSound && keepers.indexOf(giver) < keepers.indexOf(keeper.ledger().self());
              return slice.awaitsOthers
                  ? CompletableFuture.completedFuture(true)
                  : copy(slice, givers.subList(1, givers.size()));
            });
  }

  private CompletableFuture<Boolean> compute(KeptSlice slice) {
    slice.mirrors = false;
    return slice.isAdvancing() || slice.isResting() || !slice.isBehind(keeper.ledger().state())
        ? CompletableFuture.completedFuture(false)
        : steps.stepUnasked(slice, !unread.limits(slice)).thenApply(_ -> true);
  }
}
