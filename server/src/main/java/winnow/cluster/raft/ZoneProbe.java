package winnow.cluster.raft;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Member;
import winnow.cluster.raft.log.Voters;

/**
 * Finds out whether a silent leader's whole zone is out of reach. A large cluster gives its leader
 * long, since it may only be busy. But that would not silence the other voters of just its zone.
 * Only speed rests on this. For one loop.
 */
final class ZoneProbe {
  /** Fewer might all be slow by chance. */
  static final int LEAST_VOTERS = 3;

  private final Host host;
  private final Loop loop;
  private final int self;
  private boolean probing;

  ZoneProbe(Host host, Loop loop, int self) {
    this.host = host;
    this.loop = loop;
    this.self = self;
  }

  /**
   * Asks every voter, unless it is doing so already. The zone is lost if none of its voters answers
   * within the wait, while a majority has within half of it.
   */
  void probe(Cluster cluster, Voters voters, int leader, long waitMillis, Runnable ifLost) {
    List<Integer> zone =
        voters.all().stream().filter(id -> shareZone(cluster, id, leader)).toList();
    if (probing || zone.size() < LEAST_VOTERS || zone.contains(self)) {
      return;
    }
    probing = true;
    Set<Integer> answered = new HashSet<>(Set.of(self));
    for (int voter : voters.all()) {
      var _ =
          host.network()
              .call(voter, new Ballots.AskRun(), host.patience().millis(waitMillis))
              .thenRunAsync(() -> answered.add(voter), loop);
    }
    loop.after(
        waitMillis / 2,
        () -> {
          boolean majority = voters.hasMajority(answered::contains);
          loop.after(
              waitMillis / 2,
              () -> {
                probing = false;
                if (majority && zone.stream().noneMatch(answered::contains)) {
                  ifLost.run();
                }
              });
        });
  }

  private static boolean shareZone(Cluster cluster, int one, int other) {
    Member first = cluster.member(one);
    Member second = cluster.member(other);
    return first != null && second != null && first.place().zone().equals(second.place().zone());
  }
}
