package winnow.verdict.shard;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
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
  private final SequencedMap<CompletableFuture<?>, Long> sinceMillis = new LinkedHashMap<>();

  OwnAnswers(ShardContext context, String loopName) {
    this.context = context;
    this.loop = context.host().loop(loopName);
  }

  <T> CompletableFuture<T> await(CompletableFuture<T> answer) {
    sinceMillis.put(answer, context.now());
    var _ = answer.whenCompleteAsync((_, _) -> sinceMillis.remove(answer), loop);
    return answer;
  }

  /** Whether one has taken so long that other copies should be asked first. */
  boolean areStuck() {
    return !sinceMillis.isEmpty()
        && context.now() - sinceMillis.firstEntry().getValue() > STUCK_MILLIS;
  }
}
