package winnow.door.kafka;

import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.NoOffsetForPartitionException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.Host;
import winnow.door.session.Session;
import winnow.door.session.Sessions;
import winnow.door.session.Subscription;

/**
 * One node's consumer of one subscription. Offsets are committed only after the rows are
 * acknowledged, and any failure starts again from them: what comes twice is a duplicate like any
 * other.
 */
final class Subscriber {
  private static final Logger LOG = LoggerFactory.getLogger(Subscriber.class);
  private static final Duration POLL = Duration.ofSeconds(1);
  private static final Duration ASK = Duration.ofSeconds(10);
  private static final long FIRST_PAUSE_MILLIS = 500;
  private static final long LONGEST_PAUSE_MILLIS = 10_000;

  /** No role can have an empty name, so nothing limits this login. */
  private static final Session.Login LOGIN = new Session.Login("", false);

  private final Host host;
  private final Sessions sessions;
  private final Subscription subscription;
  private final CountDownLatch stopped = new CountDownLatch(1);
  private final Counter stored;
  private final Counter rejected;
  private final Counter failures;
  private volatile String status = "connecting";
  private long pauseMillis = FIRST_PAUSE_MILLIS;

  private Subscriber(Host host, Sessions sessions, Subscription subscription) {
    this.host = host;
    this.sessions = sessions;
    this.subscription = subscription;
    stored = counter("winnow.kafka.rows");
    rejected = counter("winnow.kafka.rejected");
    failures = counter("winnow.kafka.failures");
  }

  static Subscriber start(Host host, Sessions sessions, Subscription subscription) {
    Subscriber subscriber = new Subscriber(host, sessions, subscription);
    Thread.ofPlatform().name("kafka-" + subscription.name()).daemon().start(subscriber::run);
    return subscriber;
  }

  String status() {
    return status;
  }

  /** Asks it to stop after the messages it has in hand. */
  void stop() {
    stopped.countDown();
  }

  private Counter counter(String name) {
    return host.meters().counter(name, "subscription", subscription.name());
  }

  private void run() {
    do {
      try {
        consume();
      } catch (RuntimeException failure) {
        Throwable cause = failure.getCause();
        status =
            "retrying: " + failure.getMessage() + (cause == null ? "" : ": " + cause.getMessage());
        failures.increment();
        LOG.warn("The consumer of {} is {}", subscription, status);
      }
    } while (pause());
  }

  /** Waits a little longer each time, and says whether to go on. */
  private boolean pause() {
    pauseMillis = Math.min(LONGEST_PAUSE_MILLIS, pauseMillis * 2);
    try {
      return !stopped.await(pauseMillis, TimeUnit.MILLISECONDS);
    } catch (InterruptedException interrupt) {
      return false;
    }
  }

  private void consume() {
    ByteArrayDeserializer bytes = new ByteArrayDeserializer();
    Map<String, Object> settings = ConsumerSettings.of(subscription, host.memoryBytes());
    try (KafkaConsumer<byte[], byte[]> consumer = new KafkaConsumer<>(settings, bytes, bytes);
        Session session = sessions.open(LOGIN, Map.of("timezone", subscription.zone()), _ -> {})) {
      // Polling alone would stay silent about a wrong address or name.
      if (consumer.partitionsFor(subscription.topic(), ASK).isEmpty()) {
        throw new IllegalStateException("topic " + subscription.topic() + " does not exist");
      }
      consumer.subscribe(List.of(subscription.topic()));
      while (stopped.getCount() > 0) {
        ConsumerRecords<byte[], byte[]> records = poll(consumer, session);
        if (!records.isEmpty()) {
          store(session, records);
          consumer.commitAsync(records.nextOffsets(), null);
          pauseMillis = FIRST_PAUSE_MILLIS;
        }
        status = "consuming " + consumer.assignment().size() + " partitions";
      }
    }
  }

  private ConsumerRecords<byte[], byte[]> poll(
      KafkaConsumer<byte[], byte[]> consumer, Session session) {
    try {
      return consumer.poll(POLL);
    } catch (NoOffsetForPartitionException unread) {
      consumer.seekToBeginning(unread.partitions());
    } catch (OffsetOutOfRangeException gap) {
      Map<TopicPartition, Long> firsts = consumer.beginningOffsets(gap.partitions(), ASK);
      gap.offsetOutOfRangePartitions()
          .forEach(
              (partition, wanted) -> {
                long first = Objects.requireNonNull(firsts.get(partition));
                reportGap(session, partition, wanted, first);
                consumer.seek(partition, first);
                consumer.commitAsync(Map.of(partition, new OffsetAndMetadata(first)), null);
              });
    }
    return ConsumerRecords.empty();
  }

  private void reportGap(Session session, TopicPartition partition, long wanted, long first) {
    String problem =
        wanted < first
            ? "Kafka deleted the messages at offsets %d to %d before they were read"
                .formatted(wanted, first - 1)
            : "the partition now ends before offset " + wanted + ", so it is read again";
    LOG.error("In {} of {}, {}", partition, subscription, problem);
    Delivery delivery = new Delivery(subscription, session, sessions.memory());
    session.run(() -> delivery.storeGap(partition, wanted, problem));
    rejected.increment();
  }

  private void store(Session session, ConsumerRecords<byte[], byte[]> records) {
    List<ConsumerRecord<byte[], byte[]>> all = new ArrayList<>(records.count());
    records.forEach(all::add);
    Delivery delivery = new Delivery(subscription, session, sessions.memory());
    session.run(() -> delivery.store(all));
    stored.increment((double) delivery.rows());
    rejected.increment(delivery.rejections());
  }
}
