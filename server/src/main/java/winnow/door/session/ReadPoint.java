package winnow.door.session;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.time.Instant;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Restoration;
import winnow.cluster.ledger.Timeline;
import winnow.cluster.ledger.catalog.PastNames;
import winnow.cluster.time.AgreedTime;
import winnow.cluster.time.RepeatCheck;
import winnow.door.session.setting.AsOf;
import winnow.door.session.setting.Notice;
import winnow.door.session.transaction.Transaction;
import winnow.verdict.round.Sequencer;

/**
 * The watermark that one run of a query reads at, and a linearizable state that covers it.
 *
 * @param chosen whether {@code winnow.as_of} chose it
 */
record ReadPoint(LedgerState state, long watermark, boolean chosen) {
  private static final long STALE_MILLIS = 5_000;
  private static final long PATIENCE_MILLIS = 10_000;

  /** A client's clock may be this far ahead of the cluster's when it asks for "now". */
  private static final long AHEAD_MILLIS = 1_000;

  static ReadPoint choose(Sessions node, Session session) {
    LedgerState state = session.transaction().catchUp();
    Restoration.requireNone(state.catalog());
    ReadPoint point =
        switch (session.variables().asOf()) {
          case null -> live(node, session, state);
          case AsOf.Watermark(long value) -> at(node, state, value);
          case AsOf.Time(long millis) -> at(node, state, watermarkAt(node, state, millis));
        };
    Restoration.requireReadable(point.state.catalog(), point.watermark);
    if (point.chosen) {
      Restoration.requireOneMeaning(point.state.catalog(), point.watermark);
    }
    return point;
  }

  PastNames.Moment moment() {
    return new PastNames.Moment(watermark, chosen);
  }

  /** The end of all rows that were acknowledged before this node's last linearizable read. */
  static long numbered(Sessions node) {
    return WinnowException.await(node.ledger().replica().awaitCommitted(PATIENCE_MILLIS))
        .order()
        .numbered();
  }

  private static ReadPoint live(Sessions node, Session session, LedgerState read) {
    Transaction transaction = session.transaction();
    long needed =
        Math.max(
            transaction.acknowledged(),
            session.variables().fresh() && !transaction.isPinned() ? numbered(node) : 0);
    LedgerState state = transaction.isPinned() ? read : covering(node, read, needed);
    long lagMillis = node.lag().millis();
    if (lagMillis > STALE_MILLIS) {
      session.notify(
          Notice.note("the watermark is " + lagMillis / 1000 + " s behind acknowledged rows"));
    }
    return new ReadPoint(state, transaction.pin(state, state.watermark()), false);
  }

  static ReadPoint at(Sessions node, LedgerState read, long asOf) {
    if (asOf > read.order().numbered() && asOf > numbered(node)) {
      throw new WinnowException(
          SqlState.INVALID_PARAMETER,
          "winnow.as_of is " + asOf + ", but the watermark is only " + read.watermark(),
          "Use a value that watermark() has returned, or RESET winnow.as_of.");
    }
    LedgerState state = node.ledger().state();
    if (state.watermark() < asOf) {
      state = covering(node, state, asOf);
    }
    return new ReadPoint(state, node.stamps().outsideTransactions(state.timeline(), asOf), true);
  }

  private static long watermarkAt(Sessions node, LedgerState read, long millis) {
    awaitTime(node, read, millis, AsOf.SETTING);
    return node.stamps().watermarkAt(node.ledger().state().timeline(), millis);
  }

  /**
   * Has the timeline pass a time. While no rows come, no stamp does, and the caller has one made.
   */
  static void awaitTime(Sessions node, LedgerState read, long millis, String what) {
    WinnowException.await(RepeatCheck.refuse(node.host(), read, millis));
    if (millis >= read.timeline().clockMillis()) {
      long now = WinnowException.await(AgreedTime.ask(node.host(), read.cluster()));
      if (now == Timeline.UNKNOWN_TIME) {
        throw new WinnowException(
            SqlState.UNAVAILABLE,
            "the time is not known, since too few voters answer with clocks that agree",
            "Try again, or give winnow.as_of as a watermark.");
      }
      long aheadMillis = millis - now;
      if (aheadMillis > AHEAD_MILLIS) {
        throw new WinnowException(
            SqlState.INVALID_PARAMETER,
            what + " is " + Instant.ofEpochMilli(millis) + ", which is in the future",
            "Use an earlier time.");
      }
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(Math.max(0, aheadMillis + 1)));
      node.stamps().settle(Math.max(millis, now));
    }
  }

  /** A state whose watermark has this number, and the rows that came with its catalog. */
  private static LedgerState covering(Sessions node, LedgerState state, long needed) {
    if (covers(node, state, needed)) {
      return state;
    }
    Sequencer.hurry(node.host(), node.ledger(), required(node, state, needed));
    try {
      return WinnowException.await(
          node.ledger().await(later -> covers(node, later, needed), PATIENCE_MILLIS));
    } catch (WinnowException late) {
      if (!late.state().equals(SqlState.UNAVAILABLE)) {
        throw late;
      }
      throw new WinnowException(
          SqlState.UNAVAILABLE,
          "the watermark has not reached %s, which this connection must see"
              .formatted(required(node, state, needed)),
          "Try again. sys.coverage shows what holds it back.",
          late);
    }
  }

  private static long required(Sessions node, LedgerState state, long needed) {
    return Math.max(needed, node.pastCatalogs().firstWatermarkOf(state));
  }

  private static boolean covers(Sessions node, LedgerState state, long needed) {
    return state.watermark() >= required(node, state, needed);
  }
}
