package winnow.query.projection;

import com.google.common.base.Suppliers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongToIntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Bookmark;
import winnow.cluster.ledger.LedgerState;
import winnow.query.exec.Aggregation;
import winnow.query.exec.Execution;
import winnow.query.exec.memory.Reservation;
import winnow.query.exec.memory.Scratch;
import winnow.query.exec.vector.Streams;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Bindings;
import winnow.query.plan.Plan;
import winnow.query.read.Fragment;
import winnow.query.read.ReadPlan;

/**
 * One read of a table's newest rows, from which several slices each make a run for every cut. The
 * holders aggregate nothing, so their messages are the same for any number of projections, and an
 * expression that fails does so for its own projection alone.
 */
final class SharedStep implements AutoCloseable {
  /** A step goes on with this much when queries have taken all memory. */
  private static final long UNCOUNTED_BYTES = 512 << 10;

  /** The rows that came and left between two cuts. */
  private record Change(List<Batch> added, List<Batch> taken) {}

  private final Keeper keeper;
  private final LedgerState state;
  private final Bookmark bookmark;
  private final long[] cuts;
  private final Plan.Scan scan;
  private final Scratch scratch;
  private final Reservation memory;
  private final List<Batch> fresh = new ArrayList<>();
  private final List<Batch> superseded = new ArrayList<>();

  /** By a superseded row's number, that of the row which superseded it. */
  private final Map<Long, Long> causes = new HashMap<>();

  private final Supplier<List<Change>> changes = Suppliers.memoize(this::divide);
  private long heldBytes;

  /**
   * The table's floor must be the same at all cuts, or lie below them if no row can leave.
   *
   * @param cuts ascending, from the start of the step to its end
   * @param plans those of the slices, which read the same rows of one table
   */
  SharedStep(Keeper keeper, LedgerState state, long[] cuts, List<Plan.Aggregate> plans) {
    this.keeper = keeper;
    this.state = state;
    this.cuts = cuts;
    bookmark = keeper.ledger().bookmark(state.index());
    scan = RowGrouping.commonScan(plans, List.of(Plan.Scan.SEQ));
    scratch = keeper.workspace().scratch();
    memory = scratch.reserve();
  }

  /** Fails with OUT_OF_MEMORY if the rows are too wide to be held. */
  CompletableFuture<?> read() {
    long from = cuts[0];
    long to = cuts[cuts.length - 1];
    CompletableFuture<?> added =
        ReadPlan.of(keeper.reads().volumes(), state, from, to, scan)
            .thenCompose(rows -> read(rows, scan, fresh));
    if (scan.mode() == Plan.Mode.WINNERS) {
      return added;
    }
    return CompletableFuture.allOf(
        added,
        keeper
            .reads()
            .superseded(state, scan.table().id(), from, to, this::noteIfShown)
            .thenCompose(rows -> read(rows, scan.inMode(Plan.Mode.UNCANCELLED), superseded)));
  }

  /** A row that comes and goes between two cuts is never shown. */
  private boolean noteIfShown(long seq, long cause) {
    causes.put(seq, cause);
    return changeOf(seq) < changeOf(cause);
  }

  private CompletableFuture<?> read(ReadPlan rows, Plan.Scan columns, List<Batch> into) {
    if (rows.parts().isEmpty()) {
      return CompletableFuture.completedFuture(true);
    }
    return KeeperWork.drain(
        keeper.reads().open(rows, Fragment.of(columns, Bindings.ofSettings(Fragment.STEP))),
        StopSignal.NEVER,
        page -> {
          hold(page, into);
          return CompletableFuture.completedFuture(true);
        });
  }

  /** Dividing the rows copies them once. */
  private synchronized void hold(List<Batch> page, List<Batch> into) {
    heldBytes += page.stream().mapToLong(Vectors::heapBytes).sum();
    if (!memory.tryRequire(Math.max(0, 2 * heldBytes - UNCOUNTED_BYTES))) {
      throw new WinnowException(SqlState.OUT_OF_MEMORY, "the rows of a step find no room");
    }
    into.addAll(page);
  }

  /** Negative for a number before the step. */
  private int changeOf(long seq) {
    return GroupPositions.countBelow(cuts, cuts.length, seq + 1) - 1;
  }

  private List<Change> divide() {
    List<Change> all =
        IntStream.range(1, cuts.length)
            .mapToObj(_ -> new Change(new ArrayList<>(), new ArrayList<>()))
            .toList();
    List<List<Batch>> added = all.stream().map(Change::added).toList();
    List<List<Batch>> taken = all.stream().map(Change::taken).toList();
    fresh.forEach(rows -> divide(rows, this::changeOf, added));
    for (Batch rows : superseded) {
      divide(rows, this::changeOf, added);
      divide(rows, seq -> changeOf(Objects.requireNonNull(causes.get(seq))), taken);
    }
    return all;
  }

  /** Rows come in the order of their numbers, so long stretches of them go to one place. */
  private static void divide(Batch rows, LongToIntFunction placeOf, List<List<Batch>> into) {
    long[] seqs = Vectors.longs(rows.column(0));
    for (int from = 0, to; from < rows.rows(); from = to) {
      int place = placeOf.applyAsInt(seqs[from]);
      to = from + 1;
      while (to < rows.rows() && placeOf.applyAsInt(seqs[to]) == place) {
        to++;
      }
      if (place >= 0) {
        into.get(place).add(to - from == rows.rows() ? rows : rows.slice(from, to));
      }
    }
  }

  /** After the read: a slice's runs from one of the cuts on. Safe from any thread. */
  List<GroupRun> runsOf(KeptSlice slice, Plan.Aggregate plan, long from, Execution execution) {
    GroupMerge merge = new GroupMerge(slice.layout, execution);
    RowGrouping grouping = new RowGrouping(plan, scan, execution);
    boolean seldomMeet = slice.rowsSeldomMeet;
    List<GroupRun> runs = new ArrayList<>();
    try {
      for (int at = changeOf(from); at < cuts.length - 1; at++) {
        Change change = changes.get().get(at);
        Batches groups =
            Streams.concat(
                change.taken.isEmpty() ? 1 : 2,
                part ->
                    part == 0
                        ? statesOf(change.added, grouping, seldomMeet)
                        : Streams.map(
                            statesOf(change.taken, grouping, seldomMeet),
                            execution.projection(slice.layout.negation())));
        GroupRun.Span span = new GroupRun.Span(cuts[at], cuts[at + 1], bookmark);
        runs.add(keeper.folder().write(slice.name, span, slice.sort(merge, groups)));
        slice.noteGroups(grouping.takeRowCount(), runs.getLast().groups());
      }
      return runs;
    } catch (RuntimeException failure) {
      runs.forEach(keeper.folder()::delete);
      throw failure;
    }
  }

  private static Batches statesOf(List<Batch> rows, RowGrouping grouping, boolean seldomMeet) {
    if (rows.isEmpty()) {
      return Batches.of(rows);
    } else if (seldomMeet) {
      return grouping.statesOfEach(rows);
    }
    Aggregation groups = grouping.newGroups();
    grouping.addTo(groups, rows);
    return groups.finish();
  }

  @Override
  public void close() {
    scratch.close();
  }
}
