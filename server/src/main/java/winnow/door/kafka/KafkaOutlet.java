package winnow.door.kafka;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import winnow.base.host.MemoryPool;
import winnow.base.row.Field;
import winnow.base.row.Table;
import winnow.cluster.ledger.StoredSink;
import winnow.door.bucket.SecretKeeper;
import winnow.door.copy.RowFormat;
import winnow.door.definition.KafkaConnection;
import winnow.door.message.AvroRows;
import winnow.door.message.MessageFormat;
import winnow.door.session.Sessions;
import winnow.door.sink.SinkOutlet;
import winnow.door.sink.SinkRows;
import winnow.query.exec.memory.Reservation;
import winnow.query.schedule.Priority;

/**
 * Writes a sink's rows and its position in one Kafka transaction. The position is the offset that a
 * consumer group has committed for the topic's first partition. That group and the transactions are
 * named for the topic and the sink, so a later sink of that name meets the position, and shuts the
 * earlier one's writer out.
 */
public final class KafkaOutlet implements SinkOutlet {
  private static final int BUFFER_BYTES = 8 << 20;
  private static final int SMALL_NODE_BUFFER_BYTES = 2 << 20;
  private static final long SMALL_HEAP_BYTES = 512 << 20;

  private static final int ANSWER_BYTES = 4 << 20;
  private static final Duration CLOSING = Duration.ofSeconds(5);
  private static final Pace PACE = new Pace(250, 1 << 10, 1 << 18, true);

  private final Sessions node;
  private final KafkaConnection connection;
  private final String name;
  private final KafkaBudget budget = new KafkaBudget(new MemoryPool(ANSWER_BYTES));
  private final BrokerLink link;
  private final Reservation memory;
  private final int bufferBytes;
  private @Nullable KafkaTopic topic;
  private @Nullable KafkaProducer<byte[], byte[]> producer;
  private @Nullable ConsumerGroupMetadata group;
  private boolean hasHadMessages;
  private List<Field> formatted = List.of();
  private RowFormat format = SinkMessages.json(List.of());
  private boolean inTransaction;

  private KafkaOutlet(Sessions node, KafkaConnection connection, String sink) {
    this.node = node;
    this.connection = connection;
    name = "winnow-sink-" + sink + "@" + connection.topic();
    link = new BrokerLink(connection, budget);
    memory = node.engine().reserve();
    bufferBytes =
        node.host().memoryBytes() < SMALL_HEAP_BYTES ? SMALL_NODE_BUFFER_BYTES : BUFFER_BYTES;
  }

  /** Asks a broker at once, since Kafka's producer would not say what is wrong with a port. */
  public static SinkOutlet open(
      Sessions node, SecretKeeper secrets, StoredSink.Settings settings, StoredSink.Topic target)
      throws IOException {
    Map<String, String> options = new HashMap<>(settings.options());
    settings.passwords().forEach((option, kept) -> options.put(option, secrets.unseal(kept)));
    var connection = new KafkaConnection(target.brokers(), target.topic(), options);
    KafkaOutlet outlet = new KafkaOutlet(node, connection, settings.name());
    try {
      outlet.describe();
      return outlet;
    } catch (IOException | RuntimeException failure) {
      outlet.close();
      throw failure;
    }
  }

  private KafkaTopic describe() throws IOException {
    try (budget) {
      topic = KafkaTopic.describe(link, connection, topic == null ? List.of() : topic.brokers());
      return topic;
    }
  }

  @Override
  public @Nullable Mark takeOver() throws IOException {
    KafkaTopic seen = describe();
    memory.require(bufferBytes + MessageLanes.HELD_BYTES, "a sink's messages");
    var made =
        new KafkaProducer<byte[], byte[]>(
            ClientSettings.ofProducer(connection, seen, name, bufferBytes));
    producer = made;
    // Brokers that make topics on demand do so now.
    made.partitionsFor(connection.topic());
    made.initTransactions();
    try (var consumer =
        new KafkaConsumer<byte[], byte[]>(
            ClientSettings.ofConsumer(connection, seen.addresses(), name))) {
      group = consumer.groupMetadata();
      OffsetAndMetadata stored =
          consumer.committed(Set.of(anchor()), ClientSettings.PATIENCE).get(anchor());
      if (stored != null) {
        return markOf(stored);
      }
      List<TopicPartition> all =
          made.partitionsFor(connection.topic()).stream()
              .map(each -> new TopicPartition(each.topic(), each.partition()))
              .toList();
      hasHadMessages =
          consumer.endOffsets(all, ClientSettings.PATIENCE).values().stream()
              .anyMatch(end -> end > 0);
      return null;
    }
  }

  /** Kafka forgets a position some time after the last commit. */
  @Override
  public boolean mayHaveForgotten() {
    return hasHadMessages;
  }

  private TopicPartition anchor() {
    return new TopicPartition(connection.topic(), 0);
  }

  /** An offset that something else has set names no table. */
  private static Mark markOf(OffsetAndMetadata stored) {
    Mark mark = Mark.parse(stored.metadata());
    return mark.seq() == stored.offset() ? mark : new Mark(0, 0, stored.offset());
  }

  @Override
  public Pace pace() {
    return PACE;
  }

  @Override
  public String targetId() throws IOException {
    KafkaTopic now = describe();
    if (now.partitions() == 0) {
      throw new IOException(connection + " does not exist");
    }
    return now.id().toString();
  }

  @Override
  public void stage(SinkRows rows) {
    KafkaProducer<byte[], byte[]> open = transaction();
    int partitions = open.partitionsFor(connection.topic()).size();
    Table shape = rows.table().visible();
    var messages =
        new SinkMessages(connection.topic(), partitions, shape, formatOf(shape.fields()));
    new MessageLanes(open, messages, task -> node.engine().runAsReader(Priority.NORMAL, task))
        .send(rows.batches());
  }

  private RowFormat formatOf(List<Field> fields) {
    if (!fields.equals(formatted)) {
      MessageFormat wanted = new MessageFormat(connection.options());
      format =
          wanted.name().equals("avro")
              ? new AvroRows(
                  fields,
                  wanted
                      .registry()
                      .register(connection.topic() + "-value", AvroRows.schema(fields).toString()))
              : SinkMessages.json(fields);
      formatted = fields;
    }
    return format;
  }

  @Override
  public void commit(Mark mark) {
    KafkaProducer<byte[], byte[]> open = transaction();
    open.sendOffsetsToTransaction(
        Map.of(anchor(), new OffsetAndMetadata(mark.seq(), mark.text())), group);
    open.commitTransaction();
    inTransaction = false;
  }

  private KafkaProducer<byte[], byte[]> transaction() {
    KafkaProducer<byte[], byte[]> open = Objects.requireNonNull(producer);
    if (!inTransaction) {
      open.beginTransaction();
      inTransaction = true;
    }
    return open;
  }

  /** A transaction that stayed open would hold back the topic's consumers until its time is up. */
  @Override
  public void close() {
    try (memory;
        link) {
      if (producer != null) {
        try {
          if (inTransaction) {
            producer.abortTransaction();
          }
        } catch (KafkaException | IllegalStateException leftToTheNextWriter) {
          // Its commit is under way, it has been shut out, or no broker answers.
        } finally {
          producer.close(CLOSING);
        }
      }
    }
  }
}
