package winnow.node;

import io.micrometer.core.instrument.Gauge;
import java.util.concurrent.CompletableFuture;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.Member;
import winnow.cluster.ledger.MemberCommand;
import winnow.cluster.ledger.Release;
import winnow.cluster.ledger.ReleaseCommand;

/**
 * Makes this node's release known to the ledger and the metrics, and its heap to the ledger. It
 * goes on looking, because an earlier process's announcement may be committed after its own.
 */
final class Announcer {
  private static final long PAUSE_MILLIS = 5_000;

  private final Ledger ledger;
  private final long heapBytes;
  private CompletableFuture<Long> releaseTold = CompletableFuture.completedFuture(0L);
  private CompletableFuture<Long> heapTold = CompletableFuture.completedFuture(0L);

  private Announcer(Ledger ledger, long heapBytes) {
    this.ledger = ledger;
    this.heapBytes = heapBytes;
  }

  static void start(Host host, Ledger ledger) {
    Gauge.builder("winnow.release.level", Release.OWN::level)
        .tag("release", Release.OWN.name())
        .register(host.meters());
    Gauge.builder("winnow.ledger.level", () -> ledger.state().releases().level())
        .register(host.meters());
    Announcer announcer = new Announcer(ledger, host.memoryBytes());
    Loop loop = host.loop("release");
    loop.execute(announcer::look);
    loop.every(PAUSE_MILLIS, announcer::look);
  }

  private void look() {
    if (releaseTold.isDone() && !ledger.state().releases().of(ledger.self()).equals(Release.OWN)) {
      releaseTold = ledger.propose(new ReleaseCommand.Announce(ledger.self(), Release.OWN));
    }
    Member self = ledger.state().cluster().member(ledger.self());
    boolean isUntold = self != null && self.heapBytes() != heapBytes;
    if (heapTold.isDone() && isUntold) {
      heapTold = ledger.propose(new MemberCommand.SetHeap(ledger.self(), heapBytes));
    }
  }
}
