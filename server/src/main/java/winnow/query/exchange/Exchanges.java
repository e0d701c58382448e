package winnow.query.exchange;

import io.micrometer.core.instrument.Counter;
import winnow.base.host.Host;
import winnow.base.host.Setting;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.query.exec.Execution;
import winnow.query.exec.Workspace;
import winnow.query.read.Fragment;
import winnow.query.read.Reads;

/** A node's part in spreading large joins, aggregates and windows over the cluster. */
public final class Exchanges {
  private static final int MAX_DEFAULT_THREADS = 6;
  private static final long ROWS_PER_BUCKET = 200_000;
  private static final int MAX_BUCKETS = 256;

  /** What all of a node's exchanges use. */
  record Shared(Host host, Ledger ledger, int threads, Counter retries) {
    int bucketsFor(long rows) {
      long all = (long) new Partners(ledger, host.network()).reducers(0).size() * threads;
      return (int)
          Math.min(MAX_BUCKETS, Math.max(1, Math.ceilDiv(rows, ROWS_PER_BUCKET * all)) * all);
    }
  }

  private final Shared shared;

  private Exchanges(Shared shared) {
    this.shared = shared;
  }

  /** Also starts working for the exchanges of other nodes. */
  public static Exchanges start(Host host, Ledger ledger, Reads reads, Workspace workspace) {
    int threads =
        Math.max(
            1,
            host.settings()
                .getInt(Setting.EXCHANGE_THREADS, Math.min(host.cores() / 2, MAX_DEFAULT_THREADS)));
    new Worker(host, ledger, reads, workspace, threads).serve();
    return new Exchanges(
        new Shared(host, ledger, threads, host.meters().counter("winnow.exchange.retries")));
  }

  /** Enough buckets for every thread, and for each to fit in memory. */
  public int bucketsFor(long rows) {
    return shared.bucketsFor(rows);
  }

  /**
   * The rows of a fragment in which every scan lies under a {@link Plan.Shuffle}, and no expression
   * is volatile. A shuffle by range must be the only one in it. Its first pull starts the work.
   */
  public ShuffledRows open(LedgerState state, Fragment fragment, Execution execution) {
    return new ShuffledRows(shared, state, fragment, execution);
  }
}
