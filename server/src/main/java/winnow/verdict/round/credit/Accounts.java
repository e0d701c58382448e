package winnow.verdict.round.credit;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Order;
import winnow.cluster.ledger.Round;

/**
 * The {@link Account}s of one writer's feeds or, on the leader, of the feeds whose large
 * transactions it numbers. It lives on its owner's loop.
 */
public final class Accounts {
  /** Smaller statements are free, since a whole pipeline of them is no burden. */
  private static final int LEAST_ROWS = 64;

  /** Keys count as cold if their verdicts took this long, and one in so many rows lost. */
  private static final long LATE_MILLIS = 200;

  private static final int ROWS_PER_LOSER = 4;

  static final long LEAST_PATIENCE_MILLIS = 10_000;

  /** After this long a feed's next statements go on, whatever it owes. */
  private static final long MOST_OWING_MILLIS = 60_000;

  private static final long FORGET_MILLIS = 600_000;
  private static final int MOST_IDLE_ACCOUNTS = 10_000;
  private static final long SWEEP_MILLIS = 1_000;

  /** A writer's estimate of the cluster's credit is rough, so this much of it counts as all. */
  private static final double SPENT_SHARE = 0.75;

  private record Numbered(Account account, int rows, long endSeq, long atMillis) {}

  private record Repaid(Account account, long numberedMillis, boolean cold) {}

  private final Host host;
  private final Ledger ledger;
  private final Loop loop;
  private final Acknowledgements acknowledgements;
  private final Map<Long, Account> accounts = new ConcurrentHashMap<>();
  private final PriorityQueue<Numbered> unjudged =
      new PriorityQueue<>(Comparator.comparingLong(Numbered::endSeq));
  private final Credit clusterCredit = new Credit();
  private volatile Terms terms;

  public Accounts(Host host, Ledger ledger, Loop loop) {
    this.host = host;
    this.ledger = ledger;
    this.loop = loop;
    acknowledgements = new Acknowledgements(host, ledger);
    terms = Terms.of(ledger.state().cluster(), host);
    loop.every(SWEEP_MILLIS, this::sweep);
  }

  /**
   * Has a statement appended once its feed has credit, which as a rule is at once. A feed's
   * statements keep their order.
   *
   * @param numbered gives the end of its rows, and is completed on the loop
   */
  public void spend(long feed, int rows, CompletableFuture<Long> numbered, Runnable append) {
    Account known = accounts.get(feed);
    if (rows < LEAST_ROWS && (known == null || known.waiting.isEmpty())) {
      append.run();
      return;
    }
    Account account =
        known == null ? new Account(terms(), winners(ledger.state()), host.nowMillis()) : known;
    accounts.put(feed, account);
    account.waiting.add(new Account.Waiting(rows, append));
    numbered.whenComplete(
        (endSeq, failure) -> {
          if (failure == null) {
            unjudged.add(new Numbered(account, rows, endSeq, host.nowMillis()));
          } else {
            loop.execute(() -> forgive(account, rows));
          }
        });
    release(account);
  }

  /** The most rows for a piece of this feed's large transaction. Safe from any thread. */
  public long pieceRows(long feed) {
    Account account = accounts.get(feed);
    return account == null ? terms().leastOldRows() : account.pieceRows();
  }

  /**
   * Gives back the end of some numbered rows once they may be acknowledged. It never fails, and is
   * safe from any thread.
   */
  public CompletableFuture<Long> whenPrompt(long endSeq) {
    return acknowledgements.await(endSeq, terms()).thenApply(_ -> endSeq);
  }

  /**
   * Whether the leader seems to have used up its {@link Grants} in this state, so that durable rows
   * may be queueing for their numbers. Call it for the states in their order.
   */
  public boolean isClusterShort(LedgerState state) {
    Order order = state.order();
    long credit =
        clusterCredit.keys(order.watermark(), host.nowMillis(), terms().leastRows(), terms);
    long largestRound = order.numbered() - order.sealed();
    for (Round round : order.uncovered()) {
      largestRound = Math.max(largestRound, round.rows());
    }
    return Math.max(order.numbered() - order.watermark(), 2 * largestRound) >= SPENT_SHARE * credit;
  }

  /** Repays the feeds whose rows this state covers. */
  public void follow(LedgerState state) {
    if (unjudged.isEmpty() || unjudged.element().endSeq > state.watermark()) {
      return;
    }
    long now = host.nowMillis();
    long lateMillis = host.patience().millis(LATE_MILLIS) + 2 * host.patience().strainMillis();
    List<Extent> own = new ArrayList<>(state.extents().unfrozen().values());
    own.removeIf(extent -> extent.writer() != ledger.self() && extent.committedRows() == 0);
    List<Repaid> repaid = new ArrayList<>();
    while (!unjudged.isEmpty() && unjudged.element().endSeq <= state.watermark()) {
      Numbered done = unjudged.remove();
      OptionalLong lost = lost(own, done);
      lost.ifPresentOrElse(
          count -> done.account.repay(done.rows, count, terms(), now),
          () -> done.account.refund(done.rows));
      boolean cold =
          now - done.atMillis >= lateMillis && lost.orElse(0) * ROWS_PER_LOSER >= done.rows;
      repaid.add(new Repaid(done.account, done.atMillis, cold));
    }
    for (Repaid one : repaid) {
      if (one.account.charge(one.numberedMillis, one.cold, winners(state), terms(), now)) {
        host.meters().counter("winnow.order.replays.slowed").increment();
        loop.after(one.account.restUntilMillis() - now + 1, () -> release(one.account));
      }
    }
    repaid.forEach(one -> release(one.account));
  }

  /** Lets acknowledgements and statements go on, since no verdict can come without a leader. */
  public void stopAwaitingVerdicts() {
    acknowledgements.endWaits();
    while (!unjudged.isEmpty()) {
      forgiveOldest();
    }
  }

  private void forgiveOldest() {
    Numbered oldest = unjudged.remove();
    forgive(oldest.account, oldest.rows);
  }

  private void release(Account account) {
    while (!account.waiting.isEmpty() && account.hasCredit(host.nowMillis())) {
      appendNext(account);
    }
  }

  /** After a fault all that waits goes on, so that it meets the writer's own deadlines. */
  private void forgive(Account account, int rows) {
    account.refund(rows);
    while (!account.waiting.isEmpty()) {
      appendNext(account);
    }
  }

  private static void appendNext(Account account) {
    Account.Waiting next = account.waiting.remove();
    account.spend(next.rows());
    next.append().run();
  }

  private void sweep() {
    long now = host.nowMillis();
    follow(ledger.state());
    while (!unjudged.isEmpty()
        && now - unjudged.element().atMillis
            > Math.min(MOST_OWING_MILLIS, patienceMillis(unjudged.element().endSeq))) {
      forgiveOldest();
    }
    long idleMillis = accounts.size() > MOST_IDLE_ACCOUNTS ? SWEEP_MILLIS : FORGET_MILLIS;
    accounts.values().removeIf(account -> account.isIdleSince(now - idleMillis));
  }

  /** A watermark that takes longer than cold shards would need is held up by a fault. */
  private long patienceMillis(long watermark) {
    long rows = watermark - ledger.state().watermark();
    return Math.max(terms().coldMillis(rows), LEAST_PATIENCE_MILLIS);
  }

  private Terms terms() {
    Terms current = terms.renew(ledger.state().cluster(), host);
    if (current != terms) {
      terms = current;
    }
    return current;
  }

  /** How many of a write's rows lost. Empty once its extents are frozen or dropped. */
  private static OptionalLong lost(List<Extent> own, Numbered write) {
    long found = 0;
    long lost = 0;
    for (Extent extent : own) {
      long from = extent.seqs().rowsBelow(write.endSeq - write.rows);
      long to = extent.seqs().rowsBelow(write.endSeq);
      found += to - from;
      lost += from < to ? extent.losers().rangeCardinality(from, to) : 0;
    }
    return found == 0 ? OptionalLong.empty() : OptionalLong.of(lost);
  }

  private static long winners(LedgerState state) {
    return state.watermark() - state.order().excluded();
  }
}
