package winnow.query.projection;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.LedgerState;
import winnow.query.plan.Bindings;
import winnow.query.read.Fragment;
import winnow.query.schedule.Priority;

/**
 * The runs that this node makes for a {@link SpreadBuild} of another. Each lasts for as long as its
 * keeper asks about it, and no file of it outlives the process. For the keeper's loop.
 */
final class BuildJobs {
  private static final long LEDGER_WAIT_MILLIS = 2000;
  private static final long IDLE_MILLIS = 10_000;
  private static final int MOST_AT_ONCE = 3;

  /** An answer takes about this part of the queries' memory. */
  private static final int ANSWERS_IN_POOL = 128;

  private record Wanted(String name, long from, long to) {}

  private static final class Job {
    final KeptSlice slice;
    final OpenReads reads;
    final CompletableFuture<GroupRun> run;
    long askedMillis;

    Job(KeptSlice slice, OpenReads reads, CompletableFuture<GroupRun> run) {
      this.slice = slice;
      this.reads = reads;
      this.run = run;
    }
  }

  private final Keeper keeper;
  private final Supplier<Map<Long, List<Projections.Entry>>> projections;
  private final Map<Wanted, Job> jobs = new LinkedHashMap<>();

  BuildJobs(Keeper keeper, Supplier<Map<Long, List<Projections.Entry>>> projections) {
    this.keeper = keeper;
    this.projections = projections;
  }

  CompletableFuture<GroupMessages.Made> answer(GroupMessages.Make asked) {
    return keeper
        .ledger()
        .await(state -> state.index() >= asked.span().bookmark().index(), LEDGER_WAIT_MILLIS)
        .thenComposeAsync(_ -> answerNow(asked), keeper.loop());
  }

  private CompletableFuture<GroupMessages.Made> answerNow(GroupMessages.Make asked) {
    if (!keeper.ledger().includes(asked.span().bookmark())) {
      throw refusal("that run is of another history");
    }
    Wanted wanted = new Wanted(asked.name(), asked.span().from(), asked.span().to());
    Job job = jobs.computeIfAbsent(wanted, _ -> start(asked));
    job.askedMillis = keeper.nowMillis();
    if (!job.run.isDone()) {
      return CompletableFuture.completedFuture(new GroupMessages.Made(null));
    } else if (job.run.isCompletedExceptionally()) {
      end(wanted);
      // The message could show a row.
      SqlState state = WinnowException.of(job.run.exceptionNow()).state();
      throw new WinnowException(state, "the run failed with " + state.code());
    }
    GroupRun run = job.run.resultNow();
    long bytes = Math.min(keeper.runRows(), keeper.workspace().memoryBytes() / ANSWERS_IN_POOL);
    run.retain();
    return keeper
        .work()
        .submit(
            KeeperWork.Sort.COPY,
            job.slice.bindings(Priority.NORMAL),
            job.slice,
            _ -> new GroupMessages.Made(RunGiving.pieceOf(run, asked.position(), bytes)))
        .whenComplete((_, _) -> run.release());
  }

  private Job start(GroupMessages.Make asked) {
    LedgerState state = keeper.ledger().state();
    Projections.Entry projection = projectionOf(asked, state);
    if (projection == null) {
      throw refusal("this node knows no such groups");
    } else if (jobs.values().stream().filter(job -> !job.run.isDone()).count() >= MOST_AT_ONCE) {
      throw refusal("this node is making enough runs for others");
    }
    // Under its own name, it would take over this node's copy of the slice.
    KeptSlice slice = new KeptSlice(keeper, projection, asked.slice(), asked.name() + "_job");
    Map<String, String> settings = Fragment.takenWhole(Priority.NORMAL);
    Bindings bindings =
        slice.bindings(asked.hasManyGroups() ? Fragment.unrelayed(settings) : settings);
    OpenReads reads = new OpenReads(keeper.reads());
    LongStep step = new LongStep(keeper, slice, state, KeeperWork.Sort.BUILD, bindings, reads);
    return new Job(slice, reads, step.unnamedRun(asked.span().from(), asked.span().to()));
  }

  private Projections.@Nullable Entry projectionOf(GroupMessages.Make asked, LedgerState state) {
    return projections.get().values().stream()
        .flatMap(List::stream)
        .filter(
            one ->
                GroupKeepers.nameOf(one.layout(), asked.slice(), one.slices(), state)
                    .equals(asked.name()))
        .findFirst()
        .orElse(null);
  }

  private static WinnowException refusal(String reason) {
    return new WinnowException(SqlState.UNAVAILABLE, reason);
  }

  /** Ends those that their keepers have fetched or given up. */
  void endIdle() {
    long sinceMillis = keeper.nowMillis() - keeper.host().patience().millis(IDLE_MILLIS);
    jobs.entrySet().stream()
        .filter(each -> each.getValue().askedMillis < sinceMillis)
        .map(Map.Entry::getKey)
        .toList()
        .forEach(this::end);
  }

  private void end(Wanted wanted) {
    Job job = jobs.remove(wanted);
    if (job != null) {
      job.reads.close();
      var _ = job.run.thenAccept(GroupRun::release);
    }
  }
}
