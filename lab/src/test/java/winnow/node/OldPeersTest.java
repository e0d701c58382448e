package winnow.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.base.wire.ClusterLevel;
import winnow.lab.cluster.ProcessCluster;

class OldPeersTest {
  // Of a frame's header, after its length.
  private static final int HEADER_BYTES = 32;
  private static final int KIND_AT = 2;
  private static final int LEVEL_AT = 31;
  private static final byte REQUEST = 1;
  private static final byte ANSWER = 2;

  private final Set<Integer> levelsTold = ConcurrentHashMap.newKeySet();

  /** A node of 0.6.0 would stop if it were told of a level above its own. */
  @Test
  @Timeout(300)
  void aNodeStopsWhenItMeetsLevelOneAndTellsItOfNoOther(@TempDir Path dir) throws Exception {
    int port = ProcessCluster.freePort(2);
    int link = port + NodeConfig.LINK_PORT_OFFSET;
    try (ServerSocket old = new ServerSocket(link, 1, InetAddress.getLoopbackAddress())) {
      Thread.ofPlatform().daemon().start(() -> answerAtLevelOne(old));
      List<String> start =
          ProcessCluster.command(
              "node",
              "--dir=" + dir.resolve("node"),
              "--listen=127.0.0.1:" + (port + 1),
              "--join=127.0.0.1:" + port,
              "--memory=300m");
      start.addAll(1, List.of("-Xmx256m", "--add-modules=jdk.incubator.vector"));

      Path log = dir.resolve("log");
      Process node =
          new ProcessBuilder(start).redirectErrorStream(true).redirectOutput(log.toFile()).start();
      try {
        assertThat(node.waitFor()).isOne();
      } finally {
        node.destroyForcibly();
      }
      assertThat(log).content().contains("an earlier release at level 1", "stop all nodes");
    }
    assertThat(levelsTold).containsExactly(0);
    assertThat(dir.resolve("node/level")).doesNotExist();
  }

  /** The answers have no bodies, since none may be read. */
  private void answerAtLevelOne(ServerSocket server) {
    while (!server.isClosed()) {
      try (Socket socket = server.accept()) {
        DataInputStream in = new DataInputStream(socket.getInputStream());
        in.skipNBytes(1); // It names the lane.
        while (true) {
          byte[] frame = new byte[in.readInt()];
          in.readFully(frame);
          levelsTold.add((int) frame[LEVEL_AT]);
          if (frame[KIND_AT] == REQUEST) {
            frame[KIND_AT] = ANSWER;
            frame[LEVEL_AT] = ClusterLevel.FIRST;
            ByteBuffer answer = ByteBuffer.allocate(Integer.BYTES + HEADER_BYTES);
            socket
                .getOutputStream()
                .write(answer.putInt(HEADER_BYTES).put(frame, 0, HEADER_BYTES).array());
          }
        }
      } catch (IOException _) {
        // The node has hung up, or the test has ended.
      }
    }
  }
}
