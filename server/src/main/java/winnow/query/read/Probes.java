package winnow.query.read;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Request;

/**
 * Asks whether holders whose pages are slow to come are running at all. All of a coordinator's
 * reads share a node's probe. For the reads' loop.
 */
final class Probes {
  /** The least time between two probes of one node. */
  static final long PAUSE_MILLIS = 100;

  private static final long MIN_TIMEOUT_MILLIS = 400;
  private static final long MAX_TIMEOUT_MILLIS = 2000;

  record Ask() implements Request<Boolean> {}

  private record Probe(long sentMillis, CompletableFuture<Boolean> answered) {}

  private final Host host;
  private final Loop loop;
  private final Map<Integer, Probe> latest = new HashMap<>();

  Probes(Host host, Loop loop) {
    this.host = host;
    this.loop = loop;
  }

  /** Whether the node answers. The future completes on the loop, and never fails. */
  CompletableFuture<Boolean> answers(int node, long waitedMillis) {
    long now = host.nowMillis();
    Probe probe = latest.get(node);
    if (probe == null || (probe.answered.isDone() && now - probe.sentMillis >= PAUSE_MILLIS)) {
      long timeout = Math.clamp(waitedMillis, MIN_TIMEOUT_MILLIS, MAX_TIMEOUT_MILLIS);
      probe =
          new Probe(
              now,
              host.network()
                  .call(node, new Ask(), timeout)
                  .handleAsync((_, error) -> error == null, loop));
      latest.put(node, probe);
    }
    return probe.answered;
  }
}
