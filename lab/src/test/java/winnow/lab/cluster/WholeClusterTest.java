package winnow.lab.cluster;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** Three node processes with 8-bit fingerprints, a tiny key index and tiny extents. */
@Timeout(240)
class WholeClusterTest {
  private static final int NODES = 3;
  private static final int EXTENT_ROWS = 2000;
  private static final int INDEX_BYTES = 256 << 10;
  private static final long PATIENCE_NANOS = 60_000_000_000L;

  private static ProcessCluster cluster;
  private Client client;

  @BeforeAll
  static void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws IOException {
    cluster =
        ProcessCluster.start(
            dir,
            NODES,
            "extent.rows=" + EXTENT_ROWS,
            "index.fingerprintBits=8",
            "index.memoryBytes=" + INDEX_BYTES);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void createTable() throws SQLException {
    client = client(0);
    client.execute("DROP TABLE IF EXISTS t");
    client.execute(
        "CREATE TABLE t (id text PRIMARY KEY, business_time timestamp, amount numeric(18,2))");
  }

  @AfterEach
  void disconnect() {
    client.close();
  }

  private static Client client(int node) {
    return new Client(cluster.endpoints(), node, 60);
  }

  private static String rows(int from, int to, IntFunction<String> key, int amount) {
    return IntStream.range(from, to)
        .mapToObj(i -> key.apply(i) + ",2026-01-05 10:00:00," + amount + "\n")
        .collect(joining());
  }

  private static String rows(int from, int to, int amount) {
    return rows(from, to, i -> "key-" + i, amount);
  }

  private static void copy(Client feed, String csv) throws SQLException {
    feed.retrying(
        connection -> {
          Sql.copy(connection, "t", csv);
          return csv;
        });
  }

  private String totals() throws SQLException {
    return client.rows("SELECT count(*), sum(amount) FROM t").getFirst();
  }

  private static void await(String what, Callable<Boolean> condition) throws Exception {
    long start = System.nanoTime();
    while (!condition.call()) {
      assertThat(System.nanoTime() - start).as("waiting for " + what).isLessThan(PATIENCE_NANOS);
      Pause.millis(50);
    }
  }

  private static List<Path> segments(int node) {
    return Folders.files(cluster.folder(node).resolve("segments"));
  }

  private static List<Path> segments(int node, long table) {
    return segments(node).stream()
        .filter(file -> file.getFileName().toString().startsWith(table + "-"))
        .toList();
  }

  /** The node may drop the damaged file at any moment. */
  private static boolean isRepaired(Path segment, Path whole) throws IOException {
    try {
      return Files.mismatch(segment, whole) < 0;
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  /** Fills the open extent with other keys, and waits until no row so far is left in a log. */
  private void freeze() throws Exception {
    List<Path> logs = Folders.files(cluster.folder(client.node()).resolve("logs"));
    long filler = System.nanoTime();
    copy(client, rows(0, 2 * EXTENT_ROWS, i -> "filler-" + filler + "-" + i, 0));
    await("the logs to be frozen", () -> logs.stream().noneMatch(Files::exists));
  }

  @Test
  void eightBitFingerprintsExcludeNoUniqueRowAndPassNoDuplicate() throws SQLException {
    copy(client, rows(0, 6000, 1));
    copy(client, rows(3000, 9000, 100));

    assertThat(totals()).isEqualTo("9000|306000.00");
    assertThat(client.rows("SELECT id FROM excluded.t"))
        .hasSameElementsAs(IntStream.range(3000, 6000).mapToObj(i -> "key-" + i).toList());
  }

  @Test
  void theOldestKeyStillLosesAfterKeysWorthTwentyTimesTheIndexMemory() throws SQLException {
    int keyBytes = 400;
    int keys = 21 * INDEX_BYTES / keyBytes;
    IntFunction<String> key = i -> ("%0" + keyBytes + "d").formatted(i);
    copy(client, rows(0, keys, key, 1));

    copy(client, rows(0, 1, key, 999));

    assertThat(totals()).isEqualTo(keys + "|" + keys + ".00");
    assertThat(client.rows("SELECT amount FROM t WHERE id = '" + key.apply(0) + "'"))
        .containsExactly("1.00");
  }

  @Test
  void businessTimePlaysNoPartBeforeOrAfterFreezing() throws Exception {
    copy(client, "trade,2026-01-05 10:00:00,1\n");
    for (int round = 1; round <= 2; round++) {
      copy(client, "trade,2019-03-01,5\ntrade,2040-03-01,5\ntrade,,5\n");
      copy(client, "old%d,2019-03-01,1\nfuture%<d,2040-03-01,1\nnull%<d,,1\n".formatted(round));
      assertOnlyNewKeysHaveOddTimes(round);
      freeze();
      assertOnlyNewKeysHaveOddTimes(round);
    }
  }

  private void assertOnlyNewKeysHaveOddTimes(int rounds) throws SQLException {
    String[][] filters = {
      {"old", "< '2020-01-01'"}, {"future", "> '2030-01-01'"}, {"null", "IS NULL"}
    };
    for (String[] filter : filters) {
      assertThat(client.rows("SELECT id FROM t WHERE business_time " + filter[1] + " ORDER BY id"))
          .isEqualTo(
              IntStream.rangeClosed(1, rounds).mapToObj(round -> filter[0] + round).toList());
      assertThat(client.rows("SELECT id FROM t WHERE id = 'trade' AND business_time " + filter[1]))
          .isEmpty();
    }
    assertThat(client.rows("SELECT amount FROM t WHERE id = 'trade'")).containsExactly("1.00");
  }

  @Test
  void totalsNeverMoveWhileKeysAreResentAndExtentsFreeze() throws Exception {
    copy(client, rows(0, 500, 1));
    List<Path> before = segments(0);
    AtomicBoolean done = new AtomicBoolean();
    try (Crew crew = new Crew()) {
      List<CompletableFuture<?>> feeds = new ArrayList<>();
      for (int node = 0; node < NODES; node++) {
        Client feed = client(node);
        feeds.add(
            crew.start(
                "resends",
                () -> {
                  try (feed) {
                    while (!done.get()) {
                      copy(feed, rows(0, 500, 7));
                    }
                  }
                }));
      }
      for (int read = 0;
          read < 100 || segments(0).stream().filter(file -> !before.contains(file)).count() < 20;
          read++) {
        assertThat(totals()).isEqualTo("500|500.00");
        if (read % 10 == 0) {
          client.moveOn();
        }
      }
      done.set(true);
      crew.await(feeds);
    }
  }

  @Test
  void oneKeySentThroughAllNodesAtOnceHasOneWinnerOnEveryReadPath() throws Exception {
    int keys = 20;
    CyclicBarrier together = new CyclicBarrier(NODES);
    try (Crew crew = new Crew()) {
      crew.await(
          IntStream.range(0, NODES)
              .mapToObj(node -> crew.start("racer", () -> race(node, keys, together)))
              .toList());
    }
    copy(client, "last,,0\n");
    long watermark = client.number("SELECT watermark()");

    for (int node = 0; node < NODES; node++, client.moveOn()) {
      List<String> scan = client.rows("SELECT id, amount, _seq FROM t WHERE amount > 0");
      assertThat(scan).hasSize(keys);
      assertThat(
              client.rows("SELECT id, amount, _seq FROM raw.t WHERE amount > 0 AND NOT _excluded"))
          .hasSameElementsAs(scan);
      for (String winner : scan) {
        String[] values = winner.split("\\|");
        String where = " WHERE id = '" + values[0] + "'";
        assertThat(client.rows("SELECT id, amount, _seq FROM t" + where)).containsExactly(winner);
        assertThat(client.rows("SELECT id, sum(amount), min(_seq) FROM t" + where + " GROUP BY id"))
            .containsExactly(winner);
        assertThat(client.rows("SELECT min(_seq) FROM raw.t" + where)).containsExactly(values[2]);
        assertThat(client.rows("SELECT DISTINCT _winner_seq FROM excluded.t" + where))
            .containsExactly(values[2]);
      }
      client.execute("SET winnow.as_of = " + watermark);
      assertThat(client.rows("SELECT id, amount, _seq FROM t WHERE amount > 0"))
          .hasSameElementsAs(scan);
    }
  }

  private static void race(int node, int keys, CyclicBarrier together) throws Exception {
    try (Client feed = client(node)) {
      for (int key = 0; key < keys; key++) {
        together.await();
        copy(feed, rows(key, key + 1, node + 1));
      }
    }
  }

  @Test
  void neitherAStuckFeedNorAPausedNodeHoldsTheWatermark() throws Exception {
    int paused = (SystemTables.leader(cluster.endpoints()) + 1) % NODES;
    try (Connection stuck = cluster.connect(paused + 1);
        Client feed = client(paused + 1);
        Client reader = client(paused + 2);
        Client doomed = client(paused)) {
      copy(doomed, rows(0, 10, 1));
      CopyIn unfinished =
          stuck.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY t FROM STDIN (FORMAT csv)");
      byte[] part = (rows(100, 200, 1) + "half a ro").getBytes(StandardCharsets.UTF_8);
      unfinished.writeToCopy(part, 0, part.length);
      unfinished.flushCopy();
      copy(feed, rows(10, 20, 1));
      await(
          "rows past a stuck feed and an idle node",
          () -> reader.number("SELECT count(*) FROM t") == 20);

      cluster.pause(paused);
      try {
        copy(feed, rows(20, 30, 1));
        await("rows past a paused node", () -> reader.number("SELECT count(*) FROM t") == 30);
      } finally {
        cluster.resume(paused);
      }
    }
  }

  @Test
  void everyAcknowledgedRowAndEveryWinnerSurvivesKillingAllNodes() throws Exception {
    copy(client, rows(0, 3000, 1) + rows(0, 1000, 2));
    List<String> winners = client.rows("SELECT id, amount, _seq FROM t ORDER BY _seq");
    Queue<String> acknowledged = new ConcurrentLinkedQueue<>();
    try (Crew crew = new Crew();
        Connection feed = cluster.connect(1)) {
      CompletableFuture<?> cutOff =
          crew.start(
              "feed",
              () ->
                  assertThatThrownBy(() -> feedForever(feed, acknowledged))
                      .isInstanceOf(SQLException.class));
      await("acknowledgements", () -> acknowledged.size() > 20);
      cluster.killAll();
      crew.await(List.of(cutOff));
      // The driver's close would write to the dead node, and can throw.
      feed.abort(Runnable::run);
    } finally {
      cluster.up("768m", List.of());
    }

    copy(client, rows(0, 3000, 9));

    assertThat(client.rows("SELECT id, amount, _seq FROM t WHERE id LIKE 'key-%' ORDER BY _seq"))
        .isEqualTo(winners);
    assertThat(client.rows("SELECT id FROM t WHERE amount = 3"))
        .containsAll(acknowledged)
        .doesNotHaveDuplicates();
  }

  private static void feedForever(Connection feed, Queue<String> acknowledged) throws SQLException {
    while (true) {
      String key = "late-" + acknowledged.size();
      Sql.copy(feed, "t", key + ",,3\n");
      acknowledged.add(key);
    }
  }

  @Test
  void aMissingExclusionSetIsRepairedOrTheReadIsRefused() throws Exception {
    copy(client, rows(0, 1000, 1) + rows(0, 1000, 50));
    freeze();
    String expected = totals();
    String unsettled =
        "SELECT count(*) FROM sys.extents WHERE table_name = 't' AND raw_rows > 0"
            + " AND (state <> 'frozen' OR holders NOT LIKE '%,%,%')";
    await("three holders of every segment", () -> client.number(unsettled) == 0);
    long table = client.number("SELECT min(table_id) FROM sys.columns WHERE table_name = 't'");
    long frozen =
        client.number("SELECT count(*) FROM sys.extents WHERE table_name = 't' AND raw_rows > 0");
    await(
        "the holders to have their files",
        () -> IntStream.range(0, NODES).allMatch(node -> segments(node, table).size() == frozen));
    List<Path> ours = segments(1, table);
    assertThat(ours).isNotEmpty();

    // A segment ends with its exclusion set and its footer.
    cluster.kill(1);
    for (Path segment : ours) {
      byte[] bytes = Files.readAllBytes(segment);
      Files.write(segment, Arrays.copyOf(bytes, bytes.length / 2));
    }
    cluster.start(1);
    try (Client reader = client(1)) {
      assertThat(reader.rows("SELECT count(*), sum(amount) FROM t")).containsExactly(expected);
      for (Path segment : ours) {
        Path whole = cluster.folder(0).resolve(cluster.folder(1).relativize(segment));
        await("the repair", () -> isRepaired(segment, whole));
      }
    }

    cluster.killAll();
    for (int node = 0; node < NODES; node++) {
      for (Path segment : ours) {
        Files.delete(cluster.folder(node).resolve(cluster.folder(1).relativize(segment)));
      }
    }
    cluster.up("768m", List.of());
    try (Connection reader = cluster.connect(0)) {
      SQLException refusal =
          catchThrowableOfType(
              SQLException.class, () -> Sql.rows(reader, "SELECT count(*), sum(amount) FROM t"));
      assertThat(refusal.getSQLState()).isIn("XX001", "57P03");
    }
  }

  @Test
  void aMalformedRowIsNamedAndItsStatementStoresNothing() throws SQLException {
    try (Connection feed = cluster.connect(0)) {
      SQLException error =
          catchThrowableOfType(
              SQLException.class,
              () -> Sql.copy(feed, "t", rows(0, 5000, 1) + "bad,2026-01-05,12x\n" + rows(0, 5, 1)));

      assertThat(error.getSQLState()).isEqualTo("22P02");
      assertThat(error.getMessage()).contains("line 5001", "column amount", "12x");
      Sql.copy(feed, "t", "good,,1\n");
      assertThat(Sql.rows(feed, "SELECT id FROM raw.t")).containsExactly("good");
    }
  }
}
