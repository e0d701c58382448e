package winnow.verdict.round.credit;

import java.util.HashMap;
import java.util.Map;
import winnow.base.host.Host;
import winnow.cluster.ledger.KeyMap;
import winnow.cluster.ledger.LedgerState;

/**
 * How far the leader may number. With each verdict, a copy of a key shard grants the cluster's
 * {@link Credit} beyond the rows that it has judged. Every range's fastest copy must have granted a
 * row. So must its second, with twice the credit, so that one copy's death costs little time.
 */
public final class Grants {
  /** A copy that has not answered for this long, beside two rounds, is not waited for. */
  private static final long LIVE_MILLIS = 300;

  /** A copy that is this many credits behind is catching up, and is not waited for. */
  private static final int FAR_BEHIND = 4;

  private record Copy(int node, long hashFrom) {}

  private record Grant(long judgedSeq, long atMillis) {}

  private final Host host;
  private final Credit credit = new Credit();
  private final Map<Copy, Grant> grants = new HashMap<>();
  private Terms terms;
  private long mapVersion;
  private long secondSeq;
  private long secondUntilMillis = Long.MIN_VALUE;

  public Grants(Host host, LedgerState state) {
    this.host = host;
    terms = Terms.of(state.cluster(), host);
  }

  public Pace pace(LedgerState state) {
    return terms(state).pace();
  }

  /** Notes that a copy has judged its range up to this number. */
  public void judged(int node, long hashFrom, long endSeq) {
    grants.merge(
        new Copy(node, hashFrom),
        new Grant(endSeq, host.nowMillis()),
        (old, next) -> next.judgedSeq > old.judgedSeq ? next : old);
  }

  /**
   * How many more rows may be numbered, if it is above 0.
   *
   * @param watermark the state's, or a higher one for which all verdicts are in
   * @param waitedMillis how long the round at that watermark has waited, or 0 if there is none
   */
  public long rows(LedgerState state, long watermark, long waitedMillis) {
    long rows = credit.keys(watermark, host.nowMillis(), terms(state).leastRows(), terms);
    if (waitedMillis > 2 * terms.aimMillis()) {
      // Something holds that round up, and more rows would only wait longer.
      return 0;
    }
    long second = secondFastest(state, watermark - FAR_BEHIND * rows);
    long granted = rows + (second < watermark ? Math.min(watermark, second + rows) : watermark);
    // A round that took all the credit would be shuffled, judged and covered with nothing behind
    // it.
    long roundEnd = state.order().sealed() + Math.ceilDiv(rows, 2);
    return Math.min(granted, roundEnd) - state.order().numbered();
  }

  /** As many as the shards judge in the promised time if they read each from disk. */
  public long coldRows(LedgerState state) {
    return terms(state).coldRows();
  }

  private Terms terms(LedgerState state) {
    terms = terms.renew(state.cluster(), host);
    return terms;
  }

  /**
   * The lowest position of any range's second-fastest copy, of those that are live and do not lag.
   * It is looked up once a round.
   */
  private long secondFastest(LedgerState state, long floorSeq) {
    long now = host.nowMillis();
    if (now < secondUntilMillis) {
      return secondSeq;
    }
    long liveSince = now - LIVE_MILLIS - 2 * terms.pace().mostMillis();
    if (mapVersion != state.keyMap().version()) {
      mapVersion = state.keyMap().version();
      grants.values().removeIf(grant -> grant.atMillis < liveSince);
    }
    secondUntilMillis = now + terms.pace().leastMillis() / 2;
    secondSeq = Long.MAX_VALUE;
    for (KeyMap.Range range : state.keyMap().ranges()) {
      long first = -1;
      long second = -1;
      for (int node : range.copies()) {
        Grant grant = grants.get(new Copy(node, range.from()));
        if (grant != null
            && grant.atMillis >= liveSince
            && grant.judgedSeq >= floorSeq
            && !state.cluster().lags(node)) {
          second = Math.max(second, Math.min(first, grant.judgedSeq));
          first = Math.max(first, grant.judgedSeq);
        }
      }
      if (second >= 0) {
        secondSeq = Math.min(secondSeq, second);
      }
    }
    return secondSeq;
  }
}
