package winnow.verdict.round;

import java.util.ArrayDeque;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Stamp;
import winnow.cluster.ledger.Timeline;
import winnow.cluster.ledger.WatermarkObservation;
import winnow.cluster.time.AgreedTime;
import winnow.cluster.time.RepeatCheck;
import winnow.cluster.time.RepeatWatch;

/**
 * Notes when this node learns of each watermark. Every node does, since any may come to lead. But
 * only one that has led and been awake since the entry was made learns of it as soon as live reads
 * do. To any other it may have been committed long before.
 */
final class WatermarkObserver {
  private static final long NEVER = Long.MAX_VALUE;

  /** The time is the monotonic clock's. */
  private record Rise(long watermark, long atMillis, boolean watched) {}

  private final Host host;
  private final Ledger ledger;
  private final AgreedTime time;
  private final RepeatWatch repeats;
  private final ArrayDeque<Rise> unstamped = new ArrayDeque<>();
  private Rise last;
  private long watchingSinceMillis = NEVER;
  private long lookedMillis;

  WatermarkObserver(Host host, Ledger ledger, Loop loop) {
    this.host = host;
    this.ledger = ledger;
    time = new AgreedTime(host, ledger, loop);
    repeats = new RepeatWatch(host, ledger, time, loop);
    last = new Rise(-1, host.nowMillis(), false);
    ledger.replica().subscribe(Runnable::run, this::observe);
  }

  boolean knowsTime() {
    return stampMillis() != Timeline.UNKNOWN_TIME;
  }

  /** Stamps never fall, so a time that has come before is of no use for one. */
  private long stampMillis() {
    LedgerState state = ledger.state();
    long millis = time.millis();
    return RepeatCheck.hasCome(state, millis) || state.timeline().isCatchingUpAt(millis)
        ? Timeline.UNKNOWN_TIME
        : millis;
  }

  /** Called from the loop. */
  void noteRepeatedTimes() {
    repeats.look();
  }

  /** A leader calls it several times in each {@link Timeline#GRAIN_MILLIS}. */
  synchronized void look() {
    long now = host.nowMillis();
    if (!ledger.leads()) {
      watchingSinceMillis = NEVER;
    } else if (watchingSinceMillis == NEVER || now - lookedMillis > Timeline.GRAIN_MILLIS) {
      watchingSinceMillis = now;
    }
    lookedMillis = now;
  }

  synchronized WatermarkObservation now() {
    look();
    long nowMillis = stampMillis();
    long sinceMillis = time.at(last.atMillis);
    Rise first = unstamped.isEmpty() ? last : unstamped.getFirst();
    long stoodMillis =
        !first.watched ? Long.MIN_VALUE : first == last ? sinceMillis : time.at(first.atMillis);
    long clockMillis =
        ledger.state().releases().level() < Stamp.TIMED_BLIND_LEVEL
            ? 0
            : Math.max(0, time.millis());
    return new WatermarkObservation(
        last.watermark, sinceMillis, nowMillis, stoodMillis, clockMillis);
  }

  private synchronized void observe(LedgerState state) {
    if (state.watermark() > last.watermark) {
      look();
      boolean watched =
          watchingSinceMillis != NEVER
              && knowsTime()
              && time.at(watchingSinceMillis) <= state.timeline().clockMillis();
      last = new Rise(state.watermark(), host.nowMillis(), watched);
      unstamped.add(last);
    }
    long stamped = state.timeline().stampedWatermark(state.order());
    while (!unstamped.isEmpty() && unstamped.getFirst().watermark <= stamped) {
      unstamped.remove();
    }
  }
}
