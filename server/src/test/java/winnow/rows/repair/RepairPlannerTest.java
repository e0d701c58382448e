package winnow.rows.repair;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.pcollections.TreePMap;
import winnow.base.wire.Codec;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Command;
import winnow.cluster.ledger.Extents;
import winnow.cluster.ledger.Frozen;
import winnow.cluster.ledger.Holding;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Member;
import winnow.cluster.ledger.MemberCommand;
import winnow.cluster.raft.Clusters;
import winnow.rows.store.HolderPlacement;
import winnow.rows.store.SeatPlan;

class RepairPlannerTest {
  private LedgerState state = LedgerState.EMPTY;

  @Test
  void aLostNodesCopiesAreMadeByManyNodesAndThenGatherOnItsSuccessor() {
    apply(new MemberCommand.Found(1, 1, Cluster.AUTOMATIC, 0, place(0)));
    IntStream.range(1, 60).forEach(node -> apply(new MemberCommand.Join(node, place(node))));
    reseat();
    TreeMap<Long, Frozen> segments = new TreeMap<>();
    for (long id = 0; id < 12 * 300; id++) {
      List<Integer> group = state.cluster().seats().groups().get((int) id % 12);
      segments.put(id, new Frozen(id, group, 1 << 20, 0, id << 20, (id + 1) << 20, 0));
    }
    state = state.with(new Extents(TreePMap.empty(), Map.of(1L, segments)));
    // The seats must outlive a snapshot.
    state = Codec.decode(LedgerState.class, Codec.encode(LedgerState.class, state));
    assertThat(state.cluster().seats().groups()).hasSize(12);
    apply(new MemberCommand.Join(100, place(30)));
    reseat();

    Multiset<Integer> restorers = step(RepairPlanner.Kind.RESTORE);
    assertThat(restorers).hasSize(300);
    assertThat(restorers.entrySet()).hasSize(8).allMatch(share -> share.getCount() < 50);
    assertThat(Redundancy.of(state).underReplicated()).isZero();

    assertThat(step(RepairPlanner.Kind.SHIFT)).containsOnly(61);
    step(RepairPlanner.Kind.DROP);
    assertThat(Redundancy.of(state).repairing()).isZero();
    assertThat(state.extents().holderSets()).hasSize(12);
  }

  @Test
  void gatheringOnAGroupThatLacksAZoneKeepsACopyThere() {
    state = Clusters.inZones("a".repeat(23) + "bb");
    reseat();
    List<Integer> home = groupOfOneZone();
    holdOneSegment(List.of(home.get(0), home.get(1), home.get(2), 24, 25));

    step(RepairPlanner.Kind.SHIFT);
    step(RepairPlanner.Kind.SHIFT);
    step(RepairPlanner.Kind.DROP);

    assertThat(state.extents().holderSets())
        .singleElement()
        .satisfies(
            set -> assertThat(set.holders()).hasSize(6).containsAll(home).containsAnyOf(24, 25));
    assertThat(Redundancy.of(state).repairing()).isZero();
  }

  @Test
  void theExtraCopyInASmallZoneDrawsNoOtherCopiesAfterIt() {
    state = Clusters.inZones("a".repeat(23) + "bb");
    reseat();
    List<Integer> holders = Balance.with(groupOfOneZone(), 24);
    holdOneSegment(holders);

    assertThat(planner(0).next(holders)).isEmpty();
  }

  @Test
  void segmentsWithAnExtraCopyAreBalancedToo() {
    state = Clusters.inZones("a".repeat(23) + "bb");
    reseat();
    List<Integer> holders = Balance.with(groupOfOneZone(), 24);
    TreeMap<Long, Frozen> segments = new TreeMap<>();
    for (long id = 0; id < 100; id++) {
      segments.put(id, new Frozen(id, holders, 1000, 0, id * 1000, id * 1000 + 1000, 0));
    }
    state = state.with(new Extents(TreePMap.empty(), Map.of(1L, segments)));

    assertThat(state.cluster().members().keySet())
        .anyMatch(node -> !new Balance(state, 0).wantedBy(node, planner(0)).isEmpty());
  }

  @Test
  void aSegmentOnAGroupOfOneZoneGetsACopyInAnother() {
    List<Integer> home = groupInTheLargestOfThreeZones();
    holdOneSegment(home);

    assertThat(step(RepairPlanner.Kind.RESTORE)).singleElement().matches(node -> node > 40);
    assertThat(Redundancy.of(state).repairing()).isZero();
  }

  @Test
  void noCopyIsDroppedOnTheWordOfOneZone() {
    List<Integer> holders = Balance.with(Balance.with(groupInTheLargestOfThreeZones(), 41), 45);

    assertThat(planner(0).next(holders).orElseThrow().vouchers()).containsAnyOf(41, 45);
  }

  @Test
  void theOnlyCopyInAnotherZoneIsKeptWhileItsHolderIsDown() {
    state = Clusters.inZones("aaaaabbbbbccccc");
    apply(new MemberCommand.SetUp(6, false));

    assertThat(planner(0).next(List.of(1, 2, 3, 4, 5, 6))).isEmpty();
  }

  private List<Integer> groupInTheLargestOfThreeZones() {
    state = Clusters.inZones("a".repeat(40) + "bcccb");
    reseat();
    return state.cluster().seats().groups().stream()
        .filter(group -> group.stream().allMatch(node -> node <= 40))
        .findFirst()
        .orElseThrow();
  }

  private List<Integer> groupOfOneZone() {
    return state.cluster().seats().groups().stream()
        .filter(group -> group.getLast() < 24)
        .findFirst()
        .orElseThrow();
  }

  private void holdOneSegment(List<Integer> holders) {
    Frozen segment = new Frozen(0, holders, 1000, 0, 0, 1000, 0);
    state =
        state.with(new Extents(TreePMap.empty(), Map.of(1L, new TreeMap<>(Map.of(0L, segment)))));
  }

  private RepairPlanner planner(long leastRows) {
    return new RepairPlanner(
        state.cluster(),
        new HolderPlacement(state.cluster()),
        RepairPlanner.Overdue.NOBODY,
        new Balance(state, leastRows));
  }

  /** Takes all steps that are due, which must be of one kind, and returns their actors. */
  private Multiset<Integer> step(RepairPlanner.Kind kind) {
    RepairPlanner planner = planner(8 << 20);
    Multiset<Integer> actors = HashMultiset.create();
    Holding.forEach(
        state,
        holding ->
            planner
                .next(holding)
                .ifPresent(
                    step -> {
                      assertThat(step.kind()).isEqualTo(kind);
                      actors.add(step.actor());
                      apply(holding.moveTo(step.holders()));
                    }));
    return actors;
  }

  private void reseat() {
    apply(new MemberCommand.Reseat(state.cluster().seats(), SeatPlan.next(state, Set.of())));
  }

  private void apply(Command command) {
    state = command.apply(state.at(state.index() + 1));
  }

  private static Member.Place place(int node) {
    return new Member.Place("", "n" + node + ":2", "", "z" + node % 3);
  }
}
