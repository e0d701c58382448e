package winnow.query.projection;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.LongColumn;
import winnow.base.row.Type;
import winnow.query.exec.Execution;
import winnow.query.exec.aggregate.GroupStates;
import winnow.query.exec.memory.Footprint;
import winnow.query.exec.memory.QueryTask;
import winnow.query.exec.memory.Reservation;
import winnow.query.exec.vector.Streams;
import winnow.query.exec.vector.VectorAppender;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.plan.SortKey;

/**
 * Adds up the stored rows of each group. Their positions bring them together, so nothing is hashed.
 * For one thread.
 */
public final class GroupMerge {
  private static final List<SortKey> BY_POSITION =
      List.of(SortKey.ascending(new Expr.Ref(0, Type.INT8)));

  /** The pieces, their concatenation, their order, and the result. */
  private static final int COPIES = 4;

  /** More rows go through the sort that can spill. */
  private static final long SORTED_AT_ONCE_BYTES = 8 << 20;

  /** A page has more only if its rows are wide, and then the same group may come from each run. */
  private static final long MERGED_AT_ONCE_BYTES = 4 << 20;

  /** Finding and opening a block takes about as long as merging so many rows. */
  static final int ROWS_WORTH_A_PIECE = 32;

  private final KeptLayout layout;
  private final Execution execution;
  private final int firstState;
  private final GroupNumbers numbers;
  private @Nullable GroupStates states;

  public GroupMerge(KeptLayout layout, Execution execution) {
    this.layout = layout;
    this.execution = execution;
    List<Type> keys = Expr.types(layout.stored().keys());
    firstState = 1 + keys.size();
    numbers = new GroupNumbers(keys);
  }

  /** Stored rows, in order and one for each group, from keys and states in any order. */
  public Batches sort(Batches groups) {
    return sort(groups, 0, 1);
  }

  /** The same, of one slice's groups only. */
  public Batches sort(Batches groups, int slice, int slices) {
    Batches all = Streams.map(groups, new GroupPositions(layout)::addTo);
    return sortStored(
        slices == 1 ? all : Streams.map(all, WantedGroups.ALL.inSlice(slice, slices)::select));
  }

  /** The same, of rows that have their positions. */
  Batches sortStored(Batches placed) {
    Reservation memory = execution.scratch().reserve();
    return Streams.closing(
        Streams.lazy(() -> sortPlaced(placed, memory)),
        () -> {
          memory.close();
          placed.close();
        });
  }

  private Batches sortPlaced(Batches placed, Reservation memory) {
    List<Batch> start = new ArrayList<>();
    long bytes = 0;
    for (Batch batch; (batch = placed.next()) != null; ) {
      start.add(batch);
      bytes += Vectors.plainBytes(batch);
      if (bytes > SORTED_AT_ONCE_BYTES || !memory.tryResizeAtOnce(COPIES * bytes)) {
        Batches first =
            Streams.closing(
                Batches.of(start),
                () -> {
                  start.clear();
                  memory.shrinkTo(0);
                });
        return sortMany(Streams.concat(2, part -> part == 0 ? first : placed));
      }
    }
    return Batches.of(merge(start, GroupRun.BLOCK_ROWS));
  }

  private Batches sortMany(Batches placed) {
    Batches sorted =
        execution.run(new Plan.Sort(new Plan.Input(0, layout.types()), BY_POSITION), _ -> placed);
    // The rows of a batch's last position may go on in the next.
    List<Batch> open = new ArrayList<>();
    Batches closed =
        Streams.map(
            sorted,
            batch -> {
              open.add(batch);
              Batch merged = merge(open, Integer.MAX_VALUE).getFirst();
              long[] positions = Vectors.longs(merged.column(0));
              int ended =
                  GroupPositions.countBelow(positions, merged.rows(), positions[merged.rows() - 1]);
              open.clear();
              open.add(merged.slice(ended, merged.rows()));
              return new Batch(
                  ended,
                  merged.columns().stream().map(column -> Vectors.head(column, ended)).toList());
            });
    return Streams.concat(2, part -> part == 0 ? closed : Batches.of(open));
  }

  /** The groups of some runs within ranges of positions, in order. */
  public Batch read(List<GroupRun> runs, long[] ranges) {
    return read(runs, (run, pieces) -> run.read(ranges, pieces), 1);
  }

  /**
   * The groups of some of each run's rows, which are added in order.
   *
   * @param rowCost what the reader spent on each, in rows of a plain read
   */
  Batch read(List<GroupRun> runs, BiConsumer<GroupRun, List<Batch>> rowsOf, int rowCost) {
    return VectorAppender.concat(read(runs, rowsOf, rowCost, Integer.MAX_VALUE), layout.types());
  }

  /** The rows of a run that can take the place of these. */
  public Batches readAll(List<GroupRun> runs) {
    List<long[]> pages = pagesOf(runs);
    Pages reader = new Pages(runs);
    return Streams.concat(pages.size(), page -> reader.read(pages.get(page)));
  }

  /** The same into a file. Days that only one of them has are copied without being unpacked. */
  void writeAll(List<GroupRun> runs, RunFile.Writer into) {
    boolean settles = layout.subtracts() && runs.getFirst().span().from() == 0;
    Pages reader = new Pages(runs);
    for (long[] page : pagesOf(runs)) {
      List<GroupRun> there = runs.stream().filter(run -> run.hasDayOf(page[0], page[1])).toList();
      QueryTask.footprint()
          .hold(
              () -> {
                if (there.size() == 1 && !settles) {
                  there.getFirst().sealedBlocks(page[0], page[1]).forEach(into::addSealed);
                } else {
                  Streams.drain(GroupRun.blocksOf(reader.read(page)), into::add);
                }
              });
    }
  }

  private static List<long[]> pagesOf(List<GroupRun> runs) {
    long[] ends = GroupRun.pageEnds(runs, new long[] {0, GroupPositions.END});
    return IntStream.range(0, ends.length)
        .mapToObj(page -> new long[] {page == 0 ? 0 : ends[page - 1], ends[page]})
        .toList();
  }

  /** Merges the pages of some runs, from the first on. */
  private final class Pages {
    private final List<GroupRun> runs;
    private final Map<GroupRun, GroupRun.Cursor> cursors = new HashMap<>();

    Pages(List<GroupRun> runs) {
      this.runs = runs;
      runs.forEach(run -> cursors.put(run, run.new Cursor()));
    }

    Batches read(long[] range) {
      BiConsumer<GroupRun, List<Batch>> rowsOf =
          (run, pieces) ->
              Objects.requireNonNull(cursors.get(run)).read(range[0], range[1], pieces);
      Footprint footprint = QueryTask.footprint();
      return footprint.holding(
          () -> {
            footprint.add(cursors.values().stream().mapToLong(GroupRun.Cursor::heapBytes).sum());
            return Batches.of(GroupMerge.this.read(runs, rowsOf, 0, GroupRun.BLOCK_ROWS));
          });
    }
  }

  private List<Batch> read(
      List<GroupRun> runs, BiConsumer<GroupRun, List<Batch>> rowsOf, int rowCost, int batchRows) {
    List<Batch> pieces = new ArrayList<>();
    List<GroupRun> fruitful = new ArrayList<>();
    long bytes = 0;
    long work = 0;
    long mostBytes = MERGED_AT_ONCE_BYTES;
    for (GroupRun run : runs) {
      if (bytes > mostBytes && fruitful.size() > 1) {
        bytes = mergeInPlace(pieces, bytes);
        mostBytes = Math.max(mostBytes, bytes + bytes / 2);
      }
      int before = pieces.size();
      rowsOf.accept(run, pieces);
      if (pieces.size() > before) {
        fruitful.add(run);
      }
      for (Batch piece : pieces.subList(before, pieces.size())) {
        bytes += piece.sizeBytes();
        work += ROWS_WORTH_A_PIECE + (long) rowCost * piece.rows();
      }
    }
    QueryTask.footprint().add(COPIES * bytes);
    for (int i = 0; fruitful.size() > 1 && i < fruitful.size(); i++) {
      fruitful.get(i).burden().add(work / fruitful.size());
    }
    List<Batch> merged = fruitful.size() > 1 ? merge(pieces, batchRows) : pieces;
    if (runs.getFirst().span().from() == 0) {
      merged.replaceAll(layout::settled);
    }
    return merged;
  }

  /** Gives their new size. */
  private long mergeInPlace(List<Batch> pieces, long bytes) {
    Footprint footprint = QueryTask.footprint();
    footprint.hold(() -> footprint.add(COPIES * bytes));
    List<Batch> merged = merge(pieces, Integer.MAX_VALUE);
    pieces.clear();
    pieces.addAll(merged);
    return merged.stream().mapToLong(Batch::sizeBytes).sum();
  }

  /** Rows that go into a run come in the size of its blocks, which spares them a copy. */
  private List<Batch> merge(List<Batch> pieces, int batchRows) {
    Batch all = VectorAppender.concat(pieces, layout.types());
    int groups = numbers.number((LongColumn) all.column(0), Vectors.columns(all, 1, firstState));
    GroupStates sums = groups == all.rows() ? null : addUp(all, groups);
    Batch moved = sums == null ? all : Vectors.columns(all, 0, firstState);
    List<Batch> merged = new ArrayList<>();
    for (int from = 0, count; from < groups; from += count) {
      count = Math.min(batchRows, groups - from);
      Batch firsts =
          RowCopies.gather(
              moved, Arrays.copyOfRange(numbers.firstRows(), from, from + count), count);
      merged.add(
          sums == null
              ? firsts
              : Vectors.beside(firsts, new Batch(count, sums.states(from, from + count))));
    }
    return merged;
  }

  private GroupStates addUp(Batch all, int groups) {
    if (states == null) {
      states = execution.states(layout.stored().calls());
    }
    states.clear();
    states.ensure(groups);
    states.merge(
        Vectors.columns(all, firstState, all.columns().size()),
        Vectors.ascending(all.rows()),
        numbers.groupOf(),
        all.rows());
    return states;
  }
}
