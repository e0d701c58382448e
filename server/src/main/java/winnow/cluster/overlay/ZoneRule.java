package winnow.cluster.overlay;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.Collection;
import java.util.List;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Member;

/**
 * Nothing rests on one zone: no zone has all copies of anything, nor a majority of the votes.
 *
 * <p>The rule binds a cluster that could serve without any one of its zones. That takes three
 * zones, and F + 1 active members outside each. So the rule can still be met with a whole zone
 * down, or any F nodes. Whether it binds does not depend on who is up.
 */
public final class ZoneRule {
  private static final int LEAST_ZONES = 3;

  private static final LoadingCache<Cluster, ZoneRule> KNOWN =
      Caffeine.newBuilder().executor(Runnable::run).weakKeys().maximumSize(8).build(ZoneRule::new);

  private final Cluster cluster;
  private final boolean bindsVotes;
  private final boolean bindsCopies;
  private final int outsideLargestZone;

  private ZoneRule(Cluster cluster) {
    this.cluster = cluster;
    Seating seating = Seating.of(cluster);
    List<Integer> active = cluster.active().stream().map(Member::id).toList();
    outsideLargestZone =
        active.size()
            - zonesOf(active).entrySet().stream()
                .mapToInt(Multiset.Entry::getCount)
                .max()
                .orElse(0);
    bindsVotes = canSpareAnyZone(active);
    bindsCopies = canSpareAnyZone(active.stream().filter(id -> !seating.isSpared(id)).toList());
  }

  public static ZoneRule of(Cluster cluster) {
    return KNOWN.get(cluster);
  }

  /** Whether something may be kept on these nodes alone, as far as their zones go. */
  public boolean allowsCopies(Collection<Integer> nodes) {
    return !bindsCopies || zonesOf(nodes).elementSet().size() > 1;
  }

  /** Whether what is on these nodes outlives any F nodes, and any one zone. */
  public boolean isSafeOn(Collection<Integer> nodes) {
    return nodes.size() > cluster.tolerance() && allowsCopies(nodes);
  }

  /** Whether no zone has too many of these votes. */
  public boolean allowsVoters(Collection<Integer> voters) {
    return voters.stream().noneMatch(voter -> hasTooManyVotes(zoneOf(voter), voters));
  }

  public boolean hasTooManyVotes(String zone, Collection<Integer> voters) {
    int minority = Math.clamp((voters.size() - 1) / 2, cluster.tolerance(), mostVotes());
    return bindsVotes && zonesOf(voters).count(zone) > minority;
  }

  public boolean hasRoomForVote(String zone, Collection<Integer> voters) {
    return !bindsVotes || zonesOf(voters).count(zone) < mostVotes();
  }

  private int mostVotes() {
    return cluster.tolerance() + SpareVoters.of(cluster);
  }

  /** The most votes that a zone could take with it, and leave members enough for a majority. */
  int mostLostVotes() {
    return bindsVotes ? outsideLargestZone - 1 : Integer.MAX_VALUE;
  }

  private boolean canSpareAnyZone(List<Integer> nodes) {
    Multiset<String> zones = zonesOf(nodes);
    int tolerance = cluster.tolerance();
    return tolerance > 0
        && zones.elementSet().size() >= LEAST_ZONES
        && zones.entrySet().stream().allMatch(zone -> nodes.size() - zone.getCount() > tolerance);
  }

  /** Retired members have nothing, and so are left out. */
  private Multiset<String> zonesOf(Collection<Integer> nodes) {
    Multiset<String> zones = HashMultiset.create();
    for (int node : nodes) {
      if (!cluster.isRetired(node)) {
        zones.add(zoneOf(node));
      }
    }
    return zones;
  }

  private String zoneOf(int node) {
    Member member = cluster.member(node);
    return member == null ? "" : member.place().zone();
  }
}
