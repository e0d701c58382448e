package winnow.known;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import winnow.KnownBug;
import winnow.base.host.Request;
import winnow.base.net.NettyNetwork;
import winnow.lab.cluster.ProcessCluster;

/** A small node sends to many peers that have stopped reading. */
class StalledPeersTest {
  private static final String EXHAUSTED = "out of network memory";

  private static final String SMALL_LOST = "a small call failed";
  private static final String LARGE_LOST = "a large call failed";

  record Load(byte[] bytes) implements Request<Boolean> {
    @Override
    public Lane lane() {
      return Lane.BULK;
    }
  }

  /**
   * Calls the peers in turn, and prints the first failure that is for lack of memory. Beside them
   * it calls a healthy peer, and prints what fails there.
   */
  static final class Sender {
    private static final int PEERS = 40;
    private static final int BYTES = 1 << 20;
    private static final Duration LONGEST = Duration.ofSeconds(10);

    private Sender() {}

    public static void main(String[] unused) throws IOException, InterruptedException {
      List<ServerSocket> peers = new ArrayList<>();
      for (int i = 0; i < PEERS; i++) {
        peers.add(new ServerSocket(0, 0, InetAddress.getByName("127.0.0.1")));
      }
      NettyNetwork network = new NettyNetwork("127.0.0.1:0", null, new SimpleMeterRegistry());
      network.identify(9, 1, id -> Optional.of("127.0.0.1:" + peers.get(id - 2).getLocalPort()));
      String healthy = "127.0.0.1:" + ProcessCluster.freePort(1);
      new NettyNetwork(healthy, null, new SimpleMeterRegistry())
          .serve(Load.class, Runnable::run, (_, _) -> CompletableFuture.completedFuture(true));
      Load load = new Load(new byte[BYTES]);
      long start = System.nanoTime();
      for (int turn = 0; System.nanoTime() - start < LONGEST.toNanos(); turn++) {
        CompletableFuture<Boolean> call = network.call(2 + turn % PEERS, load, LONGEST.toMillis());
        if (call.isCompletedExceptionally() && call.exceptionNow().toString().contains(EXHAUSTED)) {
          System.out.println("call " + turn + ": " + call.exceptionNow().getMessage());
          return;
        }
        if (turn % PEERS == 0) {
          tryCall(network, healthy, new Load(new byte[1000]), SMALL_LOST);
          tryCall(network, healthy, load, LARGE_LOST);
        }
        Thread.sleep(1);
      }
    }

    private static void tryCall(NettyNetwork network, String peer, Load load, String lost) {
      if (!network.call(peer, load, LONGEST.toMillis()).exceptionally(_ -> false).join()) {
        System.out.println(lost);
      }
    }
  }

  /** The JVM has the heap and the direct memory of a node with {@code --memory 300m}. */
  @Test
  void theirQueuesLeaveMemoryForOtherMessages() throws IOException {
    String output =
        ProcessCluster.run(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx125m",
                "-XX:MaxDirectMemorySize=32m",
                "-XX:+UseSerialGC",
                "--sun-misc-unsafe-memory-access=allow",
                "-Dio.netty.allocator.type=pooled",
                "-Dio.netty.allocator.numDirectArenas=2",
                "-cp",
                System.getProperty("java.class.path"),
                Sender.class.getName()),
            Map.of());

    assertThat(output).doesNotContain(EXHAUSTED, SMALL_LOST);
    KnownBug.shows(LARGE_LOST, () -> assertThat(output).doesNotContain(LARGE_LOST));
  }
}
