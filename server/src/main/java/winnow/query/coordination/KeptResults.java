package winnow.query.coordination;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Message;
import winnow.base.host.Patience;
import winnow.base.host.Request;
import winnow.query.coordination.ResultCache.Question;
import winnow.query.coordination.ResultCache.Version;
import winnow.query.schedule.Priority;

/**
 * A node's work as the keeper of some questions. It holds what others have made of them, and knows
 * who is working on one now, so that the next asker can wait for that. It runs on one loop.
 */
final class KeptResults {
  /** A maker that has sent nothing for so long may have gone, and is waited for no longer. */
  static final long SILENCE_MILLIS = 3000;

  /** Unless another is at work, this makes its sender the maker, who owes an {@link Offer}. */
  record Recall(Question question, long watermark, Priority priority) implements Request<Recalled> {
    @Override
    public Lane lane() {
      return Lane.BULK;
    }
  }

  /** Is answered when the question's maker has ended, or says that it is still at work. */
  record Await(Question question, long watermark) implements Request<Recalled> {
    @Override
    public Lane lane() {
      return Lane.BULK;
    }
  }

  /** With {@code underWay}, another is making a version that the asker could use. */
  record Recalled(@Nullable Version version, boolean underWay) {}

  /** A maker is still at work. */
  record Working(Question question, long watermark) implements Message {
    @Override
    public Lane lane() {
      return Lane.BULK;
    }
  }

  /** Ends its sender's work on the question, with or without a result. */
  record Offer(Question question, long watermark, @Nullable Version version) implements Message {
    @Override
    public Lane lane() {
      return Lane.BULK;
    }
  }

  /** Its next news is whether it is still at work. */
  private record Maker(
      int node,
      long watermark,
      Priority priority,
      CompletableFuture<Boolean> news,
      Loop.Timer limit) {}

  private final Loop loop;
  private final Patience patience;
  private final ResultCache versions;
  private final Map<Question, Maker> makers = new HashMap<>();

  private KeptResults(Loop loop, Patience patience, ResultCache versions) {
    this.patience = patience;
    this.loop = loop;
    this.versions = versions;
  }

  /** What others offer is kept beside this node's own. */
  static void serve(Host host, Loop loop, ResultCache own) {
    KeptResults kept = new KeptResults(loop, host.patience(), own);
    host.network()
        .serve(
            Recall.class,
            kept.loop,
            (from, recall) -> CompletableFuture.completedFuture(kept.recall(from, recall)));
    host.network().serve(Await.class, kept.loop, (_, await) -> kept.await(await));
    host.network().listen(Working.class, kept.loop, kept::renew);
    host.network().listen(Offer.class, kept.loop, kept::take);
  }

  private Recalled recall(int from, Recall recall) {
    Maker maker = makers.get(recall.question);
    if (maker == null) {
      noteMaker(recall.question, from, recall.watermark, recall.priority);
    } else if (maker.watermark <= recall.watermark
        && maker.priority.compareTo(recall.priority) >= 0) {
      return new Recalled(null, true);
    }
    return new Recalled(versions.find(recall.question, recall.watermark), false);
  }

  private void noteMaker(Question question, int node, long watermark, Priority priority) {
    Loop.Timer limit = loop.after(SILENCE_MILLIS + patience.strainMillis(), () -> end(question));
    makers.put(question, new Maker(node, watermark, priority, new CompletableFuture<>(), limit));
  }

  private void renew(int from, Working working) {
    Maker maker = makers.get(working.question);
    if (maker != null && maker.node == from && maker.watermark == working.watermark) {
      maker.limit.cancel();
      noteMaker(working.question, from, maker.watermark, maker.priority);
      maker.news.complete(true);
    }
  }

  private CompletableFuture<Recalled> await(Await await) {
    Maker maker = makers.get(await.question);
    return (maker == null ? CompletableFuture.completedFuture(false) : maker.news)
        .thenApply(
            atWork ->
                new Recalled(
                    atWork ? null : versions.find(await.question, await.watermark), atWork));
  }

  private void take(int from, Offer offer) {
    if (offer.version != null) {
      versions.keep(offer.question, offer.version);
    }
    Maker maker = makers.get(offer.question);
    if (maker != null && maker.node == from && maker.watermark == offer.watermark) {
      end(offer.question);
    }
  }

  private void end(Question question) {
    Maker maker = Objects.requireNonNull(makers.remove(question));
    maker.limit.cancel();
    maker.news.complete(false);
  }
}
