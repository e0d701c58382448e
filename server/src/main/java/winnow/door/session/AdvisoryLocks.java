package winnow.door.session;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.LockCommand;
import winnow.cluster.ledger.LockCommand.Hold;
import winnow.cluster.ledger.Premise;

/**
 * The exclusive advisory locks of this node's sessions, which migration tools take. The ledger
 * decides who has one: see {@link LockCommand}.
 */
public final class AdvisoryLocks {
  static final int MAX_PER_SESSION = 1000;
  private static final int MAX_PAUSE_MILLIS = 200;
  private static final long SWEEP_MILLIS = 1_000;
  private static final int MOST_PER_SWEEP = 1_000;

  /** What changes in it belongs to its session's thread. */
  private static final class Claim {
    final Hold hold;
    final Premise premise;
    final long takenAt;
    int lasting;
    boolean forTransaction;
    boolean unsettled;

    Claim(Hold hold, long takenAt) {
      this.hold = hold;
      this.premise = hold.premise();
      this.takenAt = takenAt;
    }
  }

  private final Host host;
  private final Ledger ledger;
  private final AtomicLong tokens;
  private final Map<Long, Map<String, Claim>> bySession = new ConcurrentHashMap<>();

  /** From before one is proposed until its release has been answered. */
  private final Set<Hold> wanted = ConcurrentHashMap.newKeySet();

  AdvisoryLocks(Host host, Ledger ledger, Loop loop) {
    this.host = host;
    this.ledger = ledger;
    tokens = new AtomicLong(host.random().nextLong());
    loop.every(SWEEP_MILLIS, this::sweep);
  }

  /** Waits for the lock; without end if the timeout is 0. */
  void lock(Session session, String key, boolean forTransaction, long timeoutMillis) {
    long deadline = host.wallMillis() + timeoutMillis;
    while (!tryLock(session, key, forTransaction)) {
      if (timeoutMillis > 0 && host.wallMillis() >= deadline) {
        throw new WinnowException(LockCommand.HELD, "canceling statement due to lock timeout");
      }
      // At random, so that rivals do not all ask at once.
      LockSupport.parkNanos(
          TimeUnit.MILLISECONDS.toNanos(ThreadLocalRandom.current().nextInt(MAX_PAUSE_MILLIS)));
      Cancellation.check();
    }
  }

  boolean tryLock(Session session, String key, boolean forTransaction) {
    LedgerState state = session.transaction().catchUp();
    Claim claim = claims(session.id()).get(key);
    if (claim == null) {
      if (claims(session.id()).size() == MAX_PER_SESSION) {
        throw new WinnowException(
            SqlState.LIMIT_EXCEEDED,
            "a session may hold at most " + MAX_PER_SESSION + " advisory locks");
      }
      claim = LockCommand.Take.isPossible(state, key) ? take(key) : null;
      if (claim == null) {
        return false;
      }
      bySession.computeIfAbsent(session.id(), _ -> new ConcurrentHashMap<>()).put(key, claim);
      session.transaction().readAtLeast(ledger.state().order().numbered());
    }
    claim.forTransaction |= forTransaction;
    claim.lasting += forTransaction ? 0 : 1;
    return true;
  }

  private @Nullable Claim take(String key) {
    Hold hold = new Hold(key, ledger.self(), tokens.incrementAndGet());
    wanted.add(hold);
    try {
      return new Claim(hold, WinnowException.await(ledger.propose(new LockCommand.Take(hold))));
    } catch (WinnowException failure) {
      wanted.remove(hold);
      if (failure.state().equals(LockCommand.HELD)) {
        return null;
      }
      throw failure;
    }
  }

  /**
   * Fails if the lock turns out to have been lost, so that what was done under it is not committed.
   */
  boolean unlock(long session, String key) {
    Claim claim = claims(session).get(key);
    if (claim == null || claim.lasting == 0) {
      return false;
    }
    if (--claim.lasting == 0 && !claim.forTransaction) {
      Outcomes.ofProposing("the release", () -> WinnowException.await(release(session, claim)));
    }
    return true;
  }

  /** Releases what was taken for the transaction, or everything. Blocks, and never fails. */
  void release(long session, boolean all) {
    List<CompletableFuture<Long>> answers = new ArrayList<>();
    for (Claim claim : claims(session).values()) {
      claim.forTransaction = false;
      if (all || claim.lasting == 0) {
        answers.add(release(session, claim).exceptionally(_ -> 0L));
      }
    }
    answers.forEach(CompletableFuture::join);
  }

  private CompletableFuture<Long> release(long session, Claim claim) {
    claims(session).remove(claim.hold.key());
    bySession.computeIfPresent(session, (_, left) -> left.isEmpty() ? null : left);
    return ledger
        .propose(new LockCommand.Release(claim.hold, claim.unsettled))
        .whenComplete((_, _) -> wanted.remove(claim.hold));
  }

  /** Notes that some of the session's rows may or may not be numbered later. */
  void noteUnsettled(long session) {
    claims(session).values().forEach(claim -> claim.unsettled = true);
  }

  /** That the session still has its locks. */
  List<Premise> premises(long session) {
    Map<String, Claim> claims = claims(session);
    return claims.isEmpty()
        ? List.of()
        : claims.values().stream().map(claim -> claim.premise).toList();
  }

  /** Whether this state shows that one of the session's locks is gone. Safe from any thread. */
  boolean hasLostAny(long session, LedgerState state) {
    return claims(session).values().stream()
        .anyMatch(claim -> claim.takenAt <= state.index() && !claim.premise.holds(state.catalog()));
  }

  private Map<String, Claim> claims(long session) {
    return bySession.getOrDefault(session, Map.of());
  }

  /**
   * Releases the locks that no session has: this node's after a restart or a proposal without an
   * answer, and on the leader those of retired nodes.
   */
  private void sweep() {
    LedgerState state = ledger.state();
    Hold.all(state.catalog()).stream()
        .filter(
            hold ->
                hold.node() == ledger.self()
                    ? !wanted.contains(hold)
                    : ledger.leads() && state.cluster().isRetired(hold.node()))
        .limit(MOST_PER_SWEEP)
        .forEach(hold -> ledger.propose(new LockCommand.Release(hold, true)));
  }
}
