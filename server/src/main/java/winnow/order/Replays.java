package winnow.order;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import winnow.host.Host;
import winnow.host.Loop;
import winnow.ledger.Extent;
import winnow.ledger.Ledger;
import winnow.ledger.LedgerState;
import winnow.ledger.Round;

/**
 * Slows the acknowledgements of a feed that replays keys which the shards must read from disk. Such
 * a key costs hundreds of times a new one, and rounds are judged in order, so the feed would
 * otherwise take nearly all of the shards' time. A statement counts as costly if many of its rows
 * lost and their verdicts came late.
 */
public final class Replays {
  private static final int LEAST_ROWS = 500;
  private static final int ROWS_PER_LOSER = 4;
  private static final long LATE_MILLIS = 200;

  /** After a costly statement its feed rests this many times as long as the verdicts took. */
  private static final int REST_PER_WORK = 3;

  private static final long MAX_REST_MILLIS = 8_000;
  private static final long PATIENCE_MILLIS = 10_000;
  private static final long FORGET_MILLIS = 60_000;

  /** A statement's rows, as offsets {@code [from, to)} of an extent. */
  private record Rows(long extent, long from, long to) {}

  private final Host host;
  private final Ledger ledger;
  private final Loop loop;
  private final Backlog backlog;

  /** For each feed whose last statement was costly, when that was seen. Used on the loop. */
  private final Map<Long, Long> costlyMillis = new HashMap<>();

  public Replays(Host host, Ledger ledger, Loop loop) {
    this.host = host;
    this.ledger = ledger;
    this.loop = loop;
    this.backlog = new Backlog(host.settings(), ledger);
  }

  /** As {@link Backlog#hold}, and longer for a costly feed. It never fails. */
  public CompletableFuture<Long> hold(long feed, int rowCount, long endSeq) {
    CompletableFuture<Long> held = backlog.hold(endSeq);
    Rows rows = rowCount < LEAST_ROWS ? null : locate(rowCount, endSeq);
    if (rows == null) {
      return held;
    }
    long numberedMillis = host.nowMillis();
    CompletableFuture<Long> rested = new CompletableFuture<>();
    ledger
        .await(state -> state.watermark() >= endSeq, PATIENCE_MILLIS)
        .whenCompleteAsync(
            (_, _) -> {
              long restMillis = weigh(feed, rows, host.nowMillis() - numberedMillis);
              if (restMillis == 0) {
                rested.complete(endSeq);
              } else {
                loop.after(restMillis, () -> rested.complete(endSeq));
              }
            },
            loop);
    return held.thenComposeAsync(_ -> costlyMillis.containsKey(feed) ? rested : held, loop);
  }

  /** Null if the rows have their verdicts already. */
  private @Nullable Rows locate(int rowCount, long endSeq) {
    for (Round round : ledger.state().order().uncovered().reversed()) {
      if (round.firstSeq() < endSeq) {
        for (Round.Slice slice : round.slices()) {
          long end = endSeq - slice.firstSeq();
          if (end >= rowCount && end <= slice.rows()) {
            return new Rows(slice.extent(), slice.from() + end - rowCount, slice.from() + end);
          }
        }
        break;
      }
    }
    return null;
  }

  /** Notes whether a statement was costly, and returns how long its feed should rest. */
  private long weigh(long feed, Rows rows, long tookMillis) {
    if (tookMillis < LATE_MILLIS || !manyLost(ledger.state(), rows)) {
      costlyMillis.remove(feed);
      return 0;
    }
    long now = host.nowMillis();
    costlyMillis.values().removeIf(seen -> now - seen > FORGET_MILLIS);
    costlyMillis.put(feed, now);
    host.meters().counter("winnow.order.replays.slowed").increment();
    return Math.min(MAX_REST_MILLIS, REST_PER_WORK * tookMillis);
  }

  private static boolean manyLost(LedgerState state, Rows rows) {
    Extent extent = state.extents().unfrozen().get(rows.extent);
    return extent != null
        && extent.losers().rangeCardinality(rows.from, rows.to) * ROWS_PER_LOSER
            >= rows.to - rows.from;
  }
}
