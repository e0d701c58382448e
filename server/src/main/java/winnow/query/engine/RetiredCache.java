package winnow.query.engine;

import java.util.concurrent.CompletableFuture;
import winnow.base.host.Message;
import winnow.base.host.Network;
import winnow.base.host.Request;

/**
 * What releases up to 0.7.0 say to the node that keeps a cached result for them. This one keeps
 * none, so they compute it themselves.
 */
final class RetiredCache {
  record Recall() implements Request<Recalled> {}

  record Await() implements Request<Recalled> {}

  /** Nothing is known, and nobody is making it. */
  record Recalled() {}

  record Working() implements Message {}

  record Offer() implements Message {}

  private RetiredCache() {}

  static void serve(Network network) {
    CompletableFuture<Recalled> nothing = CompletableFuture.completedFuture(new Recalled());
    network.serve(Recall.class, Runnable::run, (_, _) -> nothing);
    network.serve(Await.class, Runnable::run, (_, _) -> nothing);
    network.listen(Working.class, Runnable::run, (_, _) -> {});
    network.listen(Offer.class, Runnable::run, (_, _) -> {});
  }
}
