package winnow.query.projection;

import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.query.schedule.Priority;

/**
 * Has another node make one run of a slice, and copies it. A run follows from its span alone, so
 * that node may start over at any time. For the keeper's loop, and for one use.
 */
final class OrderedRun {
  private static final long CALL_MILLIS = 5000;
  private static final long LOOK_MILLIS = 250;

  /** A call that fails may only have been late, and the run may be nearly made. */
  private static final int MOST_FAILURES = 3;

  private final Keeper keeper;
  private final KeptSlice slice;
  private final int builder;
  private final GroupRun.Span span;
  private final BooleanSupplier isWanted;
  private final CompletableFuture<GroupRun> result = new CompletableFuture<>();
  private RunFolder.@Nullable Draft draft;
  private long position;
  private int failures;

  OrderedRun(
      Keeper keeper, KeptSlice slice, int builder, GroupRun.Span span, BooleanSupplier isWanted) {
    this.keeper = keeper;
    this.slice = slice;
    this.builder = builder;
    this.span = span;
    this.isWanted = isWanted;
  }

  /** The run is durable. It fails soon after it is no longer wanted. */
  CompletableFuture<GroupRun> fetch() {
    ask();
    return result.whenComplete(
        (_, _) -> {
          if (draft != null) {
            draft.close();
          }
        });
  }

  private void ask() {
    if (!isWanted.getAsBoolean()) {
      result.completeExceptionally(new WinnowException(SqlState.CANCELED, "the run is not wanted"));
      return;
    }
    var _ =
        keeper
            .host()
            .network()
            .call(
                builder,
                new GroupMessages.Make(
                    slice.name, slice.slice, span, slice.hasManyGroups, position),
                keeper.host().patience().millis(CALL_MILLIS))
            .whenCompleteAsync(this::answered, keeper.loop());
  }

  private void answered(GroupMessages.@Nullable Made made, @Nullable Throwable failure) {
    GroupMessages.Piece piece = made == null ? null : made.piece();
    if (failure != null && (KeptSlice.isOfARow(failure) || ++failures >= MOST_FAILURES)) {
      result.completeExceptionally(failure);
    } else if (piece == null) {
      keeper.loop().after(LOOK_MILLIS, this::ask);
    } else {
      var _ =
          keeper
              .work()
              .submit(
                  KeeperWork.Sort.COPY, slice.bindings(Priority.NORMAL), slice, _ -> store(piece))
              .whenCompleteAsync((_, unstored) -> stored(unstored), keeper.loop());
    }
  }

  private boolean store(GroupMessages.Piece piece) {
    RunFolder.Draft into = draft == null ? keeper.folder().new Draft(slice.name, span) : draft;
    draft = into;
    piece.blocks().forEach(into.blocks::addSealed);
    position = piece.to();
    return position == GroupPositions.END && result.complete(into.finish());
  }

  private void stored(@Nullable Throwable failure) {
    if (failure != null) {
      result.completeExceptionally(failure);
    } else if (!result.isDone()) {
      ask();
    }
  }
}
