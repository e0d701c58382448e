package winnow.verdict.round;

import java.util.HashMap;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.wire.ClusterLevel;
import winnow.cluster.ledger.KeyMap;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Round;

/**
 * On the leader, knows which copies of key shards cannot answer: those whose node is down, does not
 * respond, or says so. A copy that is merely slow is waited for. For one loop.
 */
final class AbsentCopies {
  private static final long CALL_MILLIS = 2000;
  private static final long ASK_AGAIN_MILLIS = 250;

  /** After this long, a copy that could not answer may have caught up. */
  private static final long ABSENT_MILLIS = 1000;

  private record Copy(int node, long hashFrom, long hashTo) {}

  private static final class Inquiry {
    boolean asking;
    boolean absent;
    long repliedMillis = Long.MIN_VALUE / 2;
  }

  private final Host host;
  private final Loop loop;
  private final Map<Copy, Inquiry> inquiries = new HashMap<>();

  AbsentCopies(Host host, Loop loop) {
    this.host = host;
    this.loop = loop;
  }

  /**
   * Whether no copy of a round's range can answer, other than that node's.
   *
   * @param late whether to ask even those that were not absent lately
   */
  boolean allBut(int node, KeyMap.Range range, Round round, LedgerState state, boolean late) {
    SortedSet<Integer> others = new TreeSet<>(range.copies());
    KeyMap.Range now = state.keyMap().exactly(range.from(), range.to());
    if (now != null) {
      others.addAll(now.copies());
    }
    boolean all = true;
    for (int other : others) {
      if (other != node && state.cluster().isUp(other)) {
        all &= isAbsent(new Copy(other, range.from(), range.to()), round, late);
      }
    }
    return all;
  }

  /** Forgets the replies that no longer hold. */
  void prune() {
    inquiries.values().removeIf(inquiry -> !inquiry.asking && ageMillis(inquiry) > ABSENT_MILLIS);
  }

  private boolean isAbsent(Copy copy, Round round, boolean late) {
    Inquiry known = inquiries.get(copy);
    boolean absent = known != null && known.absent && ageMillis(known) <= ABSENT_MILLIS;
    boolean due = known == null || (!known.asking && ageMillis(known) > ASK_AGAIN_MILLIS);
    if (due && (late || absent) && ClusterLevel.current() > ClusterLevel.FIRST) {
      ask(copy, round, inquiries.computeIfAbsent(copy, _ -> new Inquiry()));
    }
    return absent;
  }

  private void ask(Copy copy, Round round, Inquiry inquiry) {
    inquiry.asking = true;
    var question = new WillAnswer(round.firstSeq(), copy.hashFrom, copy.hashTo);
    host.network()
        .call(copy.node, question, host.patience().millis(CALL_MILLIS))
        .exceptionally(_ -> false)
        .thenAcceptAsync(
            answers -> {
              inquiry.asking = false;
              inquiry.absent = !answers;
              inquiry.repliedMillis = host.nowMillis();
            },
            loop);
  }

  private long ageMillis(Inquiry inquiry) {
    return host.nowMillis() - inquiry.repliedMillis;
  }
}
