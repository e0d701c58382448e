package winnow.rows.ingest;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import winnow.base.row.Table;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.catalog.Catalog;

/**
 * Counts the rows that this node has stored, and the resends among them, by table and role. Only
 * the writer knows who sent which rows, so it looks their verdicts up once they are covered. Runs
 * on the writer's loop.
 */
final class FeedMeters {
  record Source(String table, String role) {
    static Source of(Table table, String role) {
      return new Source(Catalog.isStaged(table) ? "" : table.name(), role);
    }

    /** The row by which a change to the catalog takes a number has neither table nor sender. */
    boolean isFeed() {
      return !table.isEmpty() || !role.isEmpty();
    }
  }

  private record Counters(Counter rows, Counter resends) {}

  private record Stored(Counter resends, long extent, int from, int to, long endSeq) {}

  /** Counters are never dropped, so further sources share one. */
  private static final int MAX_SOURCES = 2000;

  private static final Source OTHERS = new Source("", "");

  private final MeterRegistry meters;
  private final Map<Source, Counters> bySource = new HashMap<>();
  private final ArrayDeque<Stored> unjudged = new ArrayDeque<>();

  FeedMeters(MeterRegistry meters) {
    this.meters = meters;
  }

  /** Rows {@code [from, to)} of the extent have been numbered. */
  void numbered(Source source, long extent, int from, int to, long endSeq) {
    if (!source.isFeed()) {
      return;
    }
    boolean fits = bySource.size() < MAX_SOURCES || bySource.containsKey(source);
    Counters counters = bySource.computeIfAbsent(fits ? source : OTHERS, this::register);
    counters.rows().increment(to - from);
    unjudged.add(new Stored(counters.resends(), extent, from, to, endSeq));
  }

  boolean awaitsVerdicts() {
    return !unjudged.isEmpty();
  }

  void follow(LedgerState state) {
    while (!unjudged.isEmpty() && unjudged.getFirst().endSeq() <= state.watermark()) {
      Stored stored = unjudged.removeFirst();
      // Null if the table was dropped, or this node skipped the entries before the freezing.
      Extent extent = state.extents().unfrozen().get(stored.extent());
      if (extent != null && !extent.losers().isEmpty()) {
        stored
            .resends()
            .increment((double) extent.losers().rangeCardinality(stored.from(), stored.to()));
      }
    }
  }

  private Counters register(Source source) {
    String[] tags = {"table", source.table(), "role", source.role()};
    return new Counters(
        meters.counter("winnow.feed.rows", tags), meters.counter("winnow.feed.resends", tags));
  }
}
