package winnow.lab.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.ExecutionException;
import kafka.server.KafkaConfig;
import kafka.server.KafkaRaftServer;
import kafka.tools.StorageTool;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.common.utils.Time;
import winnow.base.net.Credentials;
import winnow.base.net.Secrets;
import winnow.lab.cluster.ProcessCluster;

/** A real Kafka broker in this process, with a plain port and one that needs TLS and a password. */
public final class Broker implements AutoCloseable {
  static final String PASSWORD = "open-sesame";

  public final String plain;
  final String secured;
  final Credentials credentials;

  /** Of its credentials, as PEM text. */
  final String authority;

  private final Uuid clusterId = Uuid.randomUuid();
  private final Path logs;
  private final Properties settings = new Properties();
  private final Admin admin;
  private final KafkaProducer<String, String> producer;
  private KafkaRaftServer server;

  public Broker(Path folder) throws Exception {
    this(folder, ProcessCluster.freePort(3), Map.of());
  }

  /** It listens on this port and the next, and its controller on the one after those. */
  Broker(Path folder, int port, Map<String, String> otherSettings) throws Exception {
    Secrets secrets = new Secrets(Files.createDirectories(folder).resolve("secrets"));
    secrets.create();
    credentials = secrets.issue(List.of("127.0.0.1"));
    authority = pem("CERTIFICATE", credentials.inUse().authority().getEncoded());
    plain = "127.0.0.1:" + port;
    secured = "127.0.0.1:" + (port + 1);
    String controller = "127.0.0.1:" + (port + 2);
    logs = folder.resolve("log");
    settings.put("process.roles", "broker,controller");
    settings.put("node.id", "1");
    settings.put("log.dirs", logs.toString());
    settings.put(
        "listeners",
        "PLAINTEXT://%s,SASL_SSL://%s,CONTROLLER://%s".formatted(plain, secured, controller));
    settings.put(
        "listener.security.protocol.map",
        "PLAINTEXT:PLAINTEXT,SASL_SSL:SASL_SSL,CONTROLLER:PLAINTEXT");
    settings.put("controller.listener.names", "CONTROLLER");
    settings.put("controller.quorum.voters", "1@" + controller);
    settings.put("offsets.topic.replication.factor", "1");
    settings.put("offsets.topic.num.partitions", "1");
    settings.put("transaction.state.log.replication.factor", "1");
    settings.put("transaction.state.log.min.isr", "1");
    settings.put("transaction.state.log.num.partitions", "1");
    settings.put("group.initial.rebalance.delay.ms", "0");
    settings.put("sasl.enabled.mechanisms", "PLAIN");
    settings.put(
        "listener.name.sasl_ssl.plain.sasl.jaas.config",
        "org.apache.kafka.common.security.plain.PlainLoginModule required user_winnow=\""
            + PASSWORD
            + "\";");
    settings.put("ssl.keystore.type", "PEM");
    settings.put("ssl.keystore.key", pem("PRIVATE KEY", credentials.inUse().key().getEncoded()));
    settings.put(
        "ssl.keystore.certificate.chain",
        pem("CERTIFICATE", credentials.inUse().certificate().getEncoded()));
    settings.putAll(otherSettings);
    format(folder, settings);
    server = start(settings);
    Map<String, Object> client = Map.of("bootstrap.servers", plain);
    admin = Admin.create(client);
    producer = new KafkaProducer<>(client, new StringSerializer(), new StringSerializer());
  }

  private static KafkaRaftServer start(Properties settings) {
    KafkaRaftServer started = new KafkaRaftServer(KafkaConfig.fromProps(settings), Time.SYSTEM);
    started.startup();
    return started;
  }

  /** Starts broker 2 of the same cluster, which the caller shuts down. */
  KafkaRaftServer startSecond(Path folder, String address, String advertised, String controller)
      throws IOException {
    Properties its = new Properties();
    its.put("process.roles", "broker");
    its.put("node.id", "2");
    its.put("log.dirs", folder.resolve("log").toString());
    its.put("listeners", "PLAINTEXT://" + address);
    its.put("advertised.listeners", "PLAINTEXT://" + advertised);
    its.put("controller.listener.names", "CONTROLLER");
    its.put("controller.quorum.voters", "1@" + controller);
    its.put("controlled.shutdown.enable", "false");
    format(folder, its);
    return start(its);
  }

  Admin admin() {
    return admin;
  }

  /** What a replica of the topic's first partition would hold now. */
  byte[] replica(String topic) throws IOException {
    return Files.readAllBytes(segment(topic));
  }

  /** Does what unclean elections would: these topics go on from these replicas, in a new epoch. */
  void elect(Map<String, byte[]> replicas) throws IOException {
    server.shutdown();
    server.awaitShutdown();
    for (Map.Entry<String, byte[]> replica : replicas.entrySet()) {
      Path segment = segment(replica.getKey());
      // Kafka makes its indexes and its list of epochs again from the messages.
      try (var derived =
          Files.newDirectoryStream(segment.getParent(), "*{index,snapshot,checkpoint}")) {
        for (Path file : derived) {
          Files.delete(file);
        }
      }
      Files.write(segment, replica.getValue());
    }
    server = start(settings);
  }

  void restart() throws IOException {
    elect(Map.of());
  }

  private Path segment(String topic) {
    return logs.resolve(topic + "-0").resolve("0".repeat(20) + ".log");
  }

  private static String pem(String kind, byte[] encoded) {
    return "-----BEGIN %1$s-----\n%2$s\n-----END %1$s-----"
        .formatted(kind, Base64.getMimeEncoder().encodeToString(encoded));
  }

  private void format(Path folder, Properties settings) throws IOException {
    Path file = Files.createDirectories(folder).resolve("server.properties");
    try (Writer out = Files.newBufferedWriter(file)) {
      settings.store(out, null);
    }
    String[] arguments = {"format", "-c", file.toString(), "--cluster-id=" + clusterId};
    StorageTool.execute(arguments, new PrintStream(OutputStream.nullOutputStream()));
  }

  void createTopic(String name, int partitions) throws ExecutionException, InterruptedException {
    admin.createTopics(List.of(new NewTopic(name, partitions, (short) 1))).all().get();
  }

  void setCleanupPolicy(String topic, String policy)
      throws ExecutionException, InterruptedException {
    var change =
        new AlterConfigOp(new ConfigEntry("cleanup.policy", policy), AlterConfigOp.OpType.SET);
    admin
        .incrementalAlterConfigs(
            Map.of(new ConfigResource(ConfigResource.Type.TOPIC, topic), List.of(change)))
        .all()
        .get();
  }

  void deleteTopic(String name) throws ExecutionException, InterruptedException {
    admin.deleteTopics(List.of(name)).all().get();
  }

  /** Another producer, which the caller closes. */
  KafkaProducer<String, String> producer(Map<String, Object> settings) {
    Map<String, Object> all = new HashMap<>(settings);
    all.put("bootstrap.servers", plain);
    return new KafkaProducer<>(all, new StringSerializer(), new StringSerializer());
  }

  /** The key chooses the partition. */
  void send(String topic, String key, String value) {
    producer.send(new ProducerRecord<>(topic, key, value));
  }

  void flush() {
    producer.flush();
  }

  /** Does to a topic's first partition what retention would. */
  void deleteBefore(String topic, long offset) throws ExecutionException, InterruptedException {
    admin
        .deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(offset)))
        .all()
        .get();
  }

  /** The messages that are committed, each partition's in order. */
  public List<ConsumerRecord<byte[], byte[]>> consume(String topic) {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            plain,
            "isolation.level",
            "read_committed",
            "fetch.max.wait.ms",
            20);
    List<ConsumerRecord<byte[], byte[]>> messages = new ArrayList<>();
    try (var consumer =
        new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
      List<TopicPartition> partitions =
          consumer.partitionsFor(topic).stream()
              .map(each -> new TopicPartition(topic, each.partition()))
              .toList();
      consumer.assign(partitions);
      consumer.seekToBeginning(partitions);
      // The end of what is written, so that a commit whose markers are on their way counts.
      var ends = new HashMap<TopicPartition, Long>();
      try (var all =
          new KafkaConsumer<>(
              Map.of("bootstrap.servers", plain),
              new ByteArrayDeserializer(),
              new ByteArrayDeserializer())) {
        ends.putAll(all.endOffsets(partitions));
      }
      long deadline = System.nanoTime() + Duration.ofMinutes(2).toNanos();
      while (partitions.stream().anyMatch(each -> consumer.position(each) < ends.get(each))) {
        consumer.poll(Duration.ofMillis(50)).forEach(messages::add);
        assertThat(System.nanoTime()).isLessThan(deadline);
      }
    }
    return messages;
  }

  /** How many messages a group has committed. */
  long committed(String group) throws ExecutionException, InterruptedException {
    return admin
        .listConsumerGroupOffsets(group)
        .partitionsToOffsetAndMetadata()
        .get()
        .values()
        .stream()
        .mapToLong(OffsetAndMetadata::offset)
        .sum();
  }

  @Override
  public void close() {
    producer.close();
    admin.close();
    server.shutdown();
    server.awaitShutdown();
  }
}
