package winnow.query.engine;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Comparator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Message;
import winnow.base.host.Network;
import winnow.base.host.Request;
import winnow.base.row.Effort;
import winnow.base.wire.Codec;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Member;
import winnow.cluster.ledger.Routes;
import winnow.cluster.ledger.Seating;
import winnow.query.engine.Versions.Question;
import winnow.query.engine.Versions.Version;

/**
 * Shares cached results between coordinators. Each plan has one keeper, which is told what others
 * made of it. A keeper that is slow, new or gone costs only the work of making it again.
 */
final class Keepers {
  private static final long PATIENCE_MILLIS = 50;

  /** A call that times out makes its node a suspect, so it outlasts the wait for it. */
  private static final long CALL_TIMEOUT_MILLIS = 5000;

  record Recall(Question question, long watermark) implements Request<Recalled> {
    @Override
    public Lane lane() {
      return Lane.BULK;
    }
  }

  record Recalled(@Nullable Version version) {}

  record Offer(Question question, Version version) implements Message {
    @Override
    public Lane lane() {
      return Lane.BULK;
    }
  }

  private final Network network;
  private final int self;

  /** Also starts keeping what others offer, beside this node's own. */
  Keepers(Host host, int self, Versions own) {
    this.network = host.network();
    this.self = self;
    Loop loop = host.loop("cache");
    network.listen(Offer.class, loop, (_, offer) -> own.keep(offer.question, offer.version));
    network.serve(
        Recall.class,
        loop,
        (_, recall) ->
            CompletableFuture.completedFuture(
                new Recalled(own.find(recall.question, recall.watermark))));
  }

  /** What another node knows of a plan, up to a watermark. */
  @Nullable Version recall(Cluster cluster, Question question, long watermark) {
    int keeper = keeperOf(cluster, question);
    if (keeper == self) {
      return null;
    }
    try {
      return network
          .call(keeper, new Recall(question, watermark), CALL_TIMEOUT_MILLIS)
          .get(network.patience().millis(PATIENCE_MILLIS), TimeUnit.MILLISECONDS)
          .version;
    } catch (ExecutionException | TimeoutException _) {
      return null;
    } catch (InterruptedException _) {
      throw Effort.canceled();
    }
  }

  void offer(Cluster cluster, Question question, Version made) {
    int keeper = keeperOf(cluster, question);
    if (keeper != self) {
      network.send(keeper, new Offer(question, made));
    }
  }

  /** Among the workers. One that fails moves only its own. */
  private int keeperOf(Cluster cluster, Question question) {
    long hash = Hashing.komihash5_0().hashBytesToLong(Codec.encode(Question.class, question));
    Seating seating = Seating.of(cluster);
    return cluster.active().stream()
        .map(Member::id)
        .filter(node -> !seating.isSpared(node) && Routes.seemsUp(cluster, network, node))
        .max(Comparator.comparingLong(node -> Hashing.komihash5_0().hashLongLongToLong(hash, node)))
        .orElse(self);
  }
}
