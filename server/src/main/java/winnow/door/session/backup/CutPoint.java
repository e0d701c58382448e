package winnow.door.session.backup;

import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Backlog;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.LoadPause;

/** Waits for a place in the sequence at which a backup or an export may end. */
public final class CutPoint {
  /**
   * A refusal that is no fault, so that a command may go on asking. Those of 0.6.0 try again after
   * any code that begins with 57P0.
   */
  public static final SqlState LOAD_IS_SHOWING = new SqlState("57P0L");

  private static final long WAIT_MILLIS = 10_000;

  private final Ledger ledger;

  CutPoint(Ledger ledger) {
    this.ledger = ledger;
  }

  /**
   * A state at the end of a round that has every acknowledged row, and no part of a transaction in
   * these tables. It is returned once all its rows have their verdicts.
   *
   * <p>Within a round the last stamp may still grow, and {@code as_of} would then lower the number
   * here but not after a restore. The entry that makes a round always leaves no tail.
   */
  LedgerState betweenTransactionsOf(LongPredicate tables) {
    LedgerState first = WinnowException.await(ledger.replica().awaitCommitted(WAIT_MILLIS));
    List<Long> oldest = Backlog.showing(first, tables).stream().limit(1).toList();
    LedgerState state =
        endOfRound(later -> oldest.stream().noneMatch(later.order().backlog()::containsKey));
    if (!Backlog.showing(state, tables).isEmpty()) {
      // Only now, so that one slow load does not keep all others waiting.
      LoadPause.ask(ledger);
      state = endOfRound(later -> Backlog.showing(later, tables).isEmpty());
    }
    covering(state.order().numbered());
    return state;
  }

  LedgerState covering(long seq) {
    return await(later -> later.watermark() >= seq);
  }

  private LedgerState endOfRound(Predicate<LedgerState> reached) {
    return await(later -> later.order().tail().isEmpty() && reached.test(later));
  }

  private LedgerState await(Predicate<LedgerState> reached) {
    LedgerState before = ledger.state();
    return WinnowException.await(
        ledger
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
                }));
  }
}
