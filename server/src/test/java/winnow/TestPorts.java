package winnow;

import static com.google.common.base.Preconditions.checkState;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Ports that stay free while a test's node is stopped: they lie below the ephemeral range, and each
 * of the JVMs that run tests side by side has a range of its own.
 */
public final class TestPorts {
  private static final int FORK =
      Integer.parseInt(System.getenv().getOrDefault("WINNOW_TEST_FORK", "1"));
  private static final int PER_FORK = 4000;
  private static final int FIRST = 15_000 + (FORK - 1) * PER_FORK;
  private static final AtomicInteger NEXT =
      new AtomicInteger(ThreadLocalRandom.current().nextInt(PER_FORK));

  private TestPorts() {}

  public static int freePort() {
    checkState(FORK <= 4, "there are ports for at most 4 test JVMs");
    while (true) {
      int port = FIRST + NEXT.getAndIncrement() % PER_FORK;
      try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
        return port;
      } catch (BindException taken) {
        // Try the next port.
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
  }

  public static String freeAddress() {
    return "127.0.0.1:" + freePort();
  }
}
