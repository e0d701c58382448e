package winnow.cluster.overlay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Member;
import winnow.cluster.ledger.MemberCommand;
import winnow.cluster.raft.Clusters;
import winnow.rows.store.HolderPlacement;

class SeatingTest {
  @ParameterizedTest
  @ValueSource(ints = {99, 100, 101, 130, 301})
  void everyToleranceLeavesEnoughHoldersWhileThatManyAreDown(int nodes) {
    LedgerState joined = Clusters.inZones("a".repeat(nodes));
    for (int tolerance = 0; 2 * tolerance < nodes; tolerance++) {
      Cluster cluster = withVoters(joined, tolerance, 2 * tolerance + 1).cluster();
      assertThat(holders(cluster)).as("F = %d", tolerance).hasSizeGreaterThan(2 * tolerance);
    }
  }

  @Test
  void votersThatAreStillTooManyLeaveEnoughHolders() {
    Cluster cluster = withVoters(Clusters.inZones("a".repeat(100)), 4, 91).cluster();
    assertThat(holders(cluster)).hasSizeGreaterThan(8);
  }

  @Test
  void aClusterThatDrainsMostOfItsNodesKeepsEnoughHolders() {
    LedgerState state = withVoters(Clusters.inZones("a".repeat(100)), 4, 9);
    for (int node = 12; node <= 91; node++) {
      state = new MemberCommand.SetPhase(node, Member.Phase.DRAINING).apply(state);
    }
    assertThat(holders(state.cluster())).hasSizeGreaterThan(8);
  }

  @Test
  void theFounderMayVoteWhereEveryMemberMust() {
    Cluster cluster = withVoters(Clusters.inZones("a".repeat(101)), 50, 100).cluster();
    assertThat(Seating.of(cluster).isFrontDoor(1)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {33, 45, 60, 99})
  void relaysThatHoldRowsAreSpreadOverTheColumns(int nodes) {
    Seating seating = Seating.of(withVoters(Clusters.inZones("a".repeat(nodes)), 4, 1).cluster());

    assertThat(
            IntStream.range(0, seating.rows())
                .mapToObj(row -> seating.columnOf(seating.relayOfRowOf(seating.at(row, 0))))
                .distinct())
        .hasSizeGreaterThanOrEqualTo(5);
  }

  /** The newest members vote. */
  private static LedgerState withVoters(LedgerState state, int tolerance, int voters) {
    Cluster old = state.cluster();
    int nodes = old.members().size();
    return new MemberCommand.SetVoters(
            IntStream.rangeClosed(nodes - voters + 1, nodes).boxed().toList())
        .apply(
            state.with(
                new Cluster(old.id(), old.hashSeed(), tolerance, old.members(), old.seats())));
  }

  private static List<Integer> holders(Cluster cluster) {
    return new HolderPlacement(cluster).fill(List.of(), 1, cluster.members().size(), _ -> true);
  }
}
