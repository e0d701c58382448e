package winnow.door.kafka;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopicCollection;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeConfigsRequest;
import org.apache.kafka.common.requests.DescribeConfigsResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochRequest;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochResponse;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.door.definition.KafkaConnection;
import winnow.door.definition.StartPoint;
import winnow.door.kafka.GroupOffsets.Position;

/**
 * What the brokers said of a topic at one moment.
 *
 * @param id changes when the topic is deleted and made again; zero from brokers before Kafka 2.8
 * @param partitions how many there are; none if the topic does not exist
 * @param leaders by partition, for those that have one now
 * @param changes grows with each new partition and leader epoch, so it tells the later of two views
 */
record KafkaTopic(
    String name,
    Uuid id,
    int partitions,
    Map<Integer, Leader> leaders,
    List<Node> brokers,
    long changes) {
  record Leader(Node broker, Optional<Integer> epoch) {}

  /** Asks the brokers that were known, and then those that the connection names. */
  static KafkaTopic describe(BrokerLink link, KafkaConnection connection, List<Node> known)
      throws IOException {
    List<Node> candidates = new ArrayList<>(known);
    Collections.shuffle(candidates);
    int unnamed = 0;
    for (String address :
        Splitter.onPattern("[, ]").omitEmptyStrings().split(connection.brokers())) {
      candidates.add(new Node(--unnamed, Utils.getHost(address), Utils.getPort(address)));
    }
    IOException last = new IOException("no broker is named");
    for (Node broker : candidates) {
      try {
        return askOne(link, broker, connection.topic());
      } catch (IOException failure) {
        last = failure;
      }
    }
    throw last;
  }

  /**
   * The latest view that any of its brokers has. One that is cut off from Kafka's controller goes
   * on answering with an old view, so this fails unless all of them answer, or the controller
   * confirms that one of them is up to date.
   */
  KafkaTopic newest(BrokerLink link) throws IOException {
    KafkaTopic newest = this;
    List<Node> answered = new ArrayList<>();
    IOException silence = null;
    for (Node broker : brokers) {
      KafkaTopic view;
      try {
        view = askOne(link, broker, name);
      } catch (IOException failure) {
        silence = failure;
        continue;
      }
      answered.add(broker);
      newest = newest.laterOf(view);
    }
    if (silence == null) {
      return newest;
    }
    for (Node broker : answered) {
      if (KafkaController.confirms(link, broker)) {
        KafkaTopic current = askOne(link, broker, name);
        if (current.id.equals(newest.id)) {
          return newest.laterOf(current);
        }
      }
    }
    throw silence;
  }

  /** Whether the broker answers, and now has this id for the name. */
  boolean isShownBy(BrokerLink link, Node broker) {
    try {
      return askOne(link, broker, name).id.equals(id);
    } catch (IOException | RetriableException silent) {
      return false;
    }
  }

  private KafkaTopic laterOf(KafkaTopic other) throws IOException {
    if (partitions > 0 && other.partitions > 0 && !id.equals(other.id)) {
      throw new IOException("the brokers disagree on the id of topic " + name);
    }
    return other.changes > changes ? other : this;
  }

  private static KafkaTopic askOne(BrokerLink link, Node asked, String name) throws IOException {
    MetadataResponse answer =
        link.ask(asked, new MetadataRequest.Builder(List.of(name), false), MetadataResponse.class);
    MetadataResponse.TopicMetadata topic = answer.topicMetadata().iterator().next();
    if (topic.error() != Errors.UNKNOWN_TOPIC_OR_PARTITION) {
      topic.error().maybeThrow();
    }
    Map<Integer, Leader> leaders = new HashMap<>();
    for (MetadataResponse.PartitionMetadata partition : topic.partitionMetadata()) {
      partition
          .leaderId
          .map(answer.brokersById()::get)
          .ifPresent(
              broker ->
                  leaders.put(partition.partition(), new Leader(broker, partition.leaderEpoch)));
    }
    return new KafkaTopic(
        name,
        topic.topicId(),
        topic.partitionMetadata().size(),
        leaders,
        List.copyOf(answer.brokers()),
        topic.partitionMetadata().stream()
            .mapToLong(each -> 1L + each.leaderEpoch.orElse(0))
            .sum());
  }

  String addresses() {
    return brokers.stream()
        .map(broker -> Utils.formatAddress(broker.host(), broker.port()))
        .collect(joining(","));
  }

  /**
   * Refuses a compacted topic.
   *
   * @return false if the account may not see the topic's settings, so that it may still be one
   */
  boolean requireUncompacted(BrokerLink link) throws IOException {
    String policy = cleanupPolicy(link);
    if (policy != null && policy.contains(TopicConfig.CLEANUP_POLICY_COMPACT)) {
      throw compacted();
    }
    return policy != null;
  }

  WinnowException compacted() {
    return new WinnowException(
        SqlState.NOT_SUPPORTED,
        "topic " + name + " is compacted, which drops messages unread and lets a resend win",
        "Use a topic with cleanup.policy=delete, whose settings this account may describe.");
  }

  private @Nullable String cleanupPolicy(BrokerLink link) throws IOException {
    var resource =
        new DescribeConfigsResource()
            .setResourceType(ConfigResource.Type.TOPIC.id())
            .setResourceName(name)
            .setConfigurationKeys(List.of(TopicConfig.CLEANUP_POLICY_CONFIG));
    var request =
        new DescribeConfigsRequest.Builder(
            new DescribeConfigsRequestData().setResources(List.of(resource)));
    Node broker =
        leaders.values().stream().map(Leader::broker).findAny().orElse(brokers.getFirst());
    return link.ask(broker, request, DescribeConfigsResponse.class).data().results().stream()
        .flatMap(result -> result.configs().stream())
        .map(setting -> String.valueOf(setting.value()))
        .findFirst()
        .orElse(null);
  }

  /** The position of the oldest message that a partition still has, or would have. */
  Position first(BrokerLink link, int partition) throws IOException {
    return atTime(link, partition, ListOffsetsRequest.EARLIEST_TIMESTAMP);
  }

  /** The position after a partition's last message, be that in an open transaction. */
  Position end(BrokerLink link, int partition) throws IOException {
    return atTime(link, partition, ListOffsetsRequest.LATEST_TIMESTAMP);
  }

  /**
   * An offset with the epoch of the message before it. The leader's own epoch would not do: if that
   * gets no message, the next leader never hears of it, and reports a log that differs.
   */
  Position at(BrokerLink link, int partition, long offset) throws IOException {
    Position first = first(link, partition);
    if (offset <= first.offset()) {
      return offset == first.offset() ? first : Position.of(offset, -1);
    }
    int epoch = first.epoch().isEmpty() ? -1 : leader(partition).epoch.orElse(-1);
    while (epoch > 0) {
      Position earlier = endOfEpoch(link, partition, epoch - 1);
      if (earlier.offset() < offset) {
        break;
      }
      epoch = earlier.epoch().orElse(-1);
    }
    return Position.of(offset, epoch);
  }

  /** Where the leader's log ends for the last epoch that it has up to this one. */
  private Position endOfEpoch(BrokerLink link, int partition, int epoch) throws IOException {
    Leader leader = leader(partition);
    var wanted =
        new OffsetForLeaderPartition()
            .setPartition(partition)
            .setLeaderEpoch(epoch)
            .setCurrentLeaderEpoch(leader.epoch.orElse(-1));
    var topics = new OffsetForLeaderTopicCollection();
    topics.add(new OffsetForLeaderTopic().setTopic(name).setPartitions(List.of(wanted)));
    var request = OffsetsForLeaderEpochRequest.Builder.forConsumer(topics);
    var answer =
        link.ask(leader.broker, request, OffsetsForLeaderEpochResponse.class)
            .data()
            .topics()
            .find(name)
            .partitions()
            .getFirst();
    requireSuccess(answer.errorCode());
    return Position.of(answer.endOffset(), answer.leaderEpoch());
  }

  private Leader leader(int partition) throws IOException {
    Leader leader = leaders.get(partition);
    if (leader == null) {
      throw new IOException("partition " + partition + " of " + name + " has no leader");
    }
    return leader;
  }

  private static void requireSuccess(short errorCode) throws IOException {
    if (errorCode != Errors.NONE.code()) {
      throw new IOException(Errors.forCode(errorCode).message());
    }
  }

  /** Where a subscription begins to read a partition. */
  Position start(BrokerLink link, int partition, StartPoint start) throws IOException {
    Long asked =
        start
            .offsets()
            .get(start.offsets().containsKey(partition) ? partition : StartPoint.EVERY_PARTITION);
    Long millis = start.timeMillis();
    if (asked == null && millis == null && !start.latest()) {
      return first(link, partition);
    }
    // Asked first, so that a message which comes between the two questions is not passed over.
    long end = end(link, partition).offset();
    if (asked == null) {
      long found = millis == null ? -1 : atTime(link, partition, millis).offset();
      return at(link, partition, found < 0 ? end : found);
    }
    if (asked > end) {
      throw new WinnowException(
          SqlState.INVALID_PARAMETER,
          "start_offset %s lies beyond partition %s, which ends at %s"
              .formatted(asked, partition, end));
    }
    return at(link, partition, asked);
  }

  /** Its offset is negative if no message is as late. */
  private Position atTime(BrokerLink link, int partition, long timeMillis) throws IOException {
    Leader leader = leader(partition);
    var wanted =
        new ListOffsetsPartition()
            .setPartitionIndex(partition)
            .setTimestamp(timeMillis)
            .setCurrentLeaderEpoch(leader.epoch.orElse(-1));
    var request =
        ListOffsetsRequest.Builder.forConsumer(false, IsolationLevel.READ_UNCOMMITTED)
            .setTargetTimes(
                List.of(new ListOffsetsTopic().setName(name).setPartitions(List.of(wanted))));
    var answer =
        link.ask(leader.broker, request, ListOffsetsResponse.class)
            .topics()
            .getFirst()
            .partitions()
            .getFirst();
    requireSuccess(answer.errorCode());
    return Position.of(answer.offset(), answer.leaderEpoch());
  }
}
