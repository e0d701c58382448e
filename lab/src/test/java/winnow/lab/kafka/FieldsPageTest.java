package winnow.lab.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.rows;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.ProcessCluster;
import winnow.node.NodeConfig;
import winnow.tools.backup.Commands;

/**
 * Runs the recipes of docs/guide/fields.md as they are printed, and its rules for subscriptions.
 */
class FieldsPageTest {
  private static final String TOTALS = "SELECT count(*), sum(amount) FROM trades";
  private static final String CHANGED_TABLE =
      "CREATE TABLE trades (trade_id bigint PRIMARY KEY, amount numeric(18,2), at timestamptz)";

  /** A snapshot, a row that is updated while it runs, and a new row that then changes and goes. */
  private static final List<String> CHANGES =
      List.of(
          change("r", 1, "10.25"),
          change("u", 2, "200.50"),
          change("c", 3, "3000.00"),
          change("u", 3, "4.75"),
          "{\"before\":{\"trade_id\":3},\"after\":null,\"op\":\"d\"}");

  @TempDir static Path folder;
  private static Broker broker;
  private static ProcessCluster cluster;
  private static Connection db;

  @BeforeAll
  static void start() throws Exception {
    broker = new Broker(folder.resolve("kafka"));
    cluster = ProcessCluster.start(folder.resolve("cluster"), 1);
    db = cluster.connect(0);
    execute(db, "SET winnow.fresh = on");
  }

  @AfterAll
  static void stop() throws SQLException {
    db.close();
    cluster.close();
    broker.close();
  }

  @BeforeEach
  void dropTable() throws SQLException {
    execute(db, "DROP SUBSCRIPTION IF EXISTS cdc");
    execute(db, "DROP TABLE IF EXISTS trades");
  }

  private static String printed(String pattern) throws Exception {
    String page = Files.readString(Path.of("../docs/guide/fields.md"));
    return Pattern.compile(pattern).matcher(page).results().findFirst().orElseThrow().group(1);
  }

  private static void loadAsPrinted(String name, List<String> lines) throws Exception {
    Object[] words = printed("winnow (load trades " + name + ".*)").replace("'", "").split(" ", -1);
    words[2] = Files.write(folder.resolve(name), lines).toString();
    assertThat(Commands.run(cluster, words)).endsWith("exit 0");
  }

  private static String change(String operation, int id, String amount) {
    return "{'before':null,'after':{'trade_id':%d,'at':1767225600000,'cash':{'amount':%s}},'source':{'lsn':77},'op':'%s'}"
        .formatted(id, amount, operation)
        .replace('\'', '"');
  }

  @Test
  void theSubscriptionStoresEachOfDebeziumsRowsOnce() throws Exception {
    execute(db, CHANGED_TABLE);
    broker.createTopic("db.trades", 1);
    CHANGES.forEach(change -> broker.send("db.trades", "", change));
    broker.flush();
    execute(db, printed("(?s)(CREATE SUBSCRIPTION cdc.*?);").replace("broker:9092", broker.plain));
    await(TOTALS, "3|3210.75");
    assertThat(rows(db, "TABLE cdc_rejected")).isEmpty();
  }

  @Test
  void theLoadStoresEachOfDebeziumsRowsOnce() throws Exception {
    execute(db, CHANGED_TABLE);
    loadAsPrinted("cdc.jsonl", CHANGES);
    assertThat(rows(db, TOTALS)).containsExactly("3|3210.75");
  }

  @Test
  void theRequestStoresEachOfDebeziumsRowsOnce() throws Exception {
    execute(db, CHANGED_TABLE);
    int port = URI.create(cluster.endpoints().url()).getPort() + NodeConfig.HTTP_PORT_OFFSET;
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create("http://127.0.0.1:" + port + printed("curl 'localhost:8433(.*)'")))
            .header("Content-Type", printed("-H 'Content-Type: (.*)'"))
            .POST(HttpRequest.BodyPublishers.ofString(String.join("\n", CHANGES)))
            .build();
    try (HttpClient client = HttpClient.newHttpClient()) {
      assertThat(client.send(request, HttpResponse.BodyHandlers.ofString()).body())
          .contains("\"left_out\":1");
    }
    assertThat(rows(db, TOTALS)).containsExactly("3|3210.75");
  }

  private static String report(String sender, int day, String id, char kind, String more) {
    String body =
        "35=8|49=%s|17=%s|150=%c|75=%d|60=%4$d-10:00:00|%s".formatted(sender, id, kind, day, more);
    String message = ("8=FIX.4.4|9=" + body.length() + "|" + body).replace('|', '\1');
    return message + "10=%03d\1".formatted(message.chars().sum() % 256);
  }

  @Test
  void theFixLoadStoresEachFillOnceAndNothingElse() throws Exception {
    execute(db, printed("(?s)(CREATE TABLE trades.*?);"));
    loadAsPrinted(
        "fix.log",
        List.of(
            report("A", 20260130, "E0", '0', ""),
            report("A", 20260130, "E1", 'F', "381=500|"),
            report("A", 20260130, "E1", 'F', "43=Y|381=500|"),
            report("B", 20260130, "E1", 'F', "381=3|"),
            report("A", 20260202, "E1", 'F', "381=70|"),
            report("A", 20260202, "0", 'I', "381=70|"),
            report("A", 20260202, "E2", '4', "")));
    assertThat(rows(db, TOTALS)).containsExactly("3|573.00");
  }

  @Test
  void aSubscriptionRejectsARenamedFieldButGoesOnAfterANewColumn() throws Exception {
    subscribe("renamed", "map 'id = ref'");
    execute(db, "ALTER TABLE renamed ADD COLUMN fee int");
    broker.send("renamed", "", "{\"ref\":1,\"amount\":5,\"desk\":\"A\"}");
    broker.send("renamed", "", "{\"ref\":2,\"cash\":5}");
    await(
        "SELECT kafka_offset FROM renamed_rejected WHERE error LIKE 'column amount gets no value%'",
        "1");
    await("SELECT id, amount FROM renamed", "1|5");
  }

  @Test
  void aNestedTypeAfterAMapIsReadOnlyIfItsPlaceHasOneMeaning() throws Exception {
    try (StandInRegistry registry = new StandInRegistry(broker.credentials)) {
      registry.register(
          1,
          "PROTOBUF",
          "syntax = \"proto3\"; message O { map<string, string> tags = 1;"
              + " message A { int64 id = 1; int64 amount = 2; } message B { int64 amount = 1; int64 id = 2; } }");
      subscribe(
          "nested",
          "format protobuf, registry '%s', registry_username 'winnow', registry_password '%s', registry_ca_certificate '%s'"
              .formatted(registry.url, StandInRegistry.PASSWORD, broker.authority));
      for (int place = 0; place < 3; place++) {
        // Schema 1, two places as zigzag numbers, and the fields 7 and 100.
        broker.send("nested", "", "\0\0\0\0\1\4\0" + (char) (2 * place) + "\10\7\20\144");
      }
      await("SELECT kafka_offset FROM nested_rejected WHERE error LIKE '%could be A or B%'", "1");
      await("TABLE nested ORDER BY 1", "7|100", "100|7");
    }
  }

  private static void subscribe(String name, String options) throws Exception {
    broker.createTopic(name, 1);
    execute(db, "CREATE TABLE " + name + " (id bigint PRIMARY KEY, amount bigint)");
    execute(
        db,
        "CREATE SUBSCRIPTION %s CONNECTION '%s' TOPIC '%1$s' INTO %1$s WITH (%s)"
            .formatted(name, broker.plain, options));
  }

  private static void await(String sql, String... expected) throws Exception {
    KafkaTest.await(() -> rows(db, sql), List.of(expected));
  }
}
