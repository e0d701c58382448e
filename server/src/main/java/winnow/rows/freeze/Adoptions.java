package winnow.rows.freeze;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import winnow.cluster.ledger.Ledger;
import winnow.rows.store.FileId;
import winnow.rows.store.LocalStore;

/** Answers {@link Adopt}. A repeated request joins the work under way. */
final class Adoptions {
  private static final long CATCH_UP_MILLIS = 5_000;

  private record Work(Built segment, boolean check) {}

  private final Ledger ledger;
  private final LocalStore store;
  private final SegmentWorkers workshop;
  private final Map<Work, CompletableFuture<Boolean>> underWay = new HashMap<>();

  Adoptions(Ledger ledger, LocalStore store, SegmentWorkers workshop) {
    this.ledger = ledger;
    this.store = store;
    this.workshop = workshop;
  }

  CompletableFuture<Boolean> answer(int builder, Adopt request) {
    underWay.values().removeIf(CompletableFuture::isDone);
    return underWay.computeIfAbsent(
        new Work(request.segment(), request.check()), _ -> adopt(builder, request));
  }

  private CompletableFuture<Boolean> adopt(int builder, Adopt request) {
    FileId file = request.segment().file();
    CompletableFuture<Boolean> durable =
        store.shelf().hasSound(file, 0)
            ? CompletableFuture.completedFuture(true)
            : store.transfers().fetch(file, 0, List.of(builder), Long.MAX_VALUE);
    if (!request.check()) {
      return durable.thenApply(_ -> false);
    }
    return durable
        .thenCompose(_ -> ledger.await(state -> state.index() >= request.index(), CATCH_UP_MILLIS))
        .thenCompose(state -> workshop.check(state, request.segment()));
  }
}
