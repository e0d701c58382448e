package winnow.cluster.raft;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Member;

/**
 * Whom each node would rather follow. Voters follow the leader. The others fall, by id, into about
 * √N groups, and follow their group's first live member, which follows the leader.
 */
final class RelayTree {
  /** Up to this size, a second hop would cost more than it saves. */
  static final int FLAT_MEMBERS = 12;

  private final Cluster cluster;
  private final int groups;
  private final SortedMap<Integer, Integer> relayByGroup = new TreeMap<>();

  RelayTree(Cluster cluster) {
    this.cluster = cluster;
    List<Member> members =
        cluster.members().values().stream().filter(m -> m.phase() != Member.Phase.RETIRED).toList();
    groups = (int) Math.max(1, Math.round(Math.sqrt(members.size())));
    if (members.size() > FLAT_MEMBERS) {
      for (Member member : members) {
        if (member.up() && !member.voter()) {
          relayByGroup.putIfAbsent(member.id() % groups, member.id());
        }
      }
    }
  }

  Cluster cluster() {
    return cluster;
  }

  int parentOf(int node, int leader) {
    Member member = cluster.member(node);
    int relay = relayByGroup.getOrDefault(node % groups, node);
    return relay == node || (member != null && member.voter()) ? leader : relay;
  }

  List<Integer> childrenOfLeader(int leader) {
    return cluster.members().keySet().stream()
        .filter(id -> id != leader && cluster.isUp(id) && parentOf(id, leader) == leader)
        .toList();
  }
}
