package winnow.query.read;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Request;

/**
 * Asks whether holders whose pages are slow to come are running at all. All of a coordinator's
 * reads share a node's probe, and it waits longer while answers are slow, so that an overloaded
 * cluster is not given more work. For the reads' loop.
 */
final class Probes {
  /** The least time between two probes of one node. */
  static final long PAUSE_MILLIS = 100;

  private static final long MIN_TIMEOUT_MILLIS = 400;
  private static final long MAX_TIMEOUT_MILLIS = 2000;
  private static final long REMEMBERED_MILLIS = 5000;

  record Ask() implements Request<Boolean> {}

  private record Probe(long sentMillis, CompletableFuture<Boolean> answered) {}

  private final Host host;
  private final Loop loop;
  private final Map<Integer, Probe> latest = new HashMap<>();
  private long slowestMillis;
  private long slowestAtMillis;

  Probes(Host host, Loop loop) {
    this.host = host;
    this.loop = loop;
  }

  /** Whether the node answers. The future completes on the loop, and never fails. */
  CompletableFuture<Boolean> answers(int node, long waitedMillis) {
    long now = host.nowMillis();
    Probe probe = latest.get(node);
    if (probe == null || (probe.answered.isDone() && now - probe.sentMillis >= PAUSE_MILLIS)) {
      slowestMillis = now - slowestAtMillis < REMEMBERED_MILLIS ? slowestMillis : 0;
      long timeout =
          Math.clamp(
              Math.max(waitedMillis, 4 * slowestMillis), MIN_TIMEOUT_MILLIS, MAX_TIMEOUT_MILLIS);
      probe =
          new Probe(
              now,
              host.network()
                  .call(node, new Ask(), timeout)
                  .handleAsync((_, error) -> error == null && noteAnswer(now), loop));
      latest.put(node, probe);
    }
    return probe.answered;
  }

  private boolean noteAnswer(long sentMillis) {
    long now = host.nowMillis();
    if (now - sentMillis >= slowestMillis) {
      slowestMillis = now - sentMillis;
      slowestAtMillis = now;
    }
    return true;
  }
}
