package winnow.sim;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import winnow.base.host.Host;
import winnow.base.row.Batch;
import winnow.cluster.ledger.LedgerState;
import winnow.query.plan.Bindings;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.projection.GroupKeepers;
import winnow.query.projection.GroupMessages;
import winnow.query.projection.KeptLayout;
import winnow.query.projection.Projections;
import winnow.query.projection.WantedGroups;
import winnow.query.read.Fragment;

/** Reads a projection's stored rows from one keeper of each slice, and asks no other. */
final class KeeperReader {
  static final long CALL_MILLIS = 15_000;
  private static final int ROOM_BYTES = 16 << 10;

  private final Host host;
  private final LedgerState state;
  private final Projections.Entry projection;
  private final int rank;
  private final Expr onKeys;
  private final Fragment page;
  private final List<Batch> groups = new ArrayList<>();
  private int keeper;
  private long read;

  /**
   * @param rank which of each slice's keepers is asked
   * @param onKeys the groups that are wanted, as the zone reads it
   */
  KeeperReader(
      Host host,
      LedgerState state,
      long watermark,
      Projections.Entry projection,
      int rank,
      Expr onKeys,
      String zone) {
    this.host = host;
    this.state = state;
    this.projection = projection;
    this.rank = rank;
    this.onKeys = onKeys;
    Plan stored = new Plan.Input(0, projection.layout().types());
    List<Expr> columns = Expr.refs(stored.types());
    page =
        Fragment.of(
            new Plan.Filter(stored, onKeys.substitute(key -> columns.get(key + 1))),
            new Bindings(Bindings.NONE.arguments(), watermark, zone, 0, 0, Map.of()));
  }

  /** All groups at the state's watermark, from the first keepers. */
  static CompletableFuture<List<Batch>> readAll(
      Host host, LedgerState state, Projections.Entry projection) {
    return new KeeperReader(host, state, state.watermark(), projection, 0, Expr.Literal.TRUE, "UTC")
        .read();
  }

  /** One that fails is left open, as by a coordinator that has been cut off. */
  CompletableFuture<List<Batch>> read() {
    return readFrom(0);
  }

  /** Ends the read of the slice that it has reached. */
  void close() {
    host.network().send(keeper, new GroupMessages.Close(read));
  }

  private CompletableFuture<List<Batch>> readFrom(int slice) {
    if (slice == projection.slices()) {
      return CompletableFuture.completedFuture(groups);
    }
    KeptLayout layout = projection.layout();
    List<Integer> keepers = GroupKeepers.of(state.cluster(), projection, slice);
    keeper = keepers.isEmpty() ? 1 : keepers.get(rank % keepers.size());
    read = host.random().nextLong() | 1;
    GroupMessages.Open open =
        new GroupMessages.Open(
            GroupKeepers.nameOf(layout, slice, projection.slices(), state),
            WantedGroups.ALL.inSlice(slice, projection.slices()),
            onKeys,
            page,
            ROOM_BYTES,
            0,
            read,
            0,
            1);
    return host.network()
        .call(keeper, open, CALL_MILLIS)
        .thenCompose(
            opened -> {
              groups.addAll(opened.rows());
              return opened.hasPages()
                  ? fetch(opened.pageEnds(), 0, 0).thenRun(this::close)
                  : CompletableFuture.completedFuture(null);
            })
        .thenCompose(_ -> readFrom(slice + 1));
  }

  private CompletableFuture<Boolean> fetch(long[] ends, int page, long from) {
    if (page == ends.length) {
      return CompletableFuture.completedFuture(true);
    }
    return host.network()
        .call(keeper, new GroupMessages.Fetch(read, from, ends[page], Long.MAX_VALUE), CALL_MILLIS)
        .thenCompose(
            fetched -> {
              groups.addAll(fetched.rows());
              return fetched.restFrom() > 0
                  ? fetch(ends, page, fetched.restFrom())
                  : fetch(ends, page + 1, ends[page]);
            });
  }
}
