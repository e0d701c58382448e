package winnow.verdict.round;

import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;

/**
 * Slows the acknowledgements of a feed that replays keys which the shards must read from disk. Such
 * a key costs hundreds of times a new one, and rounds are judged in order, so the feed would
 * otherwise take nearly all of the shards' time. A statement counts as costly if many of its rows
 * lost and their verdicts came late.
 */
public final class Replays {
  private static final int LEAST_ROWS = 500;
  private static final int ROWS_PER_LOSER = 4;
  static final long LATE_MILLIS = 200;

  /** After a costly statement its feed rests this many times as long as the verdicts took. */
  private static final int REST_PER_WORK = 3;

  private static final long MAX_REST_MILLIS = 8_000;
  static final long PATIENCE_MILLIS = 10_000;
  private static final long FORGET_MILLIS = 60_000;

  /**
   * When a feed's last costly statement had its verdicts, and until when the feed rests.
   *
   * @param winners how many rows had won by then, in all tables
   * @param sharedUntilMillis until when other feeds count as writing
   */
  private record Rest(long judgedMillis, long untilMillis, long winners, long sharedUntilMillis) {}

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
  public CompletableFuture<Long> hold(long feed, int rows, long endSeq) {
    CompletableFuture<Long> held = backlog.hold(endSeq);
    if (rows < LEAST_ROWS || ledger.state().watermark() >= endSeq) {
      return held;
    }
    Rest none =
        new Rest(host.nowMillis(), host.nowMillis(), winners(ledger.state()), Long.MIN_VALUE);
    CompletableFuture<Long> rested = new CompletableFuture<>();
    ledger
        .await(state -> state.watermark() >= endSeq, PATIENCE_MILLIS)
        .whenCompleteAsync(
            (_, _) -> {
              long restMillis = weigh(feed, rows, endSeq, none);
              if (restMillis == 0) {
                rested.complete(endSeq);
              } else {
                loop.after(restMillis, () -> rested.complete(endSeq));
              }
            },
            loop);
    return held.thenComposeAsync(_ -> rests.containsKey(feed) ? rested : held, loop);
  }

  /**
   * Notes whether a statement was costly, and returns how long its feed should rest. The rests of
   * statements that were under way together follow each other, as their judging did.
   */
  private long weigh(long feed, int rows, long endSeq, Rest whenNumbered) {
    long now = host.nowMillis();
    LedgerState state = ledger.state();
    boolean late =
        now - whenNumbered.judgedMillis
            >= host.patience().millis(LATE_MILLIS) + 2 * host.patience().strainMillis();
    long lost = late ? lost(ledger, rows, endSeq).orElse(0) : 0;
    if (lost * ROWS_PER_LOSER < rows) {
      rests.remove(feed);
      return 0;
    }
    rests.values().removeIf(rest -> now - rest.untilMillis > FORGET_MILLIS);
    Rest last = rests.getOrDefault(feed, whenNumbered);
    long untilMillis = now;
    boolean othersWrite = winners(state) - last.winners > rows - lost;
    // Others win nothing while they wait behind several of this feed's statements.
    long sharedUntilMillis = othersWrite ? now + PATIENCE_MILLIS : last.sharedUntilMillis;
    if (now < sharedUntilMillis) {
      long workMillis = now - Math.max(whenNumbered.judgedMillis, last.judgedMillis);
      untilMillis =
          Math.max(now, last.untilMillis + workMillis)
              + Math.min(MAX_REST_MILLIS, REST_PER_WORK * workMillis);
      host.meters().counter("winnow.order.replays.slowed").increment();
    }
    rests.put(feed, new Rest(now, untilMillis, winners(state), sharedUntilMillis));
    return untilMillis - now;
  }

  /** How many lost, of one write by this node. Empty once its extent is frozen or dropped. */
  static OptionalLong lost(Ledger ledger, long rows, long endSeq) {
    for (Extent extent : ledger.state().extents().unfrozen().values()) {
      if (extent.writer() == ledger.self()) {
        long from = extent.seqs().rowsBelow(endSeq - rows);
        long to = extent.seqs().rowsBelow(endSeq);
        if (from < to) {
          return OptionalLong.of(extent.losers().rangeCardinality(from, to));
        }
      }
    }
    return OptionalLong.empty();
  }

  private static long winners(LedgerState state) {
    return state.watermark() - state.order().excluded();
  }
}
