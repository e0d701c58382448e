package winnow.cluster.raft;

import java.util.HashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import winnow.base.host.Network;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Member;

/**
 * The newest that this node has heard of the members, from its papers, its peers or its history. It
 * serves to find them, also while the ledger cannot be read. Safe from any thread.
 */
final class Roster implements Network.Directory {
  private final int self;

  /** Addresses that members gave themselves, and that the ledger does not show yet. */
  private final Map<Integer, String> announced = new ConcurrentHashMap<>();

  private final Set<Integer> replaced = ConcurrentHashMap.newKeySet();
  private volatile Cluster cluster;
  private long index;
  private long committed = -1;

  Roster(NodeIdentity papers, String link) {
    self = papers.member();
    cluster = papers.cluster();
    index = papers.index();
    announce(self, link);
  }

  int self() {
    return self;
  }

  Cluster cluster() {
    return cluster;
  }

  /** An index that is known to have been committed. */
  synchronized long index() {
    return Math.max(index, committed);
  }

  synchronized void noteCommitted(long atIndex) {
    committed = Math.max(committed, atIndex);
  }

  synchronized MemberAdmission.Welcome welcome(int member) {
    return new MemberAdmission.Welcome(member, index, cluster, Map.copyOf(announced));
  }

  synchronized void learn(long atIndex, Cluster seen) {
    if (atIndex > index && !seen.members().isEmpty()) {
      index = atIndex;
      if (seen != cluster) {
        Cluster before = cluster;
        cluster = seen;
        announced.keySet().removeIf(id -> id != self && !link(before, id).equals(link(seen, id)));
      }
    }
  }

  synchronized void announce(int member, String link) {
    if (link(cluster, member).equals(Optional.of(link))) {
      announced.remove(member);
    } else {
      announced.put(member, link);
    }
  }

  /** A node with an empty disk is at this address, so whoever was there is gone. */
  void noteNewcomer(String link, long identity) {
    cluster.members().values().stream()
        .filter(
            member ->
                member.identity() != identity && addressOf(member.id()).equals(Optional.of(link)))
        .forEach(member -> replaced.add(member.id()));
  }

  /** The members whose address a node with an empty disk has taken, now or before a restart. */
  Set<Integer> replaced() {
    Set<Integer> gone = new HashSet<>(replaced);
    Set<Optional<String>> taken = new HashSet<>();
    for (Member member : cluster.members().descendingMap().values()) {
      if (!taken.add(addressOf(member.id())) && member.phase() == Member.Phase.RETIRED) {
        gone.add(member.id());
      }
    }
    return gone;
  }

  /** Every other member that might answer. */
  NavigableSet<Integer> others() {
    NavigableSet<Integer> ids = new TreeSet<>(announced.keySet());
    cluster.members().values().stream()
        .filter(member -> member.phase() != Member.Phase.RETIRED)
        .forEach(member -> ids.add(member.id()));
    ids.remove(self);
    return ids;
  }

  @Override
  public Optional<String> addressOf(int node) {
    return Optional.ofNullable(announced.get(node)).or(() -> link(cluster, node));
  }

  private static Optional<String> link(Cluster cluster, int node) {
    return Optional.ofNullable(cluster.member(node)).map(member -> member.place().link());
  }
}
