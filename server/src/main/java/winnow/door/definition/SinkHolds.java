package winnow.door.definition;

import java.util.Optional;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.TableOption;
import winnow.base.row.WinnowException;
import winnow.base.value.Identifiers;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.SinkCommand;
import winnow.cluster.ledger.StoredSink;

/**
 * Keeps rows from expiring before the sinks have written them. This is a courtesy: a sink that a
 * floor passes in spite of it {@linkplain StoredSink#stoppedBy stops}.
 */
final class SinkHolds {
  private static final long CATCH_UP_MILLIS = 10_000;

  private SinkHolds() {}

  /** Lowers the floor that a retention asks for. It blocks while it notes since when. */
  static long limit(Ledger ledger, Table table, long due, long nowMillis) {
    LedgerState state = ledger.state();
    long limit = due;
    for (StoredSink sink : state.sinks().values()) {
      boolean holds = sink.needsRowsOf(state, table.id()) && sink.position() < due;
      long since = sink.heldSince() == 0 ? nowMillis : sink.heldSince();
      if (sink.settings().table() == table.id() && holds != (sink.heldSince() != 0)) {
        WinnowException.await(
            ledger.propose(new SinkCommand.NoteHold(sink.id(), holds ? since : 0)));
      }
      if (holds && nowMillis - since < sink.settings().holdMillis()) {
        limit = Math.min(limit, sink.position());
      }
    }
    return limit;
  }

  /** For a statement that raises the floor. It gives running sinks a moment. */
  static void requirePassed(Ledger ledger, Table table, long seq) {
    LedgerState state =
        WinnowException.await(
            ledger
                .await(
                    later -> behind(later, table, seq).filter(StoredSink::enabled).isEmpty(),
                    CATCH_UP_MILLIS)
                .exceptionally(_ -> ledger.state()));
    Optional<StoredSink> behind = behind(state, table, seq);
    if (behind.isPresent()) {
      throw new WinnowException(
          SqlState.WRONG_STATE,
          "sink \"%s\" has written only the rows below %d"
              .formatted(behind.get().name(), behind.get().position()),
          "Wait for it, expire fewer rows, or drop it.");
    }
  }

  /** For DROP SINK. The rows that it holds would expire before a successor could be made. */
  static void requireNoneHeld(LedgerState state, StoredSink sink) {
    Table table = state.catalog().table(sink.settings().table());
    if (sink.heldSince() != 0
        && table != null
        && table.option(TableOption.RETENTION) != null
        && sink.hasRowsLeft(state, table.id())) {
      throw new WinnowException(
          SqlState.WRONG_STATE,
          "sink \"%s\" keeps rows of table \"%s\" from expiring that it has not written"
              .formatted(sink.name(), table.name()),
          "First ALTER TABLE %s RESET (retention). Set it again once any new sink has been created."
              .formatted(Identifiers.quoteIfNeeded(table.name())));
    }
  }

  private static Optional<StoredSink> behind(LedgerState state, Table table, long seq) {
    return state.sinks().values().stream()
        .filter(sink -> sink.needsRowsOf(state, table.id()) && sink.position() < seq)
        .findFirst();
  }
}
