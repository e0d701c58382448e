package winnow.door.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static winnow.door.pgwire.RawClient.message;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.base.host.MemoryPool;
import winnow.door.session.LoneNode;

/** What senders hold between two messages is counted, and is given up if others need it. */
@Timeout(120)
class CountedRowsTest {
  private static final int COLUMNS = 1_500;
  private static final String WIDE_TABLE =
      IntStream.range(0, COLUMNS)
          .mapToObj(column -> "c" + column + " int")
          .collect(joining(",", "CREATE TABLE t (id int PRIMARY KEY, ", ")"));

  @TempDir Path folder;

  @Test
  void anOpenTransactionPaysForTheColumnsOfItsRow() throws Exception {
    try (LoneNode node = new LoneNode(folder, Map.of(), null);
        RawClient feed = new RawClient(node.port()).logIn()) {
      assertThat(ask(feed, WIDE_TABLE)).isEqualTo("CZ");
      assertThat(ask(feed, "BEGIN; INSERT INTO t (id) VALUES (1)")).isEqualTo("CCZ");

      assertThat(node.sessions.memory().waiting().usedBytes()).isGreaterThan(150L * COLUMNS);
    }
  }

  @Test
  void aSenderThatStopsLosesAWideTablesMemoryToOneThatWaits() throws Exception {
    try (LoneNode node = new LoneNode(folder, Map.of("client.memory", "1200000"), null);
        RawClient stopped = new RawClient(node.port()).logIn();
        RawClient feed = new RawClient(node.port()).logIn()) {
      assertThat(ask(feed, WIDE_TABLE)).isEqualTo("CZ");
      stopped.send(message('Q', "COPY t (id) FROM STDIN"), data("1\n"));
      MemoryPool readers = node.sessions.memory().readers();
      while (readers.usedBytes() == 0) {
        Thread.sleep(10);
      }

      feed.send(message('Q', "COPY t (id) FROM STDIN"), data("2\n"), message('c'));

      assertThat(feed.readUntil('Z')).isEqualTo("GCZ");
      stopped.send(message('c'));
      assertThat(stopped.readUntil('Z')).isEqualTo("GE(53200)Z");
      assertThat(ask(stopped, "SET winnow.fresh = on; SELECT id FROM t")).isEqualTo("CTDCZ");
      assertThat(readers.usedBytes()).isZero();
    }
  }

  @Test
  void aLongRowsMemoryGoesAsSoonAsTheRowIsWholeAlthoughItsCopyGoesOn() throws Exception {
    try (LoneNode node = new LoneNode(folder, Map.of("client.memory", "8000000"), null);
        RawClient stream = new RawClient(node.port()).logIn()) {
      assertThat(ask(stream, "CREATE TABLE t (id int PRIMARY KEY, v text)")).isEqualTo("CZ");
      MemoryPool longRows = node.sessions.memory().statements();
      stream.send(message('Q', "COPY t FROM STDIN"), data("1\t" + "x".repeat(1_100_000)));
      while (longRows.usedBytes() < 3_300_000) {
        Thread.sleep(10);
      }

      stream.send(data("\n2\ty\n"));

      while (longRows.usedBytes() > 0) {
        Thread.sleep(10);
      }
      stream.send(message('c'));
      assertThat(stream.readUntil('Z')).isEqualTo("GCZ");
    }
  }

  private static byte[] data(String rows) {
    return message('d', rows.getBytes(UTF_8));
  }

  private static String ask(RawClient client, String sql) throws IOException {
    client.send(message('Q', sql));
    return client.readUntil('Z').replace("S", "");
  }
}
