package winnow.lab.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.rows;

import com.google.common.collect.ImmutableMap;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.TextFormat;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.EncoderFactory;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.door.message.AvroFields;
import winnow.door.message.ProtoFiles;
import winnow.lab.cluster.Pause;
import winnow.lab.cluster.ProcessCluster;

/** Formats, maps and ALTER SUBSCRIPTION, from a real broker into three nodes. */
class KafkaMessagesTest {
  private static final long NEW_YEAR_MILLIS = 1_767_225_600_000L;
  private static final List<String> FORMATS = List.of("json", "avro", "protobuf", "fix");
  private static final String AVRO_CASH =
      """
      {"type": "record", "name": "Cash", "fields": [
        {"name": "amount", "type": {"type": "bytes", "logicalType": "decimal", "precision": 18, "scale": 2}}]}""";
  private static final String AVRO_TRADE =
      """
      {"type": "record", "name": "Trade", "fields": [{"name": "id", "type": "long"}, {"name": "cash", "type": "Cash"},
        {"name": "at", "type": {"type": "long", "logicalType": "timestamp-millis"}}]}""";
  private static final String AVRO_LATER_TRADE =
      AVRO_TRADE.replace("[{", "[{\"name\": \"desk\", \"type\": [\"null\", \"string\"]}, {");
  private static final String PROTO =
      "syntax = \"proto3\"; import \"google/protobuf/timestamp.proto\";";
  private static final String PROTO_CASH = "message Cash { string amount = 1; }";
  private static final String PROTO_TRADE =
      "message Trade { int64 id = 1; Cash cash = 2; google.protobuf.Timestamp at = 3; }";

  private static Broker broker;
  private static StandInRegistry registry;
  private static String registryOptions;
  private static KafkaProducer<String, byte[]> producer;
  private static ProcessCluster cluster;
  private static Connection db;

  @BeforeAll
  static void start(@TempDir Path folder) throws Exception {
    broker = new Broker(folder.resolve("kafka"));
    producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", broker.plain),
            new StringSerializer(),
            new ByteArraySerializer());
    registry = new StandInRegistry(broker.credentials);
    registry.register(1, "AVRO", AVRO_CASH);
    registry.register(2, "AVRO", AVRO_TRADE, 1);
    registry.register(3, "AVRO", AVRO_LATER_TRADE, 1);
    registry.register(4, "PROTOBUF", PROTO + PROTO_CASH);
    registry.register(5, "PROTOBUF", PROTO + "import \"4.proto\";" + PROTO_TRADE, 4);
    registry.register(
        6,
        "PROTOBUF",
        PROTO + "import \"4.proto\"; message A {} message B {" + PROTO_TRADE + "}",
        4);
    registryOptions =
        "registry '%s', registry_username 'winnow', registry_password '%s', registry_ca_certificate '%s'"
            .formatted(registry.url, StandInRegistry.PASSWORD, broker.authority);
    cluster = ProcessCluster.start(folder.resolve("cluster"), 3);
    db = cluster.connect(0);
    execute(db, "SET winnow.fresh = on; SET TimeZone = 'UTC'");
  }

  @AfterAll
  static void stop() throws SQLException {
    db.close();
    cluster.close();
    producer.close();
    registry.close();
    broker.close();
  }

  @Test
  void everyFormatArrivesExactlyThroughAKilledNodeWhileSchemasChange() throws Exception {
    String map = "map 'amount = cash.amount', ";
    subscribe("t_json", 3, map + "epoch millis");
    subscribe("t_avro", 3, "format avro, " + map + registryOptions);
    subscribe("t_protobuf", 3, "format protobuf, " + map + registryOptions);
    subscribe("t_fix", 3, "format fix, map 'id = 17, amount = 381, at = 60', where '35 = 8'");
    try (Connection doomed = cluster.connect(2)) {
      KafkaTest.await(
          () ->
              rows(
                  doomed,
                  "SELECT count(*) FROM sys.subscriptions WHERE name LIKE 't\\_%' AND this_node = 'consuming 1 partitions'"),
          List.of("4"));
    }
    sendTrades(0, 20_000, false);
    cluster.kill(2);
    sendTrades(10_000, 30_000, true);
    for (String format : FORMATS) {
      await(
          "SELECT count(*), sum(amount), min(at), max(at) FROM t_" + format,
          "30000|449985300.00|2026-01-01 00:00:00+00|2026-01-01 00:00:00.999+00");
      String group =
          rows(db, "SELECT consumer_group FROM sys.subscriptions WHERE name = 't_" + format + "'")
              .getFirst();
      KafkaTest.await(() -> broker.committed(group), format.equals("fix") ? 80_000L : 40_000L);
      await(
          "SELECT count(*) >= 10000, count(*) FILTER (WHERE _differs) FROM excluded.t_" + format,
          "t|0");
      await("SELECT count(*) FROM t_" + format + "_rejected", "0");
    }
    cluster.start(2);
    assertThat(new NodeFiles(cluster.dir(), 3).ofLedgerWith(StandInRegistry.PASSWORD)).isEmpty();
    assertThat(rows(db, "SELECT * FROM sys.changes"))
        .noneMatch(row -> row.contains(StandInRegistry.PASSWORD));
  }

  private static void sendTrades(int from, int to, boolean later) throws IOException {
    Schema schema = AvroFields.parse(List.of(AVRO_CASH, later ? AVRO_LATER_TRADE : AVRO_TRADE));
    Descriptor type = ProtoFiles.message(PROTO + PROTO_CASH + PROTO_TRADE, "");
    for (int id = from; id < to; id++) {
      send(
          "t_json",
          id,
          "{\"id\":%d,\"cash\":{\"amount\":%d.01},\"at\":%d,\"new\":%b}"
              .formatted(id, id, NEW_YEAR_MILLIS + id % 1000, later)
              .getBytes(UTF_8));
      send("t_avro", id, framed(later ? 3 : 2, avro(schema, id)));
      DynamicMessage.Builder message = DynamicMessage.newBuilder(type);
      TextFormat.merge(
          "id: %d cash { amount: '%d.01' } at { seconds: %d nanos: %d }"
              .formatted(id, id, NEW_YEAR_MILLIS / 1000, id % 1000 * 1_000_000),
          message);
      byte[] place = later ? new byte[] {4, 2, 0} : new byte[] {0};
      send(
          "t_protobuf",
          id,
          framed(later ? 6 : 5, Bytes.concat(place, message.build().toByteArray())));
      send("t_fix", id, fix("35=0|"));
      send(
          "t_fix",
          id,
          fix(
              "35=8|43=%s|17=%d|381=%d.01|60=20260101-00:00:00.%03d|"
                  .formatted(later ? "Y" : "N", id, id, id % 1000)));
    }
    producer.flush();
  }

  private static byte[] fix(String body) {
    String message = ("8=FIXT.1.1|9=" + body.length() + "|" + body).replace('|', '\1');
    return (message + "10=%03d\1".formatted(message.chars().sum() % 256)).getBytes(UTF_8);
  }

  private static byte[] avro(Schema schema, long id) throws IOException {
    GenericData.Record cash = new GenericData.Record(schema.getField("cash").schema());
    cash.put("amount", ByteBuffer.wrap(BigInteger.valueOf(id * 100 + 1).toByteArray()));
    GenericData.Record trade = new GenericData.Record(schema);
    trade.put("id", id);
    trade.put("cash", cash);
    trade.put("at", NEW_YEAR_MILLIS + id % 1000);
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    new GenericDatumWriter<>(schema)
        .write(trade, EncoderFactory.get().directBinaryEncoder(out, null));
    return out.toByteArray();
  }

  private static byte[] framed(int schemaId, byte[] message) {
    return Bytes.concat(new byte[1], Ints.toByteArray(schemaId), message);
  }

  @Test
  void aRegistryThatIsAwayOrRefusesRejectsNothing() throws Exception {
    byte[] trade = avro(AvroFields.parse(List.of(AVRO_CASH, AVRO_TRADE)), 7);
    subscribe(
        "waits",
        1,
        "format avro, map 'amount = cash.amount', "
            + registryOptions.replace(StandInRegistry.PASSWORD, "wrong"));
    send("waits", 0, framed(99, trade));
    send("waits", 0, framed(2, trade));
    awaitStatus("waits", "status 401");
    registry.away = true;
    try {
      execute(
          db,
          "ALTER SUBSCRIPTION waits SET (registry_password '" + StandInRegistry.PASSWORD + "')");
      awaitStatus("waits", "status 500");
      assertThat(rows(db, "SELECT count(*) FROM waits_rejected")).containsExactly("0");
    } finally {
      registry.away = false;
    }
    await("SELECT id, amount FROM waits", "7|7.01");
    await(
        "SELECT kafka_offset, error LIKE 'the registry has no schema 99%' FROM waits_rejected",
        "0|t");
  }

  @Test
  void aMessageThatARegistrysRuleHasTransformedIsRejected() throws Exception {
    List<String> rules =
        List.of(
            "domainRules TRANSFORM WRITEREAD ENCRYPT",
            "encodingRules TRANSFORM WRITEREAD ENCRYPT_PAYLOAD",
            "domainRules TRANSFORM READ CEL_FIELD",
            "domainRules TRANSFORM WRITE CEL_FIELD",
            "domainRules CONDITION WRITEREAD CEL",
            "migrationRules TRANSFORM UPGRADE JSONATA");
    subscribe("ruled", 1, registryOptions);
    for (int id = 0; id < rules.size(); id++) {
      String[] rule = rules.get(id).split(" ", -1);
      registry.register(20 + id, "JSON", "{}");
      registry.addRule(20 + id, rule[0], rule[1], rule[2], rule[3]);
      send("ruled", 0, framed(20 + id, ("{\"id\":" + id + ",\"amount\":1}").getBytes(UTF_8)));
    }
    await("SELECT count(*), min(id) FROM ruled", "3|3");
    await("SELECT count(*) FROM ruled_rejected WHERE error LIKE '%encrypt or transform%'", "3");
  }

  @Test
  void aRuleOrAReferenceThatChangesNoValueRejectsNothing() throws Exception {
    Map<String, Object> forPii =
        Map.of("kind", "TRANSFORM", "mode", "WRITEREAD", "type", "ENCRYPT", "tags", List.of("PII"));
    String tagged = "{\"properties\":{\"amount\":{\"confluent:tags\":[\"PII\"]}}}";
    registry.register(50, "JSON", tagged);
    registry.register(51, "JSON", "{}", 50);
    for (int id : List.of(52, 53, 54)) {
      registry.register(id, "JSON", id == 54 ? tagged : "{}");
    }
    for (int id = 50; id <= 53; id++) {
      registry.set(id, "ruleSet", Map.of("domainRules", List.of(forPii)));
    }
    registry.set(52, "metadata", Map.of("tags", Map.of("$.amount", List.of("PII"))));
    registry.set(54, "ruleSet", Map.of("domainRules", List.of(forPii), "enableAt", "NONE"));
    registry.register(55, "JSON", "{}", 98);
    subscribe("untouched", 1, registryOptions);
    for (int id = 50; id <= 55; id++) {
      send("untouched", 0, framed(id, ("{\"id\":" + id + ",\"amount\":1}").getBytes(UTF_8)));
    }
    await("SELECT count(*), min(id) FROM untouched", "3|53");
    await("SELECT count(*) FROM untouched_rejected WHERE error LIKE '%encrypt or transform%'", "3");
  }

  private static void awaitStatus(String name, String part) throws Exception {
    KafkaTest.await(
        () -> {
          boolean found = false;
          for (int node = 0; node < cluster.nodes(); node++) {
            try (Connection each = cluster.connect(node)) {
              found |=
                  rows(each, "SELECT this_node FROM sys.subscriptions WHERE name = '" + name + "'")
                      .toString()
                      .contains(part);
            }
          }
          return found;
        },
        true);
  }

  @Test
  void rejectedMessagesAreStoredOnceWhenTheirMapOrTableIsMended() throws Exception {
    subscribe("mend", 1, "unknown_fields skip_null");
    long sentMillis = System.currentTimeMillis();
    List<String> values = List.of("{\"sum\":1}", "{\"sum\":2,\"fee\":3}", "not JSON");
    for (int id = 0; id < values.size(); id++) {
      var message =
          new ProducerRecord<>(
              "mend", 0, sentMillis + id, "1" + id, values.get(id).getBytes(UTF_8));
      message.headers().add("other", null).add("venue", "XLON".getBytes(UTF_8));
      producer.send(message);
    }
    await("SELECT count(*) FROM mend_rejected", "3");
    execute(
        db,
        """
        ALTER SUBSCRIPTION mend DISABLE; ALTER TABLE mend ADD COLUMN venue text;
        ALTER SUBSCRIPTION mend SET (map 'id = $key, amount = sum, at = $time, venue = $header.venue');
        ALTER SUBSCRIPTION mend RETRY REJECTED""");
    awaitRetry("mend");
    assertThat(
            rows(
                db,
                "SELECT id, amount, venue FROM mend WHERE at = '"
                    + Instant.ofEpochMilli(sentMillis)
                    + "'"))
        .containsExactly("10|1.00|XLON");
    execute(db, "ALTER TABLE mend ADD COLUMN fee int; ALTER SUBSCRIPTION mend RETRY REJECTED");
    awaitRetry("mend");
    assertThat(rows(db, "SELECT id, fee FROM raw.mend ORDER BY 1")).containsExactly("10|", "11|3");
    assertThat(
            rows(db, "SELECT kafka_offset, error IS NULL FROM mend_retried ORDER BY retried_at, 1"))
        .containsExactly("0|t", "1|f", "2|f", "1|t", "2|f");
    assertThatThrownBy(() -> execute(db, "DROP TABLE mend_retried"))
        .hasMessageContaining("DROP SUBSCRIPTION");
  }

  @Test
  void aRetryOutlivesItsNodesAndLeavesOutMessagesThatWereCut() throws Exception {
    subscribe("many", 2, "format json");
    for (int id = 0; id < 20_000; id++) {
      send(
          "many",
          id,
          ("{\"id\":" + id + ",\"amount\":1,\"new\":\"" + "x".repeat(1000) + "\"}")
              .getBytes(UTF_8));
    }
    await("SELECT count(*) FROM many_rejected", "20000");
    execute(
        db,
        """
        INSERT INTO many_rejected VALUES
          ('many', 9, 0, '2026-01-01', 'the message has 99999999 bytes, and this node takes 1', '', '{"id":-1}')""");
    execute(
        db,
        "ALTER SUBSCRIPTION many SET (unknown_fields skip); ALTER SUBSCRIPTION many RETRY REJECTED");
    cluster.kill(1, 2);
    cluster.start(1);
    cluster.start(2);
    awaitRetry("many");
    await("SELECT count(*), sum(amount) FROM many", "20000|20000.00");
    await("SELECT count(*), count(error) FROM many_retried", "20000|0");
  }

  @Test
  void aConditionOnAnObjectSetsItsMessageAsideUntilItIsMended() throws Exception {
    subscribe("kinds", 1, "unknown_fields skip, where 'kind = trade'");
    send("kinds", 0, "{\"id\":1,\"kind\":{\"string\":\"trade\"}}".getBytes(UTF_8));
    send("kinds", 0, "{\"id\":2,\"kind\":\"quote\"}".getBytes(UTF_8));
    for (String option : List.of("where 'kind = trade?'", "map 'amount = cash?.sum?'")) {
      assertThatThrownBy(() -> execute(db, "ALTER SUBSCRIPTION kinds SET (" + option + ")"))
          .hasMessageContaining("needs double quotes");
    }
    send("kinds", 0, "{\"id\":3,\"kind\":\"trade\"}".getBytes(UTF_8));
    await("SELECT id FROM kinds", "3");
    await("SELECT kafka_offset, error LIKE '%plain value%' FROM kinds_rejected", "0|t");
    execute(
        db,
        "ALTER SUBSCRIPTION kinds SET (where 'kind.string = trade'); ALTER SUBSCRIPTION kinds RETRY REJECTED");
    await("SELECT id FROM kinds ORDER BY 1", "1", "3");
  }

  private static void awaitRetry(String name) throws Exception {
    await("SELECT retrying_rejected FROM sys.subscriptions WHERE name = '" + name + "'", "f");
  }

  @Test
  void aPausedSubscriptionGoesOnWhereItStopped() throws Exception {
    subscribe("paused", 1, "format csv, map 'id = $offset', epoch seconds");
    send("paused", 0, "1,1767225600".getBytes(UTF_8));
    await("TABLE paused", "0|1.00|2026-01-01 00:00:00+00");
    execute(db, "ALTER SUBSCRIPTION paused DISABLE");
    send("paused", 0, "2,".getBytes(UTF_8));
    await("SELECT enabled, this_node FROM sys.subscriptions WHERE name = 'paused'", "f|disabled");
    Thread.sleep(2000);
    assertThat(rows(db, "SELECT count(*) FROM paused")).containsExactly("1");
    execute(db, "ALTER SUBSCRIPTION paused ENABLE");
    await("SELECT id, amount FROM paused ORDER BY 1", "0|1.00", "1|2.00");
  }

  @Test
  void aSubscriptionStartsWhereItIsAsked() throws Exception {
    broker.createTopic("starts", 2);
    long first = System.currentTimeMillis() - 60_000;
    for (int id = 0; id < 6; id++) {
      producer
          .send(new ProducerRecord<>("starts", id / 3, first + id, "" + id, "{}".getBytes(UTF_8)))
          .get();
    }
    Map<String, String> expected =
        ImmutableMap.of(
            "start_offset 2",
            "2,5,6",
            "start_offset '1:3'",
            "0,1,2,6",
            "start_offset latest",
            "6",
            "start_time '" + Instant.ofEpochMilli(first + 4) + "'",
            "4,5,6");
    List<String> starts = List.copyOf(expected.keySet());
    for (String start : starts) {
      create("start" + starts.indexOf(start), "starts", "consumers 1, map 'id = $key', " + start);
    }
    assertThatThrownBy(() -> create("beyond", "starts", "start_offset 4"))
        .hasMessageContaining("ends at 3");
    assertThatThrownBy(() -> create("beside", "starts", "start_offset '2:0'"))
        .hasMessageContaining("partition 2");
    send("starts", 6, "{}".getBytes(UTF_8));
    for (String start : starts) {
      await(
          "SELECT id FROM start" + starts.indexOf(start) + " ORDER BY 1",
          expected.get(start).split(","));
    }
  }

  @Test
  void aMessageOfAClosedPeriodIsSetAside() throws Exception {
    subscribe("closed", 1, "format csv");
    execute(db, "ALTER TABLE closed CLOSE id BEFORE 10");
    for (String row : List.of("10,1,", "9,1,", "11,1,")) {
      send("closed", 0, row.getBytes(UTF_8));
    }

    await("SELECT id FROM closed ORDER BY 1", "10", "11");
    await(
        "SELECT kafka_offset, error LIKE '%id = 9%closed before 10%' FROM closed_rejected", "1|t");
  }

  @Test
  void producersGoOnWhileTheirColumnsAreWidenedAndDropped() throws Exception {
    subscribe("changed_json", 1, "format json");
    subscribe("changed_csv", 1, "format csv");
    for (String table : List.of("changed_json", "changed_csv")) {
      execute(
          db,
          "ALTER TABLE %s ALTER amount TYPE numeric(30,2), DROP at, ADD book text, ALTER book SET DEFAULT 'main'"
              .formatted(table));
    }
    send(
        "changed_json",
        1,
        "{\"id\": 1, \"amount\": 1e20, \"at\": \"2026-01-01Z\"}".getBytes(UTF_8));
    send("changed_json", 2, "{\"id\": 2, \"book\": null}".getBytes(UTF_8));
    send("changed_csv", 1, "1,100000000000000000000,2026-01-01Z".getBytes(UTF_8));
    await("TABLE changed_json ORDER BY id", "1|100000000000000000000.00|main", "2||");
    await("TABLE changed_csv", "1|100000000000000000000.00|main");
    assertThatThrownBy(() -> execute(db, "ALTER TABLE changed_csv_rejected DROP raw"))
        .hasMessageContaining("keeps its rejected messages");
  }

  @Test
  void aBrokerThatThrottlesIsNeitherSilentNorAStall() throws Exception {
    broker.createTopic("throttled", 1);
    for (int id = 0; id < 1500; id++) {
      send("throttled", id, "{\"id\": %d}%s".formatted(id, " ".repeat(1000)).getBytes(UTF_8));
    }
    producer.flush();
    limitConsumers(50_000.0);
    try {
      // One node comes to the group when another already waits for its quota.
      cluster.pause(2);
      try {
        create("throttled", "throttled", "format json");
        await("SELECT count(*) > 0 FROM throttled", "t");
      } finally {
        cluster.resume(2);
      }
      for (int second = 0; second < 14; second++) {
        Pause.millis(1000);
        for (int node = 0; node < cluster.nodes(); node++) {
          if (cluster.process(node).isPresent()) {
            try (Connection own = cluster.connect(node)) {
              assertThat(
                      rows(own, "SELECT this_node FROM sys.subscriptions WHERE name = 'throttled'"))
                  .noneMatch(state -> state.contains("no answer") || state.contains("stalled"));
            }
          }
        }
      }
      assertThat(rows(db, "SELECT count(*) < 1500 FROM throttled")).containsExactly("t");
    } finally {
      limitConsumers(null);
    }
    await("SELECT count(*) FROM throttled", "1500");
  }

  @Test
  void aDeletionInAvroCancelsItsRowAndItsTombstoneIsLeftOut() throws Exception {
    String schema =
        """
        {"type": "record", "name": "Change", "fields": [
          {"name": "before", "type": ["null", {"type": "record", "name": "Row", "fields": [
            {"name": "id", "type": "long"}, {"name": "owner", "type": ["null", "string"]}]}]},
          {"name": "after", "type": ["null", "Row"]}, {"name": "op", "type": "string"}]}""";
    broker.createTopic("accounts", 1);
    execute(
        db,
        """
        CREATE TABLE accounts (bank text, id bigint, at bigint, owner text, gone bool,
          PRIMARY KEY (bank, id, at)) WITH (version_column = at, cancel_column = gone);
        CREATE SUBSCRIPTION accounts CONNECTION '%s' TOPIC 'accounts' INTO accounts
        WITH (format avro, schema '%s', where 'op = c, op = d',
          map '* = after, bank = $const."a, b", at = $offset, gone = $deleted')"""
            .formatted(broker.plain, schema));
    // Avro writes a union's branch, a length and a number doubled.
    send("accounts", 1, new byte[] {0, 2, 2, 2, 6, 'a', 'n', 'n', 2, 'c'});
    send("accounts", 1, new byte[] {2, 2, 0, 0, 2, 'd'});
    producer.send(new ProducerRecord<>("accounts", "1", null));
    send("accounts", 2, new byte[] {0, 2, 4, 2, 6, 'a', 'n', 'n', 2, 'c'});
    await("TABLE accounts ORDER BY at", "a, b|1|0|ann|f", "a, b|1|1||t", "a, b|2|3|ann|f");
    await("SELECT id FROM latest.accounts", "2");
    await("TABLE accounts_rejected");
  }

  private static void limitConsumers(@Nullable Double bytesPerSecond) throws Exception {
    var everyClient =
        new ClientQuotaEntity(Collections.singletonMap(ClientQuotaEntity.CLIENT_ID, null));
    var limit = new ClientQuotaAlteration.Op("consumer_byte_rate", bytesPerSecond);
    broker
        .admin()
        .alterClientQuotas(List.of(new ClientQuotaAlteration(everyClient, List.of(limit))))
        .all()
        .get();
  }

  private static void subscribe(String name, int partitions, String options) throws Exception {
    broker.createTopic(name, partitions);
    create(name, name, options);
  }

  private static void create(String name, String topic, String options) throws SQLException {
    execute(
        db,
        "CREATE TABLE " + name + " (id bigint PRIMARY KEY, amount numeric(18,2), at timestamptz)");
    execute(
        db,
        "CREATE SUBSCRIPTION %s CONNECTION '%s' TOPIC '%s' INTO %s WITH (%s)"
            .formatted(name, broker.plain, topic, name, options));
  }

  private static void send(String topic, int key, byte[] value) {
    producer.send(new ProducerRecord<>(topic, String.valueOf(key), value));
  }

  private static void await(String sql, String... expected) throws Exception {
    KafkaTest.await(() -> rows(db, sql), List.of(expected));
  }
}
