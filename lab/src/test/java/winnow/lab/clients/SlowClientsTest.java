package winnow.lab.clients;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;
import winnow.KnownBug;
import winnow.lab.cluster.Client;
import winnow.lab.cluster.Pause;
import winnow.lab.cluster.Sql;
import winnow.node.EmbeddedNode;

/** What becomes of answers whose clients take their time, when there is little room for them. */
@Timeout(120)
class SlowClientsTest {
  private static final int ROWS = 120_000;
  private static final String DROPPED = "dropped because its client read nothing for 5 s";
  private static final String LAST_CHUNK = "\r\n0\r\n\r\n";
  private static final String DROPS =
      "SELECT value FROM sys.meters WHERE name = 'winnow.client.dropped.answers'";

  /** Its sort holds some megabytes, and its answer is far larger than a socket's buffers. */
  private static final String SORTED =
      "SELECT g, repeat('x', 200) FROM (SELECT g FROM generate_series(1, 200000) g ORDER BY -g OFFSET 0) s";

  private static EmbeddedNode node;
  private final List<Connection> connections = new ArrayList<>();

  @BeforeAll
  static void start(@TempDir Path folder) throws Exception {
    node = EmbeddedNode.start(folder, "client.unread_bytes=1000000");
    try (Connection db = node.connect(0)) {
      Sql.execute(db, "CREATE TABLE t (id int PRIMARY KEY, kind text, note text)");
      Sql.execute(
          db,
          "INSERT INTO t SELECT g, 'k' || g % 7, lpad(g::text, 100, 'x') FROM generate_series(1, "
              + ROWS
              + ") g");
      Sql.number(db, "SELECT count(*) FROM t");
    }
  }

  @AfterAll
  static void stop() {
    node.close();
  }

  @AfterEach
  void allMemoryIsFreed() throws SQLException {
    connections.forEach(Client::abandon);
    try (Connection db = node.connect(0)) {
      while (Sql.number(db, "SELECT value FROM sys.meters WHERE name = 'winnow.exec.memory.bytes'")
          > 0) {
        Pause.millis(20);
      }
    }
  }

  private Connection connect() throws SQLException {
    connections.add(node.connect(0));
    return connections.getLast();
  }

  private Connection cursor(String query) throws SQLException {
    Connection db = connect();
    Sql.execute(db, "BEGIN; DECLARE c CURSOR FOR " + query);
    return db;
  }

  /** Returns once the answer has begun. */
  private Socket post(String query) throws SQLException, IOException {
    int port = (int) Sql.number(connect(), "SELECT split_part(http, ':', 2)::int FROM sys.nodes");
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
    String head =
        "POST /query HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nContent-Length: ";
    socket.getOutputStream().write((head + query.length() + "\r\n\r\n" + query).getBytes(UTF_8));
    assertThat(socket.getInputStream().readNBytes(12)).asString(UTF_8).isEqualTo("HTTP/1.1 200");
    return socket;
  }

  private static String endOf(Socket socket) throws IOException {
    byte[] all = socket.getInputStream().readAllBytes();
    return new String(all, all.length - 400, 400, UTF_8);
  }

  private static boolean fetch(Connection db, int count, BitSet seen) throws SQLException {
    List<String> rows = Sql.rows(db, "FETCH " + count + " FROM c");
    for (String row : rows) {
      int id = Integer.parseInt(row, 0, row.indexOf('|'), 10);
      assertThat(!seen.get(id) && row.startsWith(id + "|k" + id % 7) && row.endsWith("x" + id))
          .isTrue();
      seen.set(id);
    }
    return !rows.isEmpty();
  }

  @Test
  void moreCursorsThanMemoryHoldsEachGetEveryRowOnce() throws SQLException {
    List<BitSet> seen = new ArrayList<>();
    for (int i = 0; i < 200; i++) {
      seen.add(new BitSet());
      fetch(cursor(i % 2 == 0 ? "TABLE t" : "TABLE t LIMIT " + ROWS), 10, seen.getLast());
    }
    for (int i = 0; i < seen.size(); i++) {
      assertThat(fetch(connections.get(i), 500, seen.get(i))).isTrue();
    }
    for (int i = 0; i < 4; i++) {
      while (fetch(connections.get(i), 7001, seen.get(i))) {}
      assertThat(seen.get(i).cardinality()).isEqualTo(ROWS);
    }
  }

  /** It reads far less in 5 s than makes its socket writable again. */
  @Test
  void aSlowButSteadyReaderOutlastsOneThatStoppedLater() throws Exception {
    Connection db = connect();
    long earlier = Sql.number(db, DROPS);
    try (Socket steady = post(SORTED);
        Socket stopped = post(SORTED)) {
      while (Sql.number(db, DROPS) == earlier) {
        steady.getInputStream().skipNBytes(16 << 10);
        Pause.millis(100);
      }
      assertThat(endOf(steady)).endsWith("]}\n" + LAST_CHUNK);
      assertThat(endOf(stopped)).contains(DROPPED);
    }
  }

  /** Its system opens the window only after far more than it reads in 5 s. */
  @Test
  void aVerySlowReaderIsNotDropped() throws Exception {
    Connection db = connect();
    long earlier = Sql.number(db, DROPS);
    try (Socket first = post(SORTED);
        Socket second = post(SORTED)) {
      for (int look = 0; look < 600 && Sql.number(db, DROPS) == earlier; look++) {
        first.getInputStream().skipNBytes(100);
        second.getInputStream().skipNBytes(100);
        Pause.millis(100);
      }
      String ends = endOf(first) + endOf(second);
      KnownBug.shows(DROPPED, () -> assertThat(ends).doesNotContain("53200"));
    }
  }

  @Test
  void onlyStalledQueriesThatHoldMemoryAreDroppedAndEachIsToldSo() throws Exception {
    Connection active = cursor(SORTED);
    long earlier = Sql.number(active, DROPS);
    Connection stalled = cursor(SORTED);
    Connection stalledScan = cursor("TABLE t");
    Sql.rows(stalled, "FETCH c");
    Sql.rows(stalledScan, "FETCH c");
    CopyOut copy =
        connect()
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyOut("COPY (" + SORTED + ") TO STDOUT");
    try (Socket sorted = post(SORTED);
        Socket scan = post("TABLE t")) {
      for (int looks = 0; looks < 200 && Sql.number(active, DROPS) < earlier + 3; looks++) {
        assertThat(Sql.rows(active, "FETCH 10 FROM c")).hasSize(10);
        Pause.millis(100);
      }
      assertThat(endOf(sorted)).contains("53200", DROPPED).doesNotEndWith(LAST_CHUNK);
      assertThat(endOf(scan)).endsWith("]}\n" + LAST_CHUNK);
    }
    assertThatThrownBy(
            () -> {
              while (copy.readFromCopy() != null) {}
            })
        .hasMessageContaining(DROPPED);
    assertThatThrownBy(() -> Sql.rows(stalled, "FETCH c")).hasMessageContaining(DROPPED);
    Sql.execute(stalled, "ROLLBACK");
    assertThat(Sql.number(stalled, "SELECT count(*) FROM t")).isEqualTo(ROWS);
    assertThat(Sql.rows(stalledScan, "FETCH ALL FROM c")).hasSize(ROWS - 1);
  }
}
