package winnow.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import winnow.cluster.ledger.ExtentCommand;
import winnow.cluster.ledger.Holding;
import winnow.cluster.ledger.OrderCommand;
import winnow.rows.repair.Redundancy;
import winnow.sim.SimNode;

/** Three zones of five nodes, so that one zone has room for all copies of an extent. */
class ThreeZonesTest {
  private final Rig rig = new Rig(1, 15, Map.of("extent.rows", "300", "repair.downMillis", "500"));

  @Test
  void aWriterThatReachesOnlyItsOwnZoneRefusesRowsUntilItsLinksReturn() {
    SimNode writer = rig.node(3);
    cutFromOtherZones(writer);

    for (int second = 0; second < 60; second++) {
      rig.write(writer, 5);
      rig.world.runFor(1_000);
    }
    assertThat(rig.writes).noneMatch(Rig.Write::acknowledged);
    assertThatThrownBy(() -> rig.world.await(rig.write(writer, 5)))
        .hasMessageContaining("too few nodes");

    rig.world.wires().heal();
    rig.world.await(rig.write(writer, 5));
    assertThat(rig.holdings()).isNotEmpty().allMatch(this::isInSeveralZones);
  }

  @Test
  void aLogStaysWhileItsSegmentCouldReachOnlyOneZone() {
    rig.world.await(rig.write(rig.node(0), 5));
    for (int zone = 1; zone < 3; zone++) {
      inZone(zone).forEach(node -> node.disk().setFreeBytes(0));
    }
    rig.world.runFor(3_000);

    rig.world.consensus().commit(new ExtentCommand.Close(rig.holdings().getFirst().extent()));
    rig.world.runFor(10_000);

    assertThat(rig.holdings()).isNotEmpty().allMatch(this::isInSeveralZones);
  }

  @Test
  void twoZonesTakeFreezeAndRepairRowsWhileTheThirdIsGone() {
    rig.stream(1_000);
    inZone(2).forEach(SimNode::kill);

    for (SimNode writer : List.of(rig.node(0), rig.node(1))) {
      rig.world.await(rig.write(writer, 400));
    }

    rig.settleAndCheck();
    assertThat(rig.holdings()).anyMatch(Holding::isSegment).allMatch(this::isInSeveralZones);
  }

  @Test
  void anOpenExtentInOneZoneIsClosed() {
    List<Integer> holders = inZone(0).stream().map(SimNode::id).sorted().toList();
    var open = new ExtentCommand.Open(rig.table.id(), holders.getFirst(), holders);
    var state = open.apply(rig.state().at(rig.state().index() + 1));
    var length = new OrderCommand.Length(state.index(), 1);
    state = new OrderCommand.Advance(List.of(), List.of(length)).apply(state);

    assertThat(Redundancy.of(state).repairing()).isOne();
  }

  private void cutFromOtherZones(SimNode node) {
    for (SimNode other : rig.world.nodes()) {
      if (!zone(other.id()).equals(zone(node.id()))) {
        rig.world.wires().cut(node, other);
        rig.world.wires().cut(other, node);
      }
    }
  }

  private List<SimNode> inZone(int zone) {
    return rig.world.nodes().stream().filter(node -> zone(node.id()).equals("z" + zone)).toList();
  }

  private boolean isInSeveralZones(Holding holding) {
    return holding.holders().stream().map(this::zone).distinct().count() > 1;
  }

  private String zone(int id) {
    return rig.state().cluster().member(id).place().zone();
  }
}
