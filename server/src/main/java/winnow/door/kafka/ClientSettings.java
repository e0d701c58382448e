package winnow.door.kafka;

import java.time.Duration;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import winnow.door.definition.KafkaConnection;

/** The settings of Kafka's clients. Each is made from these, and so after {@link AnswerLimit}. */
final class ClientSettings {
  /** How long a sink's call waits for the brokers. */
  static final Duration PATIENCE = Duration.ofSeconds(15);

  private static final int SESSION_MILLIS = 10_000;
  private static final int DELIVERY_MILLIS = 30_000;

  /** For so long at most, a lost writer that has no successor holds back the topic's consumers. */
  private static final int TRANSACTION_MILLIS = 60_000;

  static {
    AnswerLimit.install();
  }

  private ClientSettings() {}

  static Map<String, Object> ofProducer(
      KafkaConnection connection, KafkaTopic topic, String transactionalId, int bufferBytes) {
    Map<String, Object> settings = common(connection, topic.addresses());
    settings.put("transactional.id", transactionalId);
    settings.put("transaction.timeout.ms", TRANSACTION_MILLIS);
    settings.put("key.serializer", ByteArraySerializer.class);
    settings.put("value.serializer", ByteArraySerializer.class);
    settings.put("max.block.ms", PATIENCE.toMillis());
    settings.put("request.timeout.ms", (int) PATIENCE.toMillis());
    settings.put("delivery.timeout.ms", DELIVERY_MILLIS);
    settings.put("retry.backoff.ms", 20);
    settings.put("buffer.memory", bufferBytes);
    settings.put("max.request.size", bufferBytes);
    // Each partition fills one batch while another is on its way.
    settings.put(
        "batch.size",
        Math.clamp(bufferBytes / (2L * Math.max(1, topic.partitions())), 4 << 10, 256 << 10));
    // The commit sends whatever lingers.
    settings.put("linger.ms", 100);
    settings.put("send.buffer.bytes", -1);
    settings.put("compression.type", connection.options().getOrDefault("compression", "none"));
    return settings;
  }

  static Map<String, Object> ofConsumer(KafkaConnection connection, String brokers, String group) {
    Map<String, Object> settings = common(connection, brokers);
    settings.put("group.id", group);
    settings.put("key.deserializer", ByteArrayDeserializer.class);
    settings.put("value.deserializer", ByteArrayDeserializer.class);
    settings.put("enable.auto.commit", false);
    settings.put("auto.offset.reset", "none");
    settings.put("allow.auto.create.topics", false);
    settings.put("session.timeout.ms", SESSION_MILLIS);
    settings.put("heartbeat.interval.ms", SESSION_MILLIS / 10);
    return settings;
  }

  static Map<String, Object> common(KafkaConnection connection, String brokers) {
    Map<String, Object> settings = new HashMap<>();
    settings.put("bootstrap.servers", brokers);
    settings.put("enable.metrics.push", false);
    settings.put("metadata.max.age.ms", 30_000);
    String mechanism = connection.option("sasl").toUpperCase(Locale.ROOT);
    String transport = connection.tls() ? "SSL" : "PLAINTEXT";
    settings.put("security.protocol", mechanism.isEmpty() ? transport : "SASL_" + transport);
    if (!mechanism.isEmpty()) {
      settings.put("sasl.mechanism", mechanism);
      settings.put(
          "sasl.jaas.config",
          "org.apache.kafka.common.security.%s required username=%s password=%s;"
              .formatted(
                  mechanism.equals("PLAIN") ? "plain.PlainLoginModule" : "scram.ScramLoginModule",
                  quote(connection.option("username")),
                  quote(connection.option("password"))));
    }
    String authority = connection.option("ca_certificate");
    if (!authority.isEmpty()) {
      settings.put("ssl.truststore.type", "PEM");
      settings.put("ssl.truststore.certificates", authority);
    }
    return settings;
  }

  private static String quote(String text) {
    return '"' + text.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
  }
}
