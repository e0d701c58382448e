package winnow.cluster.time;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.concurrent.CompletableFuture;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.Timeline;
import winnow.cluster.ledger.TimelineCommand;
import winnow.cluster.ledger.catalog.RepeatedTimes;

/**
 * Tells the ledger of {@link RepeatedTimes}. Every voter does, and keeps what it saw until the
 * ledger has it, since the clocks may catch up before anyone leads. Confined to one loop.
 */
public final class RepeatWatch {
  private final Host host;
  private final Ledger ledger;
  private final AgreedTime time;
  private final Loop loop;
  private final TimeAcrossStops stops;
  private final RangeSet<Long> unnoted = TreeRangeSet.create();
  private CompletableFuture<?> asking = CompletableFuture.completedFuture(true);
  private CompletableFuture<?> noting = asking;

  public RepeatWatch(Host host, Ledger ledger, AgreedTime time, Loop loop) {
    this.host = host;
    this.ledger = ledger;
    this.time = time;
    this.loop = loop;
    stops = new TimeAcrossStops(host);
    time.onJump(this::ask);
  }

  /** To be called several times a second. What fails is still due at the next call. */
  public void look() {
    time.watchOwnClock();
    long millis = time.millis();
    if (millis != Timeline.UNKNOWN_TIME) {
      stops.repeatedUnseen(millis).ifPresent(unnoted::add);
      if (unnoted.isEmpty() && asking.isDone()) {
        stops.keep(millis);
      }
    }
    if (asking.isDone()) {
      ask();
    }
    note();
  }

  private void ask() {
    if (time.millis() != Timeline.UNKNOWN_TIME) {
      asking =
          RepeatCheck.findPresent(host, ledger.state(), time, unnoted)
              .thenAccept(found -> found.ifPresent(span -> loop.execute(() -> keep(span))));
    }
  }

  private void keep(Range<Long> span) {
    unnoted.add(span);
    note();
  }

  private void note() {
    if (unnoted.isEmpty() || !noting.isDone()) {
      return;
    }
    Range<Long> span = unnoted.asRanges().iterator().next();
    if (RepeatedTimes.in(ledger.state().catalog()).encloses(span)) {
      unnoted.remove(span);
    } else {
      noting =
          ledger.propose(new TimelineCommand.Repeat(span.lowerEndpoint(), span.upperEndpoint()));
    }
  }
}
