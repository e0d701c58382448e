package winnow.door.session.backend;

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
  public static final int MAX_PER_SESSION = 1000;
  private static final int MAX_PAUSE_MILLIS = 200;

  /** Shorter waits cost no entry. It is PostgreSQL's default {@code deadlock_timeout}. */
  private static final long QUIET_WAIT_MILLIS = 1_000;

  private static final long SWEEP_MILLIS = 1_000;
  private static final int MOST_PER_SWEEP = 1_000;

  /** What changes in it belongs to its session's thread. */
  private static final class Claim {
    final Hold hold;
    final Premise premise;
    final long takenAt;
    int lasting;

    /** When it was first taken for the transaction, as a {@link #mark}, or 0. */
    long forTransaction;

    /** Ends once its session's writes are answered: with true if any may yet be numbered. */
    CompletableFuture<Boolean> unsettled = CompletableFuture.completedFuture(false);

    Claim(Hold hold, long takenAt) {
      this.hold = hold;
      this.premise = hold.premise();
      this.takenAt = takenAt;
    }
  }

  private final Host host;
  private final Ledger ledger;
  private final AtomicLong tokens;
  private final AtomicLong takings = new AtomicLong();
  private final Map<Long, Map<String, Claim>> bySession = new ConcurrentHashMap<>();

  /** From before one is proposed until its release has been answered. */
  private final Set<Hold> wanted = ConcurrentHashMap.newKeySet();

  /** Those whose sessions have told the ledger of a wait, and are still in it. */
  private final Set<Hold> waiting = ConcurrentHashMap.newKeySet();

  AdvisoryLocks(Host host, Ledger ledger, Loop loop) {
    this.host = host;
    this.ledger = ledger;
    tokens = new AtomicLong(host.random().nextLong());
    loop.every(SWEEP_MILLIS, this::sweep);
  }

  /** Waits for the lock; without end if the timeout is 0. */
  public void lock(SessionState session, String key, boolean forTransaction, long timeoutMillis) {
    long start = host.nowMillis();
    List<Hold> told = List.of();
    try {
      while (!tryLock(session, key, forTransaction)) {
        long waited = host.nowMillis() - start;
        if (timeoutMillis > 0 && waited >= timeoutMillis) {
          throw new WinnowException(LockCommand.HELD, "canceling statement due to lock timeout");
        }
        if (waited >= QUIET_WAIT_MILLIS) {
          told = claims(session.id()).values().stream().map(claim -> claim.hold).toList();
          tellOfWait(told, key);
        }
        // At random, so that rivals do not all ask at once.
        LockSupport.parkNanos(
            TimeUnit.MILLISECONDS.toNanos(ThreadLocalRandom.current().nextInt(MAX_PAUSE_MILLIS)));
        Cancellation.check();
      }
    } finally {
      if (!told.isEmpty()) {
        told.forEach(waiting::remove);
        ledger.propose(new LockCommand.EndWait(told)).exceptionally(_ -> 0L).join();
      }
    }
  }

  /** Fails if the wait closes a circle. A session without locks is part of none. */
  private void tellOfWait(List<Hold> holds, String key) {
    waiting.addAll(holds);
    if (holds.stream().anyMatch(hold -> !key.equals(hold.awaited(ledger.state().catalog())))) {
      WinnowException.await(ledger.propose(new LockCommand.Wait(holds, key)));
    }
  }

  public boolean tryLock(SessionState session, String key, boolean forTransaction) {
    LedgerState state = session.catchUp();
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
      session.readAtLeast(ledger.state().order().numbered());
    }
    if (forTransaction && claim.forTransaction == 0) {
      claim.forTransaction = takings.incrementAndGet();
    }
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
  public boolean unlock(long session, String key) {
    Claim claim = claims(session).get(key);
    if (claim == null || claim.lasting == 0) {
      return false;
    }
    if (--claim.lasting == 0 && claim.forTransaction == 0) {
      Outcomes.ofProposing("the release", () -> WinnowException.await(release(session, claim)));
    }
    return true;
  }

  /** As {@link #unlock}, as often as it succeeds, for every key. */
  public void unlockAll(long session) {
    List<CompletableFuture<Long>> answers = new ArrayList<>();
    for (Claim claim : List.copyOf(claims(session).values())) {
      claim.lasting = 0;
      if (claim.forTransaction == 0) {
        answers.add(release(session, claim));
      }
    }
    answers.forEach(
        answer -> Outcomes.ofProposing("the release", () -> WinnowException.await(answer)));
  }

  /** Of the locks that a session holds. */
  public List<String> keys(long session) {
    return List.copyOf(claims(session).keySet());
  }

  /** For {@link #releaseSince}. 0 is the mark of any transaction's start. */
  public long mark() {
    return takings.get();
  }

  /** Releases what has been taken only for the transaction, and only since a mark. */
  public void releaseSince(long session, long mark) {
    List<Claim> ended = new ArrayList<>();
    for (Claim claim : claims(session).values()) {
      if (claim.forTransaction > mark) {
        claim.forTransaction = 0;
        if (claim.lasting == 0) {
          ended.add(claim);
        }
      }
    }
    release(session, ended);
  }

  public void releaseAll(long session) {
    release(session, List.copyOf(claims(session).values()));
  }

  /** Never fails. It waits for the ledger, but not for a write that its client has given up. */
  private void release(long session, List<Claim> claims) {
    List<CompletableFuture<Long>> answers = new ArrayList<>();
    for (Claim claim : claims) {
      boolean prompt = claim.unsettled.isDone();
      CompletableFuture<Long> answer = release(session, claim).exceptionally(_ -> 0L);
      if (prompt) {
        answers.add(answer);
      }
    }
    answers.forEach(CompletableFuture::join);
  }

  /**
   * The lock outlasts the writes that were made under it. Refusing them instead would close their
   * extents, which other feeds share.
   */
  private CompletableFuture<Long> release(long session, Claim claim) {
    claims(session).remove(claim.hold.key());
    bySession.computeIfPresent(session, (_, left) -> left.isEmpty() ? null : left);
    return claim
        .unsettled
        .thenCompose(unsettled -> ledger.propose(new LockCommand.Release(claim.hold, unsettled)))
        .whenComplete((_, _) -> wanted.remove(claim.hold));
  }

  /** Notes writes that the session no longer waits for. If they fail, they may yet be numbered. */
  public void noteUnanswered(long session, CompletableFuture<?> writes) {
    CompletableFuture<Boolean> failed = writes.handle((_, failure) -> failure != null);
    for (Claim claim : claims(session).values()) {
      claim.unsettled = claim.unsettled.thenCombine(failed, Boolean::logicalOr);
    }
  }

  /** That the session still has its locks. */
  public List<Premise> premises(long session) {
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
   * answer, and on the leader those of retired nodes. Ends the waits that none of its sessions is
   * in.
   */
  private void sweep() {
    LedgerState state = ledger.state();
    List<Hold> holds = Hold.all(state.catalog());
    List<Hold> rested =
        holds.stream()
            .filter(hold -> hold.node() == ledger.self() && !waiting.contains(hold))
            .filter(hold -> hold.awaited(state.catalog()) != null)
            .limit(MOST_PER_SWEEP)
            .toList();
    if (!rested.isEmpty()) {
      var _ = ledger.propose(new LockCommand.EndWait(rested));
    }
    holds.stream()
        .filter(
            hold ->
                hold.node() == ledger.self()
                    ? !wanted.contains(hold)
                    : ledger.leads() && state.cluster().isRetired(hold.node()))
        .limit(MOST_PER_SWEEP)
        .forEach(hold -> ledger.propose(new LockCommand.Release(hold, true)));
  }
}
