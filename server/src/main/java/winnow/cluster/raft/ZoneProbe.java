package winnow.cluster.raft;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Member;
import winnow.cluster.raft.log.Voters;

/**
 * Finds out whether a silent leader's whole zone is out of reach. A large cluster gives its leader
 * long, since it may only be busy. But that would not silence the other voters of just its zone.
 * Only speed rests on this. For one loop, but for {@link #lostZone}.
 */
final class ZoneProbe {
  /** Fewer might all be slow by chance. */
  static final int LEAST_VOTERS = 3;

  /** So many of the zone's other members are asked too, once its voters are late. */
  private static final int WITNESSES = 8;

  /** A zone of which nobody had answered by a time. That holds for as long as the calls do. */
  private record Silence(
      String zone, Set<Integer> asked, Set<Integer> answered, long untilMillis) {}

  private final Host host;
  private final Loop loop;
  private final int self;
  private boolean probing;
  private volatile @Nullable Silence silence;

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
    Set<Integer> answered = ConcurrentHashMap.newKeySet();
    answered.add(self);
    long untilMillis = host.nowMillis() + host.patience().millis(waitMillis);
    voters.all().forEach(voter -> ask(voter, waitMillis, answered));
    loop.after(
        waitMillis / 2,
        () -> {
          boolean majority = voters.hasMajority(answered::contains);
          if (majority && zone.stream().noneMatch(answered::contains)) {
            Set<Integer> asked = new HashSet<>(zone);
            asked.addAll(askWitnesses(cluster, zone, waitMillis, answered));
            String name = requireNonNull(cluster.member(leader)).place().zone();
            loop.after(waitMillis, () -> silence = new Silence(name, asked, answered, untilMillis));
          }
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

  /**
   * The zone of a leader that was just given up, if neither its voters nor some of its other
   * members have answered since. The next leader then need not count their silence anew.
   */
  Optional<String> lostZone() {
    return Optional.ofNullable(silence)
        .filter(last -> host.nowMillis() < last.untilMillis)
        .filter(last -> last.asked.stream().noneMatch(last.answered::contains))
        .map(Silence::zone);
  }

  private List<Integer> askWitnesses(
      Cluster cluster, List<Integer> voters, long waitMillis, Set<Integer> answered) {
    List<Integer> others =
        cluster.up().stream()
            .filter(id -> !voters.contains(id))
            .filter(id -> shareZone(cluster, id, voters.getFirst()))
            .toList();
    // Neighbours in the list may share a machine or a rack.
    List<Integer> witnesses =
        Lists.partition(others, Math.max(1, Math.ceilDiv(others.size(), WITNESSES))).stream()
            .map(List::getLast)
            .toList();
    witnesses.forEach(member -> ask(member, waitMillis, answered));
    return witnesses;
  }

  private void ask(int member, long waitMillis, Set<Integer> answered) {
    var _ =
        host.network()
            .call(member, new Ballots.AskRun(), host.patience().millis(waitMillis))
            .thenRun(() -> answered.add(member));
  }

  private static boolean shareZone(Cluster cluster, int one, int other) {
    Member first = cluster.member(one);
    Member second = cluster.member(other);
    return first != null && second != null && first.place().zone().equals(second.place().zone());
  }
}
