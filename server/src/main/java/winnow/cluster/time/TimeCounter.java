package winnow.cluster.time;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Host;
import winnow.base.host.Network;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.Command;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Premise;
import winnow.cluster.ledger.Restoration;
import winnow.cluster.ledger.Timeline;
import winnow.cluster.ledger.catalog.Catalog;

/**
 * Carries the ledger's {@link CountedTime} on by this node's monotonic clock, from when the node
 * first saw it. So a new leader loses hardly any time, and never counts any twice.
 */
public final class TimeCounter {
  /** The time now, and the ledger's from which it follows. */
  private record Reading(@Nullable CountedTime stored, CountedTime now, long atMillis) {
    Command entry() {
      String old = stored == null ? null : stored.text();
      return new Command.Provided(
          List.of(Premise.property("the time", CountedTime.PROPERTY, old)),
          new CatalogCommand.SetProperty(CountedTime.PROPERTY, now.text()));
    }
  }

  private final Host host;
  private final Ledger ledger;
  private final Stamps stamps;
  private @Nullable CountedTime seen;
  private long seenAtMillis;

  /** Whether this process has seen the time counted. It has then counted any later stop itself. */
  private boolean watched;

  private boolean sawRestore;

  public TimeCounter(Host host, Ledger ledger, Stamps stamps) {
    this.host = host;
    this.ledger = ledger;
    this.stamps = stamps;
    seenAtMillis = host.nowMillis();
  }

  /** For every node to call about once a second. It does not block. */
  public synchronized void follow() {
    Catalog catalog = ledger.state().catalog();
    if (!sawRestore && (Restoration.running(catalog) != null || Restoration.hasGaps(catalog))) {
      // Nobody watched between the backup and its restore.
      sawRestore = true;
      watched = false;
    }
    CountedTime stored = CountedTime.in(catalog);
    if (!Objects.equals(stored, seen)) {
      countFrom(stored, host.nowMillis());
    }
    watched |=
        followsALeader() && stored != null && !Restoration.cameAfter(catalog, stored.watermark());
  }

  private boolean followsALeader() {
    return ledger.leader() != Network.NOBODY && !ledger.leads();
  }

  private synchronized void countFrom(@Nullable CountedTime time, long atMillis) {
    seen = time;
    seenAtMillis = atMillis;
  }

  /**
   * The time now, for the leader. It first goes to the ledger if the clocks have jumped, or if the
   * ledger's is older than this.
   */
  public CountedTime advance(long mostUnsavedMillis) {
    Reading reading = read();
    CountedTime stored = reading.stored;
    if (stored == null
        || stored.offset() != reading.now.offset()
        || reading.now.millis() - stored.millis() >= mostUnsavedMillis) {
      WinnowException.await(ledger.propose(reading.entry()));
      countFrom(reading.now, reading.atMillis);
    }
    synchronized (this) {
      watched = true;
    }
    return reading.now;
  }

  /** The entry that takes the clocks, as they are now, to be right. */
  public Command confirmation() {
    Reading reading = read();
    // It needs no premise: a count that it overwrites is at most a moment later.
    return new CatalogCommand.SetProperty(CountedTime.PROPERTY, reading.now.confirmed().text());
  }

  private Reading read() {
    LedgerState state = ledger.state();
    long clockOffset =
        WinnowException.await(AgreedTime.ask(host, state.cluster()).thenApply(this::offsetOf));
    CountedTime stored;
    long sinceMillis;
    boolean wasWatched;
    synchronized (this) {
      follow();
      stored = seen;
      sinceMillis = seenAtMillis;
      wasWatched = watched;
    }

    CountedTime last =
        stored != null ? stored : firstCount(state.timeline(), sinceMillis + clockOffset);
    long atMillis = host.nowMillis();
    long count = last.millis() + atMillis - sinceMillis;
    return new Reading(
        stored, last.at(count, atMillis + clockOffset, state.watermark(), wasWatched), atMillis);
  }

  /** Before it, only the stamps tell whether the clocks jumped as this node started. */
  private CountedTime firstCount(Timeline timeline, long clockMillis) {
    long stampedMillis = stamps.lastTimeBy(timeline, clockMillis);
    return CountedTime.startingAt(
        stampedMillis, stamps.watermarkReachedBy(timeline, stampedMillis));
  }

  private long offsetOf(long clockMillis) {
    if (clockMillis == Timeline.UNKNOWN_TIME) {
      throw new WinnowException(
          SqlState.UNAVAILABLE, "the voters have not agreed on the time", "Try again.");
    }
    return clockMillis - host.nowMillis();
  }
}
