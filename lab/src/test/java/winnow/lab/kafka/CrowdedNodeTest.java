package winnow.lab.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.postgresql.PGConnection;
import winnow.lab.cluster.Crew;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.cluster.Sql;
import winnow.tools.backup.Commands;

/**
 * The smallest node takes rows by every way in at once. It may have senders wait, or refuse them
 * for lack of memory, and then they send again. It must store every row, and never end.
 */
@Tag("alone")
class CrowdedNodeTest {
  private static final int SENDERS = 200;
  private static final int SUBSCRIPTIONS = 4;
  private static final int RESTORES = 2;
  private static final int MESSAGES = 6;
  private static final int HUGE_BYTES = 7_000_000;
  private static final int HUGE_INSERT_BYTES = 5_000_000;
  private static final int LONGEST_MESSAGE_BYTES = 600_000;
  private static final String NO_MEMORY = "53200";

  private enum Way {
    JSON,
    CSV,
    COPY,
    INSERT
  }

  enum Shape {
    WIDE_ROWS(1_500, 12),
    LONG_VALUES(1, 2),
    /** In JSON, each row has skipped fields whose names no other row has. */
    MANY_NAMES(1, 1_500);

    final int columns;
    final int rows;

    Shape(int columns, int rows) {
      this.columns = columns;
      this.rows = rows;
    }
  }

  /** A row's values after its key, which all senders share. */
  private record Values(byte[] csv, byte[] json, byte[] sql) {}

  private final Map<Integer, Values> values = new ConcurrentHashMap<>();
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  /** The driver copies a statement several times, so only a few huge ones fit in this process. */
  private final Semaphore hugeInserts = new Semaphore(3);

  private Shape shape;
  private ProcessCluster cluster;
  private String httpAddress;

  @ParameterizedTest
  @EnumSource
  void everyWayInIsStoredByTheSmallestNode(Shape crossed, @TempDir Path folder) throws Exception {
    shape = crossed;
    int port = ProcessCluster.freePort(1);
    try (Broker broker = new Broker(folder.resolve("kafka"));
        ProcessCluster node = new ProcessCluster(folder.resolve("nodes"), 1, port, Map.of());
        Connection sql = node.up("256m", List.of()).connect(0);
        Crew crew = new Crew()) {
      cluster = node;
      httpAddress = Sql.rows(sql, "SELECT http FROM sys.nodes").getFirst();
      Path backup = backUpOneSender(sql, folder);
      create(sql, "t");
      create(sql, "fed");
      for (int topic = 0; topic < SUBSCRIPTIONS; topic++) {
        subscribe(sql, broker, topic);
      }

      List<CompletableFuture<?>> jobs = new ArrayList<>();
      CyclicBarrier together = new CyclicBarrier(SENDERS + RESTORES + 1);
      for (int sender = 0; sender < SENDERS; sender++) {
        int own = sender;
        jobs.add(crew.start("sender " + own, () -> send(own, together)));
      }
      for (int restore = 0; restore < RESTORES; restore++) {
        String table = "restored" + restore;
        jobs.add(crew.start(table, () -> restore(backup, table, together)));
      }
      jobs.add(crew.start("producer", () -> produce(broker, together)));
      crew.await(jobs);

      long expected = IntStream.range(0, SENDERS).mapToLong(this::lengthOf).sum() * shape.rows;
      assertThat(Sql.rows(sql, "SELECT count(*) || ' ' || sum(length(c0)) FROM t"))
          .containsExactly(SENDERS * shape.rows + " " + expected);
      for (int restore = 0; restore < RESTORES; restore++) {
        assertThat(Sql.number(sql, "SELECT count(*) FROM restored" + restore))
            .isEqualTo(shape.rows);
      }
      until(() -> Sql.number(sql, "SELECT count(*) FROM fed") == SUBSCRIPTIONS * MESSAGES);
      until(() -> get("/metrics").contains("winnow_client_memory_bytes 0.0"));
      assertThat(Files.readString(node.dir().resolve("node-0.log"))).doesNotContain("OutOfMemory");
    }
  }

  private Path backUpOneSender(Connection sql, Path folder) throws Exception {
    create(sql, "saved");
    copy(sql, "saved", 0);
    Path backup = folder.resolve("backup");
    assertThat(Commands.run(cluster, "backup", backup)).endsWith("exit 0");
    return backup;
  }

  private void create(Connection sql, String table) throws SQLException {
    Sql.execute(sql, "CREATE TABLE %s (id int PRIMARY KEY, %s)".formatted(table, each("c%d text")));
  }

  /** Every other topic has JSON. */
  private static void subscribe(Connection sql, Broker broker, int topic) throws Exception {
    broker.createTopic("topic" + topic, 1);
    String options = topic % 2 == 0 ? "format json, unknown_fields 'skip'" : "format csv";
    Sql.execute(
        sql,
        "CREATE SUBSCRIPTION s%d CONNECTION '%s' TOPIC 'topic%1$d' INTO fed WITH (%s)"
            .formatted(topic, broker.plain, options));
  }

  private void produce(Broker broker, CyclicBarrier together) throws Exception {
    Values row = valuesOf(shape == Shape.LONG_VALUES ? LONGEST_MESSAGE_BYTES : 1);
    together.await();
    for (int id = 0; id < SUBSCRIPTIONS * MESSAGES; id++) {
      int topic = id % SUBSCRIPTIONS;
      byte[] message = joined(line(topic % 2 == 0 ? Way.JSON : Way.CSV, id, row)).readAllBytes();
      broker.send("topic" + topic, "", new String(message, UTF_8));
    }
    broker.flush();
  }

  private void restore(Path backup, String table, CyclicBarrier together) throws Exception {
    together.await();
    until(
        () -> {
          String said = Commands.run(cluster, "restore", backup, "--table", "saved", "--as", table);
          assertThat(said).containsAnyOf("exit 0", "memory");
          return said.endsWith("exit 0");
        });
  }

  private void send(int sender, CyclicBarrier together) throws Exception {
    Way way = wayOf(sender);
    try (Connection sql = cluster.connect(0)) {
      together.await();
      switch (way) {
        case JSON -> until(() -> post(way, sender, "application/x-ndjson", "unknown_fields=skip"));
        case CSV -> until(() -> post(way, sender, "text/csv", "header=false"));
        case COPY -> untilTaken(() -> copy(sql, "t", sender));
        case INSERT -> insert(sql, sender);
      }
    }
  }

  private boolean post(Way way, int sender, String type, String options) throws Exception {
    HttpResponse<String> answer =
        http.send(
            request("/tables/t/rows?" + options)
                .header("Content-Type", type)
                .POST(HttpRequest.BodyPublishers.ofInputStream(() -> body(way, sender)))
                .build(),
            HttpResponse.BodyHandlers.ofString());
    assertThat(answer.body()).containsAnyOf("{\"rows\":" + shape.rows, NO_MEMORY);
    return answer.statusCode() == 200;
  }

  private String get(String path) throws Exception {
    return http.send(request(path).build(), HttpResponse.BodyHandlers.ofString()).body();
  }

  private HttpRequest.Builder request(String path) {
    return HttpRequest.newBuilder(URI.create("http://" + httpAddress + path));
  }

  private void copy(Connection sql, String table, int sender) throws Exception {
    sql.unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn("COPY " + table + " FROM STDIN (FORMAT csv)", body(Way.COPY, sender));
  }

  /** A long value has a statement to itself, since a statement's length is limited. */
  private void insert(Connection sql, int sender) throws Exception {
    int turns = lengthOf(sender) == HUGE_INSERT_BYTES ? 1 : 0;
    int rowsAtOnce = shape == Shape.LONG_VALUES ? 1 : shape.rows;
    hugeInserts.acquire(turns);
    try {
      String rest = new String(valuesOf(lengthOf(sender)).sql, UTF_8);
      for (int id = sender * shape.rows; id < (sender + 1) * shape.rows; id += rowsAtOnce) {
        String statement =
            IntStream.range(id, id + rowsAtOnce)
                .mapToObj(key -> "(" + key + rest + ")")
                .collect(joining(",", "INSERT INTO t VALUES ", ""));
        untilTaken(() -> Sql.execute(sql, statement));
      }
    } finally {
      hugeInserts.release(turns);
    }
  }

  private InputStream body(Way way, int sender) {
    List<byte[]> parts = new ArrayList<>();
    for (int id = sender * shape.rows; id < (sender + 1) * shape.rows; id++) {
      parts.addAll(line(way, id, valuesOf(lengthOf(sender))));
    }
    return joined(parts);
  }

  private List<byte[]> line(Way way, int id, Values row) {
    if (way != Way.JSON) {
      return List.of(bytes(String.valueOf(id)), row.csv);
    }
    String name = "%040d".formatted(id);
    String names =
        shape == Shape.MANY_NAMES
            ? ",\"a%1$s\":1,\"fills\":{\"b%1$s\":1,\"c%1$s\":1}".formatted(name)
            : "";
    return List.of(bytes("{\"id\":" + id + names), row.json);
  }

  private static Way wayOf(int sender) {
    return Way.values()[sender % Way.values().length];
  }

  /** Each way gets values of each length. */
  private int lengthOf(int sender) {
    int turn = sender / Way.values().length;
    if (shape != Shape.LONG_VALUES) {
      return 1;
    }
    int huge = wayOf(sender) == Way.INSERT ? HUGE_INSERT_BYTES : HUGE_BYTES;
    return turn % 17 == 0 ? huge : turn % 4 == 0 ? LONGEST_MESSAGE_BYTES : 45_000;
  }

  /** The letters are random, so that no compression makes them small. */
  private Values valuesOf(int length) {
    return values.computeIfAbsent(
        length,
        _ -> {
          StringBuilder text = new StringBuilder("é");
          new SplittableRandom(length).ints(length - 1, 'a', 'z').forEach(text::appendCodePoint);
          return new Values(
              bytes("," + each(text.toString()) + "\n"),
              bytes("," + each("\"c%d\":\"" + text + "\"") + "}\n"),
              bytes("," + each("'" + text + "'")));
        });
  }

  private String each(String pattern) {
    return IntStream.range(0, shape.columns).mapToObj(pattern::formatted).collect(joining(","));
  }

  private static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }

  private static InputStream joined(List<byte[]> parts) {
    return new SequenceInputStream(
        Collections.enumeration(parts.stream().map(ByteArrayInputStream::new).toList()));
  }

  private void untilTaken(Crew.Job statement) throws Exception {
    until(
        () -> {
          try {
            statement.run();
            return true;
          } catch (SQLException refusal) {
            if (!NO_MEMORY.equals(refusal.getSQLState())) {
              throw refusal;
            }
            return false;
          }
        });
  }

  private void until(Callable<Boolean> done) throws Exception {
    while (!done.call()) {
      assertThat(cluster.process(0)).as("the node").isPresent();
      Thread.sleep(100);
    }
  }
}
