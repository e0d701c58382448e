package winnow.query.coordination;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Loop;
import winnow.base.host.Network;
import winnow.base.host.Request;
import winnow.base.row.WinnowException;
import winnow.base.wire.Codec;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.overlay.Routes;
import winnow.query.coordination.ResultCache.Question;
import winnow.query.coordination.ResultCache.Version;
import winnow.query.exec.memory.QueryTask;

/**
 * Shares cached results between coordinators. Each plan has one keeper, which is told what others
 * made of it. A keeper that is slow, new or gone costs only the work of making it again.
 */
final class SharedResults {
  private static final long PATIENCE_MILLIS = 50;

  /** A call that times out makes its node a suspect, so it outlasts the wait for it. */
  private static final long CALL_TIMEOUT_MILLIS = 5000;

  /** A maker that ends with nothing may have had to wait for its turn, and another takes over. */
  private static final int MAX_WAITS = 2;

  /** A maker may itself wait for a turn that its askers hold, so they do not wait for ever. */
  private static final int MAX_RENEWALS = 120;

  private static final long RENEWAL_MILLIS = 1000;
  private static final long LOOK_MILLIS = 100;
  private static final KeptResults.Recalled NOTHING = new KeptResults.Recalled(null, false);

  /** One query's work on a question. Others may wait for it until it is closed. */
  final class Making implements AutoCloseable {
    private final QueryAttempt query;
    private final Question question;
    private final int keeper;
    private @Nullable Version made;
    private volatile boolean closed;

    private Making(QueryAttempt query, Question question) {
      this.query = query;
      this.question = question;
      this.keeper = keeperOf(query.state().cluster(), question);
    }

    /** What the cluster knows up to the query's watermark, or is about to. */
    @Nullable Version recall() {
      KeptResults.Recall recall =
          new KeptResults.Recall(question, query.watermark(), query.ticket().kind().priority());
      KeptResults.Await await = new KeptResults.Await(question, query.watermark());
      long patienceMillis = network.patience().millis(PATIENCE_MILLIS);
      for (int waits = 0; ; waits++) {
        KeptResults.Recalled known = ask(recall, patienceMillis);
        if (!known.underWay() || waits == MAX_WAITS) {
          loop.execute(() -> renewSoon(MAX_RENEWALS));
          return known.version();
        }
        while (known.underWay()) {
          long waitMillis =
              KeptResults.SILENCE_MILLIS + network.patience().strainMillis() + patienceMillis;
          known = QueryTask.stalledIf(() -> true, () -> ask(await, waitMillis));
        }
        if (known.version() != null) {
          return known.version();
        }
      }
    }

    /** Otherwise the slower the cluster, the more askers would make the same result again. */
    private void renewSoon(int times) {
      loop.after(
          RENEWAL_MILLIS,
          () -> {
            if (!closed && times > 0) {
              network.send(keeper, new KeptResults.Working(question, query.watermark()));
              renewSoon(times - 1);
            }
          });
    }

    private KeptResults.Recalled ask(Request<KeptResults.Recalled> request, long waitMillis) {
      CompletableFuture<KeptResults.Recalled> answer =
          network
              .call(keeper, request, waitMillis + CALL_TIMEOUT_MILLIS)
              .exceptionally(_ -> NOTHING);
      for (long left = waitMillis;
          left > 0 && !answer.isDone() && Routes.seemsUp(query.state().cluster(), network, keeper);
          left -= LOOK_MILLIS) {
        WinnowException.await(
            answer
                .copy()
                .completeOnTimeout(NOTHING, Math.min(left, LOOK_MILLIS), TimeUnit.MILLISECONDS));
      }
      return answer.getNow(NOTHING);
    }

    void offer(@Nullable Version version) {
      made = version;
    }

    @Override
    public void close() {
      closed = true;
      network.send(keeper, new KeptResults.Offer(question, query.watermark(), made));
    }
  }

  private final Network network;
  private final Loop loop;
  private final int self;

  SharedResults(Network network, Loop loop, int self) {
    this.loop = loop;
    this.network = network;
    this.self = self;
  }

  Making begin(QueryAttempt query, Question question) {
    return new Making(query, question);
  }

  private int keeperOf(Cluster cluster, Question question) {
    long hash = Hashing.komihash5_0().hashBytesToLong(Codec.encode(Question.class, question));
    return Routes.keeperOf(hash, cluster, network).orElse(self);
  }
}
