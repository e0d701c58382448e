package winnow.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import winnow.base.host.Settings;
import winnow.base.row.Batch;
import winnow.base.row.Field;
import winnow.base.row.LongColumn;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.CatalogCommit;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.LifetimeCommand;
import winnow.cluster.ledger.catalog.ExpiryBound;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.rows.ingest.RowWrite;

/** A simulated cluster of whole nodes with one table, whose rows are a key and a value. */
final class KeyedTable {
  final World world;
  final Table table;
  private final Map<SimHost, Services> services = new HashMap<>();

  KeyedTable(long seed, int nodes, Map<String, String> settings) {
    world =
        new World(
            seed,
            new Settings(settings),
            (host, ledger) -> services.put(host, Services.start(host, ledger)));
    world.consensus().markReturns();
    world.addNodes(nodes);
    List<Field> fields =
        List.of(new Field("key", Type.INT8, true), new Field("value", Type.INT8, true));
    long id = world.consensus().commit(new CatalogCommand.CreateTable("t", fields, List.of(0)));
    table = state().catalog().table(id);
    world.runFor(3_000);
  }

  LedgerState state() {
    return world.consensus().state();
  }

  SimNode node(int position) {
    return world.nodes().get(position);
  }

  Services services(SimNode node) {
    return services.get(node.host());
  }

  /** Stores keys {@code [from, to)} with one value, and waits for their verdicts. */
  void write(long from, long to, long value) {
    long[] keys = LongStream.range(from, to).toArray();
    Batch rows =
        Batch.of(LongColumn.of(keys), LongColumn.of(LongStream.of(keys).map(_ -> value).toArray()));
    long end = world.await(services.get(running().host()).ingest().write(1, table, rows));
    world.runUntil(() -> state().watermark() >= end, 60_000);
  }

  /** Raises the floor. A row with this key gives that its number. */
  void expireBefore(long seq, long key) {
    var expire = new LifetimeCommand.Expire(table.id(), seq, ExpiryBound.NONE.expired());
    var commit = new CatalogCommit(List.of(new CatalogCommit.Step(expire, null)), List.of());
    var row = RowWrite.Part.of(table, Batch.of(LongColumn.of(key), LongColumn.of(1)));
    var write = new RowWrite(0, List.of(row), true, commit, RowWrite.Permit.ALWAYS);
    world.await(services(node(0)).ingest().write(write));
  }

  /** The winners' values by key. */
  Map<Long, Long> winners() {
    return winners(running());
  }

  Map<Long, Long> winners(SimNode node) {
    LedgerState state = world.await(node.ledger().read());
    Plan.Scan scan = new Plan.Scan(table, Plan.Mode.WINNERS, List.of(0, 1), Expr.Literal.TRUE);
    Map<Long, Long> winners = new TreeMap<>();
    for (Batch batch :
        world.await(services.get(node.host()).reads().readAll(state, state.watermark(), scan))) {
      long[] keys = ((LongColumn) batch.column(0)).values();
      long[] values = ((LongColumn) batch.column(1)).values();
      for (int row = 0; row < batch.rows(); row++) {
        assertThat(winners.put(keys[row], values[row])).as("a second winner").isNull();
      }
    }
    return winners;
  }

  private SimNode running() {
    return world.nodes().stream().filter(SimNode::isResponsive).findFirst().orElseThrow();
  }
}
