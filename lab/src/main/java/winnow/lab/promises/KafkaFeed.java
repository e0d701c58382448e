package winnow.lab.promises;

import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import winnow.lab.cluster.Client;
import winnow.lab.cluster.Pause;
import winnow.lab.promises.History.Attempt;

/** Sends writes to a new topic, named as the table is, and has the cluster subscribe to it. */
final class KafkaFeed implements AutoCloseable {
  static final int MAX_ROWS = 200;

  private static final int PARTITIONS = 6;
  private static final long PATIENCE_NANOS = 120_000_000_000L;

  private final History history;
  private final String table;
  private final Admin admin;
  private final KafkaProducer<String, String> producer;
  private final AtomicLong messages = new AtomicLong();

  KafkaFeed(History history, Client client, String table, String brokers) throws SQLException {
    this.history = history;
    this.table = table;
    Map<String, Object> settings = Map.of("bootstrap.servers", brokers);
    admin = Admin.create(settings);
    NewTopic topic = new NewTopic(table, Optional.of(PARTITIONS), Optional.empty());
    await(admin.createTopics(List.of(topic)).all());
    producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
    client.execute(
        "CREATE SUBSCRIPTION %s CONNECTION '%s' TOPIC '%1$s' INTO %1$s WITH (format csv)"
            .formatted(table, brokers));
  }

  /** The attempt ends when the broker has the message. No fault strikes the broker. */
  void send(Write write) {
    long sent = System.nanoTime();
    await(producer.send(new ProducerRecord<>(table, "" + write.id(), Formats.csv(write))));
    messages.incrementAndGet();
    history.attempts.add(new Attempt(write.id(), History.ANY_NODE, sent, System.nanoTime(), ""));
  }

  /** Waits until the cluster has committed every offset, and so says that it has every row. */
  void drain(Client client) throws SQLException {
    String group =
        client
            .rows("SELECT consumer_group FROM sys.subscriptions WHERE name = '" + table + "'")
            .getFirst();
    long start = System.nanoTime();
    while (committed(group) < messages.get() && System.nanoTime() - start < PATIENCE_NANOS) {
      Pause.millis(200);
    }
    client.execute("DROP SUBSCRIPTION IF EXISTS " + table);
  }

  private long committed(String group) {
    return await(admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata())
        .values()
        .stream()
        .mapToLong(OffsetAndMetadata::offset)
        .sum();
  }

  private static <T> T await(Future<T> answer) {
    try {
      return answer.get();
    } catch (ExecutionException | InterruptedException failure) {
      throw new IllegalStateException("the Kafka broker failed", failure);
    }
  }

  @Override
  public void close() {
    producer.close();
    admin.close();
  }
}
