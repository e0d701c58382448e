package winnow.query.read;

import com.github.benmanes.caffeine.cache.Cache;
import java.util.List;
import winnow.base.host.Host;
import winnow.query.exec.PlanCaches;
import winnow.query.exec.PlanWeight;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;

/**
 * How large the pages of each grouping have lately been. Without this, a count of many rows in a
 * few groups must expect large pages, and queues behind the reads that really have them. A job that
 * follows the newest rows would then fall further behind with each wait.
 */
final class PageSizes {
  /** Pages below this need not wait for room, as those of a single group need not. */
  static final int SMALL_BYTES = 32 << 10;

  private static final int LEAST_PAGE_BYTES = 256 << 10;
  private static final int HEADROOM = 8;

  private record Grouping(long table, List<Integer> columns, List<Expr> keys) {
    long weight() {
      return (long) Long.BYTES * columns.size() + PlanWeight.of(keys);
    }
  }

  private final Cache<Grouping, Long> largest;

  PageSizes(Host host) {
    largest = PlanCaches.ofHints(host, Grouping::weight).build();
  }

  void note(Fragment fragment, Page page) {
    if (fragment.sketch() == null && fragment.plan() instanceof Plan.Aggregate aggregate) {
      largest
          .asMap()
          .merge(
              groupingOf(fragment, aggregate),
              page.sizeBytes(),
              (old, now) -> Math.max(now, old - old / 64));
    }
  }

  /** What a first page may be expected to take, or {@code Integer.MAX_VALUE} if it is unknown. */
  int expectedBytes(Fragment fragment) {
    Long known =
        fragment.sketch() == null && fragment.plan() instanceof Plan.Aggregate aggregate
            ? largest.getIfPresent(groupingOf(fragment, aggregate))
            : null;
    return known == null ? Integer.MAX_VALUE : Math.clamp(2 * known, 1, Integer.MAX_VALUE);
  }

  /** A first page that is expected to be small is not allowed to be large. */
  static int allowedBytes(int expectedBytes) {
    return Math.clamp((long) HEADROOM * expectedBytes, LEAST_PAGE_BYTES, Integer.MAX_VALUE);
  }

  private static Grouping groupingOf(Fragment fragment, Plan.Aggregate aggregate) {
    Plan.Scan scan = fragment.scan();
    return new Grouping(scan.table().id(), scan.columns(), aggregate.keys());
  }
}
