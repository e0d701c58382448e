package winnow.query.projection;

import io.micrometer.core.instrument.Counter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.base.host.HeapShare;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.MemoryPool;
import winnow.base.host.Network;
import winnow.base.host.Setting;
import winnow.base.row.Batch;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.query.exec.Execution;
import winnow.query.exec.Workspace;
import winnow.query.exec.memory.QueryTask;
import winnow.query.exec.vector.Streams;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Bindings;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.read.ReadService;

/** A node's part in keeping projections: it answers coordinators and other keepers. */
public final class GroupServer {
  /** A read that is not used for so long is closed. Its coordinator can open another. */
  private static final long IDLE_MILLIS = 60_000;

  private static final long LEDGER_WAIT_MILLIS = 2000;
  private static final long JOBS_LOOK_MILLIS = 2000;
  private static final int GAPS_AT_ONCE = 4;

  /** So many pages are read one after another in less time than it takes to ask for each. */
  private static final int PAGES_AT_ONCE = 8;

  /**
   * A new row of {@code latest} costs as much as the scan of one row, or of hundreds if it amends
   * one. A gap is computed for each reader, so it is taken to cost at least this.
   */
  private static final int ROWS_SCANNED_PER_ROW_BEHIND = 16;

  private record OpenRead(
      KeptLayout layout, RunStack.Pinned pinned, GroupMessages.Open asked, long[] ranges) {}

  private record Used(OpenRead read, long millis) {}

  private final Keeper keeper;
  private final KeeperSteps steps;
  private final GroupKeeping keeping;
  private final Places gaps;
  private final Counter opened;
  private final Counter searched;
  private final Counter filled;
  private final Counter unchanged;
  private final Map<Long, Used> reads = new TreeMap<>();

  /** It starts at random, so that no read of an earlier process is taken for one of these. */
  private long lastRead;

  private GroupServer(Keeper keeper, Supplier<Map<Long, List<Projections.Entry>>> projections) {
    this.keeper = keeper;
    steps = new KeeperSteps(keeper);
    keeping = new GroupKeeping(keeper, projections, steps);
    gaps = new Places(GAPS_AT_ONCE, _ -> keeper.loop());
    opened = keeper.host().meters().counter("winnow.query.groups.reads");
    searched = keeper.host().meters().counter("winnow.query.groups.tops");
    filled = keeper.host().meters().counter("winnow.query.groups.steps", "kind", "gap");
    unchanged = keeper.host().meters().counter("winnow.query.groups.steps", "kind", "spared");
    lastRead = keeper.host().random().nextLong();
  }

  /**
   * Starts keeping the slices that fall to this node.
   *
   * @param projections those of the newest state by their tables, as the same map until one changes
   * @param unplanned what this node has to say of those that it would keep if it could plan them
   */
  public static void start(
      Host host,
      Ledger ledger,
      ReadService reads,
      Workspace workspace,
      Supplier<Map<Long, List<Projections.Entry>>> projections,
      Supplier<Stream<GroupMessages.ViewCopy>> unplanned) {
    Loop loop = host.loop("keep");
    RunFolder folder =
        new RunFolder(host.disk(), new MemoryPool(HeapShare.KEPT_GROUPS.of(host)), host.room());
    GroupServer server =
        new GroupServer(
            new Keeper(
                host,
                ledger,
                loop,
                reads,
                workspace,
                new KeeperWork(host, workspace),
                folder,
                host.settings().getInt(Setting.PROJECTION_RUN_ROWS)),
            projections);
    Network network = host.network();
    network.serve(GroupMessages.Open.class, loop, (_, open) -> server.open(open));
    network.serve(GroupMessages.Fetch.class, loop, (_, fetch) -> server.fetch(fetch));
    network.serve(GroupMessages.Copy.class, loop, (_, copy) -> server.give(copy));
    BuildJobs jobs = new BuildJobs(server.keeper, projections);
    network.serve(GroupMessages.Make.class, loop, (_, make) -> jobs.answer(make));
    loop.every(JOBS_LOOK_MILLIS, jobs::endIdle);
    network.serve(
        GroupMessages.Measure.class,
        loop,
        (_, _) ->
            CompletableFuture.completedFuture(
                new GroupMessages.Measured(
                    Stream.concat(server.keeping.describe().stream(), unplanned.get()).toList())));
    network.listen(GroupMessages.Close.class, loop, (_, close) -> server.close(close.read()));
    loop.every(IDLE_MILLIS, server::closeIdle);
    server.keeping.start();
  }

  private KeptSlice find(String name) {
    KeptSlice slice = keeping.find(name);
    if (slice == null) {
      throw refusal("this node does not keep those groups");
    }
    return slice;
  }

  private static WinnowException refusal(String reason) {
    return new WinnowException(SqlState.UNAVAILABLE, reason);
  }

  private CompletableFuture<GroupMessages.Copied> give(GroupMessages.Copy copy) {
    return keeper
        .ledger()
        .await(state -> state.index() >= copy.ledgerIndex(), LEDGER_WAIT_MILLIS)
        .thenComposeAsync(_ -> RunGiving.answer(keeper, find(copy.name()), copy), keeper.loop());
  }

  private CompletableFuture<GroupMessages.Opened> open(GroupMessages.Open open) {
    Bindings bindings = open.page().bindings();
    WantedGroups wanted = open.wanted();
    if (wanted == null) {
      throw refusal("this node keeps no groups for an earlier release");
    } else if (keeper.ledger().state().watermark() < bindings.watermark()) {
      return keeper
          .ledger()
          .await(state -> state.watermark() >= bindings.watermark(), LEDGER_WAIT_MILLIS)
          .thenComposeAsync(_ -> open(open), keeper.loop());
    }
    KeptSlice slice = keeping.find(open.name());
    if (slice == null) {
      throw new WinnowException(
          GroupMessages.BEING_MADE, "this node has not taken up those groups");
    }
    return pin(slice, bindings, open.onKeys(), open.unchangedSince())
        .thenCompose(
            pinned ->
                keeper
                    .work()
                    .submit(
                        KeeperWork.Sort.PAGE,
                        bindings,
                        slice.layout,
                        execution -> {
                          opened.increment();
                          long[] ranges = wanted.ranges(pinned.runs());
                          return begin(new OpenRead(slice.layout, pinned, open, ranges), execution);
                        })
                    .thenCompose(answer -> answer)
                    .whenComplete((_, _) -> pinned.close()));
  }

  /** Runs that add up to the groups which pass a condition, at exactly the reader's watermark. */
  private CompletableFuture<RunStack.Pinned> pin(
      KeptSlice slice, Bindings reader, Expr onKeys, long unchangedSince) {
    LedgerState state = keeper.ledger().state();
    long watermark = reader.watermark();
    slice.askedMillis = keeper.nowMillis();
    if (!slice.isMade()) {
      throw slice.error() == null
          ? new WinnowException(GroupMessages.BEING_MADE, "these groups are still being made")
          : refusal("these groups cannot be made");
    }
    if (unchangedSince > 0) {
      RunStack.Pinned kept = slice.stack.pin(watermark);
      if (kept.watermark() >= unchangedSince
          && kept.runs().getFirst().span().from() == slice.startAt(state, watermark)) {
        unchanged.increment();
        return CompletableFuture.completedFuture(kept);
      }
      kept.close();
    }
    boolean isThere = slice.startsRight(state, watermark) && slice.stack.end() >= watermark;
    if (isThere || slice.error() != null) {
      steps.noteRead(slice, watermark);
      return pinAsItIs(slice, reader, onKeys);
    } else if (!slice.isNear(watermark)) {
      throw new WinnowException(GroupMessages.BEING_MADE, "these groups are catching up");
    } else if (slice.startAt(state, watermark) != slice.startAt(state, state.watermark())
        || slice.isSlowerThanScan(watermark - slice.stack.end(), 0, state)) {
      throw refusal("these groups are too far from that watermark");
    }
    steps.noteRead(slice, watermark);
    CompletableFuture<Boolean> reached = slice.await(watermark);
    steps.advance(false);
    return reached.thenCompose(_ -> pinAsItIs(slice, reader, onKeys));
  }

  /** The rows after the last run that ends in time become a run for this reader alone. */
  private CompletableFuture<RunStack.Pinned> pinAsItIs(
      KeptSlice slice, Bindings reader, Expr onKeys) {
    LedgerState state = keeper.ledger().state();
    long watermark = reader.watermark();
    long start = slice.startAt(state, watermark);
    RunStack.Pinned kept = slice.stack.pin(watermark);
    boolean startsRight = !kept.runs().isEmpty() && kept.runs().getFirst().span().from() == start;
    if (startsRight && kept.watermark() == watermark) {
      return CompletableFuture.completedFuture(kept);
    } else if (!startsRight || !isWorthFilling(slice, state, kept.watermark(), watermark)) {
      kept.close();
      throw refusal("the groups at this watermark are not kept");
    }
    filled.increment();
    LongStep step = new LongStep(keeper, slice, state, KeeperWork.Sort.PAGE, reader);
    return gaps.run(slice, () -> step.gap(kept.watermark(), watermark, onKeys))
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                kept.close();
              }
            })
        .thenApply(kept::with);
  }

  /** A keeper that is behind for a reason of its own leaves the reader to another. */
  private static boolean isWorthFilling(KeptSlice slice, LedgerState state, long from, long to) {
    SqlState error = slice.error();
    return (to <= slice.stack.end() || (error != null && KeptSlice.isOfARow(error)))
        && !slice.isSlowerThanScan(to - from, ROWS_SCANNED_PER_ROW_BEHIND, state);
  }

  /** On a thread for pages. */
  private CompletableFuture<GroupMessages.Opened> begin(OpenRead read, Execution execution) {
    Plan plan = read.asked.page().plan();
    Batch top =
        keeper.folder().tops().find(read.layout, read.pinned.runs(), read.ranges, plan, execution);
    if (top == null) {
      return beginPages(read, execution);
    }
    searched.increment();
    List<Batch> rows = Streams.all(execution.run(plan, _ -> Streams.of(top)));
    return rows.stream().mapToLong(Vectors::heapBytes).sum() <= read.asked.roomBytes()
        ? CompletableFuture.completedFuture(new GroupMessages.Opened(rows, 0, new long[0]))
        : beginPages(
            new OpenRead(read.layout, read.pinned, read.asked, GroupPositions.rangesOf(top)),
            execution);
  }

  private CompletableFuture<GroupMessages.Opened> beginPages(OpenRead read, Execution execution) {
    long[] ends = GroupRun.pageEnds(read.pinned.runs(), read.ranges);
    List<Batch> rows = ends.length <= PAGES_AT_ONCE ? allIfFew(read, ends, execution) : null;
    if (rows != null) {
      return CompletableFuture.completedFuture(new GroupMessages.Opened(rows, 0, new long[0]));
    }
    return keeper
        .loop()
        .submit(
            () -> {
              read.pinned.runs().forEach(GroupRun::retain);
              reads.put(++lastRead, new Used(read, keeper.nowMillis()));
              return new GroupMessages.Opened(List.of(), lastRead, ends);
            });
  }

  /** Null if the asker has no room for them. */
  private static @Nullable List<Batch> allIfFew(OpenRead read, long[] ends, Execution execution) {
    List<Batch> rows = new ArrayList<>();
    long bytes = 0;
    for (int page = 0; page < ends.length && bytes <= read.asked.roomBytes(); page++) {
      long[] ranges =
          GroupPositions.within(read.ranges, page == 0 ? 0 : ends[page - 1], ends[page]);
      for (Batch batch : QueryTask.footprint().holding(() -> page(read, ranges, execution))) {
        rows.add(batch);
        bytes += Vectors.heapBytes(batch);
      }
    }
    return bytes <= read.asked.roomBytes() ? rows : null;
  }

  private CompletableFuture<GroupMessages.Fetched> fetch(GroupMessages.Fetch fetch) {
    Used used =
        reads.computeIfPresent(fetch.read(), (_, last) -> new Used(last.read, keeper.nowMillis()));
    if (used == null) {
      throw refusal("the read of kept groups has been closed");
    }
    OpenRead read = used.read;
    long[] ranges = GroupPositions.within(read.ranges, fetch.from(), fetch.to());
    read.pinned.runs().forEach(GroupRun::retain);
    return keeper
        .work()
        .submit(
            KeeperWork.Sort.PAGE,
            read.asked.page().bindings(),
            read.layout,
            execution -> new GroupMessages.Fetched(page(read, ranges, execution)))
        .whenComplete((_, _) -> read.pinned.close());
  }

  private static List<Batch> page(OpenRead read, long[] ranges, Execution execution) {
    Batch merged = new GroupMerge(read.layout, execution).read(read.pinned.runs(), ranges);
    return Streams.all(execution.run(read.asked.page().plan(), _ -> Streams.of(merged)));
  }

  private void close(long id) {
    Used used = reads.remove(id);
    if (used != null) {
      used.read.pinned.close();
    }
  }

  private void closeIdle() {
    Map.copyOf(reads)
        .forEach(
            (id, used) -> {
              if (keeper.nowMillis() - used.millis >= IDLE_MILLIS) {
                close(id);
              }
            });
  }
}
