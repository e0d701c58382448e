package winnow.door.session;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Request;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Ledger;

/**
 * Exclusive advisory locks, which migration tools take. A node notes a session's claim first, and
 * then asks every other node that is up whether it has one too, so of two rivals at least one sees
 * the other. The locks of a node that is marked down no longer count.
 */
public final class AdvisoryLocks {
  static final int MAX_PER_SESSION = 1000;
  private static final long CALL_MILLIS = 3000;
  private static final int MAX_PAUSE_MILLIS = 200;

  record IsClaimed(String key) implements Request<Boolean> {}

  private static final class Claim {
    final long session;
    int lasting;
    boolean forTransaction;

    Claim(long session) {
      this.session = session;
    }
  }

  private final Host host;
  private final Ledger ledger;
  private final Map<String, Claim> claims = new ConcurrentHashMap<>();

  /** Each set, and each claim's counts, belong to their session's thread. */
  private final Map<Long, Set<String>> keysBySession = new ConcurrentHashMap<>();

  AdvisoryLocks(Host host, Ledger ledger) {
    this.host = host;
    this.ledger = ledger;
  }

  /** Starts answering other nodes. */
  void serve(Loop loop) {
    host.network()
        .serve(
            IsClaimed.class,
            loop,
            (_, asked) -> CompletableFuture.completedFuture(claims.containsKey(asked.key)));
  }

  /** Waits for the lock; without end if the timeout is 0. */
  void lock(long session, String key, boolean forTransaction, long timeoutMillis) {
    long deadline = host.wallMillis() + timeoutMillis;
    while (!tryLock(session, key, forTransaction)) {
      if (timeoutMillis > 0 && host.wallMillis() >= deadline) {
        throw new WinnowException(new SqlState("55P03"), "canceling statement due to lock timeout");
      }
      // At random, since two rivals may both have stepped back.
      LockSupport.parkNanos(
          TimeUnit.MILLISECONDS.toNanos(ThreadLocalRandom.current().nextInt(MAX_PAUSE_MILLIS)));
      Cancellation.check();
    }
  }

  boolean tryLock(long session, String key, boolean forTransaction) {
    Set<String> keys = keysBySession.computeIfAbsent(session, _ -> new HashSet<>());
    if (keys.size() == MAX_PER_SESSION && !keys.contains(key)) {
      throw new WinnowException(
          SqlState.LIMIT_EXCEEDED,
          "a session may hold at most " + MAX_PER_SESSION + " advisory locks");
    }
    Claim claim = claims.computeIfAbsent(key, _ -> new Claim(session));
    if (claim.session != session) {
      return false;
    }
    try {
      if (keys.add(key) && isClaimedElsewhere(key)) {
        return false;
      }
      claim.forTransaction |= forTransaction;
      claim.lasting += forTransaction ? 0 : 1;
      return true;
    } finally {
      dropIfUnused(key, claim, keys);
    }
  }

  /** A node that does not answer may have the lock. */
  private boolean isClaimedElsewhere(String key) {
    Cluster cluster = ledger.state().cluster();
    List<CompletableFuture<Boolean>> answers =
        cluster.members().keySet().stream()
            .filter(node -> node != ledger.self() && cluster.isUp(node))
            .map(
                node ->
                    host.network()
                        .call(node, new IsClaimed(key), CALL_MILLIS)
                        .exceptionally(_ -> true))
            .toList();
    return answers.stream().anyMatch(WinnowException::await);
  }

  boolean unlock(long session, String key) {
    Claim claim = claims.get(key);
    if (claim == null || claim.session != session || claim.lasting == 0) {
      return false;
    }
    claim.lasting--;
    dropIfUnused(key, claim, Objects.requireNonNull(keysBySession.get(session)));
    return true;
  }

  /** Releases what was taken for the transaction, or everything. */
  void release(long session, boolean all) {
    Set<String> keys = keysBySession.get(session);
    if (keys == null) {
      return;
    }
    for (String key : List.copyOf(keys)) {
      Claim claim = Objects.requireNonNull(claims.get(key));
      claim.forTransaction = false;
      claim.lasting = all ? 0 : claim.lasting;
      dropIfUnused(key, claim, keys);
    }
    if (keys.isEmpty()) {
      keysBySession.remove(session);
    }
  }

  private void dropIfUnused(String key, Claim claim, Set<String> keys) {
    if (claim.lasting == 0 && !claim.forTransaction) {
      keys.remove(key);
      claims.remove(key);
    }
  }
}
