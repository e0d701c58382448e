package winnow.query.exchange;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Network;
import winnow.base.row.Batch;
import winnow.base.row.BatchCodec;
import winnow.base.row.Batches;
import winnow.base.row.WinnowException;

/** One bucket of a finished stage, from every node that holds some of it. */
final class Bucket implements Batches {
  private static final int FETCHES_AT_ONCE = 4;
  private static final long FETCH_TIMEOUT_MILLIS = 5000;

  private record Asked(int node, Step.Fetch fetch, CompletableFuture<Step.Blocks> answer) {}

  private final Network network;
  private final Step.Fetch first;
  private final Deque<Integer> unasked;
  private final Deque<Asked> asked = new ArrayDeque<>();
  private final Deque<byte[]> blocks = new ArrayDeque<>();

  Bucket(Network network, long job, int stage, int bucket, List<Integer> nodes) {
    this.network = network;
    this.first = new Step.Fetch(job, stage, bucket, 0);
    List<Integer> order = new ArrayList<>(nodes);
    Collections.rotate(order, bucket);
    this.unasked = new ArrayDeque<>(order);
  }

  @Override
  public @Nullable Batch next() {
    while (blocks.isEmpty()) {
      while (asked.size() < FETCHES_AT_ONCE && !unasked.isEmpty()) {
        ask(unasked.remove(), first);
      }
      Asked oldest = asked.poll();
      if (oldest == null) {
        return null;
      }
      Step.Blocks answer = WinnowException.await(oldest.answer);
      blocks.addAll(answer.blocks());
      if (answer.more()) {
        ask(
            oldest.node,
            new Step.Fetch(
                first.job(),
                first.stage(),
                first.bucket(),
                oldest.fetch.from() + answer.blocks().size()));
      }
    }
    return BatchCodec.decode(blocks.remove());
  }

  private void ask(int node, Step.Fetch fetch) {
    asked.add(
        new Asked(
            node,
            fetch,
            network.call(node, fetch, network.patience().millis(FETCH_TIMEOUT_MILLIS))));
  }
}
