package winnow.door.kafka;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.wire.Envelope;
import winnow.cluster.ledger.CatalogCommand.SetProperty;
import winnow.cluster.ledger.Command;
import winnow.cluster.ledger.Premise;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.door.definition.StartPoint;
import winnow.door.definition.Subscription;
import winnow.door.kafka.GroupOffsets.Position;

/**
 * Which topic a subscription reads, and where it was to begin. Kafka's committed offsets cannot say
 * so: it has none before the first commit, and forgets them after a week or with their topic.
 *
 * @param topicId empty if the topic did not exist yet
 * @param generation how often the topic has been made again
 * @param offsets by partition; one that was added later begins at 0
 */
record TopicStart(String topicId, int generation, List<Long> offsets) {
  /** Followed by a consumer group, it holds a start that was found after CREATE SUBSCRIPTION. */
  static final String PREFIX = "kafka-start/";

  private static final String OPTION = "start";

  /** The leader epochs that go with the offsets of {@link #OPTION}, parted by commas. */
  private static final String EPOCHS_OPTION = "start_epochs";

  private static final Envelope<TopicStart> FORMAT =
      new Envelope<>("topic start", 1, TopicStart.class);

  static TopicStart now(BrokerLink link, KafkaTopic topic, StartPoint start) throws IOException {
    return at(topic, positions(link, topic, start));
  }

  /** A new subscription with its start, as the topic is now. */
  static Subscription addTo(Subscription subscription, BrokerLink link, KafkaTopic topic)
      throws IOException {
    List<Position> positions = positions(link, topic, subscription.startPoint());
    return InformedBrokers.now(link, topic)
        .addTo(subscription)
        .with(OPTION, at(topic, positions).text())
        .with(
            EPOCHS_OPTION,
            positions.stream().map(at -> at.epoch().orElse(-1).toString()).collect(joining(",")));
  }

  private static TopicStart at(KafkaTopic topic, List<Position> positions) {
    return new TopicStart(
        positions.isEmpty() ? "" : topic.id().toString(),
        0,
        positions.stream().map(Position::offset).toList());
  }

  private static List<Position> positions(BrokerLink link, KafkaTopic topic, StartPoint start)
      throws IOException {
    for (int named : start.offsets().keySet()) {
      if (Math.max(0, named) >= topic.partitions()) {
        throw new WinnowException(
            SqlState.INVALID_PARAMETER,
            "start_offset needs partition %s, which topic %s lacks"
                .formatted(Math.max(0, named), topic.name()));
      }
    }
    List<Position> positions = new ArrayList<>();
    for (int partition = 0; partition < topic.partitions(); partition++) {
      positions.add(topic.start(link, partition, start));
    }
    return positions;
  }

  /** Null if no broker has answered for this subscription yet. */
  static @Nullable TopicStart of(Catalog catalog, Subscription subscription) {
    String text =
        catalog
            .properties()
            .getOrDefault(PREFIX + subscription.group(), subscription.option(OPTION, ""));
    return parse(text);
  }

  private static @Nullable TopicStart parse(String text) {
    return text.isEmpty() ? null : FORMAT.open(Base64.getDecoder().decode(text));
  }

  static boolean isIn(Subscription subscription) {
    return subscription.options().containsKey(OPTION);
  }

  /** Stores it, unless another node has stored a different one since this catalog. */
  Command store(Subscription subscription, Catalog seen) {
    String name = PREFIX + subscription.group();
    Premise first =
        Premise.property("the start of " + subscription, name, seen.properties().get(name), text());
    return new Command.Provided(List.of(first), new SetProperty(name, text()));
  }

  /** Tells this reading of this topic from all others that have had the same names. */
  String source(Subscription subscription) {
    return "consumer group " + subscription.group() + ", topic id " + topicId;
  }

  boolean isReplacedBy(KafkaTopic topic) {
    return isOther(topicId, topic);
  }

  /** Whether an id is known to be that of another topic of this name. */
  static boolean isOther(String id, KafkaTopic topic) {
    return !id.isEmpty()
        && !id.equals(Uuid.ZERO_UUID.toString())
        && !id.equals(topic.id().toString());
  }

  /** This start once the topic is known to be this one. */
  TopicStart following(KafkaTopic topic) {
    return isReplacedBy(topic)
        ? new TopicStart(topic.id().toString(), generation + 1, List.of())
        : new TopicStart(topic.id().toString(), generation, offsets);
  }

  /** Where a partition is read from while the group has no commit for it. */
  Position position(Subscription subscription, int partition) {
    List<String> epochs =
        Splitter.on(',').omitEmptyStrings().splitToList(subscription.option(EPOCHS_OPTION, ""));
    Position start =
        partition < offsets.size()
            ? Position.of(
                offsets.get(partition),
                epochs.isEmpty() ? -1 : Integer.parseInt(epochs.get(partition)))
            : Position.of(0, -1);
    return new Position(
        start.offset(), start.epoch(), false, subscription.startPoint().timeMillis() != null);
  }

  private String text() {
    return Base64.getEncoder().encodeToString(FORMAT.seal(this));
  }
}
