package winnow.query.exchange;

import io.micrometer.core.instrument.Counter;
import java.util.concurrent.Executors;
import java.util.function.IntSupplier;
import winnow.base.host.Host;
import winnow.base.host.Setting;
import winnow.base.row.Type;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.query.exec.Execution;
import winnow.query.exec.Workspace;
import winnow.query.exec.vector.RankedKeys;
import winnow.query.plan.Plan;
import winnow.query.read.Fragment;
import winnow.query.read.ReadService;
import winnow.query.schedule.ReaderCores;

/** A node's part in spreading large joins, aggregates and windows over the cluster. */
public final class Exchanges {
  private static final int MAX_DEFAULT_THREADS = 16;

  /** The table of so many rows fits a core's own cache. */
  private static final long CACHED_ROWS = 40_000;

  /** With many nodes, buckets grow so that each fetch repays its messages, up to a point. */
  private static final long ROWS_PER_FETCH = 24_000;

  private static final long ROWS_PER_BUCKET = 200_000;

  /** A lone small node has smaller buckets, or those of long keys would spill a second time. */
  private static final long POOL_BYTES_PER_ROW = 2048;

  private static final long LEAST_BUCKET_ROWS = 10_000;

  /** It has no room to gather blocks for many more. */
  private static final int MAX_SMALL_BUCKETS = 32;

  /** Past this many, buckets grow instead, or the blocks that go into them would be tiny. */
  private static final int MANY_BUCKETS = 1024;

  private static final long MAX_ROWS_PER_BUCKET = 1_000_000;
  private static final int MAX_BUCKETS = 4096;

  /** More nodes than this get buckets only if each has enough rows to repay its messages. */
  static final int FEW_NODES = 32;

  private static final long ROWS_PER_NODE = 100_000;

  /** The numbers above are for rows of up to so many words. */
  private static final int WORDS_PER_ROW = 32;

  private static final int WORDS_PER_TEXT = 3;

  /** How many ordinary rows each row of a plan counts for, so that a bucket fits in memory. */
  static int weightOfRow(Plan plan) {
    int words =
        plan.types().stream()
            .mapToInt(type -> type.form() == Type.Form.BYTES ? WORDS_PER_TEXT : 1)
            .sum();
    return Math.max(1, words / WORDS_PER_ROW);
  }

  /** What all of a node's exchanges use. */
  record Shared(
      Host host, Ledger ledger, ReadService reads, int threads, long poolBytes, Counter retries) {
    /**
     * Equally many for each thread of the nodes that are used, of these.
     *
     * @param joinsByIntegers consecutive keys need no hashing while each bucket has a fair share of
     *     their range
     */
    int bucketsFor(long rows, int nodes, boolean joinsByIntegers) {
      long all = threads * Math.min(nodes, Math.max(FEW_NODES, rows / ROWS_PER_NODE));
      long bucketRows =
          joinsByIntegers && rows < RankedKeys.MAX_BITS_PER_ROW * ROWS_PER_BUCKET
              ? ROWS_PER_BUCKET
              : Math.clamp(nodes * ROWS_PER_FETCH, CACHED_ROWS, ROWS_PER_BUCKET);
      long wanted =
          Math.max(
              Math.min(rows / bucketRows, MANY_BUCKETS),
              Math.min(rows / MAX_ROWS_PER_BUCKET, MAX_BUCKETS));
      if (nodes == 1 && !joinsByIntegers) {
        long small = rows / Math.max(LEAST_BUCKET_ROWS, poolBytes / POOL_BYTES_PER_ROW);
        wanted = Math.max(wanted, Math.min(small, MAX_SMALL_BUCKETS));
      }
      return Math.toIntExact(Math.max(1, Math.ceilDiv(wanted, all)) * all);
    }

    int bucketsFor(long rows, boolean joinsByIntegers) {
      return bucketsFor(
          rows, new Partners(ledger, host.network()).reducers(0).size(), joinsByIntegers);
    }
  }

  private final Shared shared;
  private final Worker worker;

  private Exchanges(Worker worker, Shared shared) {
    this.worker = worker;
    this.shared = shared;
  }

  /** Also starts working for the exchanges of other nodes. */
  public static Exchanges start(
      Host host, Ledger ledger, ReadService reads, Workspace workspace, ReaderCores cores) {
    int fixed = host.settings().getInt(Setting.EXCHANGE_THREADS, 0);
    IntSupplier threads = () -> fixed > 0 ? fixed : Math.min(MAX_DEFAULT_THREADS, cores.threads());
    int usual = Math.clamp(host.cores() / 2, Math.min(2, host.cores()), MAX_DEFAULT_THREADS);
    Worker worker =
        new Worker(
            host,
            ledger,
            reads,
            workspace,
            threads,
            Executors.newCachedThreadPool(
                Thread.ofPlatform().daemon().name("exchange-", 0).factory()));
    worker.serve();
    return new Exchanges(
        worker,
        new Shared(
            host,
            ledger,
            reads,
            fixed > 0 ? fixed : usual,
            workspace.memoryBytes(),
            host.meters().counter("winnow.exchange.retries")));
  }

  public boolean hasJobs() {
    return worker.hasJobs();
  }

  /** Enough buckets for every thread, and for each to fit in memory. */
  public int bucketsFor(long rows) {
    return shared.bucketsFor(rows, false);
  }

  /**
   * The rows of a fragment in which every scan lies under a {@link Plan.Shuffle}, and no expression
   * is volatile. A shuffle by range must be the only one in it. Its first pull starts the work.
   *
   * @param likelyRows about how many rows its largest scan yields
   */
  public ShuffledRows open(
      LedgerState state, Fragment fragment, Execution execution, long likelyRows) {
    return new ShuffledRows(shared, state, fragment, execution, likelyRows);
  }
}
