package winnow.lab.bench;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import winnow.lab.cluster.Client;
import winnow.lab.cluster.Endpoints;
import winnow.lab.cluster.Pause;

/**
 * Moves clients off a node that is cut off: its machine takes no TCP connection, or the cluster has
 * marked it down. A slow node shows neither sign and keeps its clients, since a resend would add to
 * an overload.
 */
final class Lookout {
  private static final int LOOK_MILLIS = 100;
  private static final long SUSPECT_AFTER_NANOS = 700_000_000;
  private static final long PROBE_LASTS_NANOS = 3_000_000_000L;

  /** Long enough for a lost SYN to be sent again. */
  private static final int PROBE_MILLIS = 1300;

  /** Far enough round the list to leave a zone whose nodes are listed together. */
  private static final double STRIDE = 0.382;

  private record Watched(Client client, LongSupplier patienceNanos) {}

  private record Probe(long startNanos, CompletableFuture<Boolean> connects) {}

  private final Endpoints endpoints;
  private final Supplier<Set<String>> markedDown;
  private final Queue<Watched> watched = new ConcurrentLinkedQueue<>();
  private final Map<Integer, Probe> probes = new ConcurrentHashMap<>();

  /** {@code markedDown} gives SQL addresses. */
  Lookout(Endpoints endpoints, Supplier<Set<String>> markedDown) {
    this.endpoints = endpoints;
    this.markedDown = markedDown;
  }

  Client client(int node, int answerTimeoutSeconds) {
    return client(node, answerTimeoutSeconds, () -> Long.MAX_VALUE);
  }

  /** This one also leaves a node that is in touch, when a call outlasts its patience. */
  Client client(int node, int answerTimeoutSeconds, LongSupplier patienceNanos) {
    Client client = new Client(endpoints, node, answerTimeoutSeconds, this::after);
    watched.add(new Watched(client, patienceNanos));
    return client;
  }

  /** Watches until it is interrupted. */
  void follow() {
    while (!Thread.currentThread().isInterrupted()) {
      Pause.millis(LOOK_MILLIS);
      for (Watched each : watched) {
        Client client = each.client();
        long waited = client.waitedNanos();
        int node = client.node();
        if (waited > each.patienceNanos().getAsLong()
            || (waited > SUSPECT_AFTER_NANOS && (isDown(node) || !probe(node).getNow(true)))) {
          client.interrupt();
        }
      }
    }
  }

  /** That node, or another if it is cut off. */
  int thisOrAnother(int node) {
    int own = node % endpoints.size();
    return isCutOff(own) ? after(own) : own;
  }

  private int after(int failed) {
    int nodes = endpoints.size();
    for (int step = 1; step < nodes; step++) {
      int node = (int) ((failed + Math.ceil(step * STRIDE * nodes)) % nodes);
      if (node != failed && !isCutOff(node)) {
        return node;
      }
    }
    return (failed + 1) % nodes;
  }

  private boolean isCutOff(int node) {
    return isDown(node) || !probe(node).join();
  }

  private boolean isDown(int node) {
    return markedDown.get().contains(endpoints.hosts().get(node));
  }

  private CompletableFuture<Boolean> probe(int node) {
    long now = System.nanoTime();
    return probes
        .compute(
            node,
            (_, last) ->
                last != null && now - last.startNanos() < PROBE_LASTS_NANOS
                    ? last
                    : new Probe(
                        now,
                        CompletableFuture.supplyAsync(
                            () -> connects(node), Thread::startVirtualThread)))
        .connects();
  }

  private boolean connects(int node) {
    URI address = URI.create("//" + endpoints.hosts().get(node));
    int port = address.getPort() < 0 ? Endpoints.DRIVERS_PORT : address.getPort();
    try (Socket socket = new Socket()) {
      socket.connect(new InetSocketAddress(address.getHost(), port), PROBE_MILLIS);
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
