package winnow.query.read;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.primitives.Ints;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.query.exec.Workspace;
import winnow.query.exec.memory.Reservation;

/**
 * A cache that reserves what it holds from the queries' memory, so that it costs nothing on a node
 * that never uses it. Safe from any thread.
 */
final class PooledCache<K, V> {
  private static final int POOL_PER_CACHE = 8;
  private static final long SWEEP_MILLIS = 10_000;

  private final long budgetBytes;
  private final Loop loop;
  private final Cache<K, V> entries;
  private final Reservation memory;
  private boolean sweepIsDue;

  /** Entries go once they have not been used for the idle time. */
  PooledCache(Host host, Loop loop, Workspace workspace, Duration idle, ToLongFunction<V> bytes) {
    this.loop = loop;
    budgetBytes = workspace.memoryBytes() / POOL_PER_CACHE;
    memory = workspace.scratchOfCache().reserve();
    entries =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .ticker(() -> TimeUnit.MILLISECONDS.toNanos(host.nowMillis()))
            .expireAfterAccess(idle)
            .maximumWeight(budgetBytes)
            .<K, V>weigher((_, value) -> Ints.saturatedCast(bytes.applyAsLong(value)))
            .build();
  }

  long budgetBytes() {
    return budgetBytes;
  }

  long usedBytes() {
    return entries.policy().eviction().orElseThrow().weightedSize().orElseThrow();
  }

  @Nullable V get(K key) {
    return entries.getIfPresent(key);
  }

  /** The key's value, which is the given one if it had none. */
  V getOr(K key, V fresh) {
    return entries.get(key, _ -> fresh);
  }

  /** Also for a value whose size has changed. */
  void put(K key, V value) {
    entries.put(key, value);
    reserve();
  }

  void clear() {
    entries.invalidateAll();
    reserve();
  }

  private synchronized void reserve() {
    entries.cleanUp();
    if (!memory.tryRequire(usedBytes())) {
      entries.invalidateAll();
      memory.shrinkTo(0);
    } else if (!sweepIsDue && usedBytes() > 0) {
      sweepIsDue = true;
      loop.after(SWEEP_MILLIS, this::sweep);
    }
  }

  private synchronized void sweep() {
    sweepIsDue = false;
    reserve();
  }
}
