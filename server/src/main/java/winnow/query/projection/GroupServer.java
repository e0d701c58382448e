package winnow.query.projection;

import io.micrometer.core.instrument.Counter;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import winnow.base.host.HeapShare;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Network;
import winnow.base.host.Setting;
import winnow.base.row.Effort;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.query.exec.Workspace;
import winnow.query.read.ReadService;
import winnow.query.schedule.WorkKind;

/** A node's part in keeping projections: it answers coordinators and other keepers. */
public final class GroupServer {
  private static final long LEDGER_WAIT_MILLIS = 2000;
  private static final long JOBS_LOOK_MILLIS = 2000;
  private static final int GAPS_AT_ONCE = 4;

  /** A gap of so few rows is filled in about the time that a scan takes to start. */
  private static final long SHORT_GAP_ROWS = 1 << 15;

  /**
   * A new row of {@code latest} costs as much as the scan of one row, or of hundreds if it amends
   * one. A gap is computed for each reader, so it is taken to cost at least this.
   */
  private static final int ROWS_SCANNED_PER_ROW_BEHIND = 16;

  private final Keeper keeper;
  private final KeeperSteps steps;
  private final GroupKeeping keeping;
  private final Splitter splitter;
  private final Places gaps;
  private final Counter opened;
  private final Counter searched;
  private final Counter filled;
  private final Counter unchanged;
  private final ServedReads reads;

  private GroupServer(Keeper keeper, Supplier<Map<Long, List<Projections.Entry>>> projections) {
    this.keeper = keeper;
    steps = new KeeperSteps(keeper);
    keeping = new GroupKeeping(keeper, projections, steps);
    splitter = new Splitter(keeper);
    gaps = new Places(GAPS_AT_ONCE, _ -> keeper.loop());
    opened = keeper.host().meters().counter("winnow.query.groups.reads");
    searched = keeper.host().meters().counter("winnow.query.groups.tops");
    filled = keeper.host().meters().counter("winnow.query.groups.steps", "kind", "gap");
    unchanged = keeper.host().meters().counter("winnow.query.groups.steps", "kind", "spared");
    keeper
        .host()
        .meters()
        .gauge("winnow.query.groups.bytes", keeper.folder(), RunFolder::heldBytes);
    reads = new ServedReads(keeper);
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
    RunFolder folder = new RunFolder(host.disk(), HeapShare.KEPT_GROUPS.of(host), host.room());
    GroupServer server =
        new GroupServer(
            new Keeper(
                host,
                ledger,
                loop,
                reads,
                workspace,
                new KeeperWork(host, workspace, loop),
                folder,
                host.settings().getInt(Setting.PROJECTION_RUN_ROWS)),
            projections);
    Network network = host.network();
    network.serve(GroupMessages.Open.class, loop, server::open);
    network.serve(GroupMessages.Fetch.class, loop, (_, fetch) -> server.reads.fetch(fetch));
    network.serve(
        GroupMessages.Check.class,
        loop,
        (_, check) -> CompletableFuture.completedFuture(server.reads.isInHand(check.read())));
    network.serve(GroupMessages.Copy.class, loop, (_, copy) -> server.give(copy));
    network.serve(GroupMessages.Split.class, loop, (_, split) -> server.split(split));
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
    network.listen(GroupMessages.Close.class, loop, (_, close) -> server.reads.close(close.read()));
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

  private static WinnowException notKept(String reason) {
    return new WinnowException(GroupMessages.NOT_KEPT, reason);
  }

  private CompletableFuture<GroupMessages.Copied> give(GroupMessages.Copy copy) {
    return keeper
        .ledger()
        .await(state -> state.index() >= copy.ledgerIndex(), LEDGER_WAIT_MILLIS)
        .thenComposeAsync(_ -> RunGiving.answer(keeper, find(copy.name()), copy), keeper.loop());
  }

  private CompletableFuture<GroupMessages.Gained> split(GroupMessages.Split split) {
    return keeper
        .ledger()
        .await(state -> state.index() >= split.bookmark().index(), LEDGER_WAIT_MILLIS)
        .thenComposeAsync(_ -> splitter.answer(find(split.name()), split), keeper.loop());
  }

  private CompletableFuture<GroupMessages.Opened> open(int from, GroupMessages.Open open) {
    WantedGroups wanted = open.wanted();
    if (wanted == null || open.read() == 0) {
      throw refusal("this node keeps no groups for an earlier release");
    }
    return reads.open(from, open, read -> begin(read, wanted));
  }

  private CompletableFuture<GroupMessages.Opened> begin(ServedRead read, WantedGroups wanted) {
    long watermark = read.watermark();
    if (read.stop.isRaised()) {
      throw Effort.canceled();
    } else if (keeper.ledger().state().watermark() < watermark) {
      return keeper
          .ledger()
          .await(state -> state.watermark() >= watermark, LEDGER_WAIT_MILLIS)
          .thenComposeAsync(_ -> begin(read, wanted), keeper.loop());
    }
    KeptSlice slice = keeping.find(read.asked.name());
    if (slice == null) {
      throw new WinnowException(
          GroupMessages.BEING_MADE, "this node has not taken up those groups");
    }
    return pin(slice, read)
        .thenCompose(
            pinned -> {
              opened.increment();
              return read.begin(slice.layout, pinned, wanted, searched::increment);
            });
  }

  /** Runs that add up to the groups which pass the reader's condition, at exactly its watermark. */
  private CompletableFuture<RunStack.Pinned> pin(KeptSlice slice, ServedRead read) {
    long unchangedSince = read.asked.unchangedSince();
    LedgerState state = keeper.ledger().state();
    long watermark = read.watermark();
    slice.askedMillis = keeper.nowMillis();
    if (!slice.isMade()) {
      throw slice.error() == null
          ? new WinnowException(GroupMessages.BEING_MADE, "these groups are still being made")
          : notKept("these groups cannot be made");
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
      return pinAsItIs(slice, read);
    } else if (!slice.isNear(watermark) || (slice.awaitsOthers && slice.isFarBehind(watermark))) {
      // A standby that stepped too would only take holders from the keeper whose runs it copies.
      throw new WinnowException(GroupMessages.BEING_MADE, "these groups are catching up");
    } else if (slice.startAt(state, watermark) != slice.startAt(state, state.watermark())
        || slice.isSlowerThanScan(watermark - slice.stack.end(), 0, state)) {
      throw refusal("these groups are too far from that watermark");
    }
    steps.noteRead(slice, watermark);
    if (slice.isOverdue(state)) {
      throw new WinnowException(GroupMessages.BEING_MADE, "these groups are catching up slowly");
    }
    CompletableFuture<Boolean> reached = slice.await(watermark, read.stop);
    steps.advance(false);
    return reached.thenCompose(_ -> pinAsItIs(slice, read));
  }

  /** The rows after the last run that ends in time become a run for this reader alone. */
  private CompletableFuture<RunStack.Pinned> pinAsItIs(KeptSlice slice, ServedRead read) {
    LedgerState state = keeper.ledger().state();
    long watermark = read.watermark();
    long start = slice.startAt(state, watermark);
    RunStack.Pinned kept = slice.stack.pin(watermark);
    boolean startsRight = !kept.runs().isEmpty() && kept.runs().getFirst().span().from() == start;
    if (startsRight && kept.watermark() == watermark) {
      return CompletableFuture.completedFuture(kept);
    } else if (startsRight && isGapOfOtherDays(slice, read, kept)) {
      unchanged.increment();
      return CompletableFuture.completedFuture(kept);
    } else if (!startsRight || !isWorthFilling(slice, state, kept.watermark(), watermark)) {
      kept.close();
      throw watermark > slice.stack.end()
          ? refusal("these groups are behind")
          : notKept("the groups at this watermark are not kept");
    }
    return fill(slice, read, state, kept.watermark())
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                kept.close();
              }
            })
        .thenApply(kept::with);
  }

  /** Runs of winners only add, so a day that one lacks had no row in any part of its span. */
  private static boolean isGapOfOtherDays(KeptSlice slice, ServedRead read, RunStack.Pinned kept) {
    WantedGroups wanted = Objects.requireNonNull(read.asked.wanted());
    try (RunStack.Pinned all = slice.stack.pin(Long.MAX_VALUE)) {
      return !slice.layout.subtracts()
          && all.watermark() >= read.watermark()
          && all.runs().getFirst().span().from() <= kept.watermark()
          && all.runs().stream()
              .filter(run -> run.span().to() > kept.watermark())
              .filter(run -> run.span().from() < read.watermark())
              .noneMatch(wanted::hasDayOf);
    }
  }

  /** Readers of one kind and priority share the places for gaps equally with those of another. */
  private CompletableFuture<GroupRun> fill(
      KeptSlice slice, ServedRead read, LedgerState state, long from) {
    GroupMessages.Open asked = read.asked;
    long to = read.watermark();
    WorkKind kind = asked.page().kind().over(to - from);
    KeeperWork.Job job =
        new KeeperWork.Job(KeeperWork.Sort.GAP, asked.page().bindings(), kind, read.stop);
    LongStep step = new LongStep(keeper, slice, state, job, read);
    boolean isShort = to - from <= SHORT_GAP_ROWS;
    CompletableFuture<Boolean> pays =
        isShort || asked.gapCost() <= 1
            ? CompletableFuture.completedFuture(true)
            : step.isShortGap(from, to, asked.onKeys(), SHORT_GAP_ROWS, asked.gapCost());
    return pays.thenCompose(
        isWorthIt -> {
          if (!isWorthIt) {
            throw notKept("the reader's own scan costs less than the groups at this watermark");
          } else if (!isShort) {
            read.noteCostly();
          }
          filled.increment();
          return gaps.run(kind, read.stop, () -> step.gap(from, to, asked.onKeys()));
        });
  }

  /** A keeper that is behind for a reason of its own leaves the reader to another. */
  private static boolean isWorthFilling(KeptSlice slice, LedgerState state, long from, long to) {
    SqlState error = slice.error();
    return (to <= slice.stack.end() || (error != null && KeptSlice.isOfARow(error)))
        && !slice.isSlowerThanScan(to - from, ROWS_SCANNED_PER_ROW_BEHIND, state);
  }
}
