package winnow.verdict.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.roaringbitmap.RoaringBitmap;
import winnow.base.host.Settings;
import winnow.base.row.Field;
import winnow.base.row.Type;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Command;
import winnow.cluster.ledger.ExtentCommand;
import winnow.cluster.ledger.KeyMap;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Member;
import winnow.cluster.ledger.MemberCommand;
import winnow.cluster.ledger.OrderCommand;
import winnow.cluster.ledger.Seats;
import winnow.cluster.ledger.ShardCommand;
import winnow.rows.store.SeatPlan;

class PlacementTest {
  private LedgerState state = LedgerState.EMPTY;

  private Settings settings = new Settings(Map.of());

  /** How much of the hash space has been learned, counting each copy. */
  private long learned;

  private boolean largeLeader;

  @Test
  void aLargeNodeHasMoreRangesOnlyWhileItIsAlone() {
    largeLeader = true;
    found();
    replan();
    assertThat(state.keyMap().ranges()).hasSize(8);
    join(3, 1);
    replan();
    assertThat(state.keyMap().ranges()).hasSize(4);
  }

  @ParameterizedTest
  @CsvSource({"1,1", "2,1", "5,1", "6,3", "25,5", "600,1", "600,3"})
  void anEmptyClusterIsLaidOutInOneStepAndStaysSoOnceRowsCome(int nodes, int zones) {
    found();
    join(nodes, zones);
    assertThat(replan()).isEqualTo(1);
    assertSpread(zones, 1.01);
    addRow();
    assertThat(RangePlacement.isSettled(state)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"3,1", "5,1", "9,3", "60,3", "200,1"})
  void aNodeWithRowsGrowsIntoAnEvenCluster(int nodes, int zones) {
    found();
    addRow();
    join(nodes, zones);
    assertThat(RangePlacement.isSettled(state)).isFalse();
    replan();
    assertSpread(zones, 1.4);
  }

  @ParameterizedTest
  @CsvSource({"4,1,1", "20,3,1", "60,3,1", "60,3,10", "600,3,1", "600,3,5"})
  void addedNodesMoveAboutTheirShareOfTheIndex(int nodes, int zones, int added) {
    settled(nodes, zones);
    for (int node = nodes; node < nodes + added; node++) {
      apply(new MemberCommand.Join(node, place(node, zones)));
    }
    replan();
    // A split counts as much as a move. One node may complete a group of five.
    double share = (added + 4.0 * Math.min(1, state.cluster().seats().groups().size())) / nodes;
    assertThat((double) learned / KeyMap.HASH_SPACE / state.cluster().copies())
        .isLessThan(2.5 * share);
    assertSpread(zones, 1.4);
  }

  @ParameterizedTest
  @CsvSource({"12,false", "60,false", "60,true"})
  void rangesCanHaveFewerCopiesThanRowsAndGetThemBack(int nodes, boolean fromTheStart) {
    Settings fewer = new Settings(Map.of("judge.copies", "3"));
    settings = fromTheStart ? fewer : settings;
    settled(nodes, 3);
    settings = fewer;
    join(nodes, nodes + 5, 3);
    replan();
    assertThat(copySets()).allMatch(copies -> copies.size() == 3);
    assertThat(copySets().stream().flatMap(List::stream).distinct()).hasSize(nodes + 5);
    settings = new Settings(Map.of());
    replan();
    assertThat(copySets()).allMatch(copies -> copies.size() == 5);
  }

  @Test
  void replacingNodesLeavesTheGroupsAndMovesOnlyTheirRanges() {
    settled(120, 3);
    int groups = state.cluster().seats().groups().size();
    SplittableRandom random = new SplittableRandom(1);
    for (int week = 0; week < 100; week++) {
      List<Member> active = state.cluster().active();
      Seats before = state.cluster().seats();
      Member old = active.get(random.nextInt(1, active.size()));
      apply(new MemberCommand.Join(1000 + week, old.place()));
      replan();
      Seats after = state.cluster().seats();
      assertThat(after.groups()).hasSize(groups).containsAll(copySets());
      assertThat(active.stream().filter(m -> before.groupOf(m.id()) != after.groupOf(m.id())))
          .hasSizeLessThanOrEqualTo(5);
      assertSpread(3, 1.01);
    }
    assertThat(learned).isLessThan(100 * 2 * KeyMap.HASH_SPACE / groups);
  }

  @Test
  void zonesThatJoinOneAfterAnotherEndUpInEveryGroup() {
    found();
    addRow();
    for (int node = 1; node < 90; node++) {
      Member.Place at = place(node, 1);
      apply(
          new MemberCommand.Join(
              node, new Member.Place(at.sql(), at.link(), at.http(), "z" + node / 30)));
      if (node % 10 == 9) {
        replan();
      }
    }
    assertThat(state.cluster().seats().groups()).hasSize(18).containsAll(copySets());
    assertSpread(3, 1.4);
  }

  /** It has a copy of every range for its zone's sake, but only until groups take the ranges. */
  @ParameterizedTest
  @CsvSource({"22, 2, 22", "29, 1, 29", "30, 1, 5", "60, 2, 5", "200, 1, 5"})
  void aNodeOfASmallZoneJudgesFewerThanThirtyRanges(int nodes, int inSmallZone, int most) {
    found();
    for (int node = 1; node < nodes; node++) {
      Member.Place at = place(node, 1);
      String zone = node < nodes - inSmallZone ? at.zone() : "small";
      apply(new MemberCommand.Join(node, new Member.Place(at.sql(), at.link(), at.http(), zone)));
    }
    replan();

    assertThat(state.keyMap().ranges().stream().filter(range -> range.copies().contains(nodes)))
        .hasSizeLessThanOrEqualTo(most);
  }

  @ParameterizedTest
  @CsvSource({"false,0", "true,0", "false,3", "true,3"})
  void aRangeOnAGroupOfOneZoneHasACopyInAnother(boolean hasRows, String judgeCopies) {
    settings = new Settings(Map.of("judge.copies", judgeCopies));
    found();
    if (hasRows) {
      addRow();
    }
    join(40, 1);
    replan();
    for (int node : List.of(40, 41, 43, 44, 46, 47)) {
      apply(new MemberCommand.Join(node, place(node, 3)));
    }
    replan();
    assertThat(copySets()).allMatch(set -> set.getLast() > 40 && set.size() <= copies() + 1);

    apply(new MemberCommand.SetPhase(41, Member.Phase.DRAINING));
    apply(new MemberCommand.SetPhase(40, Member.Phase.DRAINING));
    replan();
    assertThat(copySets())
        .allMatch(set -> set.getLast() > 40 && !set.contains(40) && !set.contains(41));
  }

  @Test
  void aShrinkingClusterGivesUpWholeGroups() {
    settled(60, 3);
    for (int node = 60; node > 10; node--) {
      apply(new MemberCommand.SetPhase(node, Member.Phase.DRAINING));
      replan();
      apply(new MemberCommand.SetPhase(node, Member.Phase.RETIRED));
      assertThat(copySets())
          .allMatch(set -> set.size() == 5 && set.stream().allMatch(state.cluster()::isUp));
    }
    assertThat(state.cluster().seats()).isEqualTo(Seats.NONE);
  }

  @Test
  void losingATenthOfSixHundredNodesAtRandomRarelyStopsTheService() {
    found();
    join(600, 3);
    List<Integer> voters = IntStream.rangeClosed(1, 9).boxed().toList();
    apply(new MemberCommand.SetVoters(voters));
    replan();
    Set<List<Integer>> sets = copySets();
    assertThat(sets).containsExactlyInAnyOrderElementsOf(state.cluster().seats().groups());
    assertThat(sets).allMatch(set -> Collections.disjoint(set, voters));

    SplittableRandom random = new SplittableRandom(2);
    int stops = 0;
    for (int trial = 0; trial < 10_000; trial++) {
      BitSet down = new BitSet();
      random.ints(1, 601).distinct().limit(60).forEach(down::set);
      boolean noMajority = voters.stream().filter(down::get).count() >= 5;
      stops +=
          noMajority || sets.stream().anyMatch(set -> set.stream().allMatch(down::get)) ? 1 : 0;
    }
    assertThat(stops).isBetween(5, 40);
  }

  private void settled(int nodes, int zones) {
    found();
    join(nodes, zones);
    replan();
    addRow();
  }

  private Set<List<Integer>> copySets() {
    return state.keyMap().ranges().stream()
        .map(range -> range.copies().stream().sorted().toList())
        .collect(Collectors.toSet());
  }

  /** Plans until nothing changes, with every learner ready at once. Returns the steps taken. */
  private int replan() {
    apply(new MemberCommand.Reseat(state.cluster().seats(), SeatPlan.next(state, Set.of())));
    int steps = 0;
    for (ShardCommand.Remap remap;
        (remap =
                RangePlacement.next(
                    state,
                    copies(),
                    largeLeader,
                    Set.copyOf(state.keyMap().learners()),
                    Set.of(),
                    Set.of()))
            != null; ) {
      for (KeyMap.Learner learner : remap.learners()) {
        learned += learner.to() - learner.from();
      }
      apply(remap);
      assertThat(++steps).isLessThan(200);
    }
    assertThat(RangePlacement.isSettled(state, copies())).isTrue();
    return steps;
  }

  private int copies() {
    return RangePlacement.copies(state.cluster(), settings);
  }

  private void assertSpread(int zones, double mostOverMean) {
    Cluster cluster = state.cluster();
    Map<Integer, Long> loads = new HashMap<>();
    for (KeyMap.Range range : state.keyMap().ranges()) {
      assertThat(range.copies()).doesNotHaveDuplicates().hasSize(cluster.copies());
      assertThat(
              range.copies().stream().map(node -> cluster.member(node).place().zone()).distinct())
          .hasSize(Math.min(zones, cluster.copies()));
      range.copies().forEach(node -> loads.merge(node, range.to() - range.from(), Long::sum));
    }
    int grouped = cluster.seats().groups().size() * cluster.copies();
    int judges = grouped >= 30 ? grouped : cluster.active().size();
    double mean = (double) KeyMap.HASH_SPACE * cluster.copies() / judges;
    assertThat(loads).hasSize(judges);
    assertThat(loads.values()).allMatch(load -> load < mean * mostOverMean);
  }

  private void found() {
    apply(new MemberCommand.Found(1, 1, Cluster.AUTOMATIC, 0, place(0, 1)));
  }

  private void join(int nodes, int zones) {
    join(1, nodes, zones);
  }

  private void join(int first, int nodes, int zones) {
    for (int node = first; node < nodes; node++) {
      apply(new MemberCommand.Join(node, place(node, zones)));
    }
  }

  private void addRow() {
    apply(
        new CatalogCommand.CreateTable("t", List.of(new Field("id", Type.TEXT, true)), List.of(0)));
    List<Integer> holders =
        state.cluster().active().stream().map(Member::id).limit(state.cluster().copies()).toList();
    apply(new ExtentCommand.Open(state.index(), 1, holders));
    apply(new OrderCommand.Advance(List.of(), List.of(new OrderCommand.Length(state.index(), 1))));
    apply(
        new OrderCommand.Advance(
            List.of(new OrderCommand.Coverage(0, new RoaringBitmap())), List.of()));
  }

  private void apply(Command command) {
    state = command.apply(state.at(state.index() + 1));
  }

  private static Member.Place place(int node, int zones) {
    String host = "n" + node;
    return new Member.Place(host + ":1", host + ":2", host + ":3", "z" + node % zones);
  }
}
