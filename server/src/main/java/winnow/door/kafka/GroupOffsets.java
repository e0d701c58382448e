package winnow.door.kafka;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.cluster.ledger.Ledger;
import winnow.door.definition.Subscription;

/**
 * This node's place in a consumer group: its partitions, and how far each has been stored. Kafka's
 * consumer fetches nothing.
 */
final class GroupOffsets implements ConsumerRebalanceListener, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(GroupOffsets.class);
  private static final Duration ASK = Duration.ofSeconds(10);

  /**
   * The next offset to read.
   *
   * @param epoch of a leader whose log has been read up to it, by which a broker tells whether its
   *     own log differs before it
   * @param known false if it is only the subscription's start, since Kafka has no commit
   * @param early whether the first message from {@code start_time} on is still to come
   */
  record Position(long offset, Optional<Integer> epoch, boolean known, boolean early) {
    /** From a broker's answer, where an unknown epoch is negative. */
    static Position of(long offset, int epoch) {
      return new Position(offset, epoch < 0 ? Optional.empty() : Optional.of(epoch), true, false);
    }

    /** This place, once the reader has come to it. */
    Position reached(boolean stillEarly) {
      return new Position(offset, epoch, true, stillEarly);
    }

    /** Never true of a place in a tail that was lost before the other was read. */
    boolean isPast(Position other) {
      return offset > other.offset && epoch.orElse(-1) >= other.epoch.orElse(-1);
    }

    boolean isAt(Position other) {
      return offset == other.offset && epoch.equals(other.epoch);
    }
  }

  private final KafkaConsumer<byte[], byte[]> consumer;
  private final Subscription subscription;
  private final KafkaTopic topic;
  private final TopicStart start;
  private final CommitLabels labels;
  private final Map<Integer, Position> stored = new TreeMap<>();

  /** What was stored after leaving, when Kafka takes no commit. Else a slow node never gets on. */
  private final Map<Integer, Position> storedOutside = new HashMap<>();

  private boolean subscribed = true;
  private boolean joined;

  GroupOffsets(Subscription subscription, KafkaTopic topic, TopicStart start, Ledger ledger) {
    this.subscription = subscription;
    this.topic = topic;
    this.start = start;
    labels = new CommitLabels(topic.id(), ledger);
    consumer =
        new KafkaConsumer<>(
            ClientSettings.ofConsumer(
                subscription.connection(), topic.addresses(), subscription.group()));
    consumer.subscribe(List.of(topic.name()), this);
  }

  /** Takes part in the group, which may change the partitions. */
  synchronized Map<Integer, Position> poll() {
    if (!subscribed) {
      consumer.subscribe(List.of(topic.name()), this);
      subscribed = true;
    }
    consumer.poll(Duration.ofMillis(stored.isEmpty() ? 200 : 0));
    return new TreeMap<>(stored);
  }

  /** Whether the group has given it a share, be that empty. */
  synchronized boolean hasJoined() {
    return joined;
  }

  /** Hands its partitions to the other members until the next poll. Any thread may call it. */
  synchronized void leave() {
    if (subscribed) {
      subscribed = false;
      joined = false;
      try {
        consumer.unsubscribe();
      } catch (KafkaException failure) {
        LOG.warn(
            "A consumer of {} could not leave its group: {}", topic.name(), failure.getMessage());
      }
    }
  }

  /** Notes that all before these positions is acknowledged, and below this node's watermark. */
  synchronized void advance(Map<Integer, Position> positions) {
    if (!subscribed) {
      storedOutside.putAll(positions);
      return;
    }
    stored.putAll(positions);
    // One that fails, as during a rebalance, is made good by the next.
    consumer.commitAsync(commits(), (_, _) -> {});
  }

  private Map<TopicPartition, OffsetAndMetadata> commits() {
    Map<TopicPartition, OffsetAndMetadata> commits = new HashMap<>();
    stored.forEach(
        (partition, at) -> {
          if (at.known) {
            commits.put(
                new TopicPartition(topic.name(), partition),
                new OffsetAndMetadata(at.offset, at.epoch, labels.of(at.offset, at.early)));
          }
        });
    return commits;
  }

  @Override
  public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
    consumer.pause(partitions);
    partitions.forEach(partition -> consumer.seek(partition, 0));
    Map<TopicPartition, OffsetAndMetadata> commits =
        consumer.committed(Set.copyOf(partitions), ASK);
    for (TopicPartition partition : partitions) {
      Position committed = resume(partition.partition(), commits.get(partition));
      Position own = storedOutside.remove(partition.partition());
      stored.put(partition.partition(), own != null && own.isPast(committed) ? own : committed);
    }
    joined = true;
  }

  Position start(int partition) {
    return start.position(subscription, partition);
  }

  private Position resume(int partition, @Nullable OffsetAndMetadata commit) {
    if (commit == null) {
      return start(partition);
    }
    if (showsGapBeforeStart(partition, commit)) {
      return Position.of(commit.offset(), -1);
    }
    return labels.isOurs(commit)
        ? new Position(commit.offset(), commit.leaderEpoch(), true, labels.isEarly(commit))
        : start(partition);
  }

  /**
   * 0.3.0 stored no start and labelled no commit. A start that is found later is the oldest offset
   * that Kafka has then, so all from such a commit up to it was deleted unread. An unlabelled
   * commit past the start may be a tool's, and to believe it could skip messages.
   */
  private boolean showsGapBeforeStart(int partition, OffsetAndMetadata commit) {
    return commit.metadata().isEmpty()
        && !TopicStart.isIn(subscription)
        && commit.offset() < start(partition).offset();
  }

  @Override
  public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
    try {
      consumer.commitSync(commits(), ASK);
    } catch (KafkaException failure) {
      LOG.info("Some messages of {} will be read again: {}", topic.name(), failure.getMessage());
    }
    onPartitionsLost(partitions);
  }

  @Override
  public void onPartitionsLost(Collection<TopicPartition> partitions) {
    partitions.forEach(partition -> stored.remove(partition.partition()));
  }

  @Override
  public synchronized void close() {
    subscribed = false;
    consumer.close();
  }
}
