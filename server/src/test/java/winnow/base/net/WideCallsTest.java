package winnow.base.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import winnow.TestPorts;
import winnow.base.host.Message;
import winnow.base.host.Request;

/** A small process sends rows of several megabytes to several peers at once. */
@Timeout(120)
class WideCallsTest {
  private static final int PEERS = 6;
  private static final int BYTES = 8 << 20;

  /** The answer is the blocks' checksum. */
  record Rows(List<byte[]> blocks) implements Request<Integer> {
    int checksum() {
      return Arrays.deepHashCode(blocks.toArray());
    }

    @Override
    public Lane lane() {
      return Lane.INGEST;
    }
  }

  /** Must not land inside a frame that is going out. */
  record Aside(int number) implements Message {
    @Override
    public Lane lane() {
      return Lane.INGEST;
    }
  }

  /** Has the heap and the direct memory of a node with {@code --memory 256m}. */
  static final class Sender {
    private Sender() {}

    public static void main(String[] addresses) {
      NettyNetwork network = new NettyNetwork(addresses[0], null, new SimpleMeterRegistry());
      network.identify(9, PEERS + 1, node -> Optional.of(addresses[node]));
      Rows wide = new Rows(List.of(bytes(10), bytes(BYTES), bytes(1 << 20), bytes(1000)));
      Rows narrow = new Rows(List.of(bytes(5000)));
      List<CompletableFuture<Boolean>> answers = new ArrayList<>();
      for (Rows rows : List.of(wide, narrow, wide)) {
        int checksum = rows.checksum();
        for (int peer = 1; peer <= PEERS; peer++) {
          answers.add(network.call(peer, rows, 60_000).thenApply(found -> found == checksum));
        }
      }
      for (int i = 0; !answers.stream().allMatch(CompletableFuture::isDone); i++) {
        network.send(1 + i % PEERS, new Aside(i));
        LockSupport.parkNanos(200_000);
      }
      System.out.println(answers.stream().filter(CompletableFuture::join).count());
    }

    private static byte[] bytes(int count) {
      byte[] bytes = new byte[count];
      new Random(count).nextBytes(bytes);
      return bytes;
    }
  }

  private final List<NettyNetwork> peers = new ArrayList<>();
  private Process sender;

  @AfterEach
  void close() {
    sender.destroyForcibly();
    peers.forEach(NettyNetwork::close);
  }

  @Test
  void allArriveWholeAlthoughTogetherTheyExceedItsDirectMemory() throws Exception {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx95m",
                "-XX:MaxDirectMemorySize=24m",
                "-XX:+UseSerialGC",
                "--sun-misc-unsafe-memory-access=allow",
                "-Dio.netty.allocator.type=pooled",
                "-Dio.netty.allocator.numDirectArenas=2",
                "-cp",
                System.getProperty("java.class.path"),
                Sender.class.getName(),
                "127.0.0.1:0"));
    for (int id = 1; id <= PEERS; id++) {
      command.add(TestPorts.freeAddress());
      NettyNetwork peer = new NettyNetwork(command.getLast(), null, new SimpleMeterRegistry());
      peers.add(peer);
      peer.identify(9, id, _ -> Optional.empty());
      peer.listen(Aside.class, Runnable::run, (_, _) -> {});
      peer.serve(
          Rows.class,
          Runnable::run,
          (_, rows) -> CompletableFuture.completedFuture(rows.checksum()));
    }
    sender = new ProcessBuilder(command).redirectErrorStream(true).start();

    assertThat(sender.inputReader().lines().toList()).contains(Integer.toString(3 * PEERS));
  }
}
