package winnow.verdict.round;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import winnow.base.host.Network;
import winnow.base.host.Settings;
import winnow.base.row.Field;
import winnow.base.row.Type;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.ExtentCommand;
import winnow.cluster.ledger.Ledger;
import winnow.sim.SimNode;
import winnow.sim.World;

class ReporterTest {
  @Test
  void aReportFindsItsWayRoundACutBetweenItsNodeAndTheLeader() {
    Map<Integer, Reports> reports = new HashMap<>();
    World world =
        new World(
            1,
            new Settings(Map.of()),
            (host, ledger) -> reports.put(host.id(), Sequencer.start(host, ledger)));
    Ledger first = world.addNodes(3).getFirst().ledger();
    world.runUntil(() -> first.leader() != Network.NOBODY, 10_000);
    SimNode leader = world.member(first.leader());
    SimNode writer = world.member(leader.id() == 3 ? 2 : 3);
    List<Field> fields = List.of(new Field("id", Type.INT8, true));
    long table = world.consensus().commit(new CatalogCommand.CreateTable("t", fields, List.of(0)));
    long extent =
        world.consensus().commit(new ExtentCommand.Open(table, writer.id(), List.of(1, 2, 3)));
    world.runFor(100);
    world.wires().cut(writer, leader);
    reports.get(writer.id()).submit(new Report.Durable(extent, new int[] {5}));
    world.runFor(1000);
    assertThat(world.consensus().state().order().numbered()).isEqualTo(5);
  }
}
