package winnow.rows.repair;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Request;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.ExtentCommand;
import winnow.cluster.ledger.Holding;
import winnow.cluster.ledger.Ledger;
import winnow.rows.store.FileId;
import winnow.rows.store.LocalStore;
import winnow.rows.store.Throttle;

/** Carries out single repairs. Its methods run on the loop that the janitor runs on. */
final class Mender {
  /**
   * Asks a holder to read its copy through and vouch for it. Once it has applied {@code index} it
   * knows that it is a holder, and so will not delete the copy.
   */
  public record Vouch(Holding holding, long index) implements Request<Boolean> {}

  private static final long TIMEOUT_MILLIS = 10_000;

  private final Host host;
  private final Ledger ledger;
  private final LocalStore store;
  private final Loop loop;
  private final Janitor janitor;

  Mender(Host host, Ledger ledger, LocalStore store, Loop loop, Janitor janitor) {
    this.host = host;
    this.ledger = ledger;
    this.store = store;
    this.loop = loop;
    this.janitor = janitor;
  }

  CompletableFuture<?> close(Holding holding) {
    return ledger.propose(new ExtentCommand.Close(holding.extent()));
  }

  /** Fetches the copy afresh. What is left of this node's own is the last resort. */
  CompletableFuture<?> fetch(Holding holding, Throttle throttle) {
    int self = ledger.self();
    List<Integer> sources = new ArrayList<>(holding.holders());
    Collections.rotate(sources, Long.hashCode(holding.extent()));
    sources.removeIf(source -> source != self && !ledger.state().cluster().isUp(source));
    sources.sort(Comparator.comparing(source -> source == self || host.network().suspects(source)));
    if (sources.isEmpty()) {
      return CompletableFuture.failedFuture(
          new WinnowException(SqlState.UNAVAILABLE, "no holder is up"));
    }
    return store.transfers().fetch(FileId.of(holding), holding.rows(), sources, throttle);
  }

  /** Makes this node one more holder. */
  CompletableFuture<?> join(Holding holding, List<Integer> holders, Throttle throttle) {
    FileId file = FileId.of(holding);
    janitor.spare(file);
    // A log that is already here may never have been synced, so only a segment is taken as it is.
    CompletableFuture<?> fetched =
        holding.isSegment() && isSound(holding)
            ? CompletableFuture.completedFuture(true)
            : fetch(holding, throttle);
    return fetched
        .thenCompose(_ -> ledger.propose(holding.moveTo(holders)))
        .whenCompleteAsync((_, failure) -> janitor.release(file, failure == null), loop);
  }

  /** Drops the other holders, once each voucher has vouched for its copy. */
  CompletableFuture<?> keepOnly(Holding holding, RepairPlanner.Step step, long index) {
    CompletableFuture<Boolean> all = CompletableFuture.completedFuture(true);
    for (int holder : step.vouchers()) {
      var answer =
          host.network()
              .call(holder, new Vouch(holding, index), host.patience().millis(TIMEOUT_MILLIS));
      all = all.thenCombine(answer, Boolean::logicalAnd);
    }
    return all.thenCompose(
        sound -> {
          if (!sound) {
            throw new WinnowException(SqlState.WRONG_STATE, "a holder has to mend its copy first");
          }
          return ledger.propose(holding.moveTo(step.holders()));
        });
  }

  CompletableFuture<Boolean> vouch(Vouch request) {
    return ledger
        .await(state -> state.index() >= request.index, TIMEOUT_MILLIS)
        .thenApplyAsync(_ -> isSound(request.holding), loop);
  }

  private boolean isSound(Holding holding) {
    FileId file = FileId.of(holding);
    return store.shelf().hasSound(file, holding.rows())
        && store.shelf().scrub(file, holding.rows()) > 0;
  }
}
