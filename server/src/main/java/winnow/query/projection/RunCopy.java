package winnow.query.projection;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batches;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.overlay.Routes;
import winnow.query.exec.vector.Streams;
import winnow.query.schedule.Priority;

/**
 * Makes a slice's runs the same as those of another keeper, which so does all the merging. A run
 * follows from its span alone, so the giver keeps nothing between two calls, and the taker may stop
 * at any run. Blocks travel packed, and both sides check them. For the keeper's loop, and for one
 * use.
 */
final class RunCopy {
  private static final long CALL_MILLIS = 3000;

  /** A run of more stays packed, in a file, since a standby's are seldom read. */
  private static final int FEW_BLOCKS = 16;

  private final Keeper keeper;
  private final KeptSlice slice;
  private final int giver;

  /** A large merged run has a copy of its own, or new runs would wait for seconds behind it. */
  private final GroupRun.@Nullable Span only;

  /** The run of which it has the rows up to a position. */
  private RunFolder.@Nullable Draft begun;

  private long position;

  private RunCopy(Keeper keeper, KeptSlice slice, int giver, GroupRun.@Nullable Span only) {
    this.keeper = keeper;
    this.slice = slice;
    this.giver = giver;
    this.only = only;
  }

  /**
   * Completes on the loop, and never fails.
   *
   * @return whether the giver has the slice, and can go on with it
   */
  static CompletableFuture<Boolean> from(int giver, Keeper keeper, KeptSlice slice) {
    return new RunCopy(keeper, slice, giver, null).run();
  }

  private CompletableFuture<Boolean> run() {
    return ask()
        .whenComplete((_, _) -> dropBegun())
        .handleAsync((isSound, failure) -> failure == null && isSound, keeper.loop());
  }

  /** Each answer has a place until it is stored. */
  private CompletableFuture<Boolean> ask() {
    return keeper
        .work()
        .copies
        .run(giver, slice.dropped, this::askNow)
        .thenCompose(
            isSound -> isSound.map(CompletableFuture::completedFuture).orElseGet(this::ask));
  }

  /** Whether the giver is sound, or nothing if it has more to give. */
  private CompletableFuture<Optional<Boolean>> askNow() {
    if (!Routes.seemsUp(keeper.ledger().state().cluster(), keeper.host().network(), giver)) {
      return CompletableFuture.completedFuture(Optional.of(false));
    }
    List<GroupMessages.Had> had;
    try (RunStack.Pinned all = slice.stack.pin(Long.MAX_VALUE)) {
      had =
          all.runs().stream()
              .map(
                  run -> new GroupMessages.Had(run.span().from(), run.span().to(), run.isDurable()))
              .toList();
    }
    long index = keeper.ledger().state().index();
    long end = slice.stack.end();
    return keeper
        .host()
        .network()
        .call(
            giver,
            new GroupMessages.Copy(
                slice.name, index, had, only, begun == null ? null : begun.span, position),
            keeper.host().patience().millis(CALL_MILLIS))
        .thenCompose(
            copied ->
                keeper
                    .ledger()
                    .await(state -> state.index() >= copied.ledgerIndex(), CALL_MILLIS)
                    .thenCompose(_ -> store(copied.pieces()))
                    .thenApplyAsync(runs -> adopt(runs, end, copied), keeper.loop()));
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
      if (piece.to() == GroupPositions.END
          && !piece.durable()
          && piece.blocks().size() <= FEW_BLOCKS) {
        into.add(keeper.folder().write(null, piece.span(), rowsOf(piece)));
        return;
      }
      begun = keeper.folder().new Draft(piece.durable() ? slice.name : null, piece.span());
    }
    RunFolder.Draft draft = Objects.requireNonNull(begun);
    piece.blocks().forEach(draft.blocks::addSealed);
    position = piece.to();
    if (position == GroupPositions.END) {
      into.add(draft.finish());
      dropBegun();
    }
  }

  private static Batches rowsOf(GroupMessages.Piece piece) {
    return Streams.concat(
        piece.blocks().size(),
        at -> {
          RunBlock block = RunFile.opened(piece.blocks().get(at), "a copy of groups");
          return Batches.of(List.of(block.rows(0, block.size())));
        });
  }

  private void dropBegun() {
    RunFolder.Draft draft = begun;
    begun = null;
    position = 0;
    if (draft != null) {
      draft.close();
    }
  }

  /** What it has meanwhile computed for its own readers comes first. */
  private Optional<Boolean> adopt(List<GroupRun> runs, long end, GroupMessages.Copied copied) {
    if (slice.stack.isDropped()
        || (only == null && (slice.isAdvancing() || slice.stack.end() != end))) {
      runs.forEach(keeper.folder()::delete);
      return Optional.of(true);
    } else if (only != null) {
      runs.forEach(run -> slice.stack.replaceParts(run, keeper.nowMillis()));
    } else if (!runs.isEmpty() || !copied.merged().isEmpty()) {
      runs.forEach(run -> slice.stack.put(run, keeper.nowMillis()));
      slice.mirrors = true;
      slice.noteSuccess();
      slice.release();
      fetchMerged(copied.merged());
    }
    return copied.isCutShort() ? Optional.empty() : Optional.of(copied.isSound());
  }

  private void fetchMerged(List<GroupRun.Span> spans) {
    if (slice.fetchesMerged || spans.isEmpty()) {
      return;
    }
    slice.fetchesMerged = true;
    CompletableFuture<?> all = CompletableFuture.completedFuture(true);
    for (GroupRun.Span span : spans) {
      all = all.thenCompose(_ -> new RunCopy(keeper, slice, giver, span).run());
    }
    var _ = all.whenComplete((_, _) -> slice.fetchesMerged = false);
  }
}
