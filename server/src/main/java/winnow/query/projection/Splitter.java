package winnow.query.projection;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.LedgerState;
import winnow.query.exec.Execution;
import winnow.query.exec.memory.Reservation;
import winnow.query.exec.memory.Scratch;
import winnow.query.exec.vector.Streams;
import winnow.query.exec.vector.VectorAppender;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Bindings;
import winnow.query.read.Fragment;
import winnow.query.read.ReadPlan;
import winnow.query.schedule.Priority;

/**
 * A standby's part in the {@link SplitStep split steps} of a projection. It reads the groups of a
 * short interval once for all slices, and remembers them for the keepers that are yet to ask. They
 * follow from the interval alone, so forgetting them costs only time. For the keeper's loop.
 */
final class Splitter {
  /** A keeper asks only for the intervals that its {@link Cuts} still know. */
  private static final long KEPT_MILLIS = Cuts.MOST_LAG_MILLIS + 1000;

  /** All that it remembers takes this part of the queries' memory at most, and so does one read. */
  private static final int PART_OF_POOL = 8;

  private record Interval(String name, long from, long to) {}

  /** What an interval added to each slice. */
  private static final class Gains {
    final Scratch scratch;
    final Reservation memory;
    final CompletableFuture<List<Batch>> bySlice = new CompletableFuture<>();

    /** 0 until it is made. */
    long bytes;

    Gains(Scratch scratch) {
      this.scratch = scratch;
      memory = scratch.reserve();
    }
  }

  private final Keeper keeper;
  private final long mostBytes;

  /** From the oldest on. */
  private final Map<Interval, Gains> known = new LinkedHashMap<>();

  private long knownBytes;

  Splitter(Keeper keeper) {
    this.keeper = keeper;
    mostBytes = keeper.workspace().memoryBytes() / PART_OF_POOL;
  }

  /**
   * This node must have applied the request's entry.
   *
   * @param own any slice of the projection, which is charged with the work
   */
  CompletableFuture<GroupMessages.Gained> answer(KeptSlice own, GroupMessages.Split asked) {
    if (!keeper.ledger().includes(asked.bookmark())) {
      throw new WinnowException(SqlState.UNAVAILABLE, "those rows are of another history");
    }
    long[] cuts = asked.cuts();
    List<CompletableFuture<List<Batch>>> all =
        IntStream.range(1, cuts.length)
            .mapToObj(at -> gainsOf(own, new Interval(own.name, cuts[at - 1], cuts[at])))
            .toList();
    return CompletableFuture.allOf(all.toArray(CompletableFuture[]::new))
        .thenApply(
            _ -> {
              List<Batch> groups =
                  all.stream().map(each -> each.join().get(asked.slice())).toList();
              if (bytesOf(groups) > asked.roomBytes()) {
                throw new WinnowException(SqlState.OUT_OF_MEMORY, "those groups are too wide");
              }
              return new GroupMessages.Gained(groups);
            });
  }

  /** A failure is remembered too, or the keeper of each slice would have it repeated. */
  private CompletableFuture<List<Batch>> gainsOf(KeptSlice own, Interval interval) {
    Gains earlier = known.get(interval);
    if (earlier != null) {
      return earlier.bySlice;
    }
    Gains gains = new Gains(keeper.workspace().scratch());
    known.put(interval, gains);
    var _ =
        make(own, interval, gains.memory)
            .whenCompleteAsync(
                (bySlice, failure) -> {
                  keeper.loop().after(KEPT_MILLIS, () -> forget(interval, gains));
                  if (failure == null) {
                    gains.bySlice.complete(bySlice);
                    remember(gains, bytesOf(bySlice));
                  } else {
                    gains.memory.close();
                    // The message could show a row.
                    SqlState state = WinnowException.of(failure).state();
                    gains.bySlice.completeExceptionally(
                        new WinnowException(state, "the groups failed with " + state.code()));
                  }
                },
                keeper.loop());
    return gains.bySlice;
  }

  private CompletableFuture<List<Batch>> make(KeptSlice own, Interval interval, Reservation room) {
    LedgerState state = keeper.ledger().state();
    Bindings bindings = own.bindings(Priority.HIGH);
    KeeperWork.Job job = new KeeperWork.Job(KeeperWork.Sort.STEP, bindings, this, own.dropped);
    List<Batch> pages = new ArrayList<>();
    return keeper
        .work()
        .submit(job, own, execution -> Fragment.of(own.bindAllSlices(state, execution), bindings))
        .thenCompose(
            states ->
                ReadPlan.of(
                        keeper.reads().volumes(), state, interval.from, interval.to, states.scan())
                    .thenApply(rows -> keeper.reads().open(rows, states)))
        .thenCompose(
            read ->
                KeeperWork.drain(
                    read,
                    own.dropped,
                    page -> {
                      pages.addAll(page);
                      require(room, bytesOf(pages));
                      return CompletableFuture.completedFuture(true);
                    }))
        .thenCompose(
            _ -> keeper.work().submit(job, own, execution -> split(own, pages, room, execution)));
  }

  private List<Batch> split(
      KeptSlice own, List<Batch> pages, Reservation room, Execution execution) {
    require(room, bytesOf(pages) + 3 * pages.stream().mapToLong(Vectors::plainBytes).sum());
    List<Batch> sorted = new ArrayList<>();
    Streams.drain(new GroupMerge(own.layout, execution).sort(Batches.of(pages)), sorted::add);
    pages.clear();
    Batch all = VectorAppender.concat(sorted, own.layout.types());
    long[] positions = Vectors.longs(all.column(0));
    int[] counts = new int[own.slices];
    for (int row = 0; row < all.rows(); row++) {
      counts[GroupPositions.sliceOf(positions[row], own.slices)]++;
    }
    int[][] rows = IntStream.of(counts).mapToObj(int[]::new).toArray(int[][]::new);
    for (int row = all.rows() - 1; row >= 0; row--) {
      int slice = GroupPositions.sliceOf(positions[row], own.slices);
      rows[slice][--counts[slice]] = row;
    }
    List<Batch> bySlice = new ArrayList<>();
    for (int[] its : rows) {
      bySlice.add(RowCopies.gather(all, its, its.length));
    }
    require(room, bytesOf(bySlice));
    return bySlice;
  }

  private void require(Reservation room, long bytes) {
    if (bytes > mostBytes || !room.tryRequire(bytes)) {
      throw new WinnowException(SqlState.OUT_OF_MEMORY, "the groups of a step find no room");
    }
  }

  private static long bytesOf(List<Batch> rows) {
    return rows.stream().mapToLong(Vectors::heapBytes).sum();
  }

  private void remember(Gains gains, long bytes) {
    gains.bytes = bytes;
    knownBytes += bytes;
    for (Iterator<Gains> oldest = known.values().iterator(); knownBytes > mostBytes; ) {
      Gains next = oldest.next();
      if (next.bytes > 0) {
        oldest.remove();
        free(next);
      }
    }
  }

  private void forget(Interval interval, Gains gains) {
    if (known.remove(interval, gains)) {
      free(gains);
    }
  }

  private void free(Gains gains) {
    knownBytes -= gains.bytes;
    gains.scratch.close();
  }
}
