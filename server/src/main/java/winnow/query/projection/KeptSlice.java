package winnow.query.projection;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.row.Batches;
import winnow.base.row.Effort;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.LedgerState;
import winnow.query.exec.Execution;
import winnow.query.exec.function.HashParts;
import winnow.query.plan.Bindings;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.read.Fragment;
import winnow.query.read.ReadPlan;
import winnow.query.schedule.Priority;
import winnow.query.sql.rel.Failures;

/**
 * One slice of a projection on one of its keepers: its runs, the readers that wait for more of
 * them, and how its last work ended. What changes is for the keeper's loop.
 *
 * <p>A run of winners has the rows that are numbered within its span, so the stack starts at the
 * table's floor. A run of {@code latest} has the aggregate at its end less that at its start, so
 * that stack starts at 0.
 */
final class KeptSlice {
  private static final Logger LOG = LoggerFactory.getLogger(KeptSlice.class);

  private static final long NEVER = Long.MIN_VALUE / 2;

  /** No reader waits for a keeper that lacks the numbers of more runs than this for each slice. */
  private static final long MOST_AWAITED_RUNS = 2;

  /** So long after a reader, it is kept ready for the next. */
  private static final long LIVE_MILLIS = 3000;

  /** So long after a reader, even one that it refused, catching up comes before other work. */
  private static final long WANTED_MILLIS = 60_000;

  /** A common leading key may give its slice so many times the rows of the others. */
  private static final int BUSIEST_SLICE = 8;

  /** A reader also waits for this part of a long history, since its scan could read all of it. */
  private static final int AWAITED_PART = 128;

  /** One that lacks the numbers of more runs than this has long work ahead. */
  private static final int FAR_RUNS = 16;

  private static final int TELLING_ROWS = 8;

  /** So many new rows of {@code latest} are soon dealt with, whatever they amend. */
  private static final long SHORT_GAP_NUMBERS = 100_000;

  /** Taking back a row that lies far from the others costs about as much as scanning so many. */
  private static final int ROWS_SCANNED_PER_AMENDMENT = 300;

  /** While its merges fail, it takes no more runs than these. */
  private static final int MOST_UNMERGED_RUNS = 64;

  /**
   * Readers wait for a step for as long as their scans may take, within these times. For a large
   * table the longer one is that of several scans, which few clusters could afford to all readers.
   */
  private static final long LEAST_WAIT_MILLIS = 2000;

  static final long LONGEST_WAIT_MILLIS = 10_000;

  private static final int SCANS_AWAITED = 20;

  private record Waiter(long watermark, long sinceMillis, CompletableFuture<Boolean> released) {}

  final long id;
  final boolean isLearnt;
  final KeptLayout layout;
  final int slice;
  final int slices;
  final String name;
  final RunStack stack;

  /** Is raised when this node gives it up. */
  final StopSignal dropped = new StopSignal();

  /** Only its turn among the keepers may change. */
  Projections.Entry projection;

  /** In the order in which readers ask them. This node may no longer be one. */
  List<Integer> keepers = List.of();

  /** Whether a long step of it is under way. */
  boolean stepsAlone;

  /** Completes on the loop, when the shared steps that it takes part in have added their runs. */
  CompletableFuture<?> sharedSteps = CompletableFuture.completedFuture(true);

  /** How many those are, and whether the last is still reading its rows. */
  int sharedCount;

  boolean isReading;

  /** Where the last of those ends. */
  long sharedEnd;

  /** Whether its last runs came from another keeper, which then merges them too. */
  boolean mirrors;

  /** How many merges of it are under way, and how many of those are small. */
  int merging;

  int smallMerges;

  /** Whether runs that another keeper has merged are on their way. */
  boolean fetchesMerged;

  /** Whether a keeper that comes before this one was looking after it, when last asked. */
  boolean awaitsOthers;

  long askedMillis = NEVER;
  long tendedMillis = NEVER;

  /** Until then it takes no part in shared steps, since one has failed on it. */
  long apartUntilMillis = NEVER;

  final SplitProgress splits = new SplitProgress();

  /** Until then no other node is asked to make its runs. */
  long aloneUntilMillis = NEVER;

  /** Whether its last long piece had about all the groups that one should, or more. */
  volatile boolean fillsPieces;

  /** Whether that piece had a group for every few of its rows. */
  volatile boolean hasManyGroups;

  /** How many rows one run of a long step should be made of; 0 if nothing is known. */
  volatile long rowsPerRun;

  /** Whether the holders have lately made far fewer groups than they read rows of it. */
  volatile boolean hasFewGroups;

  /** Whether a hash table would do little for the rows of a shared step. */
  volatile boolean rowsSeldomMeet;

  /** The part of the new numbers that amended older rows, in the last long step that showed it. */
  private volatile double amendedShare;

  private final Keeper keeper;
  private final List<Waiter> waiters = new ArrayList<>();
  private final AtomicLong cpuMicros = new AtomicLong();
  private volatile Plan.@Nullable Aggregate plan;

  /** It is made once it has reached this watermark. */
  private long madeAt;

  private long takenCpuMicros;
  private long readMillis = NEVER;
  private final Failing steps = new Failing();
  private final Failing merges = new Failing();

  /** The first reader's wait for a watermark that it has yet to reach, even if that has left. */
  private @Nullable Waiter longestWait;

  KeptSlice(Keeper keeper, Projections.Entry projection, int slice, String name) {
    this.keeper = keeper;
    this.slice = slice;
    this.name = name;
    this.projection = projection;
    id = projection.id();
    isLearnt = projection.isLearnt();
    layout = projection.layout();
    slices = projection.slices();
    stack =
        new RunStack(
            keeper.folder(), name, keeper.folder().recover(name, keeper.ledger()::includes));
    madeAt = stack.end() > 0 ? 0 : keeper.ledger().state().watermark();
    rowsPerRun = LongStep.firstRowsPerRun(keeper, projection);
  }

  long table() {
    return layout.shown().table();
  }

  /** Whether this node is computing its next runs. */
  boolean isAdvancing() {
    return stepsAlone || !sharedSteps.isDone();
  }

  /** With many slices, steps that outran the merges would fill the memory of all. */
  boolean awaitsMerges() {
    return smallMerges > 0 && keeper.folder().isOverShare(stack.size());
  }

  /** Where its next step starts, if those under way succeed. */
  long nextStart() {
    return sharedSteps.isDone() ? stack.end() : sharedEnd;
  }

  /** Where the runs have to start for a read at this watermark. */
  long startAt(LedgerState state, long watermark) {
    return layout.subtracts() ? 0 : state.catalog().floorOf(table()).at(watermark);
  }

  /** Whether its runs add up to the aggregate at this watermark, or at an earlier one. */
  boolean startsRight(LedgerState state, long watermark) {
    return stack.end() > 0 && stack.start() == startAt(state, watermark);
  }

  boolean isBehind(LedgerState state) {
    return stack.end() < state.watermark()
        || (stack.end() > 0 && !startsRight(state, state.watermark()));
  }

  boolean isMade() {
    return stack.end() > 0 && stack.end() >= madeAt;
  }

  /** Whether a reader at this watermark does better to wait for it than to scan. */
  boolean isNear(long watermark) {
    long fewNumbers = MOST_AWAITED_RUNS * keeper.runRows() * slices;
    return isMade() && watermark - stack.end() <= Math.max(fewNumbers, stack.end() / AWAITED_PART);
  }

  boolean isFarBehind(long watermark) {
    return watermark - nextStart() > FAR_RUNS * keeper.runRows();
  }

  /**
   * Whether computing the changes of {@code latest} over so many numbers takes longer than a scan.
   *
   * @param leastCost what each number is taken to cost at least, in scanned rows
   */
  boolean isSlowerThanScan(long numbers, int leastCost, LedgerState state) {
    double cost = Math.max(leastCost, ROWS_SCANNED_PER_AMENDMENT * amendedShare);
    return layout.subtracts()
        && numbers > SHORT_GAP_NUMBERS
        && cost * (double) numbers > (double) state.extents().sumsOf(table()).rows();
  }

  /** Safe from any thread. */
  void noteAmendments(long numbers, long amendments) {
    if (numbers >= SHORT_GAP_NUMBERS / 8) {
      amendedShare = (double) amendments / (double) numbers;
    }
  }

  /** Gives up its runs. Nobody waits for it until it has been made again. */
  void startOver() {
    stack.dropBefore(Long.MAX_VALUE);
    madeAt = keeper.ledger().state().watermark();
  }

  void noteRead() {
    readMillis = keeper.nowMillis();
  }

  boolean isLive() {
    return !stack.isDropped()
        && (!waiters.isEmpty() || keeper.nowMillis() - readMillis < LIVE_MILLIS);
  }

  boolean isWanted() {
    return keeper.nowMillis() - askedMillis < WANTED_MILLIS;
  }

  /** Completes when it has this watermark, or there is no point in waiting any longer. */
  CompletableFuture<Boolean> await(long watermark, StopSignal stop) {
    Waiter waiter = new Waiter(watermark, keeper.nowMillis(), new CompletableFuture<>());
    waiters.add(waiter);
    longestWait = longestWait == null ? waiter : longestWait;
    return stop.during(
        waiter.released,
        () -> {
          waiters.remove(waiter);
          waiter.released.completeExceptionally(Effort.canceled());
        });
  }

  /**
   * Whether it has kept a reader waiting for so long that the next does better to scan. The scans
   * of all who wait would share the holders, and slow the step down.
   */
  boolean isOverdue(LedgerState state) {
    long leastMillis = keeper.host().patience().forSize(LEAST_WAIT_MILLIS);
    if (longestWait == null || keeper.nowMillis() - longestWait.sinceMillis < leastMillis) {
      return false;
    }
    long scanMillis = GroupKeepers.scanMillis(state, table());
    return keeper.nowMillis() - longestWait.sinceMillis
        >= Math.min(longestWaitMillis(scanMillis), Math.max(1, waiters.size()) * scanMillis);
  }

  /** It ends before the reader's call does. */
  private long longestWaitMillis(long scanMillis) {
    return Math.clamp(
        SCANS_AWAITED * scanMillis,
        keeper.host().patience().forSize(LONGEST_WAIT_MILLIS),
        KeeperCalls.CALL_TIMEOUT_MILLIS * 3 / 4);
  }

  /** The watermarks that readers wait for, and that no shared step under way reaches. */
  long[] awaited() {
    long reached = sharedSteps.isDone() ? -1 : sharedEnd;
    return waiters.stream()
        .mapToLong(Waiter::watermark)
        .filter(wanted -> wanted > reached)
        .sorted()
        .toArray();
  }

  /**
   * Lets go of the readers that it can answer, or that have waited since this time. Those of a
   * large table wait for longer.
   */
  void release(long sinceMillis) {
    boolean isHopeless = error() != null || !isMade();
    if (longestWait != null && (isHopeless || longestWait.watermark <= stack.end())) {
      longestWait = null;
    }
    LedgerState state = keeper.ledger().state();
    boolean startsRight = !waiters.isEmpty() && startsRight(state, state.watermark());
    long longerMillis =
        waiters.isEmpty()
            ? 0
            : longestWaitMillis(GroupKeepers.scanMillis(state, table())) - LONGEST_WAIT_MILLIS;
    List<Waiter> done = new ArrayList<>();
    waiters.removeIf(
        waiter ->
            (isHopeless
                    || waiter.sinceMillis + longerMillis <= sinceMillis
                    || (startsRight && waiter.watermark <= stack.end()))
                && done.add(waiter));
    done.forEach(waiter -> waiter.released.complete(true));
  }

  void release() {
    release(NEVER);
  }

  /** The state with which its last step failed, or null. */
  @Nullable SqlState error() {
    return steps.error();
  }

  /** Whether a row's values caused it, so that any node would meet it alike. */
  static boolean isOfARow(Throwable failure) {
    return isOfARow(WinnowException.of(failure).state());
  }

  static boolean isOfARow(SqlState error) {
    return error.code().startsWith("22");
  }

  void noteFailure(Throwable failure) {
    note(steps, failure);
  }

  private void note(Failing work, Throwable failure) {
    WinnowException cause = WinnowException.of(failure);
    if (!cause.state().equals(work.error()) && !stack.isDropped()) {
      LOG.info("The kept groups {} stay behind: {}", name, cause.getMessage());
      if (cause.state().equals(SqlState.INTERNAL)) {
        LOG.error("Keeping {} failed", name, failure);
      }
    }
    work.note(cause.state(), keeper.nowMillis());
  }

  void noteSuccess() {
    steps.clear(keeper.nowMillis());
  }

  boolean isResting() {
    return steps.isResting(keeper.nowMillis()) || splits.isResting(keeper.nowMillis());
  }

  void noteMergeFailure(Throwable failure) {
    note(merges, failure);
  }

  /** Says that no merge is left which has failed. */
  void noteMerged() {
    if (clog() != null) {
      steps.endRest();
    }
    merges.clear(keeper.nowMillis());
  }

  boolean areMergesResting() {
    return merges.isResting(keeper.nowMillis());
  }

  /** Why it takes no more runs, which would fill the memory of all slices; or null. */
  @Nullable SqlState clog() {
    return merges.error() != null && stack.size() > MOST_UNMERGED_RUNS ? merges.error() : null;
  }

  /** Says that the disk has room again. */
  void endRests() {
    steps.endRest();
    merges.endRest();
  }

  /** Binds an aggregate with its keys, for the rows of this slice. Safe from any thread. */
  Plan.Aggregate bind(KeptAggregate aggregate, LedgerState state, Execution execution) {
    Plan.Aggregate states = statesOf(aggregate.narrowed(keyTest()), state, execution);
    if (aggregate.equals(layout.stored())) {
      plan = states;
    }
    return states;
  }

  /** What makes the keys and states of all slices. Safe from any thread. */
  Plan.Aggregate bindAllSlices(LedgerState state, Execution execution) {
    return statesOf(layout.stored(), state, execution);
  }

  private Plan.Aggregate statesOf(KeptAggregate aggregate, LedgerState state, Execution execution) {
    ReadPlan.requireReadable(state, 0, table());
    Table source = Objects.requireNonNull(state.catalog().table(table()));
    Plan.Aggregate whole = (Plan.Aggregate) execution.bind(aggregate.over(source));
    return whole.as(Plan.Phase.PARTIAL, whole.input());
  }

  /**
   * A condition on the keys that its groups pass. Any step may test it on any row, so it leaves
   * alone a key that can fail or that depends on the zone.
   */
  private Expr keyTest() {
    int leading = slices == 1 ? -1 : new GroupPositions(layout).leadingKey();
    if (leading < 0) {
      return Expr.Literal.TRUE;
    }
    Expr key = layout.stored().keys().get(leading);
    return Failures.arePossible(key) || KeptAggregate.readsZone(key)
        ? Expr.Literal.TRUE
        : GroupPositions.isInSlice(new Expr.Ref(leading, key.type()), slice, slices);
  }

  /** The most numbers of a shared step. There may be more if holders leave most rows out. */
  long numbersPerStep() {
    Plan.Aggregate known = plan;
    boolean isSpared =
        known != null
            && !layout.subtracts()
            && ((Plan.Scan) known.input())
                .filter().conjuncts().stream().anyMatch(HashParts::isTest);
    return LongStep.numbersHeld(keeper) * (isSpared ? Math.max(1, slices / BUSIEST_SLICE) : 1);
  }

  /** What makes its keys and states of a scan. Null unless it was bound for this very table. */
  Plan.@Nullable Aggregate planAt(LedgerState state) {
    Plan.Aggregate known = plan;
    return known != null
            && ((Plan.Scan) known.input()).table().equals(state.catalog().table(table()))
        ? known
        : null;
  }

  Bindings bindings(Priority priority) {
    return bindings(Fragment.takenWhole(priority));
  }

  Bindings bindings(Map<String, String> settings) {
    return new Bindings(Bindings.NONE.arguments(), 0, layout.zone().getId(), 0, 0, settings);
  }

  /** Its stored rows, from keys and states of any slice. Safe from any thread. */
  Batches sort(GroupMerge merge, Batches groups) {
    return merge.sort(groups, slice, slices);
  }

  /** Says what one run of a shared step was made of. Safe from any thread. */
  void noteGroups(long rows, long groups) {
    if (rows >= TELLING_ROWS) {
      rowsSeldomMeet = RowGrouping.seldomMeet(rows, groups);
    }
  }

  void charge(long micros) {
    cpuMicros.addAndGet(micros);
  }

  /** What it was charged since the last call. */
  long takeNewCpuMicros() {
    long before = takenCpuMicros;
    takenCpuMicros = cpuMicros.get();
    return takenCpuMicros - before;
  }

  GroupMessages.ViewCopy describe() {
    SqlState error = error() != null ? error() : merges.error();
    try (RunStack.Pinned all = stack.pin(Long.MAX_VALUE)) {
      return new GroupMessages.ViewCopy(
          id,
          keeper.ledger().self(),
          isMade() ? all.watermark() : 0,
          all.runs().stream().mapToLong(GroupRun::groups).sum(),
          all.runs().stream().mapToLong(GroupRun::sizeBytes).sum(),
          error == null ? "" : error.code(),
          slice,
          cpuMicros.get(),
          Math.max(steps.netMillis(keeper.nowMillis()), merges.netMillis(keeper.nowMillis())));
    }
  }
}
