package winnow.query.projection;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.query.exec.Execution;
import winnow.query.exec.memory.QueryTask;
import winnow.query.read.Fragment;
import winnow.query.read.ReadPlan;
import winnow.query.read.ScanCoordinator;

/**
 * One query's read of one slice, on a keeper. All that is done or held for it, queued or running,
 * ends with its {@link #stop}. Its calls come on the keeper's loop, and so does its end if it has
 * pages.
 */
final class ServedRead implements LongStep.Reads {
  /** So many pages are read one after another in less time than it takes to ask for each. */
  private static final int PAGES_AT_ONCE = 8;

  /** Work is long once it has computed for the one time, or has held its thread for the other. */
  private static final long LONG_CPU_MICROS = 25_000;

  private static final long LONG_MILLIS = 250;

  /** Work that has computed for so long would keep any other keeper as long. */
  private static final long COSTLY_CPU_MICROS = 50_000;

  private record Groups(KeptLayout layout, RunStack.Pinned pinned, long[] ranges) {}

  final long id;
  final int coordinator;
  final GroupMessages.Open asked;
  final StopSignal stop = new StopSignal();
  final CompletableFuture<GroupMessages.Opened> opened = new CompletableFuture<>();

  /** When its last call came. For the loop. */
  long calledMillis;

  /** Whether its coordinator has been told that this keeper is slow. For the loop. */
  boolean isWarned;

  private final Keeper keeper;
  private final PageRows rows;
  private final AtomicInteger calls = new AtomicInteger();

  /** Null unless it has pages. */
  private volatile @Nullable Groups paged;

  private volatile boolean isLong;
  private volatile boolean isCostly;
  private volatile @Nullable ScanCoordinator scan;

  ServedRead(Keeper keeper, long id, int coordinator, GroupMessages.Open asked) {
    this.keeper = keeper;
    this.id = id;
    this.coordinator = coordinator;
    this.asked = asked;
    rows = new PageRows(asked.page().plan());
  }

  long watermark() {
    return asked.page().bindings().watermark();
  }

  /** Does the work of one call. */
  <T> CompletableFuture<T> answer(Supplier<CompletableFuture<T>> work) {
    calledMillis = keeper.nowMillis();
    calls.incrementAndGet();
    return CompletableFuture.completedFuture(work)
        .thenCompose(Supplier::get)
        .whenComplete(
            (_, _) -> {
              if (calls.decrementAndGet() == 0) {
                isCostly = false;
                scan = null;
              }
            });
  }

  boolean isAnswering() {
    return calls.get() > 0;
  }

  /** Whether its answer is late for what the reader has asked, and not for a fault of this node. */
  boolean isBusy() {
    ScanCoordinator last = scan;
    return isCostly && isAnswering() && (last == null || !last.isStuck());
  }

  void noteCostly() {
    isCostly = true;
  }

  @Override
  public ScanCoordinator open(ReadPlan plan, Fragment fragment) {
    ScanCoordinator read = keeper.reads().open(plan, fragment);
    scan = read;
    return read;
  }

  /** Takes over the runs, and gives all rows if they are few. */
  CompletableFuture<GroupMessages.Opened> begin(
      KeptLayout layout, RunStack.Pinned pinned, WantedGroups wanted, Runnable onSearch) {
    return compute(
            layout,
            execution ->
                begin(
                    new Groups(layout, pinned, wanted.ranges(pinned.runs())), execution, onSearch))
        .whenComplete(
            (answer, _) -> {
              if (answer != null && answer.hasPages()) {
                stop.add(pinned::close);
              } else {
                pinned.close();
              }
            });
  }

  private GroupMessages.Opened begin(Groups all, Execution execution, Runnable onSearch) {
    List<GroupRun> runs = all.pinned.runs();
    Batch top =
        keeper.folder().tops().find(all.layout, runs, all.ranges, asked.page().plan(), execution);
    if (top == null) {
      return beginPages(all, execution);
    }
    onSearch.run();
    List<Batch> made = new ArrayList<>();
    return rows.addIfWithin(asked.roomBytes(), top, execution, made) >= 0
        ? GroupMessages.Opened.of(made)
        : beginPages(new Groups(all.layout, all.pinned, GroupPositions.rangesOf(top)), execution);
  }

  private GroupMessages.Opened beginPages(Groups groups, Execution execution) {
    long[] ends = GroupRun.pageEnds(groups.pinned.runs(), groups.ranges);
    List<Batch> made = new ArrayList<>();
    long roomBytes = ends.length <= PAGES_AT_ONCE ? asked.roomBytes() : -1;
    for (int page = 0; page < ends.length && roomBytes >= 0; page++) {
      Batch merged = merged(groups, page == 0 ? 0 : ends[page - 1], ends[page], execution);
      roomBytes = rows.addIfWithin(roomBytes, merged, execution, made);
    }
    if (roomBytes >= 0) {
      return GroupMessages.Opened.of(made);
    }
    paged = groups;
    return new GroupMessages.Opened(List.of(), ends);
  }

  private static Batch merged(Groups groups, long from, long to, Execution execution) {
    return new GroupMerge(groups.layout, execution)
        .read(groups.pinned.runs(), GroupPositions.within(groups.ranges, from, to));
  }

  CompletableFuture<GroupMessages.Fetched> fetch(GroupMessages.Fetch fetch) {
    Groups groups = paged;
    if (groups == null || !opened.isDone()) {
      throw new WinnowException(SqlState.UNAVAILABLE, "the read of kept groups has no pages");
    }
    groups.pinned.runs().forEach(GroupRun::retain);
    return compute(
            groups.layout,
            execution ->
                rows.first(
                    merged(groups, fetch.from(), fetch.to(), execution),
                    fetch.roomBytes(),
                    execution))
        .whenComplete((_, _) -> groups.pinned.close());
  }

  /**
   * Work starts on the threads that look-ups use. If it proves long while others wait for those, it
   * starts again among the long pages, as does the rest of this read.
   */
  private <T> CompletableFuture<T> compute(KeptLayout layout, Function<Execution, T> work) {
    Watch watch = new Watch(isLong);
    KeeperWork.Job job =
        new KeeperWork.Job(
            watch.isAside ? KeeperWork.Sort.LONG_PAGE : KeeperWork.Sort.PAGE,
            asked.page().bindings(),
            watch.isAside ? asked.page().kind() : layout,
            stop,
            watch);
    return keeper
        .work()
        .submit(
            job,
            execution -> {
              if (coordinator == keeper.ledger().self()) {
                execution.scratch().workFor(asked.query());
              }
              return work.apply(execution);
            })
        .exceptionallyCompose(
            failure ->
                watch.gaveWay ? compute(layout, work) : CompletableFuture.failedFuture(failure));
  }

  /** Oversees one piece of work. Most end before it is first asked. */
  private final class Watch implements QueryTask.Overseer {
    final boolean isAside;
    boolean gaveWay;
    private long startMicros = -1;
    private long startMillis;

    Watch(boolean isAside) {
      this.isAside = isAside;
    }

    @Override
    public boolean takesTurns(long nowMillis) {
      long cpuMicros = keeper.host().cpuMicros();
      if (startMicros < 0) {
        startMicros = cpuMicros;
        startMillis = nowMillis;
      }
      if (cpuMicros - startMicros >= COSTLY_CPU_MICROS) {
        noteCostly();
      }
      if (isAside) {
        return true;
      } else if (cpuMicros - startMicros < LONG_CPU_MICROS
          && nowMillis - startMillis < LONG_MILLIS) {
        return false;
      }
      isLong = true;
      gaveWay = keeper.work().isAwaited(KeeperWork.Sort.PAGE);
      if (gaveWay) {
        throw new WinnowException(SqlState.CROWDED, "a long page gives way to short ones");
      }
      return true;
    }
  }
}
