package winnow.door.pgwire;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.door.pgwire.RawClient.message;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.door.session.LoneNode;

/** Senders that stop within long messages, beside a feed that sends its own whole. */
class StalledInsertsTest {
  /** Two fit in the memory for what waits for its client, and one in that for statements. */
  private static final byte[] INSERT =
      message('Q', "INSERT INTO t VALUES (1, '" + "s".repeat(400_000) + "')");

  @TempDir Path folder;

  @Test
  void theyHoldUpNoFeedOnANearlyFullNode() throws Exception {
    String reserveAboveAnyDisk = String.valueOf(1L << 50);
    Map<String, String> settings =
        Map.of("client.memory", "2000000", "store.reserveBytes", reserveAboveAnyDisk);
    try (LoneNode node = new LoneNode(folder, settings, null);
        RawClient feed = new RawClient(node.port()).logIn();
        RawClient first = new RawClient(node.port()).logIn();
        RawClient second = new RawClient(node.port()).logIn();
        RawClient third = new RawClient(node.port()).logIn()) {
      stall(first);
      stall(second);
      awaitHeld(node, 2);
      feed.send(message('Q', "CREATE TABLE t (k int PRIMARY KEY, s text)"), INSERT);
      assertThat(feed.readUntil('Z') + feed.readUntil('Z')).isEqualTo("CZCZ");
      awaitHeld(node, 2);

      stall(third);
      awaitHeld(node, 3);
      // A feed that has to wait reads no further, so its sending may block.
      Thread.startVirtualThread(() -> offer(feed));
      feed.socket.setSoTimeout(2000);

      assertThat(feed.readUntil('Z')).isEqualTo("CZ");

      third.send(Arrays.copyOfRange(INSERT, 100, INSERT.length), INSERT);
      assertThat(third.readUntil('Z') + third.readUntil('Z')).isEqualTo("E(53200)ZCZ");
    }
  }

  private static void stall(RawClient sender) throws IOException {
    sender.send(Arrays.copyOf(INSERT, 100));
  }

  private static void offer(RawClient feed) {
    try {
      feed.send(INSERT);
    } catch (IOException closed) {
      throw new AssertionError(closed);
    }
  }

  /** Gives up after a while, since a node need not hold memory for a stalled message. */
  private static void awaitHeld(LoneNode node, int messages) throws InterruptedException {
    for (int look = 0; look < 2000 && held(node) != messages; look++) {
      Thread.sleep(10);
    }
  }

  private static long held(LoneNode node) {
    return node.sessions.memory().usedBytes() / INSERT.length;
  }
}
