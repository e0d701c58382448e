package winnow.known;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import winnow.KnownBug;
import winnow.base.host.Host;
import winnow.base.host.Settings;
import winnow.base.row.Batch;
import winnow.base.row.Field;
import winnow.base.row.LongColumn;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.MemberCommand;
import winnow.cluster.ledger.Stamp;
import winnow.cluster.ledger.Stamps;
import winnow.node.DataPath;
import winnow.rows.ingest.Ingest;
import winnow.sim.SimNode;
import winnow.sim.World;

class ClocksGoBackTest {
  private static final long HOUR = 3_600_000;

  private final Map<Integer, Ingest> writers = new HashMap<>();
  private final World world =
      new World(
          1,
          new Settings(Map.of()),
          (host, ledger) ->
              writers.put(host.id(), DataPath.start(withClock(host), ledger).ingest()));
  private long clocksOffMillis;

  @Test
  void aRowsArrivalTimeIsRightOrUnknownAfterTheClocksWentBack() {
    world.runFor(2 * HOUR);
    SimNode node = world.addNodes(3).getFirst();
    world.consensus().commit(new MemberCommand.SetVoters(List.of(1, 2, 3)));
    List<Field> fields = List.of(new Field("id", Type.INT8, true));
    long id = world.consensus().commit(new CatalogCommand.CreateTable("t", fields, List.of(0)));
    Table table = world.consensus().state().catalog().table(id);
    assertThat(arrivalOfALaterRow(node, table)).isEqualTo("right");

    clocksOffMillis = -HOUR;
    String arrival = arrivalOfALaterRow(node, table);

    KnownBug.shows("stale", () -> assertThat(arrival).isIn("right", "unknown"));
  }

  /** A time is right by the true clock or by the voters' own. */
  private String arrivalOfALaterRow(SimNode node, Table table) {
    world.runFor(60_000);
    Batch row = Batch.of(LongColumn.of(world.nowMillis()));
    long seq = world.await(writers.get(node.id()).write(1, table, row)) - 1;
    long arrivedMillis = world.nowMillis();
    world.runFor(1_000);
    Stamp stamp = new Stamps(node.host(), node.ledger()).ofRow(seq);
    if (stamp.isBlind()) {
      return "unknown";
    }
    long errorMillis = stamp.firstMillis() - arrivedMillis;
    return Math.min(Math.abs(errorMillis), Math.abs(errorMillis - clocksOffMillis)) < 1_000
        ? "right"
        : "stale";
  }

  private Host withClock(Host host) {
    return (Host)
        Proxy.newProxyInstance(
            Host.class.getClassLoader(),
            new Class<?>[] {Host.class},
            (_, method, arguments) ->
                method.getName().equals("wallMillis")
                    ? host.wallMillis() + clocksOffMillis
                    : method.invoke(host, arguments));
  }
}
