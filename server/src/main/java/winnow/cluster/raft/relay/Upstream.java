package winnow.cluster.raft.relay;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import winnow.base.host.Network;
import winnow.base.host.Patience;

/**
 * Who leads, and through whom this node hears of it. The parent is any node that brings new pulses,
 * the preferred one if it does. A cycle or a cut-off relay brings none, and so is soon left.
 */
final class Upstream {
  private record Source(Pulse pulse, long freshAtMillis) {}

  private static final long FRESH_MILLIS = 3 * Pulse.BEAT_MILLIS;
  private static final long LEADERLESS_MILLIS = 2000;

  private final int self;
  private final IntPredicate suspects;
  private final Patience patience;
  private final SortedMap<Integer, Source> sources = new TreeMap<>();
  private Pulse pulse = Pulse.NONE;
  private long pulseAtMillis = Long.MIN_VALUE / 2;
  private int parent = Network.NOBODY;
  private List<Integer> path = List.of();

  Upstream(int self, IntPredicate suspects, Patience patience) {
    this.patience = patience;
    this.self = self;
    this.suspects = suspects;
  }

  Pulse pulse() {
    return pulse;
  }

  /** The nodes from the leader to this one. */
  List<Integer> path() {
    return path;
  }

  /** The last node that brought pulses, even if it has stopped. The leader is its own parent. */
  int parent() {
    return parent;
  }

  int leader(long nowMillis) {
    return nowMillis - pulseAtMillis < patience.millis(LEADERLESS_MILLIS)
        ? pulse.leader()
        : Network.NOBODY;
  }

  boolean isFed(long nowMillis) {
    return parent == self || isFresh(parent, nowMillis);
  }

  /** How long a parent may bring no new pulse. */
  long freshMillis() {
    return patience.millis(FRESH_MILLIS);
  }

  /** This node leads, and gives the next pulse. */
  void lead(long term, long nowMillis) {
    pulse = new Pulse(term, self, pulse.term() == term ? pulse.count() + 1 : 0);
    pulseAtMillis = nowMillis;
    parent = self;
    path = List.of(self);
  }

  /** Echoes of its own term count no more. It may have heard of a later one already. */
  void resign() {
    parent = Network.NOBODY;
    if (pulse.leader() == self) {
      pulse = new Pulse(pulse.term(), Network.NOBODY, Long.MAX_VALUE);
    }
  }

  /** Takes a pulse that came along a path, whose last node sent it. */
  void hear(Pulse heard, List<Integer> along, int preferred, long nowMillis) {
    if (along.contains(self)) {
      return;
    }
    // Terms go back only if too many voters lost their disks. To notice that, keep listening.
    boolean fallen = heard.term() < pulse.term() && leader(nowMillis) == Network.NOBODY;
    if (fallen) {
      sources.clear();
    }
    if (fallen || heard.isAfter(pulse)) {
      pulse = heard;
      pulseAtMillis = nowMillis;
    }
    int from = along.getLast();
    Source before = sources.get(from);
    if (heard.term() != pulse.term()
        || heard.count() < pulse.count() - freshMillis() / Pulse.BEAT_MILLIS
        || (before != null && !heard.isAfter(before.pulse()))) {
      return;
    }
    sources.put(from, new Source(heard, nowMillis));
    if (from == preferred || from == parent || !isFresh(parent, nowMillis)) {
      parent = from;
      List<Integer> extended = new ArrayList<>(along);
      extended.add(self);
      path = List.copyOf(extended);
    }
  }

  private boolean isFresh(int node, long nowMillis) {
    Source source = sources.get(node);
    return source != null
        && source.pulse().term() == pulse.term()
        && nowMillis - source.freshAtMillis() <= freshMillis()
        && !suspects.test(node);
  }
}
