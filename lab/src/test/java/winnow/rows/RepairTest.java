package winnow.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Holding;
import winnow.cluster.ledger.Member;
import winnow.cluster.ledger.MemberCommand;
import winnow.rows.repair.Redundancy;
import winnow.rows.store.FileId;
import winnow.sim.SimDisk;
import winnow.sim.SimNode;

class RepairTest {
  private static final Map<String, String> BRISK =
      Map.of("extent.rows", "300", "repair.downMillis", "5000", "scrub.pauseMillis", "1000");

  @Test
  void wipedNodesAreReplacedUnasked() {
    Rig rig = filled(1, 5);
    for (SimNode node : List.of(rig.node(1), rig.node(3))) {
      node.wipe();
      node.start();
    }
    assertThat(rig.holdings()).isNotEmpty();
    rig.stream(1_000);
    rig.settleAndCheck();
    assertThat(Redundancy.of(rig.state()).tolerance()).isEqualTo(2);
  }

  @Test
  void aNodeThatStaysDownIsReplacedAndCleansUpWhenItReturns() {
    Rig rig = filled(2, 5);
    SimNode away = rig.node(4);
    away.kill();
    rig.world.runFor(20_000);
    assertThat(rig.holdings()).noneMatch(holding -> holding.holders().contains(away.id()));
    away.start();
    rig.settleAndCheck();
    assertThat(Rig.files(away)).isEmpty();
  }

  @Test
  void aNodeRestoredFromAnOldDiskFetchesWhatItLacks() {
    Rig rig = filled(3, 3);
    SimDisk backup = rig.node(1).disk().copy();
    rig.stream(1_500);
    rig.node(1).restore(backup);
    rig.node(1).start();
    rig.settleAndCheck();
  }

  @Test
  void theScrubberMendsFlippedBitsAndLostFiles() {
    Rig rig = filled(4, 3);
    for (String name : Rig.files(rig.node(0))) {
      rig.node(0).disk().flipBit(name);
    }
    Rig.files(rig.node(1)).forEach(rig.node(1).disk()::lose);
    rig.world.runFor(10_000);
    rig.settleAndCheck();
  }

  @Test
  void aSegmentWithoutItsExclusionSetIsRefusedThenFetchedAgain() {
    Rig rig = filled(5, 3);
    Holding segment = rig.holdings().stream().filter(Holding::isSegment).findFirst().orElseThrow();
    SimNode node = rig.node(0);
    node.kill();
    node.disk().lose(FileId.of(segment).path());
    rig.node(1).pause(3_000);
    rig.node(2).pause(3_000);
    var state = rig.state();
    node.start();
    rig.world.runFor(1_000);
    assertThatThrownBy(() -> rig.store(node).open(state, segment.table(), segment.extent()))
        .isInstanceOf(WinnowException.class);
    rig.settleAndCheck();
  }

  @Test
  void aLogThatOutlivedItsLiveSetIsNeverReadAsHavingNoLosers() {
    Rig rig = new Rig(6, 3, BRISK);
    SimNode node = rig.node(1);
    rig.world.await(rig.write(rig.node(0), 200));
    SimDisk withLog = node.disk().copy();
    rig.world.await(rig.write(rig.node(0), 200));
    rig.settleAndCheck();
    var frozen = rig.state();
    Holding segment = rig.holdings().getFirst();
    node.restore(withLog);
    rig.world.wires().isolate(node);
    node.start();
    rig.world.runFor(100);
    assertThat(Rig.files(node))
        .containsExactly(FileId.log(rig.table.id(), segment.extent()).path());
    assertThatThrownBy(() -> rig.store(node).open(frozen, segment.table(), segment.extent()))
        .hasMessageContaining("lacks");
    rig.world.wires().heal();
    rig.settleAndCheck();
  }

  @Test
  void copiesFollowAGrowingClusterAndSpreadOverZones() {
    Rig rig = filled(7, 1);
    rig.world.addNodes(8);
    rig.stream(1_000);
    rig.settleAndCheck();
    var cluster = rig.state().cluster();
    for (Holding holding : rig.holdings()) {
      assertThat(holding.holders()).hasSize(5);
      assertThat(holding.holders().stream().map(id -> cluster.member(id).place().zone()).distinct())
          .hasSize(3);
    }
  }

  @Test
  void aDrainingNodeIsEmptiedButKeepsTheLastGoodCopyUntilAnotherExists() {
    Rig rig = filled(8, 4);
    SimNode leaving = rig.node(2);
    for (Holding holding : rig.holdings()) {
      if (holding.holders().contains(leaving.id())) {
        holding.holders().stream()
            .filter(id -> id != leaving.id())
            .forEach(id -> rig.world.member(id).disk().flipBit(FileId.of(holding).path()));
      }
    }
    rig.world.await(
        leaving.ledger().propose(new MemberCommand.SetPhase(leaving.id(), Member.Phase.DRAINING)));
    rig.world.runFor(10_000);
    rig.settleAndCheck();
    assertThat(Rig.files(leaving)).isEmpty();
  }

  @Test
  void segmentsMoveOntoAddedNodesAndThenStayPut() {
    Rig rig = new Rig(9, 5, Map.of("extent.rows", "50", "balance.leastRows", "1"));
    rig.stream(6_000);
    rig.settleAndCheck();
    rig.world.await(rig.node(0).ledger().propose(new MemberCommand.SetTolerance(2)));

    rig.world.addNodes(4);
    rig.world.runFor(60_000);
    rig.settleAndCheck();

    List<Holding> settled = rig.holdings();
    long mean = settled.stream().mapToLong(h -> rowsOn(h, h.holders().getFirst())).sum() * 3 / 9;
    for (SimNode node : rig.world.nodes()) {
      assertThat(settled.stream().mapToLong(holding -> rowsOn(holding, node.id())).sum())
          .isBetween(mean * 8 / 10, mean * 13 / 10);
    }
    var cluster = rig.state().cluster();
    for (Holding holding : settled) {
      assertThat(holding.holders().stream().map(id -> cluster.member(id).place().zone()))
          .hasSize(3)
          .doesNotHaveDuplicates();
    }
    rig.world.runFor(10_000);
    assertThat(rig.holdings()).isEqualTo(settled);
  }

  private static long rowsOn(Holding holding, int node) {
    return holding.isSegment() && holding.holders().contains(node) ? holding.rows() : 0;
  }

  @Test
  void repairOfSmallSegmentsKeepsToItsRate() {
    int rate = 2_000;
    Rig rig = new Rig(10, 3, Map.of("extent.rows", "50", "repair.bytesPerSecond", "" + rate));
    rig.stream(6_000);
    rig.settleAndCheck();
    SimNode node = rig.node(1);
    long bytes =
        Rig.files(node).stream().mapToLong(name -> node.host().disk().open(name).size()).sum();

    node.wipe();
    node.start();
    long began = rig.world.nowMillis();
    rig.world.runFor(1_000);
    rig.world.runUntil(() -> Redundancy.of(rig.state()).underReplicated() == 0, 300_000);

    long due = 1000 * bytes / rate;
    assertThat(rig.world.nowMillis() - began).isBetween(due * 9 / 10, due + 5_000);
    rig.settleAndCheck();
  }

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 12));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noRowIsLostOrDoubledUnderRandomFaults(long seed) {
    runRandomFaults(seed, BRISK);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void norWhenHoldersBuildTheirOwnSegments(long seed) {
    Map<String, String> settings = new HashMap<>(BRISK);
    settings.put("freeze.ownBuilds", "1");
    runRandomFaults(seed, settings);
  }

  static Rig runRandomFaults(long seed, Map<String, String> settings) {
    Rig rig = new Rig(seed, 3 + 2 * (int) (seed % 3), settings);
    SplittableRandom random = rig.world.random();
    rig.world.wires().setMischief(random.nextInt(3) * 0.01);
    // Only one node ever loses data, so that F is never exceeded.
    SimNode unlucky = rig.node(random.nextInt(3));
    SimDisk backup = unlucky.disk().copy();
    for (int fault = 0; fault < 12; fault++) {
      rig.stream(random.nextInt(600));
      SimNode node = rig.node(random.nextInt(rig.world.nodes().size()));
      List<String> files = Rig.files(unlucky);
      switch (random.nextInt(10)) {
        case 0 -> node.crash();
        case 1 -> node.disk().losePowerAfter(random.nextInt(30));
        case 2 -> node.pause(random.nextInt(2_000));
        case 3 -> rig.world.wires().cut(node, rig.node(random.nextInt(3)));
        case 4 -> node.disk().setFailingSyncs(node.isRunning());
        case 5 -> unlucky.restore(backup);
        case 6 -> files.stream().filter(_ -> random.nextBoolean()).forEach(unlucky.disk()::flipBit);
        case 7 -> backup = unlucky.disk().copy();
        default -> heal(rig);
      }
    }
    rig.world.wires().setMischief(0);
    heal(rig);
    rig.world.runFor(10_000);
    rig.world.nodes().forEach(node -> rig.world.await(rig.write(node, 1)));
    rig.settleAndCheck();
    return rig;
  }

  private static void heal(Rig rig) {
    rig.world.wires().heal();
    for (SimNode node : rig.world.nodes()) {
      node.disk().losePowerAfter(-1);
      node.disk().setFailingSyncs(false);
      node.start();
    }
  }

  private static Rig filled(long seed, int nodes) {
    Rig rig = new Rig(seed, nodes, BRISK);
    rig.stream(1_500);
    rig.settleAndCheck();
    return rig;
  }
}
