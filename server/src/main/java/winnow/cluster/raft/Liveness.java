package winnow.cluster.raft;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import winnow.base.host.Network;
import winnow.base.host.Patience;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Member;
import winnow.cluster.ledger.MemberCommand.SetUp;
import winnow.cluster.raft.log.Voters;
import winnow.cluster.raft.relay.Pulse;

/**
 * One leader's view of who is up. A short silence never marks a member down, since its relay may be
 * the one that failed: it must also miss a direct ping. In a large cluster a ping takes a new link,
 * so they are few and late, unless the member's links are known to have broken.
 */
final class Liveness {
  private static final class Watch {
    long heardAtMillis;
    boolean wasHeard;
    long pingedAtMillis = Long.MIN_VALUE / 2;
    boolean pinging;

    /** Whether a link to it has broken since it was last heard. */
    boolean gone;

    /** Whether it has fallen silent together with its whole zone. */
    boolean cutOff;

    /** What the last evidence says, which the ledger should show. */
    boolean up;
  }

  static final long PING_MILLIS = 500;
  private static final long SILENCE_MILLIS = 3 * Pulse.BEAT_MILLIS;
  private static final long STALL_MILLIS = 3 * Pulse.BEAT_MILLIS;

  /** The silence it takes while more than F members have fallen silent at once. */
  private static final long SWAMPED_MILLIS = 4000;

  private static final long LARGE_SILENCE_MILLIS = 1000;
  private static final int LARGE_PINGS_A_BEAT = 2;

  private static final long ZONE_SILENCE_MILLIS = 300;

  /**
   * For a zone with several voters. Patience makes it a little more than their time between beats.
   */
  private static final long VOTERS_SILENCE_MILLIS = Pulse.BEAT_MILLIS;

  /** Fewer might all be behind one relay, or slow by chance. */
  private static final int LEAST_ZONE_MEMBERS = 10;

  private final int self;
  private final Patience patience;
  private final Map<Integer, Watch> watches = new HashMap<>();
  private long beats;
  private long beatAtMillis;
  private long awakeSinceMillis;
  private long lastWordMillis;

  Liveness(int self, long nowMillis, Patience patience) {
    this.patience = patience;
    this.self = self;
    beatAtMillis = nowMillis;
    awakeSinceMillis = nowMillis;
    lastWordMillis = nowMillis;
  }

  void heard(int member, long nowMillis) {
    lastWordMillis = member == self ? lastWordMillis : nowMillis;
    Watch watch = watches.get(member);
    if (watch != null) {
      watch.heardAtMillis = nowMillis;
      watch.wasHeard = true;
      watch.up = true;
      watch.gone = false;
      watch.cutOff = false;
    }
  }

  void gone(int member) {
    Watch watch = watches.get(member);
    if (watch != null) {
      watch.gone = true;
    }
  }

  /** Returns the members to ping now. Each ping must end in {@link #pinged}. */
  List<Integer> beat(Cluster cluster, int formerLeader, long nowMillis) {
    noteStall(nowMillis);
    beatAtMillis = nowMillis;
    beats++;
    boolean large = patience.isLargeCluster();
    long silenceMillis = patience.millis(large ? LARGE_SILENCE_MILLIS : SILENCE_MILLIS);
    List<Integer> silent = new ArrayList<>();
    for (Member member : cluster.members().values()) {
      if (member.phase() == Member.Phase.RETIRED) {
        watches.remove(member.id());
        continue;
      }
      Watch watch = watches.get(member.id());
      if (watch == null) {
        watch = new Watch();
        watch.up = member.up();
        watch.gone = member.id() == formerLeader;
        watch.heardAtMillis = nowMillis - assumedSilence(member, formerLeader);
        watches.put(member.id(), watch);
      }
      if (member.id() == self) {
        heard(self, nowMillis);
        continue;
      }
      long quietMillis = nowMillis - Math.max(watch.heardAtMillis, watch.pingedAtMillis);
      if (!watch.pinging
          && quietMillis >= (watch.gone && watch.up ? SILENCE_MILLIS : silenceMillis)) {
        silent.add(member.id());
      }
      // By then a member that is alive has found another relay.
      if (large
          && nowMillis - Math.max(watch.heardAtMillis, awakeSinceMillis) >= 2 * silenceMillis) {
        watch.up = false;
      }
    }
    noteSilentZones(cluster, large);
    List<Integer> chosen = large ? mostUrgent(silent) : silent;
    for (int member : chosen) {
      watchOf(member).pinging = true;
      watchOf(member).pingedAtMillis = nowMillis;
    }
    return chosen;
  }

  /**
   * Others may have failed with the former leader. So in a small cluster they have only one beat to
   * be heard before they are pinged.
   */
  private long assumedSilence(Member member, int formerLeader) {
    if (!member.up()) {
      return SWAMPED_MILLIS;
    } else if (member.id() == formerLeader) {
      return 2 * SILENCE_MILLIS;
    }
    boolean isSuccessor = formerLeader != Network.NOBODY && beats == 1;
    return isSuccessor && !patience.isLargeCluster() ? SILENCE_MILLIS - Pulse.BEAT_MILLIS : 0;
  }

  /**
   * Overload does not keep to a zone's bounds. So when not one member of a zone is heard, not even
   * its voters, which need no relay, the zone is cut off. Its members then need no pings in a large
   * cluster, and no extra time in a small one.
   */
  private void noteSilentZones(Cluster cluster, boolean large) {
    Map<String, List<Member>> zones =
        cluster.members().values().stream()
            .filter(member -> member.up() && watches.containsKey(member.id()))
            .collect(Collectors.groupingBy(member -> member.place().zone()));
    for (List<Member> zone : zones.values()) {
      if (large ? isUnheard(zone) : zone.size() > cluster.tolerance() && hasMissedPings(zone)) {
        cutOff(zone);
      }
    }
  }

  /**
   * Takes up what this node found {@link ZoneProbe#lostZone before it was elected}, unless it has
   * heard from that zone since. Call it after a beat.
   */
  void noteLostZone(Cluster cluster, String name) {
    List<Member> zone =
        cluster.members().values().stream()
            .filter(member -> member.place().zone().equals(name))
            .filter(member -> watches.containsKey(member.id()))
            .toList();
    if (zone.stream().noneMatch(member -> watchOf(member.id()).wasHeard)) {
      cutOff(zone);
    }
  }

  private void cutOff(List<Member> zone) {
    for (Member member : zone) {
      watchOf(member.id()).up = false;
      watchOf(member.id()).cutOff = true;
    }
  }

  /** The silence ends at the last word from any other member, so that a deaf leader blames none. */
  private boolean isUnheard(List<Member> zone) {
    long voters = zone.stream().filter(Member::voter).count();
    long since =
        lastWordMillis
            - patience.millis(
                voters >= ZoneProbe.LEAST_VOTERS ? VOTERS_SILENCE_MILLIS : ZONE_SILENCE_MILLIS);
    return awakeSinceMillis <= since
        && zone.size() >= LEAST_ZONE_MEMBERS
        && voters > 0
        && zone.stream().allMatch(member -> watchOf(member.id()).heardAtMillis <= since);
  }

  private boolean hasMissedPings(List<Member> zone) {
    return zone.stream().noneMatch(member -> watchOf(member.id()).up);
  }

  private List<Integer> mostUrgent(List<Integer> silent) {
    Comparator<Watch> urgency =
        Comparator.comparing((Watch watch) -> !watch.up)
            .thenComparing(watch -> !(watch.up && watch.gone))
            .thenComparingLong(watch -> watch.pingedAtMillis);
    return silent.stream()
        .sorted(Comparator.comparing(this::watchOf, urgency))
        .limit(LARGE_PINGS_A_BEAT)
        .toList();
  }

  private Watch watchOf(int member) {
    return Objects.requireNonNull(watches.get(member));
  }

  void pinged(int member, boolean answered, long nowMillis) {
    noteStall(nowMillis);
    Watch watch = watches.get(member);
    if (watch == null) {
      return;
    }
    watch.pinging = false;
    if (answered) {
      heard(member, nowMillis);
    } else if (watch.heardAtMillis < watch.pingedAtMillis
        && awakeSinceMillis <= watch.pingedAtMillis) {
      watch.up = false;
    }
  }

  /**
   * What the ledger should change. A leader that hears no majority may itself be the absent one.
   */
  List<SetUp> corrections(Cluster cluster, Voters voters, long nowMillis) {
    // A large cluster's voters report only every third beat.
    long touchMillis =
        patience.isLargeCluster() ? patience.millis(VOTERS_SILENCE_MILLIS) : SILENCE_MILLIS / 3 * 2;
    boolean inTouch =
        voters.hasMajority(
            voter -> {
              Watch watch = watches.get(voter);
              return watch != null && nowMillis - watch.heardAtMillis < touchMillis;
            });
    // Marking nodes down sets off repairs, which is the last thing that an overloaded cluster
    // needs.
    boolean swamped =
        watches.values().stream().filter(watch -> isNewlyMissed(watch, nowMillis)).count()
            > Math.max(1, cluster.tolerance());
    List<SetUp> changes = new ArrayList<>();
    for (Member member : cluster.members().values()) {
      Watch watch = watches.get(member.id());
      if (watch != null
          && watch.up != member.up()
          && (watch.up || (inTouch && !(swamped && isNewlyMissed(watch, nowMillis))))) {
        changes.add(new SetUp(member.id(), watch.up));
      }
    }
    return changes;
  }

  private static boolean isNewlyMissed(Watch watch, long nowMillis) {
    return !watch.up && !watch.cutOff && nowMillis - watch.heardAtMillis < SWAMPED_MILLIS;
  }

  /** A ping that timed out while this node itself stood still proves nothing. */
  private void noteStall(long nowMillis) {
    if (nowMillis - beatAtMillis > STALL_MILLIS) {
      awakeSinceMillis = nowMillis;
    }
  }
}
