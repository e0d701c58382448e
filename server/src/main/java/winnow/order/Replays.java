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

  /**
   * When a feed's last costly statement had its verdicts, and until when the feed rests.
   *
   * @param winners how many rows had won by then, in all tables
   */
  private record Rest(long judgedMillis, long untilMillis, long winners) {}

  private final Host host;
  private final Ledger ledger;
  private final Loop loop;
  private final Backlog backlog;

  /** Of each feed whose last statement was costly. Used on the loop. */
  private final Map<Long, Rest> rests = new HashMap<>();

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
    Rest none = new Rest(host.nowMillis(), host.nowMillis(), winners(ledger.state()));
    CompletableFuture<Long> rested = new CompletableFuture<>();
    ledger
        .await(state -> state.watermark() >= endSeq, PATIENCE_MILLIS)
        .whenCompleteAsync(
            (_, _) -> {
              long restMillis = weigh(feed, rows, none);
              if (restMillis == 0) {
                rested.complete(endSeq);
              } else {
                loop.after(restMillis, () -> rested.complete(endSeq));
              }
            },
            loop);
    return held.thenComposeAsync(_ -> rests.containsKey(feed) ? rested : held, loop);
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

  /**
   * Notes whether a statement was costly, and returns how long its feed should rest. The rests of
   * statements that were under way together follow each other, as their judging did.
   */
  private long weigh(long feed, Rows rows, Rest whenNumbered) {
    long now = host.nowMillis();
    LedgerState state = ledger.state();
    long count = rows.to - rows.from;
    long lost = now - whenNumbered.judgedMillis < LATE_MILLIS ? 0 : lost(state, rows);
    if (lost * ROWS_PER_LOSER < count) {
      rests.remove(feed);
      return 0;
    }
    rests.values().removeIf(rest -> now - rest.untilMillis > FORGET_MILLIS);
    Rest last = rests.getOrDefault(feed, whenNumbered);
    long untilMillis = now;
    boolean othersWrite = winners(state) - last.winners > count - lost;
    if (othersWrite) {
      long workMillis = now - Math.max(whenNumbered.judgedMillis, last.judgedMillis);
      untilMillis =
          Math.max(now, last.untilMillis + workMillis)
              + Math.min(MAX_REST_MILLIS, REST_PER_WORK * workMillis);
      host.meters().counter("winnow.order.replays.slowed").increment();
    }
    rests.put(feed, new Rest(now, untilMillis, winners(state)));
    return untilMillis - now;
  }

  private static long lost(LedgerState state, Rows rows) {
    Extent extent = state.extents().unfrozen().get(rows.extent);
    return extent == null ? 0 : extent.losers().rangeCardinality(rows.from, rows.to);
  }

  private static long winners(LedgerState state) {
    return state.watermark() - state.order().excluded();
  }
}
