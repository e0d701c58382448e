package winnow.door.kafka;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.KafkaException;
import org.slf4j.LoggerFactory;
import winnow.base.host.MemoryPool;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.door.definition.Subscription;

/**
 * The look at a topic that CREATE SUBSCRIPTION takes. If no broker answers in time, the consumers
 * find out the same when one does.
 */
final class TopicCheck {
  private static final long PATIENCE_MILLIS = 10_000;

  private TopicCheck() {}

  /** The subscription with where it starts. Fails for a topic that must not be read. */
  static CompletableFuture<Subscription> of(
      Subscription subscription, MemoryPool pool, Executor on) {
    return CompletableFuture.supplyAsync(() -> withStart(subscription, pool), on)
        .completeOnTimeout(subscription, PATIENCE_MILLIS, TimeUnit.MILLISECONDS)
        .thenApply(TopicCheck::requireStart);
  }

  /** The topic's end, if it were found only later, would lie past messages that were meant. */
  private static Subscription requireStart(Subscription subscription) {
    if (!subscription.startPoint().isEarliest() && !TopicStart.isIn(subscription)) {
      throw new WinnowException(
          SqlState.UNAVAILABLE,
          "no broker says where to start in topic " + subscription.topic(),
          "Check CONNECTION and the login, and try again. The node's log has the cause.");
    }
    return subscription;
  }

  private static Subscription withStart(Subscription subscription, MemoryPool pool) {
    try (KafkaBudget budget = new KafkaBudget(pool);
        BrokerLink link = new BrokerLink(subscription.connection(), budget)) {
      KafkaTopic topic = KafkaTopic.describe(link, subscription.connection(), List.of());
      if (!subscription.startPoint().isEarliest()) {
        topic = topic.newest(link);
      }
      if (topic.partitions() > 0) {
        topic.requireUncompacted(link);
      }
      return TopicStart.addTo(subscription, link, topic);
    } catch (IOException | KafkaException | IllegalStateException failure) {
      LoggerFactory.getLogger(TopicCheck.class)
          .warn("The topic of {} cannot be seen yet: {}", subscription, failure.getMessage());
      return subscription;
    }
  }
}
