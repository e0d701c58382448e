package winnow.query.exchange;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Message;
import winnow.base.host.Request;
import winnow.query.exec.store.RowPage;
import winnow.query.plan.Spread;
import winnow.query.read.Fragment;
import winnow.query.read.ReadPlan;

/** The messages of an exchange. A job is one attempt at a fragment, named by its coordinator. */
interface Step {
  /** A node's share of what a stage reads. */
  sealed interface Work {}

  record OnRows(ReadPlan rows) implements Work {}

  /** The sources are the nodes that hold each earlier stage's output, by the stage's number. */
  record OnBuckets(List<Span> spans, Map<Integer, List<Integer>> sources) implements Work {}

  /**
   * Gives a node its share of one stage. Sending it again starts nothing more.
   *
   * @param fragment reads either a scan or the buckets of earlier stages, which are inputs with the
   *     ids that {@link Stage#inputId} gives
   * @param ledgerIndex an entry at which the watermark was reached, which the node applies first
   * @param spread how the output is split; null for the last stage, which keeps its buckets
   * @param smallBytes the last stage's output comes with its status if it is less than this
   * @param sinceMillis the time of day at which the job began, which is its place in every line
   */
  record Start(
      long job,
      int stage,
      long ledgerIndex,
      Fragment fragment,
      Work work,
      @Nullable Spread spread,
      int bucketCount,
      int smallBytes,
      long sinceMillis)
      implements Request<Status> {
    @Override
    public Lane lane() {
      return Lane.BULK;
    }
  }

  /** Asks after a stage. The answer comes as soon as it is done, and in any case soon. */
  record Poll(long job, int stage) implements Request<Status> {
    @Override
    public Lane lane() {
      return Lane.BULK;
    }
  }

  /**
   * How a node's share of a stage stands.
   *
   * @param small the last stage's whole output by the first bucket of each span, if it is small
   *     enough to come at once
   * @param crowded whether the node has not taken the stage, which must be sent again
   */
  record Status(
      boolean done, long rows, @Nullable Map<Integer, List<RowPage>> small, boolean crowded) {}

  /** Asks for about so many bytes of a finished stage's buckets, from one of their pages on. */
  record Fetch(long job, int stage, Span span, int from, int bytes) implements Request<Blocks> {
    @Override
    public Lane lane() {
      return Lane.BULK;
    }
  }

  record Blocks(List<RowPage> pages, boolean more) {}

  /** Is answered by a node that has started, and has applied this entry of the ledger. */
  record Ready(long ledgerIndex, List<Integer> partners) implements Request<Unheard> {}

  /** The partners that a ready node suspects. */
  record Unheard(List<Integer> nodes) {}

  /** Tells a node that a job is still wanted. One that is not heard of for long is dropped. */
  record Keep(long job) implements Message {}

  record Drop(long job) implements Message {}
}
