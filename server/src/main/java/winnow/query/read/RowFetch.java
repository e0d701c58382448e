package winnow.query.read;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import winnow.base.host.Hedge;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Request;
import winnow.base.row.Batch;
import winnow.base.row.Column;
import winnow.base.row.LongColumn;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Storage;
import winnow.cluster.ledger.Volumes;
import winnow.cluster.overlay.Routes;
import winnow.query.plan.Plan;
import winnow.rows.store.Copy;
import winnow.rows.store.Store;

/**
 * The short way to one winner that the key index has named, with no plan. A slow holder is raced by
 * the next. A caller for whom one fails makes a {@link ScanCoordinator}, which also reports damage.
 */
public final class RowFetch {
  /** Larger rows would hold up the urgent lane. */
  private static final int MAX_ROW_BYTES = 64 << 10;

  /** Each holder that is asked for a cold row makes its own requests to the bucket. */
  private static final long COLD_HEDGE_MILLIS = 500;

  /** The columns are as in a {@link Plan.Scan} of winners. */
  public record Ask(long table, long extent, int offset, long seq, int[] columns)
      implements Request<Batch> {}

  private final Host host;
  private final Loop loop;
  private final Routes routes;
  private final Hedge hedge = new Hedge();
  private final Ledger ledger;
  private final Store store;
  private final Volumes volumes;
  private final Executor reader;

  RowFetch(Host host, Loop loop, Ledger ledger, Store store, Executor reader) {
    this.host = host;
    this.loop = loop;
    this.routes = new Routes(host, ledger);
    this.ledger = ledger;
    this.store = store;
    this.reader = reader;
    this.volumes = new Volumes(host, ledger);
  }

  /**
   * Reads this node's copy if it has one: on the caller's thread, unless a volume is fetched first.
   */
  public CompletableFuture<Batch> fetch(LedgerState state, Ask ask) {
    var found = volumes.holders(state, ask.table, List.of(ask.extent));
    // A fetched volume arrives on a link's thread, which must not wait for the disk.
    return found.thenComposeAsync(
        holders -> fetch(holders.getOrDefault(ask.extent, List.of()), ask),
        found.isDone() ? Runnable::run : reader);
  }

  private CompletableFuture<Batch> fetch(List<Integer> holders, Ask ask) {
    if (holders.contains(ledger.self())) {
      return answer(ask);
    }
    List<Integer> order =
        Homes.startingAt(ask.offset % Math.max(1, holders.size()), holders).stream()
            .filter(routes::seemsUp)
            .sorted(
                Comparator.<Integer>comparingInt(routes::delayRank)
                    .thenComparing(holder -> !routes.isNeighbour(holder)))
            .toList();
    if (order.isEmpty()) {
      return CompletableFuture.failedFuture(declined());
    }
    long startMillis = host.nowMillis();
    CompletableFuture<Batch> row = new CompletableFuture<>();
    race(order, 0, ask, row);
    return isCold(ask)
        ? row
        : row.whenComplete((_, _) -> hedge.note(host.nowMillis() - startMillis));
  }

  private void race(List<Integer> holders, int turn, Ask ask, CompletableFuture<Batch> row) {
    int holder = holders.get(turn);
    host.network()
        .call(holder, ask, ScanCoordinator.CALL_TIMEOUT_MILLIS)
        .whenComplete(
            (found, error) -> {
              if (error == null) {
                host.patience().retries().succeeded();
                row.complete(found);
              } else {
                row.completeExceptionally(error);
              }
            });
    if (turn + 1 < holders.size()) {
      raceLater(holders, turn + 1, ask, row);
    }
  }

  private void raceLater(List<Integer> holders, int turn, Ask ask, CompletableFuture<Batch> row) {
    Loop.Timer next =
        loop.after(
            isCold(ask) ? COLD_HEDGE_MILLIS : hedge.millisAfter(turn),
            () -> {
              if (!routes.seemsUp(holders.get(turn - 1)) || host.patience().retries().spend(1)) {
                race(holders, turn, ask, row);
              } else {
                raceLater(holders, turn, ask, row);
              }
            });
    row.whenComplete((_, _) -> next.cancel());
  }

  CompletableFuture<Batch> answer(Ask ask) {
    return store.withColdRows(copies -> read(copies, ask), _ -> true, reader);
  }

  private boolean isCold(Ask ask) {
    return ask.seq < Storage.coldIn(ledger.state(), ask.table);
  }

  private CompletableFuture<Batch> read(Store copies, Ask ask) {
    LedgerState state = ledger.state();
    try (Copy copy = copies.open(state, ask.table, ask.extent)) {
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
