package winnow.query.read;

import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Host;
import winnow.base.host.Request;

/**
 * Lets a holder that is behind with its scans turn one down, so that another of its group does it.
 * A read waits for its slowest holder, so in a large cluster all readers would otherwise end up in
 * the queue of the slowest machine. Unlike a retry, this never does the work twice.
 */
final class Offers {
  /** After this many refusals the work stays where it is, since then all are busy. */
  static final int MAX_REFUSALS = 3;

  private static final long BEHIND_MILLIS = 100;

  record Offer(ScanRequest request) implements Request<Reply> {
    @Override
    public Lane lane() {
      return Lane.BULK;
    }
  }

  /** No page means no. */
  record Reply(@Nullable Page page) {}

  /** Compared by identity. */
  private static final class Taken {
    long atMillis;
  }

  private final Host host;
  private final int self;
  private final ArrayDeque<Taken> taken = new ArrayDeque<>();

  private Offers(Host host, int self) {
    this.host = host;
    this.self = self;
  }

  static void serve(Host host, int self) {
    // Each of these gets its time however far the others are behind.
    Offers followers = new Offers(host, self);
    Offers tails = new Offers(host, self);
    Offers scans = new Offers(host, self);
    host.network()
        .serve(
            Offer.class,
            Runnable::run,
            (_, offer) -> {
              ScanRequest request = offer.request;
              return (!request.isTail() ? scans : request.follows() ? followers : tails)
                  .answer(request);
            });
  }

  /** Offers a scan to some holders of all its rows in turn. The last may not refuse. */
  static CompletableFuture<Page> ask(Host host, List<Integer> holders, ScanRequest request) {
    long timeoutMillis = host.patience().millis(ScanCoordinator.CALL_TIMEOUT_MILLIS);
    if (holders.size() == 1) {
      return host.network().call(holders.getFirst(), request, timeoutMillis);
    }
    return host.network()
        .call(holders.getFirst(), new Offer(request), timeoutMillis)
        .thenCompose(
            reply ->
                reply.page != null
                    ? CompletableFuture.completedFuture(reply.page)
                    : ask(host, holders.subList(1, holders.size()), request));
  }

  private CompletableFuture<Reply> answer(ScanRequest request) {
    Taken turn = take();
    if (turn == null) {
      host.meters().counter("winnow.read.refusals").increment();
      return CompletableFuture.completedFuture(new Reply(null));
    }
    return ask(host, List.of(self), request)
        .whenComplete((_, _) -> finish(turn))
        .thenApply(Reply::new);
  }

  private synchronized @Nullable Taken take() {
    if (taken.size() >= host.cores()
        && host.nowMillis() - taken.getFirst().atMillis > BEHIND_MILLIS) {
      return null;
    }
    Taken turn = new Taken();
    turn.atMillis = host.nowMillis();
    taken.add(turn);
    return turn;
  }

  private synchronized void finish(Taken turn) {
    taken.remove(turn);
  }
}
