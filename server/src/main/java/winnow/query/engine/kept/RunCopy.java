package winnow.query.engine.kept;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.query.exec.Execution;
import winnow.query.exec.RowSpool;
import winnow.query.exec.memory.Scratch;
import winnow.query.exec.vector.Vectors;
import winnow.query.schedule.Priority;

/**
 * Makes a slice's runs the same as those of another keeper. A run follows from its span alone, so
 * the giver keeps nothing between two calls, and the taker may stop at any run. Runs travel as
 * rows, which the giver has checked. For the keeper's loop, and for one use.
 */
final class RunCopy {
  private static final long CALL_MILLIS = 3000;
  private static final long ANSWER_BYTES = 1 << 20;

  /**
   * The taker merges a run's parts itself if it has this fraction of a long step's rows as groups.
   * New runs would wait for seconds behind its copy.
   */
  private static final int LARGE_RUNS_PER_RUN = 16;

  private final Keeper keeper;
  private final KeeperSteps steps;
  private final KeptSlice slice;
  private final int giver;
  private final Scratch scratch;

  /** The run of which it has the rows up to a position. */
  private GroupRun.@Nullable Span begun;

  private @Nullable RowSpool rows;
  private long position;

  private RunCopy(Keeper keeper, KeeperSteps steps, KeptSlice slice, int giver) {
    this.steps = steps;
    this.keeper = keeper;
    this.slice = slice;
    this.giver = giver;
    scratch = keeper.workspace().scratch();
  }

  /**
   * Completes on the loop, and never fails.
   *
   * @return whether the giver has the slice, and can go on with it
   */
  static CompletableFuture<Boolean> from(
      int giver, Keeper keeper, KeeperSteps steps, KeptSlice slice) {
    RunCopy copy = new RunCopy(keeper, steps, slice, giver);
    return copy.ask()
        .exceptionally(_ -> false)
        .whenCompleteAsync((_, _) -> copy.scratch.close(), keeper.loop());
  }

  private CompletableFuture<Boolean> ask() {
    List<GroupRun.Span> had;
    try (RunStack.Pinned all = slice.stack.pin(Long.MAX_VALUE)) {
      had = all.runs().stream().map(GroupRun::span).toList();
    }
    long index = keeper.ledger().state().index();
    long end = slice.stack.end();
    return keeper
        .host()
        .network()
        .call(
            giver,
            new GroupMessages.Copy(slice.name, index, had, begun, position),
            keeper.host().patience().millis(CALL_MILLIS))
        .thenCompose(
            copied ->
                keeper
                    .ledger()
                    .await(state -> state.index() >= copied.ledgerIndex(), CALL_MILLIS)
                    .thenCompose(_ -> store(copied.pieces()))
                    .thenComposeAsync(runs -> adopt(runs, end, copied), keeper.loop()));
  }

  private CompletableFuture<List<GroupRun>> store(List<GroupMessages.Piece> pieces) {
    if (pieces.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    return keeper
        .work()
        .submit(
            KeeperWork.Sort.COPY,
            slice.bindings(Priority.NORMAL),
            slice,
            _ -> {
              List<GroupRun> runs = new ArrayList<>();
              try {
                pieces.forEach(piece -> store(piece, runs));
                return runs;
              } catch (RuntimeException failure) {
                runs.forEach(keeper.folder()::delete);
                throw failure;
              }
            });
  }

  private void store(GroupMessages.Piece piece, List<GroupRun> into) {
    if (!keeper.ledger().includes(piece.span().bookmark())) {
      throw new WinnowException(SqlState.UNAVAILABLE, "that run is of another history");
    }
    if (piece.from() == 0) {
      dropBegun();
      begun = piece.span();
      rows = new RowSpool(slice.layout.types(), scratch);
    }
    RowSpool spool = Objects.requireNonNull(rows);
    piece.rows().forEach(spool::add);
    position = piece.to();
    if (position == GroupPositions.END) {
      into.add(
          piece.durable()
              ? keeper.folder().writeDurably(slice.name, piece.span(), spool.read())
              : keeper.folder().write(null, piece.span(), spool.read()));
      dropBegun();
    }
  }

  private void dropBegun() {
    if (rows != null) {
      rows.close();
    }
    rows = null;
    begun = null;
    position = 0;
  }

  /** What it has meanwhile computed for its own readers comes first. */
  private CompletableFuture<Boolean> adopt(
      List<GroupRun> runs, long end, GroupMessages.Copied copied) {
    if (slice.isAdvancing() || slice.stack.end() != end || slice.stack.isDropped()) {
      runs.forEach(keeper.folder()::delete);
      return CompletableFuture.completedFuture(true);
    }
    runs.forEach(run -> slice.stack.put(run, keeper.nowMillis()));
    if (!runs.isEmpty()) {
      slice.mirrors = true;
      slice.noteSuccess();
      slice.release();
    }
    copied.merged().forEach(whole -> steps.merge(slice, whole));
    return copied.isCutShort() ? ask() : CompletableFuture.completedFuture(copied.isSound());
  }

  /** On the giver: the runs that the taker lacks, from the oldest on. */
  static CompletableFuture<GroupMessages.Copied> give(
      Keeper keeper, KeptSlice slice, GroupMessages.Copy asked) {
    boolean isSound = slice.error() == null;
    RunStack.Pinned all = slice.stack.pin(Long.MAX_VALUE);
    List<GroupRun.Span> had = asked.had();
    boolean isAhead =
        had.isEmpty()
            || (all.watermark() >= had.getLast().to()
                && (all.runs().getFirst().span().from() >= had.getFirst().from()
                    || all.watermark() > had.getLast().to()));
    Map<Boolean, List<GroupRun>> byParts =
        all.runs().stream()
            .filter(run -> isAhead && had.stream().noneMatch(span -> isSame(span, run.span())))
            .collect(
                Collectors.groupingBy(
                    run ->
                        run.groups() > keeper.runRows() / LARGE_RUNS_PER_RUN
                            && had.stream().anyMatch(span -> span.from() == run.span().from())
                            && had.stream().anyMatch(span -> span.to() == run.span().to())));
    List<GroupRun> lacked = byParts.getOrDefault(false, List.of());
    List<GroupRun.Span> merged =
        byParts.getOrDefault(true, List.of()).stream().map(GroupRun::span).toList();
    return keeper
        .work()
        .submit(
            KeeperWork.Sort.COPY,
            slice.bindings(Priority.NORMAL),
            slice,
            execution -> {
              List<GroupMessages.Piece> pieces = piecesOf(lacked, slice, asked, execution);
              boolean isCutShort =
                  !lacked.isEmpty()
                      && (pieces.getLast().to() < GroupPositions.END
                          || pieces.size() < lacked.size());
              return new GroupMessages.Copied(
                  keeper.ledger().state().index(), pieces, merged, isCutShort, isSound);
            })
        .whenComplete((_, _) -> all.close());
  }

  private static boolean isSame(GroupRun.@Nullable Span one, GroupRun.Span other) {
    return one != null && one.from() == other.from() && one.to() == other.to();
  }

  private static List<GroupMessages.Piece> piecesOf(
      List<GroupRun> runs, KeptSlice slice, GroupMessages.Copy asked, Execution execution) {
    GroupMerge merge = new GroupMerge(slice.layout, execution);
    List<GroupMessages.Piece> pieces = new ArrayList<>();
    long bytes = 0;
    for (GroupRun run : runs) {
      long from = pieces.isEmpty() && isSame(asked.begun(), run.span()) ? asked.position() : 0;
      long to = GroupRun.pageEnds(List.of(run), new long[] {from, GroupPositions.END})[0];
      Batch page = merge.read(List.of(run), new long[] {from, to});
      pieces.add(
          new GroupMessages.Piece(
              run.span(), run.isDurable(), from, to, page.rows() == 0 ? List.of() : List.of(page)));
      bytes += Vectors.heapBytes(page);
      if (to < GroupPositions.END || bytes >= ANSWER_BYTES) {
        break;
      }
    }
    return pieces;
  }
}
