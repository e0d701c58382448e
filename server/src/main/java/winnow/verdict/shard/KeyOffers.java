package winnow.verdict.shard;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Loop;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.LedgerState;
import winnow.verdict.round.Report;
import winnow.verdict.round.Reports;

/**
 * The way to the leader for a writer. The keys of a small append go there at once, to be previewed.
 * Those of a report of many rows become {@link EarlyKeys}.
 */
final class KeyOffers implements Reports {
  /** Fewer are read along with their neighbours, once their round has come. */
  private static final int LEAST_EARLY_ROWS = 2048;

  private record Unread(int from, int to) {}

  private final ShardContext context;
  private final PreviewKeys previewKeys;
  private final KeySplitter splitter;
  private final Loop loop;

  /** By extent, the length that was last reported. */
  private final Map<Long, Integer> reported = new ConcurrentHashMap<>();

  /** By extent, the end of the last append whose keys went to the leader. */
  private final Map<Long, Integer> offered = new ConcurrentHashMap<>();

  /** By extent, the rows whose keys wait for the loop. Later reports join them. */
  private final Map<Long, Unread> unread = new ConcurrentHashMap<>();

  private @Nullable KeyLayout lastLayout;

  /** The keys of many rows are read on the loop. */
  KeyOffers(ShardContext context, KeySplitter splitter, Loop loop) {
    this.context = context;
    this.previewKeys = new PreviewKeys(context);
    this.splitter = splitter;
    this.loop = loop;
  }

  @Override
  public void appended(long extent, int from, int to, List<byte[]> blocks, int eager) {
    if (previewKeys.offer(extent, from, to, blocks, eager)) {
      offered.put(extent, to);
    }
  }

  @Override
  public void submit(Report report) {
    if (report instanceof Report.Durable durable) {
      readEarly(durable);
    }
    context.reports().submit(report);
  }

  @Override
  public void withdrawVerdicts(long hashFrom, long hashTo) {
    context.reports().withdrawVerdicts(hashFrom, hashTo);
  }

  /** Starts reading the new rows' keys if that pays. */
  private void readEarly(Report.Durable report) {
    LedgerState state = context.ledger().state();
    Extent extent = state.extents().unfrozen().get(report.extent());
    if (extent == null || state.keyMap().ranges().isEmpty() || !context.routes().isDirect()) {
      return;
    }
    Integer earlier = reported.put(extent.id(), report.rows());
    if (earlier == null) {
      reported.keySet().removeIf(id -> Extent.hasClosed(state, id));
      offered.keySet().removeIf(id -> Extent.hasClosed(state, id));
    }
    int from = Math.max(extent.rows(), earlier == null ? 0 : earlier);
    // A large statement may have shared its report with small ones, whose keys were offered.
    boolean anyOffered = offered.getOrDefault(extent.id(), 0) > from;
    long leastRows = anyOffered ? previewKeys.mostRows(state) + 1 : LEAST_EARLY_ROWS;
    if (report.rows() - from >= leastRows && extent.holders().contains(context.self())) {
      long id = extent.id();
      Unread rows = new Unread(from, report.rows());
      if (unread.merge(id, rows, (old, more) -> new Unread(old.from, more.to)).from == from) {
        loop.execute(() -> read(id));
      }
    }
  }

  /** Rows that have been numbered meanwhile are left to their round. */
  private void read(long id) {
    Unread rows = unread.remove(id);
    LedgerState state = context.ledger().state();
    Extent extent = state.extents().unfrozen().get(id);
    if (rows != null && extent != null && extent.rows() < rows.to) {
      int from = Math.max(rows.from, extent.rows());
      splitter.splitEarly(state, extent, from, rows.to, layoutOf(state));
    }
  }

  private KeyLayout layoutOf(LedgerState state) {
    if (lastLayout == null || lastLayout.map().version() != state.keyMap().version()) {
      lastLayout = new KeyLayout(state.keyMap());
    }
    return lastLayout;
  }
}
