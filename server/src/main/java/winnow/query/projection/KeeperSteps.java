package winnow.query.projection;

import io.micrometer.core.instrument.Counter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.catalog.ExpiryBound;
import winnow.cluster.overlay.Routes;
import winnow.query.exec.Execution;
import winnow.query.plan.Plan;
import winnow.query.schedule.Priority;

/**
 * Decides what this node computes for its slices, and when. Those that are being read share a
 * {@link SharedStep} as soon as a reader waits, or in a large cluster take a {@link SplitStep},
 * however late they are. One that is too far behind for a shared step or for any reader, or that
 * nobody reads, takes a {@link LongStep} of its own. For the keeper's loop.
 */
final class KeeperSteps {
  /** What is being read also steps unasked after so much, so that a reader finds little missing. */
  private static final long EAGER_NUMBERS = 1 << 15;

  private static final long EAGER_MILLIS = 100;

  /** A cut is large if so many of its size have the numbers of one long run. */
  private static final int LARGE_CUTS_PER_RUN = 64;

  private static final long APART_MILLIS = 10_000;

  /** The next step reads while those before it compute, so a costly slice holds up no other. */
  private static final int SHARED_AT_ONCE = 3;

  private static final int SPREADS_PER_STEP = 8;
  private static final int BUILDS_AT_ONCE = 4;
  private static final int AWAITED_AT_ONCE = 8;

  /** Over more numbers than this and than its table has rows, {@code latest} is made anew. */
  private static final long MOST_AMENDED_NUMBERS = 1 << 24;

  /** The rows that a shared step reads. */
  private record Source(long table, Plan.Mode mode) {}

  private final Keeper keeper;
  private final Routes routes;
  private final Cuts cuts = new Cuts();
  private final Set<KeptSlice> live = new LinkedHashSet<>();
  private final JointBuilds jointBuilds;
  private final Places builds;
  private final Places catchUps;
  private final Places awaited;

  /** Steps that found no memory are tried one by one, since each may hold what another needs. */
  private final Places cramped;

  private final Counter sharedSteps;
  private final Counter splitSteps;
  private final Counter longSteps;

  private volatile boolean anyLive;

  // For the thread that applies the ledger.
  private long eagerWatermark;
  private long eagerMillis;

  KeeperSteps(Keeper keeper) {
    this.keeper = keeper;
    routes = new Routes(keeper.host(), keeper.ledger());
    jointBuilds = new JointBuilds(keeper);
    builds = new Places(BUILDS_AT_ONCE, _ -> keeper.loop());
    catchUps = new Places(BUILDS_AT_ONCE, _ -> keeper.loop());
    awaited = new Places(AWAITED_AT_ONCE, _ -> keeper.loop());
    cramped = new Places(1, _ -> keeper.loop());
    sharedSteps = keeper.host().meters().counter("winnow.query.groups.steps", "kind", "shared");
    splitSteps = keeper.host().meters().counter("winnow.query.groups.steps", "kind", "split");
    longSteps = keeper.host().meters().counter("winnow.query.groups.steps", "kind", "long");
    keeper.ledger().replica().subscribe(Runnable::run, this::noteWatermark);
  }

  private void noteWatermark(LedgerState state) {
    long watermark = state.watermark();
    long now = keeper.nowMillis();
    cuts.noteWatermark(watermark, now);
    if (anyLive
        && watermark > eagerWatermark
        && (watermark - eagerWatermark >= EAGER_NUMBERS || now - eagerMillis >= EAGER_MILLIS)) {
      eagerWatermark = watermark;
      eagerMillis = now;
      keeper.loop().execute(() -> advance(true));
    }
  }

  /** Says that a reader is taking the slice at this watermark, or waits for it. */
  void noteRead(KeptSlice slice, long watermark) {
    cuts.noteReader(watermark, keeper.nowMillis());
    slice.noteRead();
    live.add(slice);
    anyLive = true;
  }

  /** Starts what readers wait for, and if it is eager, what they soon will. */
  void advance(boolean isEager) {
    LedgerState state = keeper.ledger().state();
    live.removeIf(slice -> !slice.isLive());
    anyLive = !live.isEmpty();
    Map<Source, List<KeptSlice>> ready = new LinkedHashMap<>();
    for (KeptSlice slice : live) {
      if (slice.stepsAlone
          || slice.isReading
          || slice.sharedCount == SHARED_AT_ONCE
          || slice.isResting()
          || slice.awaitsMerges()
          || (slice.splits.isFailing() && slice.isAdvancing())
          || !slice.isBehind(state)
          || (slice.isAdvancing() && slice.nextStart() == state.watermark())) {
        continue;
      }
      long[] wanted = slice.awaited();
      if (maySplitStep(slice, state)) {
        if (wanted.length > 0 || (isEager && isDueUnasked(slice, state))) {
          stepBySplitters(slice, state);
        }
      } else if (maySharedStep(slice, state, wanted.length > 0 ? wanted[0] : state.watermark())) {
        Source source = new Source(slice.table(), slice.layout.stored().mode());
        ready.computeIfAbsent(source, _ -> new ArrayList<>()).add(slice);
      } else if (!slice.isAdvancing()
          && (wanted.length > 0
              || (isEager && slice.isNear(state.watermark()) && isDueUnasked(slice, state)))) {
        var _ = stepAlone(slice, false);
      }
    }
    ready.values().forEach(slices -> stepInGroups(slices, state, isEager));
  }

  /** Only those share a step that are about as far, so that none waits for another to catch up. */
  private void stepInGroups(List<KeptSlice> ready, LedgerState state, boolean isEager) {
    long near = LongStep.numbersHeld(keeper) / SPREADS_PER_STEP;
    while (!ready.isEmpty()) {
      long furthest = ready.stream().mapToLong(KeptSlice::nextStart).max().orElseThrow();
      List<KeptSlice> group =
          ready.stream().filter(slice -> furthest - slice.nextStart() <= near).toList();
      ready.removeAll(group);
      if (group.stream()
          .anyMatch(
              slice -> slice.awaited().length > 0 || (isEager && isDueUnasked(slice, state)))) {
        stepTogether(group, state);
      }
    }
  }

  /** Each slice's step asks all holders, so one of many waits that many times as long. */
  private boolean isDueUnasked(KeptSlice slice, LedgerState state) {
    long numbers = Math.min(EAGER_NUMBERS * slice.slices, slice.numbersPerStep() / 2);
    return slice.slices == 1
        || state.watermark() - slice.nextStart() >= numbers
        || keeper.nowMillis() - slice.tendedMillis >= EAGER_MILLIS * slice.slices;
  }

  /** Whether nothing is amiss that only a long step can mend or tell of. */
  private boolean isSound(KeptSlice slice, LedgerState state) {
    return slice.error() == null
        && slice.clog() == null
        && keeper.nowMillis() >= slice.apartUntilMillis
        && slice.startsRight(state, state.watermark());
  }

  private boolean maySplitStep(KeptSlice slice, LedgerState state) {
    return !routes.isDirect()
        && SplitStep.suits(slice.projection)
        && slice.isNear(state.watermark())
        && isSound(slice, state)
        && !cuts.areTooMany();
  }

  private boolean maySharedStep(KeptSlice slice, LedgerState state, long wanted) {
    long end = slice.nextStart();
    ExpiryBound floor = state.catalog().floorOf(slice.table());
    return isSound(slice, state)
        && slice.planAt(state) != null
        && wanted - end <= slice.numbersPerStep()
        && !isBetterAggregated(slice, state)
        && (!slice.layout.subtracts()
            || (floor.isWholeAt(end) && floor.at(end) == floor.at(state.watermark())));
  }

  /** Many rows that make few groups cost more to send than a read of their own does. */
  private boolean isBetterAggregated(KeptSlice slice, LedgerState state) {
    long largeCuts =
        (state.watermark() - slice.nextStart()) * LARGE_CUTS_PER_RUN / keeper.runRows();
    return slice.hasFewGroups && largeCuts > 0 && largeCuts >= cutsOf(slice, state).length;
  }

  /** The watermarks at which a slice's next runs should end, up to the newest. */
  private long[] cutsOf(KeptSlice slice, LedgerState state) {
    long end = slice.nextStart();
    return Stream.of(
            cuts.between(end, state.watermark(), keeper.nowMillis()),
            slice.awaited(),
            new long[] {state.watermark()})
        .flatMapToLong(Arrays::stream)
        .filter(cut -> cut > end)
        .sorted()
        .distinct()
        .toArray();
  }

  private void stepTogether(List<KeptSlice> slices, LedgerState state) {
    long from = slices.stream().mapToLong(KeptSlice::nextStart).min().orElseThrow();
    long to =
        Math.min(
            state.watermark(),
            from + slices.stream().mapToLong(KeptSlice::numbersPerStep).min().orElseThrow());
    LongStream.Builder ends = LongStream.builder().add(to);
    for (KeptSlice slice : slices) {
      ends.add(slice.nextStart());
      Arrays.stream(cutsOf(slice, state)).filter(cut -> cut < to).forEach(ends);
    }
    List<Plan.Aggregate> plans =
        slices.stream().map(slice -> Objects.requireNonNull(slice.planAt(state))).toList();
    SharedStep step =
        new SharedStep(keeper, state, ends.build().sorted().distinct().toArray(), plans);
    sharedSteps.increment();
    CompletableFuture<?> read =
        CompletableFuture.completedFuture(step).thenCompose(SharedStep::read);
    for (int at = 0; at < slices.size(); at++) {
      KeptSlice slice = slices.get(at);
      Plan.Aggregate plan = plans.get(at);
      long start = slice.nextStart();
      slice.isReading = true;
      takePart(
          slice,
          read,
          to,
          execution -> step.runsOf(slice, plan, start, execution),
          failure -> noteShared(slice, failure));
    }
    var _ =
        read.whenCompleteAsync(
            (_, _) -> {
              slices.forEach(slice -> slice.isReading = false);
              advance(false);
            },
            keeper.loop());
    var _ =
        CompletableFuture.allOf(
                slices.stream().map(slice -> slice.sharedSteps).toArray(CompletableFuture[]::new))
            .whenComplete((_, _) -> step.close());
  }

  /** It does not wait for the read of the step before, since it asks no holder itself. */
  private void stepBySplitters(KeptSlice slice, LedgerState state) {
    long from = slice.nextStart();
    long to = Math.min(state.watermark(), SplitStep.furthestEnd(keeper, slice));
    long[] ends =
        Stream.of(new long[] {from, to}, cuts.allBetween(from, to), slice.awaited())
            .flatMapToLong(Arrays::stream)
            .filter(cut -> from <= cut && cut <= to)
            .sorted()
            .distinct()
            .toArray();
    SplitStep step = new SplitStep(keeper, slice, state, ends);
    splitSteps.increment();
    CompletableFuture<?> read =
        CompletableFuture.completedFuture(step).thenCompose(SplitStep::read);
    takePart(slice, read, to, step::runs, failure -> noteSplit(slice, step, failure));
    var _ = slice.sharedSteps.whenComplete((_, _) -> step.close());
  }

  /** A slice that fails is left to a long step, which tells why. */
  private void noteShared(KeptSlice slice, @Nullable Throwable failure) {
    if (failure != null && WinnowException.of(failure).state().equals(SqlState.UNAVAILABLE)) {
      slice.noteFailure(failure);
    } else if (failure != null) {
      slice.apartUntilMillis = keeper.nowMillis() + APART_MILLIS;
    }
  }

  /** The same, but only once the splitters have failed for as long as readers wait. */
  private void noteSplit(KeptSlice slice, SplitStep step, @Nullable Throwable failure) {
    if (failure == null) {
      slice.splits.noteSuccess(keeper.nowMillis());
    } else if (!slice.splits.noteFailure(
        WinnowException.of(failure).state(),
        step.stretches(),
        keeper.nowMillis(),
        keeper.host().patience().forSize(KeptSlice.LONGEST_WAIT_MILLIS))) {
      slice.apartUntilMillis = keeper.nowMillis() + APART_MILLIS;
    }
  }

  /**
   * Adds the runs that follow from a read, once those of the slice's earlier steps are there.
   *
   * @param ended is given the failure or null, unless an earlier step has failed
   */
  private void takePart(
      KeptSlice slice,
      CompletableFuture<?> read,
      long to,
      Function<Execution, List<GroupRun>> runs,
      Consumer<@Nullable Throwable> ended) {
    long from = slice.nextStart();
    CompletableFuture<List<GroupRun>> made =
        read.thenCompose(
            _ ->
                keeper
                    .work()
                    .submit(KeeperWork.Sort.STEP, slice.bindings(Priority.HIGH), slice, runs));
    slice.sharedEnd = to;
    slice.sharedCount++;
    slice.sharedSteps =
        slice
            .sharedSteps
            .handle((_, _) -> true)
            .thenCompose(_ -> made)
            .whenCompleteAsync(
                (added, failure) -> {
                  if (from == slice.stack.end()) {
                    ended.accept(failure);
                  }
                  add(slice, failure == null ? added : List.of());
                },
                keeper.loop());
    var _ = slice.sharedSteps.whenComplete((_, _) -> advance(false));
  }

  private void add(KeptSlice slice, List<GroupRun> runs) {
    slice.sharedCount--;
    if (!runs.isEmpty() && runs.getFirst().span().from() == slice.stack.end()) {
      runs.forEach(run -> slice.stack.add(run, keeper.nowMillis()));
    } else {
      runs.forEach(keeper.folder()::delete);
    }
    settle(slice);
  }

  /**
   * As {@link #stepAlone}, for a slice that no reader waits for. If it was lately read, its readers
   * may only be waiting for another slice, so it stays with the splitters.
   */
  CompletableFuture<?> stepUnasked(KeptSlice slice, boolean maySpread) {
    if (!slice.isWanted() || !maySplitStep(slice, state())) {
      return stepAlone(slice, maySpread);
    }
    stepBySplitters(slice, state());
    return slice.sharedSteps.handle((_, _) -> true);
  }

  /**
   * Takes a slice some way toward the newest watermark. It completes on the loop, and never fails.
   *
   * @param maySpread whether other nodes may be given its work
   */
  private CompletableFuture<?> stepAlone(KeptSlice slice, boolean maySpread) {
    slice.stepsAlone = true;
    longSteps.increment();
    boolean isRead = slice.isLive() && slice.startsRight(state(), state().watermark());
    Places places = isRead ? awaited : slice.isNear(state().watermark()) ? catchUps : builds;
    return (SqlState.OUT_OF_MEMORY.equals(slice.error()) ? cramped : places)
        .run(() -> computeNext(slice, isRead, maySpread))
        .handleAsync((_, failure) -> endAlone(slice, failure), keeper.loop());
  }

  private LedgerState state() {
    return keeper.ledger().state();
  }

  private boolean endAlone(KeptSlice slice, @Nullable Throwable failure) {
    slice.stepsAlone = false;
    if (failure == null) {
      slice.noteSuccess();
    } else {
      slice.noteFailure(failure);
      if (slice.layout.subtracts() && ExpiryBound.EXPIRED.equals(slice.error())) {
        slice.startOver();
      }
    }
    settle(slice);
    advance(false);
    return true;
  }

  private CompletableFuture<?> computeNext(KeptSlice slice, boolean isRead, boolean maySpread) {
    LedgerState state = state();
    if (slice.stack.isDropped() || !slice.isBehind(state)) {
      return CompletableFuture.completedFuture(true);
    }
    SqlState clog = slice.clog();
    if (clog != null) {
      throw new WinnowException(clog, "its runs cannot be merged");
    }
    long end = slice.stack.end();
    // At a higher priority it would leave all other queries a ninth of the holders' time.
    LongStep step =
        new LongStep(
            keeper,
            slice,
            state,
            isRead ? KeeperWork.Sort.STEP : KeeperWork.Sort.BUILD,
            slice.bindings(Priority.NORMAL),
            keeper.reads()::open);
    long start = slice.startAt(state, state.watermark());
    if (slice.layout.subtracts() && end > 0 && !isWorthAmending(slice, state)) {
      slice.startOver();
      slice.release();
    } else if (end > start && slice.stack.start() != start) {
      return replaceFirst(slice, start, step);
    }
    boolean isCut = isRead && slice.error() == null && slice.stack.end() > start;
    long from = Math.max(start, slice.stack.end());
    boolean isFar = !isRead && !slice.isNear(state.watermark());
    SpreadBuild spread = isFar && maySpread ? SpreadBuild.of(keeper, slice, state) : null;
    if (spread != null) {
      return putAll(slice, spread.runs(step, from, state.watermark()));
    } else if (isFar && JointBuilds.suit(slice, state)) {
      return putAll(slice, jointBuilds.runs(slice, step.bindings(), state, from));
    }
    return putAll(
        slice, step.runs(from, isCut ? cutsOf(slice, state) : new long[] {state.watermark()}));
  }

  private static boolean isWorthAmending(KeptSlice slice, LedgerState state) {
    long end = slice.stack.end();
    return slice.stack.start() == 0
        && state.catalog().floorOf(slice.table()).isWholeAt(end)
        && state.watermark() - end
            <= Math.max(MOST_AMENDED_NUMBERS, state.extents().sumsOf(slice.table()).rows());
  }

  /**
   * Drops the runs below the floor, and computes what lies between it and the first that is left.
   */
  private CompletableFuture<?> replaceFirst(KeptSlice slice, long floor, LongStep step) {
    long to;
    try (RunStack.Pinned all = slice.stack.pin(Long.MAX_VALUE)) {
      to =
          all.runs().stream()
              .mapToLong(run -> run.span().from())
              .filter(from -> from >= floor)
              .findFirst()
              .orElse(all.watermark());
    }
    if (to > floor) {
      slice.stack.dropBefore(to == slice.stack.end() ? floor : to);
      return put(slice, step.run(floor, to));
    }
    slice.stack.dropBefore(floor);
    return CompletableFuture.completedFuture(true);
  }

  private CompletableFuture<?> put(KeptSlice slice, CompletableFuture<GroupRun> run) {
    return run.thenAcceptAsync(made -> slice.stack.put(made, keeper.nowMillis()), keeper.loop());
  }

  /** Those after one that fails would leave a gap, and are deleted. */
  private CompletableFuture<?> putAll(
      KeptSlice slice, CompletableFuture<List<CompletableFuture<GroupRun>>> started) {
    return started.thenCompose(
        runs -> {
          CompletableFuture<?> all = CompletableFuture.completedFuture(true);
          for (CompletableFuture<GroupRun> run : runs) {
            all =
                all.handle((_, failure) -> failure)
                    .thenCompose(failure -> putUnless(failure, slice, run));
          }
          return all;
        });
  }

  private CompletableFuture<?> putUnless(
      @Nullable Throwable failure, KeptSlice slice, CompletableFuture<GroupRun> run) {
    return failure == null
        ? put(slice, run)
        : run.thenAccept(keeper.folder()::delete)
            .handle(
                (_, _) -> {
                  throw WinnowException.of(failure);
                });
  }

  private void settle(KeptSlice slice) {
    slice.mirrors = false;
    slice.tendedMillis = keeper.nowMillis();
    slice.release();
    merge(slice);
  }

  /** Starts the merges that are due. */
  void merge(KeptSlice slice) {
    boolean onlyFew = slice.areMergesResting();
    RunStack.Merge due =
        slice.mirrors
            ? null
            : slice.stack.beginMerge(keeper.nowMillis(), state().watermark(), onlyFew);
    if (due == null) {
      if (!onlyFew && slice.merging == 0) {
        slice.noteMerged();
      }
      return;
    }
    slice.merging++;
    boolean isSmall = due.groups() <= MergeChoice.SMALL_GROUPS;
    slice.smallMerges += isSmall ? 1 : 0;
    var _ =
        keeper
            .work()
            .submit(
                new KeeperWork.Job(
                    isSmall ? KeeperWork.Sort.SMALL_MERGE : KeeperWork.Sort.MERGE,
                    slice.bindings(Priority.NORMAL),
                    slice.layout,
                    slice.dropped),
                slice,
                execution -> {
                  due.run(new GroupMerge(slice.layout, execution));
                  return true;
                })
            .whenCompleteAsync(
                (_, failure) -> {
                  due.close();
                  slice.merging--;
                  slice.smallMerges -= isSmall ? 1 : 0;
                  if (failure == null) {
                    merge(slice);
                  } else if (!onlyFew) {
                    slice.noteMergeFailure(failure);
                  }
                  if (isSmall && slice.awaited().length > 0) {
                    advance(false);
                  }
                },
                keeper.loop());
  }
}
