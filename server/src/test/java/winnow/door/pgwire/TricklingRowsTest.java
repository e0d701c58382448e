package winnow.door.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static winnow.door.pgwire.RawClient.message;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.door.session.LoneNode;

/** A sender that never stops within a long row, and never gets to its end. */
@Timeout(120)
class TricklingRowsTest {
  private static final byte[] COPY = message('Q', "COPY t FROM STDIN");
  private static final String LONG_TEXT = "s".repeat(1_500_000);

  @Test
  void itGivesWayToAnotherLongRow(@TempDir Path folder) throws Exception {
    try (LoneNode node = new LoneNode(folder, Map.of("client.memory", "2000000"), null);
        RawClient slow = new RawClient(node.port()).logIn();
        RawClient feed = new RawClient(node.port()).logIn()) {
      feed.socket.setSoTimeout(0);
      slow.send(message('Q', "CREATE TABLE t (k int PRIMARY KEY, s text)"));
      assertThat(slow.readUntil('Z')).isEqualTo("CZ");
      slow.send(COPY, data("1\t" + LONG_TEXT));
      while (node.sessions.memory().statements().usedBytes() < LONG_TEXT.length()) {
        Thread.sleep(10);
      }

      var answer = new FutureTask<>(() -> copy(feed, "2\t" + LONG_TEXT + "\n"));
      Thread.startVirtualThread(answer);
      while (!answer.isDone()) {
        slow.send(data("s"));
        Thread.sleep(100);
      }

      assertThat(answer.get()).isEqualTo("GCZ");
      slow.send(data("\n"), message('c'));
      assertThat(slow.readUntil('Z')).isEqualTo("GE(53200)Z");
    }
  }

  private static String copy(RawClient sender, String rows) throws IOException {
    sender.send(COPY, data(rows), message('c'));
    return sender.readUntil('Z');
  }

  private static byte[] data(String text) {
    return message('d', text.getBytes(UTF_8));
  }
}
