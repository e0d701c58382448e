package winnow.read;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import winnow.host.Network;
import winnow.host.Request;
import winnow.ledger.Ledger;
import winnow.ledger.LedgerState;
import winnow.plan.Plan;
import winnow.row.Batch;
import winnow.row.Column;
import winnow.row.LongColumn;
import winnow.row.SqlState;
import winnow.row.Table;
import winnow.row.WinnowException;
import winnow.store.Copy;
import winnow.store.Store;

/**
 * The short way to one winner that the key index has named: one try at one holder, with no plan. A
 * caller for whom it fails or is slow makes a {@link Read}, which also reports damage.
 */
public final class RowFetch {
  /** Larger rows would hold up the urgent lane. */
  private static final int MAX_ROW_BYTES = 64 << 10;

  /** The columns are as in a {@link Plan.Scan} of winners. */
  public record Ask(long table, long extent, int offset, long seq, int[] columns)
      implements Request<Batch> {}

  private final Network network;
  private final Ledger ledger;
  private final Store store;

  RowFetch(Network network, Ledger ledger, Store store) {
    this.network = network;
    this.ledger = ledger;
    this.store = store;
  }

  /** Reads this node's copy on the caller's thread, if it has one. */
  public CompletableFuture<Batch> fetch(LedgerState state, Ask ask) {
    List<Integer> holders = ReadPlan.holdersOf(state, ask.table, ask.extent);
    if (holders.contains(ledger.self())) {
      return answer(ask);
    }
    for (int i = 0; i < holders.size(); i++) {
      int holder = holders.get((i + ask.offset) % holders.size());
      if (state.cluster().isUp(holder) && !network.suspects(holder)) {
        return network.call(holder, ask, Read.CALL_TIMEOUT_MILLIS);
      }
    }
    return CompletableFuture.failedFuture(declined());
  }

  CompletableFuture<Batch> answer(Ask ask) {
    LedgerState state = ledger.state();
    try (Copy copy = store.open(state, ask.table, ask.extent)) {
      Table table = state.catalog().table(ask.table);
      if (table == null
          || ask.offset >= copy.seqs().rows()
          || copy.seqs().seqAt(ask.offset) != ask.seq
          || copy.losers().contains(ask.offset)) {
        throw declined();
      }
      int held = copy.rows().columnCount();
      int[] stored =
          Arrays.stream(ask.columns).filter(column -> column >= 0 && column < held).toArray();
      Batch values = copy.rows().fetch(stored, new int[] {ask.offset}, 1);
      if (values.sizeBytes() > MAX_ROW_BYTES) {
        throw declined();
      }
      List<Column> columns = new ArrayList<>(ask.columns.length);
      int taken = 0;
      for (int column : ask.columns) {
        if (column == Plan.Scan.SEQ) {
          columns.add(LongColumn.of(ask.seq));
        } else {
          columns.add(
              column < held
                  ? values.column(taken++)
                  : Column.allNull(table.fields().get(column).type(), 1));
        }
      }
      return CompletableFuture.completedFuture(new Batch(1, columns));
    } catch (RuntimeException error) {
      return CompletableFuture.failedFuture(WinnowException.of(error));
    }
  }

  private static WinnowException declined() {
    return new WinnowException(SqlState.UNAVAILABLE, "the row needs a full read");
  }
}
