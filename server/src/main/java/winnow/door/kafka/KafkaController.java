package winnow.door.kafka;

import java.io.IOException;
import java.util.stream.Stream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.message.DescribeQuorumResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeQuorumRequest;
import org.apache.kafka.common.requests.DescribeQuorumResponse;
import org.jspecify.annotations.Nullable;

/** Asks Kafka's controller how far a broker has fetched the log from which it learns of topics. */
final class KafkaController {
  private KafkaController() {}

  /**
   * Whether the broker has all that was decided before this call. It is also false if Kafka runs
   * with ZooKeeper, or the account may not describe the cluster.
   */
  static boolean confirms(BrokerLink link, Node broker) {
    // The log grows all the time, so in any one answer a sound broker may be a step behind.
    PartitionData before = metadataLog(link, broker);
    PartitionData after = before == null ? null : metadataLog(link, broker);
    if (before == null || after == null) {
      return false;
    }
    long decided = before.highWatermark();
    return decided >= 0
        && Stream.concat(after.currentVoters().stream(), after.observers().stream())
            .anyMatch(copy -> copy.replicaId() == broker.id() && copy.logEndOffset() >= decided);
  }

  private static @Nullable PartitionData metadataLog(BrokerLink link, Node through) {
    var request =
        new DescribeQuorumRequest.Builder(
            DescribeQuorumRequest.singletonRequest(Topic.CLUSTER_METADATA_TOPIC_PARTITION));
    try {
      return link.ask(through, request, DescribeQuorumResponse.class).data().topics().stream()
          .flatMap(topic -> topic.partitions().stream())
          .filter(log -> log.errorCode() == Errors.NONE.code())
          .findFirst()
          .orElse(null);
    } catch (IOException | UnsupportedVersionException unknown) {
      return null;
    }
  }
}
