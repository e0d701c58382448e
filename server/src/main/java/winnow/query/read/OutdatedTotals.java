package winnow.query.read;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.row.Batch;
import winnow.query.exec.Workspace;
import winnow.rows.segment.Omission;
import winnow.rows.segment.Totals;

/**
 * Keeps the sums of segments' outdated winners, so that their {@link Totals} serve reads of the
 * latest rows. A read adds only the rows that were superseded since the last. Safe from any thread.
 */
final class OutdatedTotals {
  private static final Duration IDLE = Duration.ofMinutes(5);
  private static final int ENTRY_BYTES = 512;

  /** No sums are begun that are likely to take more than this part of the budget. */
  private static final int BUDGET_PER_ENTRY = 8;

  private record Key(long extent, int by, List<Integer> measures) {}

  /** Guarded by itself. */
  private static final class Sums {
    Omission omission;

    /** Null until the omission is whole, and after a failure. */
    @Nullable SupersededSet counted;

    volatile long bytes;

    Sums(int measures) {
      omission = new Omission(measures);
    }
  }

  private final PooledCache<Key, Sums> kept;

  OutdatedTotals(Host host, Loop loop, Workspace workspace) {
    kept = new PooledCache<>(host, loop, workspace, IDLE, sums -> ENTRY_BYTES + sums.bytes);
  }

  /** Those of one segment. */
  final class OfSegment {
    private final long extent;

    OfSegment(long extent) {
      this.extent = extent;
    }

    /**
     * Some groups of the winners' totals without the outdated rows, or null if it has to be
     * scanned.
     */
    @Nullable List<Batch> correct(
        List<Batch> groups, Totals totals, List<Integer> measures, OutdatedRows rows) {
      Key key = new Key(extent, totals.by(), measures);
      if (groups.isEmpty()) {
        return groups;
      } else if (kept.get(key) == null && !hasRoomFor(totals, measures.size(), rows)) {
        return null;
      }
      Sums sums = kept.getOr(key, new Sums(measures.size()));
      synchronized (sums) {
        long before = sums.bytes;
        follow(sums, totals, measures, rows);
        if (sums.bytes != before) {
          kept.put(key, sums);
        }
        return sums.omission.takeFrom(groups);
      }
    }
  }

  /** Making sums costs more than a scan, so none in use are dropped for others. */
  private boolean hasRoomFor(Totals totals, int measures, OutdatedRows rows) {
    long outdated = rows.superseded().shared().size() + rows.cancels().getLongCardinality();
    long bytes =
        ENTRY_BYTES
            + Math.min(totals.groups(), outdated)
                * (Omission.groupBytes(measures) + totals.valueBytes());
    return bytes <= kept.budgetBytes() / BUDGET_PER_ENTRY
        && kept.usedBytes() + bytes <= kept.budgetBytes();
  }

  private static void follow(Sums sums, Totals totals, List<Integer> measures, OutdatedRows rows) {
    SupersededSet counted = sums.counted;
    sums.counted = null;
    if (counted == null) {
      sums.omission = new Omission(measures.size());
      totals.omit(
          sums.omission, measures, RoaringBitmap.andNot(rows.cancels(), rows.losers()), _ -> true);
      counted = SupersededSet.empty(0);
    }
    RoaringBitmap changed = rows.superseded().differences(counted);
    changed.andNot(rows.cancels());
    totals.omit(sums.omission, measures, changed, rows.superseded()::contains);
    sums.counted = rows.superseded();
    sums.bytes = sums.omission.heapBytes() + rows.superseded().shared().heapBytes();
  }
}
