package winnow.query.projection;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Bookmark;
import winnow.cluster.ledger.LedgerState;
import winnow.query.exec.Execution;
import winnow.query.exec.memory.Reservation;
import winnow.query.exec.memory.Scratch;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.read.ReadPlan;

/**
 * The step of one of several slices in a large cluster, where it would cost too much if each asked
 * every holder. The numbers are divided into <em>stretches</em> of one length, which are dealt
 * round the projection's standbys. Those are its {@link Splitter splitters}. All slices ask for the
 * same intervals, namely the stretches cut at the recent watermarks, so holders read each row once,
 * however late a slice is.
 */
final class SplitStep implements AutoCloseable {
  /** A splitter reads and sorts a stretch in the time of a few round trips. */
  private static final int STRETCHES_PER_RUN = 128;

  /** The answers of one step take this part of the queries' memory at most. */
  private static final int PART_OF_POOL = 4;

  /** A step goes on with this much when queries have taken all memory. */
  private static final long UNCOUNTED_BYTES = 512 << 10;

  private final Keeper keeper;
  private final KeptSlice slice;
  private final LedgerState state;
  private final Bookmark bookmark;
  private final long[] cuts;
  private final Scratch scratch;
  private final Reservation memory;

  /** The stored rows that each run is made of. */
  private final List<List<Batch>> gains = new ArrayList<>();

  private long heldBytes;

  /**
   * @param cuts ascending, from the start of the step to its end
   */
  SplitStep(Keeper keeper, KeptSlice slice, LedgerState state, long[] cuts) {
    this.keeper = keeper;
    this.slice = slice;
    this.state = state;
    this.cuts = cuts;
    bookmark = keeper.ledger().bookmark(state.index());
    scratch = keeper.workspace().scratch();
    memory = scratch.reserve();
    Arrays.stream(cuts).skip(1).forEach(_ -> gains.add(new ArrayList<>()));
  }

  /** Whether a projection takes such steps, in a large cluster. */
  static boolean suits(Projections.Entry projection) {
    return projection.slices() > 1 && !projection.layout().subtracts();
  }

  /** How far the slice's next one may go. It is the end of a stretch. */
  static long furthestEnd(Keeper keeper, KeptSlice slice) {
    long length = stretchLength(keeper);
    long stretches = LongStep.numbersHeld(keeper) * slice.slices / 2 / length;
    return (slice.nextStart() / length + Math.clamp(stretches, 1, slice.splits.mostStretches()))
        * length;
  }

  private static long stretchLength(Keeper keeper) {
    return Math.max(1, keeper.runRows() / STRETCHES_PER_RUN);
  }

  int stretches() {
    long length = stretchLength(keeper);
    return (int) ((cuts[cuts.length - 1] - 1) / length - cuts[0] / length + 1);
  }

  /** All tables share the numbers, so it asks nobody if its own has no new rows. For the loop. */
  CompletableFuture<?> read() {
    Plan.Scan any =
        new Plan.Scan(
            Objects.requireNonNull(state.catalog().table(slice.table())),
            Plan.Mode.WINNERS,
            List.of(),
            Expr.Literal.TRUE);
    return ReadPlan.of(keeper.reads().volumes(), state, cuts[0], cuts[cuts.length - 1], any)
        .thenComposeAsync(
            rows -> rows.parts().isEmpty() ? CompletableFuture.completedFuture(null) : askAll(),
            keeper.loop());
  }

  private CompletableFuture<Void> askAll() {
    long length = stretchLength(keeper);
    long first = cuts[0] / length;
    long roomBytes = keeper.workspace().memoryBytes() / PART_OF_POOL / stretches();
    List<SplitCall.Standby> standbys = SplitCall.standbysOf(slice, state);
    List<CompletableFuture<?>> answers = new ArrayList<>();
    for (long stretch = first; stretch < first + stretches(); stretch++) {
      long[] its = cutsWithin(stretch * length, (stretch + 1) * length);
      answers.add(
          new SplitCall(
                  keeper,
                  slice,
                  standbys,
                  stretch,
                  name -> new GroupMessages.Split(name, bookmark, its, slice.slice, roomBytes))
              .start()
              .thenAccept(gained -> hold(its, gained.groups())));
    }
    return CompletableFuture.allOf(answers.toArray(CompletableFuture[]::new));
  }

  private long[] cutsWithin(long from, long to) {
    return Arrays.stream(cuts).map(cut -> Math.clamp(cut, from, to)).distinct().toArray();
  }

  private synchronized void hold(long[] its, List<Batch> groups) {
    heldBytes += groups.stream().mapToLong(Vectors::heapBytes).sum();
    if (!memory.tryRequire(Math.max(0, heldBytes - UNCOUNTED_BYTES))) {
      throw new WinnowException(SqlState.OUT_OF_MEMORY, "the groups of a step find no room");
    }
    for (int at = 0; at < groups.size(); at++) {
      if (groups.get(at).rows() > 0) {
        gains
            .get(GroupPositions.countBelow(cuts, cuts.length, its[at] + 1) - 1)
            .add(groups.get(at));
      }
    }
  }

  /** After the read: a run for each cut. Safe from any thread. */
  List<GroupRun> runs(Execution execution) {
    GroupMerge merge = new GroupMerge(slice.layout, execution);
    List<GroupRun> runs = new ArrayList<>();
    try {
      for (int at = 0; at < gains.size(); at++) {
        GroupRun.Span span = new GroupRun.Span(cuts[at], cuts[at + 1], bookmark);
        runs.add(
            keeper.folder().write(slice.name, span, merge.sortStored(Batches.of(gains.get(at)))));
      }
      return runs;
    } catch (RuntimeException failure) {
      runs.forEach(keeper.folder()::delete);
      throw failure;
    }
  }

  @Override
  public void close() {
    scratch.close();
  }
}
