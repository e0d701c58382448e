package winnow.door.kafka;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.Host;
import winnow.base.host.MemoryPool;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.door.definition.Subscription;
import winnow.door.session.Session;
import winnow.door.session.Sessions;

/**
 * One node's consumer of one subscription. Offsets are committed only after the rows are
 * acknowledged, and any failure starts again from them: what comes twice is a duplicate like any
 * other.
 */
final class Subscriber {
  private static final Logger LOG = LoggerFactory.getLogger(Subscriber.class);
  private static final long FIRST_PAUSE_MILLIS = 500;
  private static final long LONGEST_PAUSE_MILLIS = 10_000;
  private static final long TROUBLE_PAUSE_MILLIS = 200;
  private static final long TROUBLE_PATIENCE_MILLIS = 30_000;
  private static final long QUOTA_PAUSE_MILLIS = 50;
  private static final long LOOK_MILLIS = 5_000;

  private interface Work {
    void run(Subscription withPasswords, Session session, MessageRows rows) throws IOException;
  }

  private final Host host;
  private final Sessions sessions;
  private final Subscription subscription;
  private final PasswordKeys keys;
  private final KafkaBudget budget;
  private final MemoryPool clients;
  private final CountDownLatch stopped = new CountDownLatch(1);
  private final Counter stored;
  private final Counter rejected;
  private final Counter leftOut;
  private final Counter failures;
  private final AtomicLong lag = new AtomicLong();
  private final ConsumerProgress progress;
  private volatile @Nullable GroupOffsets membership;
  private volatile boolean replaceable;
  private long alarmedMillis;
  private @Nullable Gauge lagGauge;
  private volatile String status = "connecting";
  private long pauseMillis = FIRST_PAUSE_MILLIS;

  Subscriber(
      Host host,
      Sessions sessions,
      Subscription subscription,
      PasswordKeys keys,
      KafkaBudget budget,
      MemoryPool clients) {
    this.host = host;
    this.sessions = sessions;
    this.subscription = subscription;
    this.keys = keys;
    this.budget = budget;
    this.clients = clients;
    progress = new ConsumerProgress(host::nowMillis);
    alarmedMillis = host.nowMillis();
    stored = counter("winnow.kafka.rows");
    rejected = counter("winnow.kafka.rejected");
    failures = counter("winnow.kafka.failures");
    leftOut = counter("winnow.kafka.left.out");
  }

  Subscriber startConsuming() {
    lagGauge =
        Gauge.builder("winnow.kafka.lag", lag::get)
            .tag("subscription", subscription.name())
            .register(host.meters());
    return start(this::consume);
  }

  /** Reads the rejected messages instead of the topic, once. */
  Subscriber startRetrying() {
    return start(
        (_, session, rows) -> {
          stored.increment(
              (double)
                  new RejectedRetry(sessions, subscription, session, rows, budget, progress).run());
          stop();
        });
  }

  private Subscriber start(Work work) {
    Thread.ofPlatform().name("kafka-" + subscription.name()).daemon().start(() -> run(work));
    return this;
  }

  String status() {
    return progress.isStalled() ? status + "; stalled" : status;
  }

  boolean needsStandIn(boolean hasOne) {
    return stopped.getCount() > 0 && (hasOne ? !progress.hasRecovered() : progress.isStalled());
  }

  /**
   * Does what its own thread cannot while that hangs: raises the alarm, and gives up its
   * partitions.
   *
   * @param othersWork whether a node that is not stalled would take them
   */
  void attend(boolean othersWork) {
    replaceable = othersWork;
    if (progress.isStalled()
        && host.nowMillis() - alarmedMillis > ConsumerProgress.PATIENCE_MILLIS) {
      alarmedMillis = host.nowMillis();
      failures.increment();
      LOG.warn("The consumer of {} is {}", subscription, status());
    }
    GroupOffsets group = membership;
    if (group != null && othersWork && progress.hangs()) {
      membership = null;
      PasswordKeys.OWN_THREAD.execute(group::leave);
    }
  }

  /** Asks it to stop after the messages it is storing. */
  void stop() {
    stopped.countDown();
    if (lagGauge != null) {
      host.meters().remove(lagGauge);
    }
  }

  private Counter counter(String name) {
    return host.meters().counter(name, "subscription", subscription.name());
  }

  private void run(Work work) {
    while (stopped.getCount() > 0) {
      try (budget;
          Session session = subscription.open(sessions)) {
        Subscription withPasswords = keys.unseal(subscription);
        work.run(withPasswords, session, new MessageRows(withPasswords, sessions.memory()));
      } catch (IOException | RuntimeException failure) {
        progress.endRound(false);
        Throwable cause = failure.getCause();
        status =
            "retrying: " + failure.getMessage() + (cause == null ? "" : ": " + cause.getMessage());
        if (stopped.getCount() > 0) {
          failures.increment();
          LOG.warn("The consumer of {} is {}", subscription, status);
        }
        pauseMillis = Math.min(LONGEST_PAUSE_MILLIS, pauseMillis * 2);
        pause(pauseMillis);
      }
    }
  }

  private void pause(long millis) {
    try {
      if (stopped.await(millis, TimeUnit.MILLISECONDS)) {
        status = "stopped";
      }
    } catch (InterruptedException interrupt) {
      stopped.countDown();
    }
  }

  /** Returns when it is stopped, or the topic is no longer the same. */
  private void consume(Subscription withPassword, Session session, MessageRows rows)
      throws IOException {
    Consumer<List<KafkaMessage>> store = some -> store(session, rows, some);
    try (ClientRoom room = new ClientRoom(clients, withPassword.connection().tls());
        BrokerLink link = new BrokerLink(withPassword.connection(), budget, progress::untimed)) {
      KafkaTopic topic = KafkaTopic.describe(link, subscription.connection(), List.of());
      room.holdFor(
          topic.leaders().values().stream().map(KafkaTopic.Leader::broker).distinct().count());
      Catalog catalog = WinnowException.await(sessions.ledger().read()).catalog();
      TopicStart known = TopicStart.of(catalog, subscription);
      InformedBrokers informed = InformedBrokers.of(catalog, subscription);
      if (known != null
          && topic.partitions() > 0
          && known.isReplacedBy(topic)
          && !informed.confirmAsLater(link, topic, known.topicId())) {
        topic = topic.newest(link);
      }
      TopicStart start = findStart(link, topic, catalog, store);
      if (informed.among(topic, start.topicId()).isEmpty()) {
        WinnowException.await(
            sessions.ledger().propose(InformedBrokers.now(link, topic).store(subscription)));
      }
      budget.close();
      try (GroupOffsets group = new GroupOffsets(withPassword, topic, start, sessions.ledger())) {
        long startMillis = Objects.requireNonNullElse(subscription.startPoint().timeMillis(), 0L);
        TopicReader reader =
            new TopicReader(
                link, budget, group, start.source(subscription), startMillis, store, lag::set);
        long lookedMillis = host.nowMillis();
        long soundMillis = lookedMillis;
        while (stopped.getCount() > 0 && topic.partitions() > 0 && !start.isReplacedBy(topic)) {
          membership = group;
          String trouble = reader.sweep(topic);
          progress.endRound(trouble.isEmpty() && group.hasJoined());
          long now = host.nowMillis();
          if (trouble.isEmpty()) {
            status = reader.status();
            awaitQuota(link, topic, group);
            soundMillis = host.nowMillis();
          } else if (now - soundMillis > TROUBLE_PATIENCE_MILLIS
              || (replaceable && reader.missedLeader() && progress.staysStalled())) {
            // Another node may reach what this one cannot, and needs the time to show it.
            pauseMillis = replaceable ? LONGEST_PAUSE_MILLIS : pauseMillis;
            throw new IOException(trouble);
          } else {
            status = "retrying: " + trouble;
            pause(TROUBLE_PAUSE_MILLIS);
          }
          if (!trouble.isEmpty() || now - lookedMillis > LOOK_MILLIS) {
            topic = look(link, topic, trouble.isEmpty());
            // Again, in case a commit was lost.
            group.advance(Map.of());
            lookedMillis = now;
          }
        }
      }
    }
  }

  /** Takes part in the group meanwhile, since no member can join until all others have polled. */
  private void awaitQuota(BrokerLink link, KafkaTopic topic, GroupOffsets group) {
    while (stopped.getCount() > 0 && link.isThrottled(topic.brokers())) {
      pause(QUOTA_PAUSE_MILLIS);
      group.poll();
      progress.endRound(group.hasJoined());
    }
  }

  private KafkaTopic look(BrokerLink link, KafkaTopic before, boolean atSettings)
      throws IOException {
    try (budget) {
      KafkaTopic topic = KafkaTopic.describe(link, subscription.connection(), before.brokers());
      if (atSettings) {
        topic.requireUncompacted(link);
      }
      return topic;
    }
  }

  /** Brings what the ledger knows of the topic up to date, and refuses one that cannot be read. */
  private TopicStart findStart(
      BrokerLink link, KafkaTopic topic, Catalog catalog, Consumer<List<KafkaMessage>> store)
      throws IOException {
    TopicStart known = TopicStart.of(catalog, subscription);
    TopicStart start =
        known == null
            ? TopicStart.now(link, topic, subscription.startPoint())
            : topic.partitions() == 0 ? known : known.following(topic);
    if (known != null && start.generation() > known.generation()) {
      String problem =
          "the topic was deleted and made again. Its unread messages are lost, and the new one is"
              + " read from its start";
      store.accept(List.of(KafkaMessage.note(-1, -1, problem, start.source(subscription))));
    }
    if (!start.equals(known)) {
      WinnowException.await(sessions.ledger().propose(start.store(subscription, catalog)));
    }
    if (topic.partitions() == 0) {
      throw new IOException("topic " + subscription.topic() + " does not exist");
    }
    topic.requireUncompacted(link);
    return start;
  }

  private void store(Session session, MessageRows rows, List<KafkaMessage> messages) {
    if (stopped.getCount() == 0) {
      throw new IllegalStateException("the consumer has been stopped");
    }
    Delivery delivery = new Delivery(subscription, session, rows, budget.deliveryBytes());
    session.run(() -> delivery.store(messages, sessions.ledger().state().catalog()));
    // The commit's label is this node's place in the ledger, which has to cover the rows.
    long endSeq = session.transaction().acknowledged();
    WinnowException.await(
        sessions.ledger().await(state -> state.watermark() >= endSeq, TROUBLE_PATIENCE_MILLIS));
    for (KafkaMessage message : messages) {
      if (message.value() == null && !message.problem().isEmpty()) {
        LOG.error(
            "In partition {} of {}, {}", message.partition(), subscription, message.problem());
      }
    }
    stored.increment((double) delivery.rows());
    rejected.increment(delivery.rejections().size());
    leftOut.increment((double) delivery.leftOut());
    pauseMillis = FIRST_PAUSE_MILLIS;
    progress.endStep();
  }
}
