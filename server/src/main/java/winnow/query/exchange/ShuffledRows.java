package winnow.query.exchange;

import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.LedgerState;
import winnow.query.exec.Execution;
import winnow.query.exec.RowSpool;
import winnow.query.exec.vector.Streams;
import winnow.query.plan.Plan;
import winnow.query.plan.Spread;
import winnow.query.read.Fragment;
import winnow.query.read.ReadPlan;

/**
 * The rows of a fragment that has shuffles, bucket by bucket.
 *
 * <p>At one watermark, the rows of each bucket of the result are fixed, though not their order. So
 * a bucket is taken whole before any of it is passed on, and after a failure a new job computes
 * just the buckets that have not been taken. No row is repeated and none is missed.
 */
public final class ShuffledRows implements Batches {
  private static final Set<SqlState> OF_ONE_NODE =
      Set.of(SqlState.UNAVAILABLE, SqlState.IO_ERROR, SqlState.DISK_FULL);

  private final Exchanges.Shared shared;
  private final Partners partners;
  private final LedgerState state;
  private final Fragment fragment;
  private final Execution execution;
  private final List<Stage> stages;
  private final long likelyRows;
  private final Batches rows = Streams.chain(this::nextBucket);
  private @Nullable Job job;
  private int bucketCount;
  private int taken;
  private int retries;
  private long shuffledRows;

  ShuffledRows(
      Exchanges.Shared shared,
      LedgerState state,
      Fragment fragment,
      Execution execution,
      long likelyRows) {
    this.likelyRows = likelyRows;
    this.shared = shared;
    this.partners = new Partners(shared.ledger(), shared.host().network());
    this.state = state;
    this.fragment = fragment;
    this.execution = execution;
    this.stages = Stage.of(fragment.plan());
  }

  public Plan plan() {
    return fragment.plan();
  }

  /** What it has done so far, for EXPLAIN ANALYZE. */
  public String progress() {
    return "Buckets: %d, rows shuffled: %d, retries: %d"
        .formatted(bucketCount, shuffledRows, retries);
  }

  @Override
  public @Nullable Batch next() {
    return rows.next();
  }

  private ReadPlan rowsOf(Plan.Scan scan) {
    return WinnowException.await(
        ReadPlan.of(shared.reads().volumes(), state, 0, fragment.bindings().watermark(), scan));
  }

  private int chooseBucketCount() {
    int weight =
        stages.stream()
            .filter(stage -> stage.spread() != null)
            .mapToInt(stage -> Exchanges.weightOfRow(stage.plan()))
            .max()
            .orElse(1);
    return stages.getFirst().spread() instanceof Spread.ByRange ranges
        ? ranges.bounds().size() + 1
        : shared.bucketsFor(likelyRows * weight, stages.stream().anyMatch(Stage::joinsByIntegers));
  }

  private @Nullable Batches nextBucket() {
    bucketCount = bucketCount == 0 ? chooseBucketCount() : bucketCount;
    if (job != null && job.hasLapsed()) {
      // A reader that rests holds no other node's memory, and its rest is nobody's failure.
      dropJob();
    }
    while (taken < bucketCount) {
      RowSpool whole = new RowSpool(fragment.plan().types(), execution.scratch());
      try {
        int end = taken;
        do {
          Span span = finishedJob().spanFrom(end);
          Streams.drain(finishedJob().rowsOf(span), whole::add);
          end = span.to();
        } while (end < bucketCount && hasMiddleStage());
        taken = end;
        return Streams.closing(whole.read(), whole::close);
      } catch (WinnowException failure) {
        whole.close();
        Set<Integer> involved = job == null ? Set.of() : job.involved();
        dropJob();
        if (!OF_ONE_NODE.contains(failure.state())
            || !partners.learnFromFailure(involved, state.index())) {
          throw failure;
        }
        retries++;
        shared.retries().increment();
      }
    }
    dropJob();
    return null;
  }

  /**
   * A middle stage may break ties or round floats differently each time, and so send a row to
   * another bucket. Then all buckets have to come from one job.
   */
  private boolean hasMiddleStage() {
    return stages.stream().anyMatch(stage -> stage.scan() == null && stage.spread() != null);
  }

  private Job finishedJob() {
    if (job == null) {
      job =
          new Job(shared, partners, ThreadLocalRandom.current().nextLong(), fragment, bucketCount);
      job.run(stages, this::rowsOf, taken, state.index());
      shuffledRows += job.shuffledRows();
    }
    return job;
  }

  private void dropJob() {
    if (job != null) {
      job.close();
      job = null;
    }
  }

  @Override
  public void close() {
    rows.close();
    dropJob();
  }
}
