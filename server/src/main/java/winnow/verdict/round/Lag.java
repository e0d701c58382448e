package winnow.verdict.round;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Host;
import winnow.base.host.Network;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Stamp;

/**
 * The watermark's age: how long the oldest numbered row has waited for its verdict.
 *
 * <p>A node that follows the ledger times each round by its own clock. One that has just started,
 * been paused or been cut off learns of rounds late, as all do of a lost leader's last ones. It
 * then goes by the leader's stamps. Only then can a wrong time of day show in the age.
 */
public final class Lag {
  private record Numbered(long endSeq, long atMillis) {}

  private static final long TICK_MILLIS = 500;

  /** How long after an absence the rounds that arrive may be old ones. */
  private static final long CATCHING_UP_MILLIS = 2000;

  /** The most that an election is taken to have hidden a round for. */
  private static final long ELECTION_MILLIS = 4000;

  private final Host host;
  private final Ledger ledger;
  private final ArrayDeque<Numbered> waiting = new ArrayDeque<>();
  private volatile @Nullable Numbered oldest;
  private volatile long electedAtMillis;
  private int leader;
  private long inTouchAtMillis;
  private long absentSinceMillis = Long.MIN_VALUE;
  private long catchingUpUntilMillis;

  public Lag(Host host, Ledger ledger) {
    this.host = host;
    this.ledger = ledger;
    inTouchAtMillis = host.nowMillis();
    catchingUpUntilMillis = inTouchAtMillis + CATCHING_UP_MILLIS;
    leader = ledger.leader();
    electedAtMillis = inTouchAtMillis;
    observe(ledger.state());
    ledger.replica().subscribe(Runnable::run, this::observe);
    host.loop("lag").every(TICK_MILLIS, this::noteAbsence);
  }

  /** As seen from this node. Safe from any thread. */
  public long millis() {
    Numbered first = oldest;
    if (first == null) {
      return 0;
    }
    long at = first.atMillis;
    if (Math.abs(at - electedAtMillis) < CATCHING_UP_MILLIS) {
      at = stampedMillis(ledger.state(), first.endSeq, at - ELECTION_MILLIS, at);
    }
    return host.nowMillis() - at;
  }

  private synchronized void noteAbsence() {
    long now = host.nowMillis();
    if (now - inTouchAtMillis > 2 * TICK_MILLIS) {
      if (now >= catchingUpUntilMillis) {
        // A leader stays known for a while after it was last heard.
        absentSinceMillis = inTouchAtMillis - CATCHING_UP_MILLIS;
      }
      catchingUpUntilMillis = now + CATCHING_UP_MILLIS;
    }
    int known = ledger.leader();
    if (known != Network.NOBODY) {
      inTouchAtMillis = now;
      if (known != leader) {
        leader = known;
        electedAtMillis = now;
      }
    }
  }

  private synchronized void observe(LedgerState state) {
    noteAbsence();
    state.order().uncovered().forEach(round -> note(state, round.endSeq()));
    note(state, state.order().numbered());
    while (!waiting.isEmpty() && waiting.getFirst().endSeq <= state.watermark()) {
      waiting.remove();
    }
    oldest = waiting.peekFirst();
  }

  private void note(LedgerState state, long endSeq) {
    if (endSeq > (waiting.isEmpty() ? state.watermark() : waiting.getLast().endSeq)) {
      waiting.add(new Numbered(endSeq, numberedAtMillis(state, endSeq)));
    }
  }

  private long numberedAtMillis(LedgerState state, long endSeq) {
    long now = host.nowMillis();
    return now < catchingUpUntilMillis ? stampedMillis(state, endSeq, absentSinceMillis, now) : now;
  }

  /**
   * When the leader's stamps say that rows were numbered, by this node's clock and within bounds.
   */
  private long stampedMillis(LedgerState state, long endSeq, long earliest, long latest) {
    for (Stamp stamp : state.timeline().recent()) {
      if (stamp.endSeq() >= endSeq) {
        long stamped = host.nowMillis() - (host.wallMillis() - stamp.lastMillis());
        return Math.clamp(stamped, earliest, latest);
      }
    }
    return latest;
  }
}
