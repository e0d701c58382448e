package winnow.query.read;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Message;
import winnow.base.host.Request;
import winnow.query.schedule.WorkKind;

/**
 * Lets only a few wide reads of a kind run at once in a large cluster. Such a read works on nearly
 * every node, so hundreds of coordinators that each run a few would have them all creep to their
 * timeouts. One node keeps each kind's line. Only speed rests on it. It runs on one loop.
 */
final class WideReads {
  /** A read that has run this long, or whose coordinator has gone, no longer holds others back. */
  private static final long LEASE_MILLIS = 20_000;

  private static final int LEAST_AT_ONCE = 3;
  private static final int MOST_AT_ONCE = 16;

  /** As many run at once as take this long together, so that fewer do as they slow each other. */
  private static final long TOGETHER_MILLIS = 8_000;

  /** Is answered when the read may start. */
  record Enter(WorkKind kind, long read) implements Request<Boolean> {
    @Override
    public Lane lane() {
      return Lane.QUICK;
    }
  }

  /** Asks whether the read still waits here. */
  record Waits(WorkKind kind, long read) implements Request<Boolean> {
    @Override
    public Lane lane() {
      return Lane.QUICK;
    }
  }

  /** The read has ended, or waits no longer. */
  record Leave(WorkKind kind, long read) implements Message {
    @Override
    public Lane lane() {
      return Lane.QUICK;
    }
  }

  private record Asker(int node, long read) {}

  private record Lease(long startMillis, Loop.Timer end) {}

  private record Line(
      SequencedMap<Asker, CompletableFuture<Boolean>> waiting, Map<Asker, Lease> running) {}

  private final Host host;
  private final Loop loop;
  private final Map<WorkKind, Line> lines = new HashMap<>();
  private final Cache<WorkKind, Long> usualMillis =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(1024).build();

  private WideReads(Host host, Loop loop) {
    this.host = host;
    this.loop = loop;
  }

  static void serve(Host host, Loop loop) {
    WideReads reads = new WideReads(host, loop);
    host.network().serve(Enter.class, loop, reads::enter);
    host.network().serve(Waits.class, loop, reads::waits);
    host.network()
        .listen(
            Leave.class,
            loop,
            (from, leave) -> reads.leave(leave.kind, new Asker(from, leave.read)));
  }

  private CompletableFuture<Boolean> enter(int from, Enter enter) {
    Line line =
        lines.computeIfAbsent(enter.kind, _ -> new Line(new LinkedHashMap<>(), new HashMap<>()));
    Asker asker = new Asker(from, enter.read);
    if (line.running.containsKey(asker)) {
      return CompletableFuture.completedFuture(true);
    }
    CompletableFuture<Boolean> started =
        line.waiting.computeIfAbsent(asker, _ -> new CompletableFuture<>());
    admit(enter.kind, line);
    return started;
  }

  private CompletableFuture<Boolean> waits(int from, Waits ask) {
    Line line = lines.get(ask.kind);
    return CompletableFuture.completedFuture(
        line != null && line.waiting.containsKey(new Asker(from, ask.read)));
  }

  private void leave(WorkKind kind, Asker asker) {
    Line line = lines.get(kind);
    if (line == null) {
      return;
    }
    CompletableFuture<Boolean> unstarted = line.waiting.remove(asker);
    if (unstarted != null) {
      unstarted.complete(false);
    }
    Lease lease = line.running.remove(asker);
    if (lease != null) {
      lease.end.cancel();
      usualMillis
          .asMap()
          .merge(
              kind, host.nowMillis() - lease.startMillis, (usual, last) -> (3 * usual + last) / 4);
    }
    admit(kind, line);
  }

  private void admit(WorkKind kind, Line line) {
    Long usual = usualMillis.getIfPresent(kind);
    int most =
        usual == null
            ? LEAST_AT_ONCE
            : Math.clamp(TOGETHER_MILLIS / (usual + 1), LEAST_AT_ONCE, MOST_AT_ONCE);
    while (line.running.size() < most && !line.waiting.isEmpty()) {
      Map.Entry<Asker, CompletableFuture<Boolean>> next = line.waiting.pollFirstEntry();
      Loop.Timer end = loop.after(LEASE_MILLIS, () -> leave(kind, next.getKey()));
      line.running.put(next.getKey(), new Lease(host.nowMillis(), end));
      next.getValue().complete(true);
    }
    if (line.running.isEmpty()) {
      lines.remove(kind);
    }
  }
}
