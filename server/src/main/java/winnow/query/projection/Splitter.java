package winnow.query.projection;

import io.micrometer.core.instrument.Counter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.LedgerState;
import winnow.query.exec.Execution;
import winnow.query.exec.memory.Reservation;
import winnow.query.exec.vector.Streams;
import winnow.query.exec.vector.VectorAppender;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Bindings;
import winnow.query.read.Fragment;
import winnow.query.read.ReadPlan;
import winnow.query.schedule.Priority;

/**
 * A standby's part in the {@link SplitStep split steps} of a projection. It reads the groups of a
 * short interval once for all slices, and {@link SplitMemory remembers} them. They follow from the
 * interval alone, so forgetting them costs only time. For the keeper's loop.
 */
final class Splitter {
  /** All that it remembers takes this part of the queries' memory at most, and so does one read. */
  private static final int PART_OF_POOL = 8;

  /** Keepers that are all late ask for many stretches at once. */
  private static final int READS_AT_ONCE = 8;

  private final Keeper keeper;
  private final long mostBytes;
  private final SplitMemory memory;
  private final Places reads;
  private final Counter numbersRead;

  Splitter(Keeper keeper) {
    this.keeper = keeper;
    mostBytes = keeper.workspace().memoryBytes() / PART_OF_POOL;
    memory = new SplitMemory(keeper.host(), keeper.loop(), keeper.workspace(), mostBytes);
    reads = new Places(READS_AT_ONCE, _ -> keeper.loop());
    numbersRead = keeper.host().meters().counter("winnow.query.groups.split.numbers");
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
    List<CompletableFuture<Batch>> all =
        IntStream.range(1, cuts.length)
            .mapToObj(at -> partOf(own, asked.slice(), cuts[at - 1], cuts[at]))
            .toList();
    return CompletableFuture.allOf(all.toArray(CompletableFuture[]::new))
        .thenApply(
            _ -> {
              List<Batch> groups = all.stream().map(CompletableFuture::join).toList();
              if (bytesOf(groups) > asked.roomBytes()) {
                throw new WinnowException(SqlState.OUT_OF_MEMORY, "those groups are too wide");
              }
              return new GroupMessages.Gained(groups);
            });
  }

  private CompletableFuture<Batch> partOf(KeptSlice own, int slice, long from, long to) {
    List<CompletableFuture<Batch>> pieces =
        memory.partsOf(
            own,
            slice,
            own.slices,
            from,
            to,
            (interval, room) ->
                reads.run(own.layout, own.dropped, () -> make(own, interval, room)));
    return CompletableFuture.allOf(pieces.toArray(CompletableFuture[]::new))
        .thenApply(
            _ ->
                VectorAppender.concat(
                    pieces.stream().map(CompletableFuture::join).toList(), own.layout.types()));
  }

  private CompletableFuture<List<Batch>> make(
      KeptSlice own, SplitMemory.Interval interval, Reservation room) {
    numbersRead.increment((double) (interval.to() - interval.from()));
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
                        keeper.reads().volumes(),
                        state,
                        interval.from(),
                        interval.to(),
                        states.scan())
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
}
