package winnow.query.exec;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.primitives.Ints;
import java.util.function.ToLongFunction;
import winnow.base.host.HeapShare;
import winnow.base.host.Host;

/**
 * Divides {@link HeapShare#PLAN_CACHE} between whole plans and hints, which say what earlier
 * queries showed of some part of a plan. A key may hold megabytes of constants, so all are weighed.
 */
public final class PlanCaches {
  private static final int HINT_CACHES = 6;
  private static final int PARTS = 4 * HINT_CACHES;
  private static final int ENTRY_BYTES = 256;

  private PlanCaches() {}

  public static long bytesForPlans(Host host) {
    return HeapShare.PLAN_CACHE.of(host) / PARTS * (PARTS - HINT_CACHES);
  }

  /** For one of the caches of hints, given the {@link PlanWeight} of a key. */
  public static <K> Caffeine<K, Object> ofHints(Host host, ToLongFunction<K> weight) {
    return Caffeine.newBuilder()
        .executor(Runnable::run)
        .maximumWeight(HeapShare.PLAN_CACHE.of(host) / PARTS)
        .weigher((key, _) -> Ints.saturatedCast(ENTRY_BYTES + weight.applyAsLong(key)));
  }
}
