package winnow.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.HolderSet;
import winnow.cluster.ledger.Holding;
import winnow.rows.repair.Redundancy;
import winnow.rows.store.Loads;
import winnow.sim.SimNode;

class GroupRepairTest {
  @Test
  void replacedNodesLeaveTheHolderSetsAsTheyBegan() {
    Rig rig = filled(1, 21);
    for (int position : List.of(3, 11, 12)) {
      rig.node(position).wipe();
      rig.node(position).start();
      rig.stream(1_000);
      rig.reseat();
    }
    rig.stream(1_000);
    rig.settleAndCheck();
    assertOnWholeGroups(rig);
  }

  @Test
  void aNodeThatStaysDownIsStoodInForAndKeepsItsCopies() {
    Rig rig = filled(2, 20);
    SimNode away = rig.node(7);
    List<String> segments = Rig.files(away).stream().filter(name -> name.endsWith(".seg")).toList();
    away.kill();
    rig.world.runFor(20_000);
    assertThat(Redundancy.of(rig.state()).underReplicated()).isZero();

    away.start();
    rig.world.runFor(1_500);
    assertThat(Rig.files(away)).containsAll(segments).isNotEmpty();
    rig.settleAndCheck();
    assertOnWholeGroups(rig);
  }

  @Test
  void aZoneThatIsDownForMinutesMovesNoSegment() {
    Rig rig = filled(3, 21);
    List<Holding> segments = rig.holdings().stream().filter(Holding::isSegment).toList();
    Cluster cluster = rig.state().cluster();
    List<SimNode> zone =
        rig.world.nodes().stream()
            .filter(
                node ->
                    cluster
                        .member(node.id())
                        .place()
                        .zone()
                        .equals(cluster.member(3).place().zone()))
            .toList();
    zone.forEach(SimNode::kill);
    rig.stream(3_000);
    rig.world.runFor(100_000);
    assertThat(rig.holdings()).containsAll(segments);

    rig.world.runFor(70_000);
    assertThat(Redundancy.of(rig.state()).underReplicated()).isZero();
    zone.forEach(SimNode::start);
    rig.settleAndCheck();
    assertOnWholeGroups(rig);
  }

  @Test
  void aClusterThatGrowsIntoGroupsSpreadsItsSegmentsOverThem() {
    Rig rig = new Rig(4, 9, Map.of("extent.rows", "30", "balance.leastRows", "1"));
    for (int statement = 0; statement < 200; statement++) {
      rig.world.await(rig.write(rig.node(statement % 2), 30));
    }
    rig.world.addNodes(16);
    rig.world.runFor(1_000);
    rig.reseat();
    rig.world.runFor(200_000);
    rig.settleAndCheck();
    assertOnWholeGroups(rig);
    Loads loads = Loads.ofSegments(rig.state());
    for (List<Integer> group : rig.state().cluster().seats().groups()) {
      assertThat(loads.mostHeld(group)).isBetween(1200L * 8 / 10, 1200L * 14 / 10);
    }
    List<Holding> settled = rig.holdings();
    rig.world.runFor(10_000);
    assertThat(rig.holdings()).isEqualTo(settled);
  }

  private static void assertOnWholeGroups(Rig rig) {
    assertThat(rig.state().extents().holderSets().stream().map(HolderSet::holders))
        .isNotEmpty()
        .isSubsetOf(rig.state().cluster().seats().groups());
  }

  private static Rig filled(long seed, int nodes) {
    Rig rig = new Rig(seed, nodes, Map.of("extent.rows", "20", "repair.downMillis", "5000"));
    rig.reseat();
    rig.stream(3_000);
    rig.settleAndCheck();
    return rig;
  }
}
