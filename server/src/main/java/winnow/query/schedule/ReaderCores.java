package winnow.query.schedule;

import java.util.concurrent.atomic.LongAdder;
import winnow.base.host.Host;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;

/**
 * How many threads may scan on this node now. While no rows arrive, that is one for each core.
 * Beside feeds, readers have a right to half of the node's cores, and get more for as long as their
 * threads find a core without waiting. Safe from any thread.
 */
public final class ReaderCores {
  private static final long SAMPLE_MILLIS = 100;

  /** A feed's pause between two batches does not count as quiet. */
  private static final long QUIET_MILLIS = 2000;

  /** Threads that run for less of their time than this are competing for cores. */
  private static final double UNHINDERED = 0.85;

  /** On a busy node of one core, a single thread gets only about a tenth of it. */
  private static final int THREADS_ON_SMALL_MACHINE = 4;

  /** With less, threads beyond the cores fill the heap, and queries are refused. */
  private static final long HEAP_PER_THREAD = 256 << 20;

  private final Host host;
  private final Ledger ledger;
  private final LongAdder cpuMicros = new LongAdder();
  private final LongAdder wallMillis = new LongAdder();
  private volatile long sampledMillis;
  private volatile int own;
  private volatile int threads;

  // Guarded by this.
  private long watermark;
  private long fedMillis;
  private int besideFeeds;

  public ReaderCores(Host host, Ledger ledger) {
    this.host = host;
    this.ledger = ledger;
    fedMillis = host.nowMillis();
    sampledMillis = fedMillis - SAMPLE_MILLIS;
  }

  public int threads() {
    sampleIfDue();
    return threads;
  }

  /** This node's part of a machine that it shares with other members. */
  public int ownCores() {
    sampleIfDue();
    return own;
  }

  /** Notes how long a piece of work took, and how much of that it had a core. */
  public void ran(long tookMillis, long onCoreMicros) {
    wallMillis.add(tookMillis);
    cpuMicros.add(onCoreMicros);
  }

  private void sampleIfDue() {
    if (host.nowMillis() - sampledMillis >= SAMPLE_MILLIS) {
      sample();
    }
  }

  private synchronized void sample() {
    long now = host.nowMillis();
    LedgerState state = ledger.state();
    int nodes = host.cores() == 1 ? 1 : state.cluster().nodesOnMachineOf(ledger.self());
    own = Math.max(1, host.cores() / nodes);
    if (state.watermark() > watermark || state.order().numbered() > state.watermark()) {
      fedMillis = now;
    }
    watermark = state.watermark();
    if (wallMillis.sum() >= SAMPLE_MILLIS / 2) {
      double running = cpuMicros.sumThenReset() / 1000.0 / (double) wallMillis.sumThenReset();
      // Threads that wait for cores get less than one each, so it takes more of them to get half.
      int affordable = (int) (host.memoryBytes() / HEAP_PER_THREAD);
      int most = Math.max(own, Math.min(THREADS_ON_SMALL_MACHINE / nodes, affordable));
      int forHalf = (int) Math.min(most, Math.ceil(own / 2.0 / running));
      besideFeeds =
          running >= UNHINDERED
              ? Math.min(besideFeeds + 1, host.cores())
              : Math.max(forHalf, (int) (besideFeeds * running));
    }
    besideFeeds = Math.max(besideFeeds, Math.ceilDiv(own, 2));
    threads = now - fedMillis < QUIET_MILLIS ? besideFeeds : host.cores();
    sampledMillis = now;
  }
}
