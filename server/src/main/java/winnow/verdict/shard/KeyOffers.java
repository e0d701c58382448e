package winnow.verdict.shard;

import static java.util.Objects.requireNonNull;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.LightLoops;
import winnow.base.host.Loop;
import winnow.base.host.Network;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Round;
import winnow.verdict.round.Preview;
import winnow.verdict.round.Report;
import winnow.verdict.round.Reports;
import winnow.verdict.shard.Messages.Part;

/** The way to the leader for a writer. A report of few rows takes their keys along, to preview. */
final class KeyOffers implements Reports {
  private static final Logger LOG = LoggerFactory.getLogger(KeyOffers.class);

  /** A report may fill this part of a previewed round. */
  private static final int REPORTS_PER_ROUND = 4;

  private static final long MOST_BYTES = 128 << 10;

  private final ShardContext context;
  private final KeyReader reader;
  private final Loop loop;

  /** By extent, the length that was last reported. */
  private final Map<Long, Integer> reported = new ConcurrentHashMap<>();

  private @Nullable KeyLayout layout;

  /** Keys are read on the loop. */
  KeyOffers(ShardContext context, KeyReader reader, Loop loop) {
    this.context = context;
    this.reader = reader;
    this.loop = loop;
  }

  @Override
  public void submit(Report report) {
    if (!(report instanceof Report.Durable durable && offer(durable))) {
      context.reports().submit(report);
    }
  }

  @Override
  public void repeat(Report report) {
    context.reports().repeat(report);
  }

  @Override
  public void withdrawVerdicts(long hashFrom, long hashTo) {
    context.reports().withdrawVerdicts(hashFrom, hashTo);
  }

  /** While many rows await their verdicts, the leader would have no use for the keys. */
  private boolean offer(Report.Durable report) {
    LedgerState state = context.ledger().state();
    long mostRows = Preview.mostRows(state, context.host().settings());
    Extent extent = state.extents().unfrozen().get(report.extent());
    if (mostRows == 0 || extent == null || extent.versioned()) {
      return false;
    }
    Integer earlier = reported.put(extent.id(), report.rows());
    if (earlier == null) {
      reported.keySet().removeIf(id -> Extent.hasClosed(state, id));
    }
    int from = Math.max(extent.rows(), earlier == null ? 0 : earlier);
    int leader = context.ledger().leader();
    if (from >= report.rows()
        || report.rows() - from > Math.ceilDiv(mostRows, REPORTS_PER_ROUND)
        || state.order().numbered() - state.watermark() > mostRows
        || state.keyMap().ranges().isEmpty()
        || leader == Network.NOBODY
        || !context.routes().isDirect()
        || !context.seemsUp(state, leader)) {
      return false;
    }
    // First, so that a disk that hangs cannot keep the report from the leader.
    repeat(report);
    loop.execute(
        () -> {
          try {
            Preview.Keys keys = read(state, extent, from, report.rows());
            LightLoops.carry(() -> context.network().send(leader, new Preview.Offer(report, keys)));
          } catch (WinnowException | UncheckedIOException failure) {
            LOG.debug("extent {} is reported without keys: {}", extent.id(), failure.toString());
            context.reports().submit(report);
          }
        });
    return true;
  }

  private Preview.Keys read(LedgerState state, Extent extent, int from, int to) {
    if (layout == null || layout.map().version() != state.keyMap().version()) {
      layout = new KeyLayout(state.keyMap());
    }
    Round.Slice unnumbered = new Round.Slice(extent.id(), extent.table(), from, to, from);
    long[] bytes = {0};
    List<List<Part>> byCrew =
        reader.split(
            state,
            unnumbered,
            from,
            to,
            extent,
            layout,
            more -> {
              bytes[0] += more;
              if (bytes[0] > MOST_BYTES) {
                throw new WinnowException(SqlState.LIMIT_EXCEEDED, "they are too long");
              }
            });
    List<Preview.Pack> packs = new ArrayList<>();
    for (int crew = 0; crew < byCrew.size(); crew++) {
      int range = layout.crews().get(crew).ranges()[0];
      for (Part part : byCrew.get(crew)) {
        packs.add(new Preview.Pack(range, part.pack(), requireNonNull(part.sums())));
      }
    }
    return new Preview.Keys(extent.id(), from, to, state.keyMap().version(), packs);
  }
}
