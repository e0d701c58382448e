package winnow.base.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.TestPorts;
import winnow.base.host.Message;
import winnow.base.host.Request;

/** Many peers send to one small process, which is paused meanwhile or slow to work. */
@Timeout(120)
@Tag("alone")
class FloodTest {
  private static final int PEERS = 40;
  private static final int EACH = 4;
  private static final int BYTES = 2 << 20;
  private static final long PATIENCE_MILLIS = 30_000;

  record Load(byte[] bytes, long workMillis) implements Message {
    @Override
    public Lane lane() {
      return Lane.INGEST;
    }
  }

  record Count() implements Request<Integer> {}

  /** Has the heap and the direct memory of a node with {@code --memory 300m}. */
  static final class Receiver {
    private Receiver() {}

    public static void main(String[] address) throws IOException {
      NettyNetwork network = new NettyNetwork(address[0], null, new SimpleMeterRegistry());
      Executor loop = Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().factory());
      AtomicInteger loads = new AtomicInteger();
      network.identify(9, 1, _ -> Optional.empty());
      network.listen(
          Load.class,
          loop,
          (_, load) -> {
            LockSupport.parkNanos(load.workMillis * 1_000_000);
            loads.incrementAndGet();
          });
      network.serve(
          Count.class, Runnable::run, (_, _) -> CompletableFuture.completedFuture(loads.get()));
      System.out.println();
      System.in.read();
    }
  }

  private final List<NettyNetwork> peers = new ArrayList<>();
  private Process receiver;
  @TempDir Path folder;

  @AfterEach
  void close() throws IOException {
    receiver.destroyForcibly();
    peers.forEach(NettyNetwork::close);
    assertThat(Files.readString(folder.resolve("log"))).doesNotContain("OutOf");
  }

  @Test
  void aNodeThatResumesToFullQueuesTakesThemAll() throws Exception {
    start();
    signal("STOP");
    flood(0);
    Thread.sleep(500);
    signal("CONT");

    awaitAll();
  }

  @Test
  void aSlowLoopHoldsItsSendersBackButNoUrgentCall() throws Exception {
    start();
    flood(10);

    assertThat(count()).isLessThan(PEERS * EACH / 2);
    awaitAll();
  }

  private void start() throws IOException {
    String address = TestPorts.freeAddress();
    receiver =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx125m",
                "-XX:MaxDirectMemorySize=32m",
                "-XX:+UseSerialGC",
                "-XX:+DisplayVMOutputToStderr",
                "-XX:+ExitOnOutOfMemoryError",
                "--sun-misc-unsafe-memory-access=allow",
                "-Dio.netty.allocator.type=pooled",
                "-Dio.netty.allocator.numDirectArenas=2",
                "-cp",
                System.getProperty("java.class.path"),
                Receiver.class.getName(),
                address)
            .redirectError(folder.resolve("log").toFile())
            .start();
    receiver.inputReader().readLine();
    for (int i = 0; i < PEERS; i++) {
      peers.add(new NettyNetwork(TestPorts.freeAddress(), null, new SimpleMeterRegistry()));
      peers.getLast().identify(9, 2 + i, _ -> Optional.of(address));
    }
    assertThat(count()).isZero();
  }

  private void flood(long workMillis) {
    Load load = new Load(new byte[BYTES], workMillis);
    for (int i = 0; i < EACH; i++) {
      peers.forEach(peer -> peer.send(1, load));
    }
  }

  private void awaitAll() throws Exception {
    for (long waited = 0; count() < PEERS * EACH && waited < PATIENCE_MILLIS; waited += 50) {
      Thread.sleep(50);
    }
    assertThat(count()).isEqualTo(PEERS * EACH);
  }

  private int count() {
    return peers.getFirst().call(1, new Count(), PATIENCE_MILLIS).join();
  }

  private void signal(String name) throws Exception {
    String kill = "kill -" + name + " " + receiver.pid();
    assertThat(new ProcessBuilder("sh", "-c", kill).start().waitFor()).isZero();
  }
}
