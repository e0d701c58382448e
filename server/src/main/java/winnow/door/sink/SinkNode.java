package winnow.door.sink;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import winnow.base.host.Host;
import winnow.cluster.ledger.Ledger;
import winnow.door.session.Sessions;
import winnow.query.exec.memory.Reservation;

/** What a sink's writer takes from its node, which may be a simulated one. */
public interface SinkNode {
  Host host();

  Ledger ledger();

  /** For one writer. */
  SinkRows.Source newSource();

  /** An empty share of the queries' memory. */
  Reservation reserve();

  /** One that may block, and has not started. */
  Thread newThread(String name, Runnable work);

  /** Blocks such a thread for at most so long. */
  void park(long millis);

  static SinkNode of(Sessions node) {
    return new SinkNode() {
      @Override
      public Host host() {
        return node.host();
      }

      @Override
      public Ledger ledger() {
        return node.ledger();
      }

      @Override
      public SinkRows.Source newSource() {
        return new WinnerReader(node);
      }

      @Override
      public Reservation reserve() {
        return node.engine().reserve();
      }

      @Override
      public Thread newThread(String name, Runnable work) {
        return Thread.ofPlatform().name(name).daemon().unstarted(work);
      }

      @Override
      public void park(long millis) {
        LockSupport.parkNanos(Duration.ofMillis(millis).toNanos());
      }
    };
  }
}
