package winnow.door.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static winnow.door.pgwire.RawClient.message;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.base.host.MemoryPool;
import winnow.base.host.Network;
import winnow.base.value.ByteSink;
import winnow.door.session.LoneNode;
import winnow.rows.ingest.RowWrite;

/** A client that sends its next statement before the last is acknowledged. */
@Timeout(60)
@Tag("alone")
class PipeliningTest {
  private final CompletableFuture<Void> answers = new CompletableFuture<>();
  private LoneNode node;
  private RawClient client;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    node = new LoneNode(folder, Map.of(), null);
    client = new RawClient(node.port()).logIn();
    send("CREATE TABLE t (k int PRIMARY KEY); CREATE TABLE u (k int PRIMARY KEY)");
    client.readUntil('Z');
    node.answers = answers;
  }

  @AfterEach
  void stop() throws IOException {
    client.close();
    node.close();
  }

  @Test
  void writesGoOnAndNoneIsAcknowledgedEarlyOrPassesOneToAnotherTable() throws Exception {
    send(insert("t", 1), insert("t", 2), insert("u", 3), "SELECT watermark()");
    awaitWrites(2);
    Thread.sleep(100);
    assertThat(node.rows()).containsExactly("1", "2");
    assertThat(client.in.available()).isZero();

    answers.complete(null);
    assertThat(read(4)).isEqualTo("CZCZCZTDCZ");
  }

  @Test
  void writesThatAlternateBetweenTablesGoOnAsWholeOnes() throws Exception {
    List<Boolean> wholes = new CopyOnWriteArrayList<>();
    node.beforeWrite =
        write -> {
          wholes.add(write.whole());
          node.answers = write.whole() ? answers : CompletableFuture.completedFuture(null);
        };
    send(insert("t", 1), insert("u", 2), insert("t", 3), insert("t", 4), insert("u", 5));
    awaitWrites(5);
    assertThat(wholes).containsExactly(false, true, true, true, true);
    answers.complete(null);
    assertThat(read(5)).isEqualTo("CZ".repeat(5));
  }

  @Test
  void eachFailureIsAnsweredInItsOwnPlace() throws Exception {
    node.writesAllowed = 2;
    send(insert("t", 1), "INSERT INTO t VALUES ('x')", insert("t", 2), insert("t", 3), "");
    awaitWrites(2);

    answers.complete(null);
    assertThat(read(5)).isEqualTo("CZE(22P02)ZCZE(57P03)ZIZ");
  }

  @Test
  void thousandsOfSyncsKeepTheirOrder() throws Exception {
    ByteSink all = new ByteSink(0);
    for (int k = 0; k < 3000; k++) {
      all.put(message('P', "", insert("t", k), (short) 0));
      all.put(message('B', "", "", (short) 0, (short) 0, (short) 0));
      all.put(message('E', "", 0));
      all.put(message('S'));
    }
    client.send(all.toBytes());
    awaitWrites(500);

    answers.complete(null);
    assertThat(read(3000)).isEqualTo("12CZ".repeat(3000));
    assertThat(node.rows()).isEqualTo(IntStream.range(0, 3000).mapToObj(k -> "" + k).toList());
  }

  @Test
  void oneThatPassesItsTimeoutMayHaveBeenStored() throws Exception {
    send("SET statement_timeout = 500", insert("t", 1), insert("t", 2));
    assertThat(read(3)).isEqualTo("CZE(40003)ZE(40003)Z");
  }

  @Test
  void noWritePassesACommitThatTimedOutAndIsStillUnderWay() throws Exception {
    send("SET statement_timeout = 500", "BEGIN; " + insert("t", 1) + "; COMMIT");
    assertThat(read(2)).isEqualTo("CZCCE(40003)Z");

    send(insert("u", 2), insert("u", 3), "SELECT watermark()");
    assertThat(read(3)).isEqualTo("E(57014)ZE(57014)ZTDCZ");

    answers.complete(null);
    send(insert("u", 4));
    assertThat(read(1)).isEqualTo("CZ");
    assertThat(node.rows()).containsExactly("1", "4");
  }

  @Test
  void aPipelineThatHasRunDryGoesOnWithoutAWait() throws Exception {
    send(insert("t", 1), insert("t", 2));
    awaitWrites(2);
    answers.complete(null);
    assertThat(read(2)).isEqualTo("CZCZ");

    node.answers = new CompletableFuture<>();
    send(insert("t", 3));
    awaitWrites(3);
    send(insert("t", 4));
    awaitWrites(4);
    node.answers.complete(null);
    assertThat(read(2)).isEqualTo("CZCZ");
  }

  @Test
  void rowsUnderWayTakeMemoryAtTheirPackedSizeUntilTheyAreNumbered() throws Exception {
    int statements = 8;
    int rows = 100_000;
    List<RowWrite> writes = new CopyOnWriteArrayList<>();
    node.beforeWrite = writes::add;
    ByteSink copy = new ByteSink(0);
    copy.put(message('Q', "COPY t FROM STDIN"));
    String keys = IntStream.range(0, rows).mapToObj(k -> k + "\n").collect(joining());
    copy.put(message('d', (Object) keys.getBytes(UTF_8)));
    copy.put(message('c'));
    send(insert("t", 1), insert("t", 2));
    for (int i = 0; i < statements; i++) {
      client.send(copy.toBytes());
    }
    // The session has then let go of the last COPY.
    send(insert("t", 3), insert("t", 4));
    awaitWrites(statements + 4);

    MemoryPool pool = node.sessions.memory().waiting();
    long packedBytes =
        writes.stream()
            .flatMap(write -> write.parts().getFirst().blocks().stream())
            .mapToLong(block -> block.length)
            .sum();
    assertThat(packedBytes).isLessThan((long) statements * rows * Long.BYTES / 3);
    assertThat(pool.usedBytes()).isBetween(packedBytes, packedBytes + (128 << 10));

    writes.forEach(write -> write.listener().numbered(0, 0));
    assertThat(pool.usedBytes()).isLessThan(64 << 10);
    answers.complete(null);
    assertThat(read(statements + 4)).isEqualTo("CZCZ" + "GCZ".repeat(statements) + "CZCZ");
  }

  /** A real ledger takes 4 s to refuse each read. */
  @Test
  void queuedStatementsWaitOnlyOnceForAMajority() throws Exception {
    node.cutOff = true;
    node.leader = Network.NOBODY;
    node.reads.set(0);

    send("TABLE t", insert("t", 1), "CREATE TABLE v (k int PRIMARY KEY)", "TABLE u");
    assertThat(read(4)).isEqualTo("E(57P03)Z".repeat(4));
    assertThat(node.reads).hasValue(1);
    assertThat(node.rows()).isEmpty();

    node.cutOff = false;
    send("SELECT watermark()");
    assertThat(read(1)).isEqualTo("TDCZ");
  }

  @Test
  void writesBehindOneThatWaitedForALeaderAreRefusedAtOnce() throws Exception {
    assertThat(afterASlowWrite(Network.NOBODY)).isEqualTo("CZE(57P03)ZE(57P03)Z");
    assertThat(node.rows()).containsExactly("1");
  }

  @Test
  void writesBehindASlowOneGoOnUnderALeader() throws Exception {
    assertThat(afterASlowWrite(1)).isEqualTo("CZCZCZ");
  }

  @Test
  void aWriteThatIsSentAfterAllAnswersGetsAWaitOfItsOwn() throws Exception {
    send(insert("t", 1), insert("t", 2));
    awaitWrites(2);
    Thread.sleep(2_100);
    node.leader = Network.NOBODY;
    answers.complete(null);
    assertThat(read(2)).isEqualTo("CZCZ");

    send(insert("t", 3), insert("t", 4));
    assertThat(read(2)).isEqualTo("CZCZ");
  }

  private String afterASlowWrite(int leader) throws Exception {
    send(insert("t", 1), insert("u", 2), insert("t", 3));
    awaitWrites(1);
    Thread.sleep(2_100);
    node.leader = leader;
    answers.complete(null);
    return read(3);
  }

  private static String insert(String table, int key) {
    return "INSERT INTO " + table + " VALUES (" + key + ")";
  }

  private void send(String... queries) throws IOException {
    ByteSink all = new ByteSink(0);
    for (String query : queries) {
      all.put(message('Q', query));
    }
    client.send(all.toBytes());
  }

  private String read(int transactions) throws IOException {
    StringBuilder seen = new StringBuilder();
    for (int i = 0; i < transactions; i++) {
      seen.append(client.readUntil('Z'));
    }
    return seen.toString();
  }

  private void awaitWrites(int count) throws InterruptedException {
    while (node.writes.size() < count) {
      Thread.sleep(5);
    }
  }
}
