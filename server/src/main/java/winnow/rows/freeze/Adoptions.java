package winnow.rows.freeze;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import winnow.base.host.DiskRoom.Use;
import winnow.base.host.Setting;
import winnow.base.host.Settings;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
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

  /**
   * Whether a holder other than the writer builds the segment from its own log in place of pulling
   * it, which takes most segments off the links. It is off because building takes more CPU than
   * pulling; turn it on where links are scarcer than cores. See journal/rows-once.md.
   */
  private final boolean buildsOwn;

  Adoptions(Settings settings, Ledger ledger, LocalStore store, SegmentWorkers workshop) {
    buildsOwn = settings.getLong(Setting.FREEZE_OWN_BUILDS) != 0;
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
    Use use = Freezer.useOf(ledger.state(), file.extent());
    CompletableFuture<Boolean> here =
        store.extentFiles().hasSound(file, 0)
            ? CompletableFuture.completedFuture(true)
            : build(request);
    CompletableFuture<Boolean> durable =
        here.thenCompose(done -> done ? here : store.transfers().adopt(file, builder, use));
    if (!request.check()) {
      return durable.thenApply(_ -> false);
    }
    return durable
        .thenCompose(_ -> stateFor(request))
        .thenCompose(state -> workshop.check(state, request.segment()));
  }

  /** Whether this node has built the very same file from its own log. */
  private CompletableFuture<Boolean> build(Adopt request) {
    if (!buildsOwn || workshop.isBehind()) {
      return CompletableFuture.completedFuture(false);
    }
    FileId file = request.segment().file();
    return stateFor(request)
        .thenCompose(
            state -> {
              Extent extent = state.extents().unfrozen().get(file.extent());
              return extent != null
                      && extent.writer() != ledger.self()
                      && store.extentFiles().has(FileId.log(file.table(), file.extent()))
                  ? workshop.buildFile(state, extent).thenApply(file::equals)
                  : CompletableFuture.completedFuture(false);
            })
        .exceptionally(_ -> false);
  }

  private CompletableFuture<LedgerState> stateFor(Adopt request) {
    return ledger.await(state -> state.index() >= request.index(), CATCH_UP_MILLIS);
  }
}
