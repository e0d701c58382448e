package winnow.door.backup;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Backlog;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.LoadPause;
import winnow.cluster.time.AgreedTime;
import winnow.door.session.Sessions;
import winnow.query.read.ReadPlan;

/** Waits for a place in the sequence at which a backup or an export may end. */
public final class CutPoint {
  /** A refusal that is no fault, so that a command may go on asking. */
  public static final SqlState LOAD_IS_SHOWING = new SqlState("57P0L");

  private static final long WAIT_MILLIS = 10_000;

  private final Ledger ledger;

  public CutPoint(Ledger ledger) {
    this.ledger = ledger;
  }

  /** Blocks while it settles the watermark of every time up to now. */
  public static void settleTimes(Sessions node) {
    node.stamps()
        .settle(
            WinnowException.await(AgreedTime.ask(node.host(), node.ledger().state().cluster())));
  }

  /**
   * A state at the end of a round that has every acknowledged row, and no part of a transaction in
   * these tables. It comes once all its rows have their verdicts.
   *
   * <p>Within a round the last stamp may still grow, and {@code as_of} would then lower the number
   * here but not after a restore. The entry that makes a round always leaves no tail.
   */
  public CompletableFuture<LedgerState> betweenTransactionsOf(LongPredicate tables) {
    return ledger
        .replica()
        .awaitCommitted(WAIT_MILLIS)
        .thenCompose(first -> afterOldestLoad(first, tables))
        .thenCompose(
            state ->
                Backlog.showing(state, tables).isEmpty()
                    ? CompletableFuture.completedFuture(state)
                    : inPauseOfLoads(tables))
        .thenCompose(
            state ->
                covering(state.order().numbered())
                    .thenApply(covered -> requireTrusted(state, covered, tables)));
  }

  /** A restore would show rows whose verdicts are in doubt as if they were right. */
  private static LedgerState requireTrusted(
      LedgerState cut, LedgerState covered, LongPredicate tables) {
    for (long table : covered.order().doubted().keySet()) {
      if (tables.test(table) && cut.catalog().table(table) != null) {
        ReadPlan.requireReadable(covered, cut.order().numbered(), table);
      }
    }
    return cut;
  }

  private CompletableFuture<LedgerState> afterOldestLoad(LedgerState first, LongPredicate tables) {
    List<Long> oldest = Backlog.showing(first, tables).stream().limit(1).toList();
    return endOfRound(later -> oldest.stream().noneMatch(later.order().backlog()::containsKey));
  }

  /** This comes second, so that one slow load does not keep all others waiting. */
  private CompletableFuture<LedgerState> inPauseOfLoads(LongPredicate tables) {
    return LoadPause.propose(ledger)
        .thenCompose(_ -> endOfRound(later -> Backlog.showing(later, tables).isEmpty()));
  }

  CompletableFuture<LedgerState> covering(long seq) {
    return await(later -> later.watermark() >= seq);
  }

  private CompletableFuture<LedgerState> endOfRound(Predicate<LedgerState> reached) {
    return await(later -> later.order().tail().isEmpty() && reached.test(later));
  }

  private CompletableFuture<LedgerState> await(Predicate<LedgerState> reached) {
    LedgerState before = ledger.state();
    return ledger
        .await(reached, WAIT_MILLIS)
        .exceptionally(
            _ -> {
              throw ledger.state().order().backlog().equals(before.order().backlog())
                  ? new WinnowException(
                      SqlState.UNAVAILABLE,
                      "the watermark is held back, so a backup would lack acknowledged rows",
                      "winnow status shows what it waits for.")
                  : new WinnowException(
                      LOAD_IS_SHOWING,
                      "a large transaction's rows are still arriving",
                      "Try again.");
            });
  }
}
