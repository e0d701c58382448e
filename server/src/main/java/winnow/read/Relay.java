package winnow.read;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import winnow.exec.Execution;
import winnow.host.Loop;
import winnow.host.Request;
import winnow.row.Batch;
import winnow.row.SqlState;
import winnow.row.WinnowException;

/**
 * Asks some holders for one page each and merges them into one, so that a coordinator in a large
 * cluster hears from about the square root of its nodes. A relay never retries: what its page does
 * not cover, the coordinator asks for directly.
 */
final class Relay {
  /**
   * Once half have answered, the rest get two turns more, or as long again, and are then left to
   * the coordinator. A fixed limit would have all the work done twice whenever all are slow.
   */
  private static final long WAIT_MILLIS = 600;

  /** One holder's share. */
  record Share(int node, List<Piece> pieces) {}

  /** The request, whose own pieces are ignored, for each of the shares. */
  record Ask(ScanRequest request, List<Share> shares) implements Request<Page> {
    @Override
    public Lane lane() {
      return Lane.BULK;
    }
  }

  private final Holder.Shared shared;
  private final Scheduler scheduler;
  private final Ask ask;
  private final CompletableFuture<Page> result = new CompletableFuture<>();
  private final List<Page> pages = new ArrayList<>();
  private final long startMillis;
  private int awaited;

  Relay(Holder.Shared shared, Scheduler scheduler, Ask ask) {
    this.shared = shared;
    this.scheduler = scheduler;
    this.ask = ask;
    this.startMillis = shared.host().nowMillis();
    this.awaited = ask.shares.size();
  }

  /** Runs on the loop, as does all that follows apart from the merge. */
  CompletableFuture<Page> start(Loop loop) {
    for (Share share : ask.shares) {
      shared
          .host()
          .network()
          .call(share.node, ask.request.of(share.pieces), Read.CALL_TIMEOUT_MILLIS)
          .whenCompleteAsync((page, error) -> answered(loop, page, error), loop);
    }
    return result;
  }

  private void answered(Loop loop, @Nullable Page page, @Nullable Throwable error) {
    if (error != null && !WinnowException.of(error).state().equals(SqlState.UNAVAILABLE)) {
      result.completeExceptionally(WinnowException.of(error));
    } else if (awaited > 0 && page != null) {
      pages.add(page);
    }
    if (awaited == 1) {
      stopWaiting();
    } else if (awaited > 1 && --awaited == ask.shares.size() / 2) {
      long elapsed = shared.host().nowMillis() - startMillis;
      Loop.Timer timer = loop.after(Math.max(WAIT_MILLIS, elapsed), this::stopWaiting);
      result.whenComplete((_, _) -> timer.cancel());
    }
  }

  private void stopWaiting() {
    if (awaited > 0 && !result.isDone()) {
      scheduler.submit(0, this::merge);
    }
    awaited = 0;
  }

  private void merge() {
    Fragment fragment = ask.request.fragment();
    try (Execution execution = shared.workspace().open(fragment.bindings())) {
      List<Batch> batches = pages.stream().flatMap(page -> page.batches().stream()).toList();
      result.complete(
          new Page(
              pages.stream().flatMap(page -> page.covered().stream()).toList(),
              pages.stream().flatMapToLong(page -> LongStream.of(page.fruitful())).toArray(),
              fragment.merge(execution, batches),
              List.of(),
              pages.stream().map(Page::stats).reduce(ScanStats.ZERO, ScanStats::plus)));
    } catch (RuntimeException error) {
      result.completeExceptionally(WinnowException.of(error));
    }
  }
}
