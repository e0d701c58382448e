package winnow.verdict.round;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.KeyMap;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Member;
import winnow.cluster.ledger.MemberCommand;
import winnow.cluster.ledger.Round;

/**
 * On the leader, knows which copies of key shards cannot answer: those whose node is down or
 * restarting, or says so. Time alone excuses only a minority of the nodes, and only because rows
 * must show in time without those. For one loop.
 */
final class AbsentCopies {
  private static final long CALL_MILLIS = 2000;
  private static final long ASK_AGAIN_MILLIS = 250;

  /** After this long, a copy that could not answer may have caught up. */
  private static final long ABSENT_MILLIS = 1000;

  private static final long RESPONSE_MILLIS = 500;
  private static final long VERDICT_MILLIS = 3000;
  private static final long PROMPT_MILLIS = 100;
  private static final long POINT_OUT_AGAIN_MILLIS = 10_000;

  /**
   * How long a round has lacked second answers.
   *
   * @param late whether to ask even those that were not absent lately
   * @param disputed whether copies have disagreed while it was open, so that one is known to be
   *     faulty
   */
  record Wait(long millis, boolean late, boolean disputed) {}

  private record Copy(int node, long hashFrom, long hashTo) {}

  private enum Reply {
    AWAITED,
    DECLINED,
    SILENT
  }

  private static final class Inquiry {
    boolean asking;
    boolean declined;

    /** When the first question was asked that has had no reply. */
    long silentSinceMillis = Long.MAX_VALUE;

    long repliedMillis = Long.MIN_VALUE / 2;
  }

  private final Host host;
  private final Ledger ledger;
  private final Loop loop;
  private final Map<Copy, Inquiry> inquiries = new HashMap<>();

  /** Not waited for again until they answer: their node may respond, and yet be half cut off. */
  private final Set<Copy> overdue = new HashSet<>();

  private final Map<Integer, Long> pointedOutMillis = new HashMap<>();

  AbsentCopies(Host host, Ledger ledger, Loop loop) {
    this.host = host;
    this.ledger = ledger;
    this.loop = loop;
  }

  /** Whether no copy of a round's range can answer, other than that node's. */
  boolean allBut(int node, KeyMap.Range range, Round round, LedgerState state, Wait wait) {
    SortedSet<Integer> others = new TreeSet<>(range.copies());
    KeyMap.Range now = state.keyMap().exactly(range.from(), range.to());
    if (now != null) {
      others.addAll(now.copies());
    }
    others.remove(node);
    boolean mayGoOn = !wait.disputed && areAtMostHalf(others, state.cluster());
    Set<Integer> silent = new HashSet<>();
    boolean all = true;
    for (int other : others) {
      // A dispute is worth the wait for one that is catching up.
      if (state.cluster().isUp(other) && (wait.disputed || !state.cluster().isRestarting(other))) {
        Copy copy = new Copy(other, range.from(), range.to());
        Reply reply = inquire(copy, round, wait);
        if (reply == Reply.SILENT) {
          silent.add(other);
        } else if (reply == Reply.AWAITED) {
          if (mayGoOn && wait.millis > VERDICT_MILLIS) {
            overdue.add(copy);
          }
          all &= mayGoOn && overdue.contains(copy);
        }
      }
    }
    if (!all || !areAtMostHalf(silent, state.cluster())) {
      return false;
    }
    if (!silent.isEmpty() && host.patience().isLargeCluster()) {
      pointOut(silent, node, new WillAnswer(round.firstSeq(), range.from(), range.to()));
    }
    return true;
  }

  /**
   * A large cluster takes seconds to mark a silent node down, and the last copy's recheck would
   * meet it as a holder or a corner. A mark of lag steers round it. The node takes that away itself
   * as soon as it runs. Under overload many seem silent, so the last copy must answer at once.
   */
  private void pointOut(Set<Integer> silent, int last, WillAnswer question) {
    long now = host.nowMillis();
    pointedOutMillis.values().removeIf(millis -> now - millis > POINT_OUT_AGAIN_MILLIS);
    List<Integer> fresh = new ArrayList<>();
    for (int member : silent) {
      if (!ledger.state().cluster().lags(member)
          && pointedOutMillis.putIfAbsent(member, now) == null) {
        fresh.add(member);
      }
    }
    if (!fresh.isEmpty() && host.patience().strainMillis() == 0) {
      var _ =
          host.network()
              .call(last, question, AnswerTimes.TIMEOUT_MILLIS)
              .thenRunAsync(
                  () -> {
                    if (host.nowMillis() - now < PROMPT_MILLIS) {
                      fresh.forEach(this::markAsLagging);
                    }
                  },
                  loop);
    }
  }

  private void markAsLagging(int member) {
    var _ = ledger.propose(new MemberCommand.SetLagging(member, Member.LagCause.NETWORK));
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
    inquiries.values().removeIf(this::isStale);
  }

  private boolean isStale(Inquiry inquiry) {
    return !inquiry.asking && ageMillis(inquiry) > ABSENT_MILLIS;
  }

  private Reply inquire(Copy copy, Round round, Wait wait) {
    Inquiry known = inquiries.computeIfPresent(copy, (_, old) -> isStale(old) ? null : old);
    Reply reply = known == null ? Reply.AWAITED : replyTo(copy, known, wait.disputed);
    boolean due = known == null || (!known.asking && ageMillis(known) > ASK_AGAIN_MILLIS);
    if (due && (wait.late || reply != Reply.AWAITED)) {
      ask(copy, round, inquiries.computeIfAbsent(copy, _ -> new Inquiry()));
    }
    return reply;
  }

  /**
   * A call that fails at once, as when a connection is reset, only begins a silence. But a link
   * that is open, and has long been silent, has counted most of it already.
   */
  private Reply replyTo(Copy copy, Inquiry inquiry, boolean disputed) {
    if (inquiry.declined) {
      return Reply.DECLINED;
    }
    long untilMillis = inquiry.asking ? host.nowMillis() : inquiry.repliedMillis;
    boolean wasSilent = host.network().suspects(copy.node) && !host.network().isBroken(copy.node);
    long limitMillis = disputed ? CALL_MILLIS : wasSilent ? PROMPT_MILLIS : RESPONSE_MILLIS;
    return inquiry.silentSinceMillis < untilMillis - limitMillis ? Reply.SILENT : Reply.AWAITED;
  }

  private void ask(Copy copy, Round round, Inquiry inquiry) {
    inquiry.asking = true;
    inquiry.silentSinceMillis = Math.min(inquiry.silentSinceMillis, host.nowMillis());
    var question = new WillAnswer(round.firstSeq(), copy.hashFrom, copy.hashTo);
    host.network()
        .call(copy.node, question, host.patience().millis(CALL_MILLIS))
        .whenCompleteAsync(
            (answers, failure) -> {
              inquiry.asking = false;
              inquiry.declined = failure == null && !answers;
              inquiry.repliedMillis = host.nowMillis();
              if (failure == null) {
                inquiry.silentSinceMillis = Long.MAX_VALUE;
              }
            },
            loop);
  }

  private long ageMillis(Inquiry inquiry) {
    return host.nowMillis() - inquiry.repliedMillis;
  }
}
