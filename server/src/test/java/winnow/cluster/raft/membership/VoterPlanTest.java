package winnow.cluster.raft.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.cluster.raft.Clusters.after;
import static winnow.cluster.raft.Clusters.inZones;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Member.Phase;
import winnow.cluster.ledger.MemberCommand;
import winnow.cluster.ledger.MemberCommand.SetPhase;
import winnow.cluster.ledger.MemberCommand.SetTolerance;
import winnow.cluster.ledger.MemberCommand.SetUp;
import winnow.cluster.overlay.Seating;
import winnow.cluster.raft.Clusters;
import winnow.cluster.raft.TestNode;

class VoterPlanTest {
  private static List<Integer> next(Cluster cluster, Set<Integer> away, Integer... voters) {
    return new VoterPlan(cluster, 1, away, Set.of()).next(List.of(voters));
  }

  @Test
  void theFounderOfALargeClusterNeitherVotesNorRelaysNorHolds() {
    Cluster cluster = Clusters.inZones("a".repeat(Seating.SPARING_MEMBERS)).cluster();
    List<Integer> voters = IntStream.rangeClosed(1, 13).boxed().toList();

    List<Integer> next = new VoterPlan(cluster, 2, Set.of(), Set.of()).next(voters);
    Seating seating =
        Seating.of(
            Clusters.after(
                Clusters.inZones("a".repeat(Seating.SPARING_MEMBERS)),
                new MemberCommand.SetVoters(next)));

    assertThat(next).hasSize(13).doesNotContain(1);
    assertThat(seating.isSpared(1)).isTrue();
    assertThat(cluster.members().keySet()).noneMatch(node -> seating.relayOf(node) == 1);
  }

  @Test
  void oneOrTwoNodesHaveOneVoter() {
    assertThat(next(inZones("a").cluster(), Set.of(), 1)).containsExactly(1);
    assertThat(next(inZones("ab").cluster(), Set.of(), 1)).containsExactly(1);
  }

  @Test
  void newVotersComeFromTheEmptiestZones() {
    Cluster cluster = after(inZones("aaabbc"), new SetTolerance(1));

    assertThat(next(cluster, Set.of(), 1)).containsExactly(1, 4, 6);
  }

  @Test
  void aCrowdedZoneGivesUpOneVoteAtATimeUntilTheSpreadIsEven() {
    Cluster cluster = after(inZones("aaabbc"), new SetTolerance(1));

    assertThat(next(cluster, Set.of(), 1, 2, 3)).containsExactly(1, 2, 4);
    assertThat(next(cluster, Set.of(), 1, 2, 4)).containsExactly(1, 4, 6);
    assertThat(next(cluster, Set.of(), 1, 4, 6)).containsExactly(1, 4, 6);
  }

  @Test
  void eachStepAddsOrDropsOneVoterAndAddsFirst() {
    Cluster retiring =
        after(inZones("aaaaaaa"), new SetPhase(2, Phase.RETIRED), new SetPhase(3, Phase.RETIRED));

    assertThat(steps(inZones("abc").cluster(), 1)).isEqualTo("[1, 2][1, 2, 3]");
    assertThat(steps(after(inZones("aa"), new SetPhase(1, Phase.DRAINING)), 1))
        .isEqualTo("[1, 2][2]");
    assertThat(steps(after(inZones("aaabbc"), new SetTolerance(1)), 1, 2, 3))
        .isEqualTo("[1, 2, 3, 4][1, 2, 4][1, 2, 4, 6][1, 4, 6]");
    assertThat(steps(retiring, 1, 2, 3, 4, 5))
        .isEqualTo("[1, 2, 3, 4, 5, 6][1, 2, 4, 5, 6][1, 2, 4, 5, 6, 7][1, 4, 5, 6, 7]");
  }

  @Test
  void anEmptiedVoterIsDroppedFirstButAMajorityStaysMoreThanF() {
    Cluster cluster = after(inZones("aaaaa"), emptied(2), emptied(3));

    assertThat(steps(cluster, 1, 2, 3, 4, 5))
        .isEqualTo("[1, 3, 4, 5][1, 3, 4, 5, 6][1, 4, 5, 6][1, 4, 5, 6, 7]");
  }

  @Test
  void aRetiredVoterIsDroppedFirstUnlessItAnswers() {
    Cluster cluster = after(inZones("aaaa"), new SetPhase(3, Phase.RETIRED));
    List<Integer> voters = List.of(1, 2, 3);

    assertThat(new VoterPlan(cluster, 1, Set.of(), Set.of(3)).step(voters)).containsExactly(1, 2);
    assertThat(steps(cluster, 1, 2, 3)).isEqualTo("[1, 2, 3, 4][1, 2, 4]");
  }

  private static MemberCommand emptied(int member) {
    return new MemberCommand.Join(100 + member, TestNode.place("link-" + (member - 1), "a"));
  }

  private static String steps(Cluster cluster, Integer... from) {
    List<Integer> next = new VoterPlan(cluster, 1, Set.of(), Set.of()).step(List.of(from));
    return next.equals(List.of(from)) ? "" : next + steps(cluster, next.toArray(Integer[]::new));
  }

  @Test
  void aVoterThatIsDownKeepsItsVoteUntilItHasStayedAway() {
    Cluster cluster = after(inZones("aaaa"), new SetUp(2, false));

    assertThat(next(cluster, Set.of(), 1, 2, 3)).containsExactly(1, 2, 3);
    assertThat(next(cluster, Set.of(2), 1, 2, 3)).containsExactly(1, 3, 4);
  }

  @Test
  void theVotesOfAnAbsentZoneGiveNoOtherZoneAMajority() {
    Cluster cluster = inZones("aaaaabbbbbbbccccccc").cluster();

    assertThat(
            zonesAtRest(cluster, Set.of(1, 2, 3, 4, 5), 1, 2, 3, 4, 5, 6, 7, 8, 9, 13, 14, 15, 16))
        .isEqualTo("abbbbbbcccccc");
  }

  @ParameterizedTest
  @CsvSource({
    "aaaabbbccc, aaabbbccc",
    "aaaabbbbccc, aaaabbbbccc",
    "aaaaabbbbbccccc, aaaaabbbbcccc",
    "aaaaaaaaabbbccc, aaaaabbbccc",
    "aaaaaaaaaabbbcc, aaaabbbcc"
  })
  void thereAreSpareVotersOnlyAsFarAsAnyZoneMayStillBeLost(String members, String voters) {
    assertThat(zonesAtRest(inZones(members).cluster(), Set.of(), 1)).isEqualTo(voters);
  }

  @Test
  void aVoteThatMustStayInAnAbsentZoneHoldsUpNoOtherReplacement() {
    Cluster cluster =
        after(inZones("aabbcc"), new SetTolerance(1), new SetPhase(3, Phase.DRAINING));

    assertThat(atRest(cluster, Set.of(1, 2), List.of(1, 3, 5))).containsExactly(1, 4, 5);
  }

  @Test
  void loweringFLeavesAnAbsentZoneItsVote() {
    Cluster cluster = after(inZones("aaabbbccc"), new SetTolerance(1));

    assertThat(zonesAtRest(cluster, Set.of(1, 2, 3), 1, 2, 3, 4, 5, 6, 7, 8, 9)).isEqualTo("abc");
  }

  @Test
  void withTwoZonesAllVotesLeaveTheAbsentOne() {
    Cluster cluster = after(inZones("aaabbb"), new SetTolerance(1));

    assertThat(zonesAtRest(cluster, Set.of(1, 2, 3), 1, 4, 5)).isEqualTo("bbb");
  }

  private static String zonesAtRest(Cluster cluster, Set<Integer> away, Integer... voters) {
    return atRest(cluster, away, List.of(voters)).stream()
        .map(id -> cluster.member(id).place().zone())
        .collect(Collectors.joining());
  }

  private static List<Integer> atRest(Cluster cluster, Set<Integer> away, List<Integer> voters) {
    List<Integer> next = new VoterPlan(cluster, voters.getLast(), away, away).step(voters);
    return next.equals(voters) ? voters : atRest(cluster, away, next);
  }

  @Test
  void allRetiredVotersAreReplacedInOneStep() {
    Cluster cluster =
        after(inZones("aaaaaaa"), new SetPhase(2, Phase.RETIRED), new SetPhase(3, Phase.RETIRED));

    assertThat(next(cluster, Set.of(), 1, 2, 3, 4, 5)).containsExactly(1, 4, 5, 6, 7);
  }

  @Test
  void aDrainWaitsWhileTheRemainingVotersAreUpButDoNotAnswer() {
    Cluster cluster = after(inZones("aaaaa"), new SetPhase(5, Phase.DRAINING));
    List<Integer> voters = List.of(1, 2, 3, 4, 5);

    assertThat(new VoterPlan(cluster, 1, Set.of(), Set.of(2, 3)).next(voters)).isEqualTo(voters);
  }

  @Test
  void absenceNeverShrinksTheVoters() {
    Cluster cluster = after(inZones("aaaaa"), new SetUp(2, false), new SetUp(3, false));

    assertThat(next(cluster, Set.of(2, 3), 1, 2, 3, 4, 5)).containsExactly(1, 2, 3, 4, 5);
  }

  @Test
  void aDeadVoterIsDroppedBeforeADrainingOne() {
    Cluster cluster = after(inZones("aaaaa"), new SetUp(2, false), new SetPhase(5, Phase.DRAINING));

    assertThat(next(cluster, Set.of(2), 1, 2, 3, 4, 5)).containsExactly(1, 3, 4, 5);
  }

  @Test
  void noStepLeavesTheLiveVotersInAMinority() {
    Cluster cluster = after(inZones("aaa"), new SetUp(2, false), new SetPhase(3, Phase.DRAINING));

    assertThat(next(cluster, Set.of(), 1, 2, 3)).isIn(List.of(1, 2, 3), List.of(1, 3));
  }
}
