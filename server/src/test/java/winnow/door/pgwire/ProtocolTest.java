package winnow.door.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static winnow.door.pgwire.RawClient.message;
import static winnow.door.session.Jdbc.copy;
import static winnow.door.session.Jdbc.refused;
import static winnow.door.session.Jdbc.run;

import com.google.common.io.Closer;
import java.io.IOException;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.base.value.ByteSink;
import winnow.door.session.LoneNode;

@Tag("alone")
class ProtocolTest {
  private static final short NONE = 0;
  private static final short ONE = 1;
  private static final byte[] SYNC = message('S');
  private static final byte[] EXECUTE = message('E', "", 0);
  private static final byte[] COPY = message('Q', "COPY t FROM STDIN (FORMAT csv)");
  private static final byte[] PARSE = message('P', "i", "INSERT INTO t VALUES ($1, 'x')", NONE);

  @TempDir Path folder;
  private LoneNode node;
  private Connection db;

  private void start(Map<String, String> settings) throws SQLException {
    node = new LoneNode(folder, settings, null);
    db = node.connect("");
    run(db, "CREATE TABLE t (k int PRIMARY KEY, s text)");
  }

  @AfterEach
  void stop() throws SQLException {
    db.close();
    node.close();
  }

  private static byte[] bind(String value) {
    return message('B', "", "i", NONE, ONE, value.length(), value.getBytes(UTF_8), NONE);
  }

  private static byte[] data(String text) {
    return message('d', (Object) text.getBytes(UTF_8));
  }

  private RawClient client() throws IOException {
    return new RawClient(node.port()).logIn();
  }

  @Test
  void anErrorUndoesItsPipelineUpToSyncAndNoFurther() throws Exception {
    start(Map.of());
    try (RawClient client = client()) {
      client.send(PARSE, bind("1"), EXECUTE, bind("x"), EXECUTE, bind("3"), EXECUTE, SYNC);
      client.send(bind("4"), EXECUTE, SYNC);
      assertThat(client.readUntil('Z')).isEqualTo("12C2E(22P02)Z");
      assertThat(client.readUntil('Z')).isEqualTo("2CZ");
    }
    assertThat(node.rows()).containsExactly("4|x");
  }

  @Test
  void aSimpleStatementIsNotCompleteUnlessItsRowsAreStored() throws Exception {
    start(Map.of());
    node.writesAllowed = 0;
    try (RawClient client = client()) {
      client.send(COPY, data("1,a\n"), message('c'));
      assertThat(client.readUntil('Z')).isEqualTo("GE(57P03)Z");
    }
  }

  @Test
  void aCopyThatIsCutOffOrAbortedStoresNothing() throws Exception {
    start(Map.of());
    try (RawClient client = client()) {
      client.send(COPY, data("1,a\n"), message('f', "changed my mind"));
      assertThat(client.readUntil('Z')).isEqualTo("GE(57014)Z");
      client.send(COPY, data("1,a\n"));
      client.socket.shutdownOutput();
      client.in.readAllBytes();
    }
    assertThat(node.writes).isEmpty();
  }

  @Test
  void stuckFeedsAndReadersHoldUpNobody() throws Exception {
    start(Map.of("client.memory", "2000000"));
    String rows = ("1," + "s".repeat(98) + "\n").repeat(5000);
    copy(db, "t", rows.repeat(20));
    byte[] insert = message('Q', "INSERT INTO t VALUES (1, '" + "s".repeat(500_000) + "')");
    List<RawClient> stuck = new ArrayList<>();
    for (int i = 0; i < 30; i++) {
      stuck.add(client());
      switch (i % 3) {
        case 0 -> stuck.getLast().send(COPY, data(rows));
        case 1 -> stuck.getLast().send(Arrays.copyOf(insert, insert.length - 1));
        default -> stuck.getLast().send(message('Q', "TABLE t"));
      }
    }
    try (RawClient client = client()) {
      client.send(insert, COPY, data(rows), message('c'));
      assertThat(client.readUntil('Z') + client.readUntil('Z')).isEqualTo("CZGCZ");
    }
    assertThat(node.writes).hasSize(3);
    for (RawClient client : stuck) {
      client.close();
    }
    awaitAllMemoryFree();
  }

  @Test
  void aMessageMayTakeLongerThanTheStallLimitWhileItsBytesKeepComing() throws Exception {
    start(Map.of("client.stall_millis", "1000"));
    try (RawClient slow = client()) {
      slow.send(COPY);
      for (byte next : data("1,abcdefghijklmnopqrstuvwxyz\n")) {
        slow.send(new byte[] {next});
        Thread.sleep(50);
      }
      slow.send(message('c'));
      assertThat(slow.readUntil('Z')).isEqualTo("GCZ");
    }
  }

  @Test
  void aShortLimitOnIdlenessHoldsAfterAWaitWithALongOne() throws Exception {
    start(Map.of());
    try (RawClient idle = client()) {
      idle.send(COPY);
      idle.readUntil('G');
      Thread.sleep(50);
      idle.send(message('c'), message('Q', "SET idle_in_transaction_session_timeout = 100; BEGIN"));
      assertThat(idle.readUntil('Z') + idle.readUntil('Z')).isEqualTo("CZCCZ");
      assertThat(idle.in.read()).isEqualTo(-1);
    }
  }

  @Test
  void silentClientsAreDisconnected() throws Exception {
    start(Map.of("client.login_millis", "2000", "client.stall_millis", "2000"));
    try (RawClient stranger = new RawClient(node.port());
        RawClient stalled = client()) {
      stalled.send(COPY, data("1,a\n"));
      assertThat(stalled.readUntil('G')).isEqualTo("G");
      assertThat(stranger.in.read()).isEqualTo(-1);
      assertThat(stalled.in.read()).isEqualTo(-1);
    }
    run(db, "INSERT INTO t VALUES (1)");
    assertThat(node.rows()).containsExactly("1|NULL");
  }

  @Test
  void limitsAreRefusedBeforeTheInputIsRead() throws Exception {
    start(Map.of("client.max_connections", "2"));
    try (RawClient client = client();
        Closer admins = Closer.create()) {
      client.send(RawClient.message('Q', "CREATE ROLE plain"));
      assertThat(client.readUntil('Z')).isEqualTo("CZ");
      refused("53300", () -> node.connect("user=plain"));
      for (int admin = 0; admin < 8; admin++) {
        admins.register(client().socket);
      }
      refused("53300", () -> node.connect(""));
      client.send(new byte[] {'Q', 0x7f, 0, 0, 0});
      assertThat(client.readUntil('Z')).isEqualTo("E(54000)Z");
    }
  }

  @Test
  void damagedConversationsNeverBreakTheNodeOrLeakMemory() throws Exception {
    start(Map.of());
    List<byte[]> messages =
        List.of(
            PARSE,
            bind("1"),
            EXECUTE,
            SYNC,
            COPY,
            data("1,\"a\"\n"),
            message('c'),
            message('H'),
            message('D', "Si"),
            message('C', "P"),
            message('P', "", "INSERT INTO t (k) VALUES ($1::int8), (-1.5), ('2')", ONE, 1007),
            message('B', "p", "", ONE, ONE, ONE, 12, 0, 0, 23, ONE, ONE),
            message('Q', "BEGIN; SAVEPOINT a; DECLARE c BINARY CURSOR FOR TABLE t; FETCH 2 c"),
            message('Q', "SET statement_timeout TO '10s'; SET TIME ZONE -7.5; ROLLBACK TO a"),
            message('Q', "CREATE TABLE u (a numeric(5,2) NOT NULL, b char(2), PRIMARY KEY (a))"),
            message('Q', "INSERT INTO t VALUES (1, E'\\x41\\u00e9'), (2, $a$b$a$) -- c"),
            message('Q', "COPY (TABLE t) TO STDOUT WITH CSV HEADER FORCE QUOTE *; COMMIT"));
    Random random = new Random(1);
    for (int round = 0; round < 800; round++) {
      ByteSink sent = new ByteSink(0);
      for (int i = 0; i < 10; i++) {
        byte[] next =
            (i == 0 ? RawClient.startup() : messages.get(random.nextInt(messages.size()))).clone();
        if (random.nextInt(i == 0 ? 20 : 3) == 0) {
          next[random.nextInt(next.length)] =
              (byte) (random.nextInt(4) == 0 ? random.nextInt() : 32 + random.nextInt(32));
        }
        sent.put(next);
      }
      converse(sent.toBytes());
    }
    assertThat(node.host().meters().find("winnow.client.errors").counters()).hasSizeGreaterThan(8);
    assertThat(node.host().meters().find("winnow.client.errors").tag("sqlstate", "XX000").counter())
        .isNull();
    awaitAllMemoryFree();
    run(db, "INSERT INTO t VALUES (-7)");
    assertThat(node.rows()).contains("-7|NULL");
  }

  /** Sends the bytes, and goes once the node has answered them, or waits for more. */
  private void converse(byte[] bytes) throws IOException {
    try (RawClient client = new RawClient(node.port())) {
      client.send(bytes, message('X'));
      client.socket.setSoTimeout(20);
      client.in.readAllBytes();
    } catch (SocketException | SocketTimeoutException cutShort) {
      // A damaged length makes the node wait, and a damaged type makes it hang up.
    }
  }

  private void awaitAllMemoryFree() throws InterruptedException {
    for (int i = 0; i < 3000 && node.sessions.memory().usedBytes() > 0; i++) {
      Thread.sleep(10);
    }
    assertThat(node.sessions.memory().usedBytes()).isZero();
  }
}
