package winnow.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.ExtentCommand;
import winnow.cluster.ledger.Member;
import winnow.cluster.ledger.MemberCommand;
import winnow.cluster.overlay.Seating;
import winnow.rows.repair.Redundancy;

class SlowMachinesTest {
  private long nextKey;

  @ParameterizedTest
  @EnumSource
  void writesGoRoundASlowLeaderAndFollowerUntilTheyRecover(Slowdown way) {
    KeyedTable t = new KeyedTable(1, 5, Map.of());
    // The writes go through the founder, so another node must lead.
    SimNode founder = t.node(0);
    founder.pause(2_000);
    t.world.runFor(5_000);
    SimNode leader = t.world.consensus().leader();
    List<SimNode> slow = List.of(leader, t.node(leader == t.node(1) ? 2 : 1));
    long healthy = writes(t, 2_000);

    slow.forEach(node -> way.inflict(t.world, node, 12_000));
    writes(t, 8_000);
    assertThat(lagging(t.world)).containsExactlyInAnyOrder(slow.get(0).id(), slow.get(1).id());
    assertThat(t.world.consensus().leader()).isNotIn(slow);
    assertThat(writes(t, 2_000)).isGreaterThan(healthy * 2 / 3);

    writes(t, 20_000);
    assertThat(lagging(t.world)).isEmpty();
    assertThat(t.winners()).hasSize((int) nextKey);
  }

  @ParameterizedTest
  @EnumSource
  void nobodyIsMarkedWhenAllBecomeSlow(Slowdown way) {
    KeyedTable t = new KeyedTable(2, 5, Map.of());
    Set<Integer> marked = everMarked(t.world);
    for (SimNode node : t.world.nodes()) {
      t.world.after(t.world.random().nextInt(300), () -> way.inflict(t.world, node, 30_000));
    }
    t.world.runFor(40_000);
    assertThat(marked).isEmpty();
  }

  @Test
  void aLaggingNodeTakesRowsWhileNoOtherCanAndGetsItsCopiesAfterwards() {
    KeyedTable t = new KeyedTable(3, 3, Map.of());
    t.world
        .consensus()
        .observe(
            (command, _) -> {
              if (command instanceof ExtentCommand.Open open) {
                assertThat(open.holders()).hasSizeGreaterThanOrEqualTo(2);
              }
            });
    Slowdown.NETWORK.inflict(t.world, t.node(1), 15_000);
    writes(t, 6_000);
    assertThat(lagging(t.world)).containsExactly(2);

    t.node(2).kill();
    assertThat(writes(t, 6_000)).isGreaterThan(5);

    t.node(2).start();
    t.world.runFor(30_000);
    assertThat(lagging(t.world)).isEmpty();
    assertThat(Redundancy.of(t.state()).missingCopies()).isZero();
    assertThat(t.winners()).hasSize((int) nextKey);
  }

  @ParameterizedTest
  @EnumSource(names = {"PAUSES", "NETWORK"})
  void aLargeClusterGoesRoundASlowLeaderRelayAndHolders(Slowdown way) {
    ScaleRun run = new ScaleRun(4, 50, Map.of());
    Set<Integer> marked = everMarked(run.world);
    run.warmUp();
    Cluster cluster = run.state().cluster();
    int relay = Seating.of(cluster).relayOf(30);
    Set<Integer> slow = new TreeSet<>(cluster.seats().groups().getLast().subList(0, 2));
    slow.addAll(List.of(relay, run.world.consensus().leader().id()));
    slow.forEach(id -> way.inflict(run.world, run.world.member(id), 20_000));
    run.world.runFor(9_000);
    assertThat(run.toReadable.getMaxValue()).isLessThan(5_000);

    run.toReadable.reset();
    run.reports.reset();
    run.world.runFor(5_000);
    assertThat(marked).isEqualTo(slow);
    assertThat(Seating.of(run.state().cluster()).relayOf(30)).isNotIn(slow);
    assertThat(run.state().extents().unfrozen().values())
        .filteredOn(extent -> !extent.closed() && extent.rows() > 0)
        .allSatisfy(extent -> assertThat(extent.holders()).doesNotContainAnyElementsOf(slow));
    assertThat(run.toReadable.getValueAtPercentile(50)).isLessThan(200);
    assertThat(run.reports.getValueAtPercentile(50)).isLessThan(100);
    assertThat(run.failedWrites + run.failedReads).isZero();
  }

  @Test
  void aBusyNodeIsMarkedOnlyIfItsPeersHaveTimeToSpare() {
    ScaleRun run = new ScaleRun(5, 50, Map.of());
    Set<Integer> marked = everMarked(run.world);
    run.limitCores(12);
    run.warmUp();
    run.world.runFor(7_000);
    assertThat(marked).isEmpty();

    run.limitCores(1);
    run.world.member(30).setSlowness(40);
    run.world.runFor(12_000);
    assertThat(marked).containsExactly(30);
  }

  @Test
  void rowsGoRoundTheLeaderOfALargeClusterOnlyOnceItIsBusy() {
    ScaleRun run = new ScaleRun(5, 50, Map.of());
    run.warmUp();
    int leader = run.world.consensus().leader().id();
    assertThat(run.state().cluster().lags(leader)).isFalse();

    run.limitCores(8);
    run.world.runFor(10_000);

    assertThat(run.world.consensus().leader().id()).isEqualTo(leader);
    assertThat(run.state().cluster().lags(leader)).isTrue();
    assertThat(lagging(run.world)).isEmpty();
    assertThat(run.state().extents().unfrozen().values())
        .filteredOn(extent -> !extent.closed() && extent.rows() > 0)
        .isNotEmpty()
        .allSatisfy(extent -> assertThat(extent.holders()).doesNotContain(leader));
    assertThat(run.failedWrites + run.failedReads).isZero();
  }

  @Test
  void keyRangesLeaveANodeThatLagsButNotOneThatIsOnlyTheBusiest() {
    ScaleRun run = new ScaleRun(5, 40, Map.of("judge.replaceAfterMillis", "1000"));
    long version = run.state().keyMap().version();
    run.limitCores(10);
    run.world.member(30).setSlowness(55);
    run.warmUp();
    run.world.runFor(15_000);
    assertThat(run.state().keyMap().version()).isEqualTo(version);

    run.limitCores(1);
    run.world.member(30).setSlowness(70);
    run.world.runFor(15_000);
    assertThat(lagging(run.world)).containsExactly(30);
    assertThat(run.state().keyMap().ranges()).noneMatch(range -> range.copies().contains(30));
  }

  /** How many writes, one after another, become readable in this time. */
  private long writes(KeyedTable t, long millis) {
    long first = nextKey;
    for (long end = t.world.nowMillis() + millis; t.world.nowMillis() < end; nextKey++) {
      t.write(nextKey, nextKey + 1, 1);
    }
    return nextKey - first;
  }

  private static List<Integer> lagging(World world) {
    Cluster cluster = world.consensus().state().cluster();
    return cluster.members().keySet().stream().filter(cluster::isSlow).toList();
  }

  private static Set<Integer> everMarked(World world) {
    Set<Integer> marked = new TreeSet<>();
    world
        .consensus()
        .observe(
            (command, _) -> {
              if (command instanceof MemberCommand.SetLagging mark
                  && mark.cause() != null
                  && mark.cause() != Member.LagCause.LEADING
                  && mark.cause() != Member.LagCause.FULL) {
                marked.add(mark.member());
              }
            });
    return marked;
  }
}
