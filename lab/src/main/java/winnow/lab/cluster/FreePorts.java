package winnow.lab.cluster;

import static com.google.common.base.Preconditions.checkArgument;
import static winnow.lab.cluster.ProcessCluster.PORT_STRIDE;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds base ports for clusters, below the ephemeral range. The ports of a stopped node look free,
 * so each search starts where the last ended, and each of the JVMs that run tests side by side has
 * a range of its own.
 */
final class FreePorts {
  private static final int PORTS_PER_NODE = 4;
  private static final int ROOM_TO_GROW = 4;
  private static final int LOWEST = 15_000;
  private static final int PER_FORK = PORTS_PER_NODE * PORT_STRIDE;
  private static final int FORKS = 4;

  private final int first;
  private final int end;
  private int next;

  /** The number of a test JVM counts from 1. Any other program has the ports of them all. */
  FreePorts(@Nullable String fork) {
    first = fork == null ? LOWEST : LOWEST + (Integer.parseInt(fork) - 1) * PER_FORK;
    end = first + (fork == null ? FORKS : 1) * PER_FORK;
    checkArgument(end <= LOWEST + FORKS * PER_FORK, "there are ports for %s test JVMs", FORKS);
    next = ThreadLocalRandom.current().nextInt(first, end - (PORTS_PER_NODE - 1) * PORT_STRIDE);
  }

  synchronized int take(int nodes) {
    int width = nodes + ROOM_TO_GROW;
    while (true) {
      int base = next + (PORTS_PER_NODE - 1) * PORT_STRIDE + width <= end ? next : first;
      next = base + width;
      if (IntStream.range(0, PORTS_PER_NODE * width)
          .allMatch(i -> isFree(base + i % PORTS_PER_NODE * PORT_STRIDE + i / PORTS_PER_NODE))) {
        return base;
      }
    }
  }

  private static boolean isFree(int port) {
    try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return socket.isBound();
    } catch (IOException taken) {
      return false;
    }
  }
}
