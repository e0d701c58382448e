package winnow.verdict.round;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.wire.ClusterLevel;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.KeyMap;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Member;
import winnow.cluster.ledger.Round;

/**
 * On the leader, knows which copies of key shards cannot answer: those whose node is down, does not
 * respond, or says so. A copy that is merely slow is waited for, but a minority of nodes only for
 * so long that rows still show in time. For one loop.
 */
final class AbsentCopies {
  private static final long CALL_MILLIS = 2000;
  private static final long ASK_AGAIN_MILLIS = 250;

  /** After this long, a copy that could not answer may have caught up. */
  private static final long ABSENT_MILLIS = 1000;

  private static final long RESPONSE_MILLIS = 500;
  private static final long VERDICT_MILLIS = 3000;

  /**
   * How long a round has lacked second answers.
   *
   * @param late whether to ask even those that were not absent lately
   * @param disputed whether copies have disagreed while it was open, so that one is known to be
   *     faulty
   */
  record Wait(long millis, boolean late, boolean disputed) {}

  private record Copy(int node, long hashFrom, long hashTo) {}

  private static final class Inquiry {
    boolean asking;
    boolean absent;
    long askedMillis;
    long repliedMillis = Long.MIN_VALUE / 2;
  }

  private final Host host;
  private final Loop loop;
  private final Map<Copy, Inquiry> inquiries = new HashMap<>();

  /** Not waited for again until they answer: their node may respond, and yet be half cut off. */
  private final Set<Copy> overdue = new HashSet<>();

  AbsentCopies(Host host, Loop loop) {
    this.host = host;
    this.loop = loop;
  }

  /** Whether no copy of a round's range can answer, other than that node's. */
  boolean allBut(int node, KeyMap.Range range, Round round, LedgerState state, Wait wait) {
    if (ClusterLevel.current() == ClusterLevel.FIRST) {
      // Nobody can be asked yet, so a copy on a full disk would be waited for without end.
      return true;
    }
    SortedSet<Integer> others = new TreeSet<>(range.copies());
    KeyMap.Range now = state.keyMap().exactly(range.from(), range.to());
    if (now != null) {
      others.addAll(now.copies());
    }
    others.remove(node);
    boolean mayGoOn = !wait.disputed && areAtMostHalf(others, state.cluster());
    boolean all = true;
    for (int other : others) {
      if (state.cluster().isUp(other)) {
        Copy copy = new Copy(other, range.from(), range.to());
        boolean absent = isAbsent(copy, round, wait);
        if (!absent && mayGoOn && wait.millis > VERDICT_MILLIS) {
          overdue.add(copy);
        }
        all &= absent || (mayGoOn && overdue.contains(copy));
      }
    }
    return all;
  }

  /** Nodes that are leaving may still hold copies, but do not count against the rest. */
  private static boolean areAtMostHalf(Set<Integer> nodes, Cluster cluster) {
    long active =
        nodes.stream()
            .map(cluster::member)
            .filter(member -> member != null && member.phase() == Member.Phase.ACTIVE)
            .count();
    return 2 * active <= cluster.active().size();
  }

  void heard(Report.Verdict verdict) {
    overdue.remove(new Copy(verdict.node(), verdict.hashFrom(), verdict.hashTo()));
  }

  /** Forgets the replies that no longer hold, and the ranges that are gone. */
  void prune(KeyMap map) {
    overdue.removeIf(copy -> map.exactly(copy.hashFrom, copy.hashTo) == null);
    inquiries.values().removeIf(inquiry -> !inquiry.asking && ageMillis(inquiry) > ABSENT_MILLIS);
  }

  private boolean isAbsent(Copy copy, Round round, Wait wait) {
    Inquiry known = inquiries.get(copy);
    boolean absent = known != null && showsAbsence(known, wait.disputed);
    boolean due = known == null || (!known.asking && ageMillis(known) > ASK_AGAIN_MILLIS);
    if (due && (wait.late || absent)) {
      ask(copy, round, inquiries.computeIfAbsent(copy, _ -> new Inquiry()));
    }
    return absent;
  }

  private boolean showsAbsence(Inquiry inquiry, boolean disputed) {
    return inquiry.absent
        ? inquiry.asking || ageMillis(inquiry) <= ABSENT_MILLIS
        : inquiry.asking && !disputed && host.nowMillis() - inquiry.askedMillis > RESPONSE_MILLIS;
  }

  private void ask(Copy copy, Round round, Inquiry inquiry) {
    inquiry.asking = true;
    inquiry.askedMillis = host.nowMillis();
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
