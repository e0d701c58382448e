package winnow.cluster.raft.membership;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.Queues;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import winnow.base.host.Host;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Member;
import winnow.cluster.raft.log.Refusals;

/**
 * Passes the calls of a node that would replace a member on to the oldest member that is up. Each
 * of its seeds would otherwise have that member's rows read for a check of its own. A call goes
 * only to a lower id, and so never in a circle. Safe from any thread.
 */
public final class Referrals {
  private static final long TIMEOUT_MILLIS = 3 * Refusals.PATIENCE_MILLIS;
  private static final int REMEMBERED_NODES = 1024;

  private final Host host;
  private final Roster roster;

  /** The identities of nodes whose call got no answer, as from a member whose disk hangs. */
  private final Queue<Long> unanswered =
      Queues.synchronizedQueue(EvictingQueue.create(REMEMBERED_NODES));

  public Referrals(Host host, Roster roster) {
    this.host = host;
    this.roster = roster;
  }

  /** Empty if this node is to answer by itself. */
  public Optional<CompletableFuture<Welcome>> refer(Cluster cluster, Hello hello) {
    if (unanswered.contains(hello.identity())) {
      return Optional.empty();
    }
    return cluster.members().values().stream()
        .filter(member -> !member.place().link().equals(hello.place().link()))
        .map(Member::id)
        .filter(id -> id < roster.self() && cluster.isUp(id) && !host.network().isBroken(id))
        .min(Integer::compare)
        .map(oldest -> ask(oldest, hello));
  }

  private CompletableFuture<Welcome> ask(int member, Hello hello) {
    // A timeout has the state of a refusal, so only its lateness tells it from one.
    long lateMillis = host.nowMillis() + TIMEOUT_MILLIS * 9 / 10;
    return host.network()
        .call(member, hello, TIMEOUT_MILLIS)
        .whenComplete(
            (_, _) -> {
              if (host.nowMillis() >= lateMillis) {
                unanswered.add(hello.identity());
              }
            });
  }
}
