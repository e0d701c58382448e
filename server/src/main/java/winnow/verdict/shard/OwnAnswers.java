package winnow.verdict.shard;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import winnow.base.host.Loop;

/**
 * The answers that some {@link CopyRace}s await from this node's own indexes. Those are made on
 * other threads, so that the races' loop, on which this lives, never waits for the disk.
 */
final class OwnAnswers {
  private static final long STUCK_MILLIS = 200;

  final Loop loop;
  private final ShardContext context;
  private final Deque<Long> sinceMillis = new ArrayDeque<>();

  OwnAnswers(ShardContext context, String loopName) {
    this.context = context;
    this.loop = context.host().lightLoop(loopName);
  }

  <T> CompletableFuture<T> await(CompletableFuture<T> answer) {
    long now = context.now();
    sinceMillis.add(now);
    var _ = answer.whenCompleteAsync((_, _) -> sinceMillis.remove(now), loop);
    return answer;
  }

  /** Whether one has taken so long that other copies should be asked first. */
  boolean areStuck() {
    return !sinceMillis.isEmpty() && context.now() - sinceMillis.getFirst() > STUCK_MILLIS;
  }
}
