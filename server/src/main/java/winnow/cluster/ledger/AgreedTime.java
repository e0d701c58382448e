package winnow.cluster.ledger;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Request;

/**
 * The time of day for stamps: the median of the voters' clocks. Stamps never fall, so one clock
 * that jumped ahead would otherwise stop them until that time had come.
 */
public final class AgreedTime {
  record Ask() implements Request<Long> {}

  private static final long POLL_MILLIS = 2_000;
  private static final long CALL_MILLIS = 500;

  private final Host host;
  private final Ledger ledger;

  /** From the monotonic clock, so that a jump between two polls changes nothing. */
  private volatile long offsetMillis;

  /** Keeps the time for as long as this node is a voter, and so may come to lead. */
  public AgreedTime(Host host, Ledger ledger, Loop loop) {
    this.host = host;
    this.ledger = ledger;
    offsetMillis = host.wallMillis() - host.nowMillis();
    loop.execute(this::poll);
    loop.every(POLL_MILLIS, this::poll);
  }

  static void serve(Host host) {
    host.network()
        .serve(
            Ask.class,
            Runnable::run,
            (_, _) -> CompletableFuture.completedFuture(host.wallMillis()));
  }

  /** Asks the voters now. It never fails: if none answers, this node's clock does. */
  public static CompletableFuture<Long> ask(Host host, Cluster cluster) {
    return offset(host, cluster).thenApply(offset -> host.nowMillis() + offset);
  }

  public long millis() {
    return host.nowMillis() + offsetMillis;
  }

  private void poll() {
    Cluster cluster = ledger.state().cluster();
    if (cluster.voters().contains(ledger.self())) {
      var _ = offset(host, cluster).thenAccept(offset -> offsetMillis = offset);
    } else {
      offsetMillis = host.wallMillis() - host.nowMillis();
    }
  }

  /** Of two in the middle it takes the earlier, which a later stamp can mend. */
  private static CompletableFuture<Long> offset(Host host, Cluster cluster) {
    List<CompletableFuture<Long>> answers =
        cluster.voters().stream()
            .filter(cluster::isUp)
            .map(voter -> host.network().call(voter, new Ask(), CALL_MILLIS))
            .map(answer -> answer.thenApply(wall -> wall - host.nowMillis()))
            .toList();
    return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
        .handle(
            (_, _) -> {
              List<Long> offsets =
                  answers.stream()
                      .filter(answer -> !answer.isCompletedExceptionally())
                      .map(CompletableFuture::join)
                      .sorted()
                      .toList();
              return offsets.isEmpty()
                  ? host.wallMillis() - host.nowMillis()
                  : offsets.get((offsets.size() - 1) / 2);
            });
  }
}
