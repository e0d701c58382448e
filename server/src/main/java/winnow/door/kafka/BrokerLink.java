package winnow.door.kafka;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.BootstrapConfiguration;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.MetadataRecoveryStrategy;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.NetworkClientUtils;
import org.apache.kafka.clients.NodeApiVersions;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.network.NetworkReceive;
import org.apache.kafka.common.network.Selectable;
import org.apache.kafka.common.network.Selector;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import winnow.door.definition.KafkaConnection;

/**
 * Asks brokers, one request at a time, through the network layer of Kafka's client. Its consumer
 * and its admin client allocate whatever a broker or a packed message names, and this does not.
 */
final class BrokerLink implements AutoCloseable {
  private static final int CONNECT_MILLIS = 5_000;
  private static final int ANSWER_MILLIS = 40_000;
  private static final int LONGEST_THROTTLE_MILLIS = 120_000;
  private static final int BACKOFF_MILLIS = 50;
  private static final Time TIME = Time.SYSTEM;

  private final KafkaBudget budget;
  private final Consumer<Runnable> throttled;
  private final Metrics metrics = new Metrics();
  private final ApiVersions versions = new ApiVersions();
  private final NetworkClient client;

  BrokerLink(KafkaConnection connection, KafkaBudget budget) {
    this(connection, budget, Runnable::run);
  }

  /**
   * @param throttled runs each wait that a broker's quota asks for
   */
  BrokerLink(KafkaConnection connection, KafkaBudget budget, Consumer<Runnable> throttled) {
    this.throttled = throttled;
    this.budget = budget;
    LogContext log = new LogContext("[" + connection + "] ");
    var config =
        new ConsumerConfig(ClientSettings.ofConsumer(connection, connection.brokers(), "none"));
    Selector selector =
        new Selector(
            NetworkReceive.UNLIMITED,
            Selector.NO_IDLE_TIMEOUT_MS,
            metrics,
            TIME,
            "winnow",
            Map.of(),
            false,
            false,
            ClientUtils.createChannelBuilder(config, TIME, log),
            budget,
            log);
    client =
        new NetworkClient(
            selector,
            new ManualMetadataUpdater(),
            "winnow",
            1,
            BACKOFF_MILLIS,
            BACKOFF_MILLIS,
            Selectable.USE_DEFAULT_BUFFER_SIZE,
            Selectable.USE_DEFAULT_BUFFER_SIZE,
            ANSWER_MILLIS,
            CONNECT_MILLIS,
            CONNECT_MILLIS,
            TIME,
            true,
            versions,
            log,
            MetadataRecoveryStrategy.NONE,
            BootstrapConfiguration.DISABLED,
            false);
  }

  <T extends AbstractResponse> T ask(Node broker, AbstractRequest.Builder<?> request, Class<T> type)
      throws IOException {
    connect(broker);
    try {
      var call = client.newClientRequest(broker.idString(), request, TIME.milliseconds(), true);
      return type.cast(NetworkClientUtils.sendAndReceive(client, call, TIME).responseBody());
    } catch (IOException broken) {
      throw failed(broker, broken);
    }
  }

  short newestVersion(Node broker, ApiKeys request) throws IOException {
    connect(broker);
    NodeApiVersions known = versions.get(broker.idString());
    return known.latestUsableVersion(request);
  }

  /** Whether a request to one of these would first have to wait for its quota. */
  boolean isThrottled(List<Node> brokers) {
    long now = TIME.milliseconds();
    return brokers.stream().anyMatch(broker -> client.throttleDelayMs(broker, now) > 0);
  }

  private void connect(Node broker) throws IOException {
    // A consumer on this thread may have been refused before.
    var _ = AnswerLimit.takeRefusedBytes();
    // A broker that enforces a quota has answered, and said how long to keep from asking again.
    long throttledMillis = client.throttleDelayMs(broker, TIME.milliseconds());
    if (throttledMillis > 0) {
      throttled.accept(() -> TIME.sleep(Math.min(throttledMillis, LONGEST_THROTTLE_MILLIS)));
    }
    try {
      if (!NetworkClientUtils.awaitReady(client, broker, TIME, CONNECT_MILLIS)) {
        throw new IOException("it takes too long");
      }
    } catch (IOException broken) {
      throw failed(broker, broken);
    }
  }

  private IOException failed(Node broker, IOException cause) {
    budget.explainFailure();
    return new IOException("no answer from " + broker.host() + ":" + broker.port(), cause);
  }

  @Override
  public void close() {
    client.close();
    metrics.close();
  }
}
