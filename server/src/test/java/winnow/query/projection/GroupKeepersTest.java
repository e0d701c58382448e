package winnow.query.projection;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import winnow.base.row.Type;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.MemberCommand;
import winnow.cluster.raft.Clusters;
import winnow.query.exec.Typing;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;

class GroupKeepersTest {
  private static final int TABLES = 20;

  private static List<List<Integer>> keepers(Cluster cluster, long table, int slices) {
    return IntStream.range(0, slices)
        .mapToObj(slice -> GroupKeepers.of(cluster, table, slice, slices))
        .toList();
  }

  @ParameterizedTest
  @CsvSource({"6, 8, 5", "60, 16, 1", "60, 32, 2", "600, 64, 1"})
  void slicesFillNodesEvenlyAndSpanAllZones(int nodes, int slices, int most) {
    Cluster cluster = Clusters.inZones("abc".repeat(nodes / 3)).cluster();
    for (long table = 1; table <= TABLES; table++) {
      Multiset<Integer> kept = HashMultiset.create(keepers(cluster, table, 1).getFirst());
      for (List<Integer> three : keepers(cluster, table, slices)) {
        kept.addAll(three);
        assertThat(three.stream().map(id -> requireNonNull(cluster.member(id)).place().zone()))
            .containsExactlyInAnyOrder("a", "b", "c");
      }
      assertThat(kept.entrySet()).allMatch(node -> node.getCount() <= most);
    }
  }

  @ParameterizedTest
  @CsvSource({"60, 4, 12", "60, 1, 1", "30, 4, 4"})
  void threeProjectionsHaveTheSameFirstKeepersOnlyIfTheyShareSteps(
      int nodes, int slices, int firsts) {
    Cluster cluster = Clusters.inZones("abc".repeat(nodes / 3)).cluster();
    KeptAggregate counts =
        new KeptAggregate(
            1,
            Plan.Mode.WINNERS,
            List.of(),
            List.of(new Expr.Ref(1, Type.INT8)),
            List.of(Typing.aggregate("count")));
    assertThat(
            IntStream.range(0, 3)
                .mapToObj(
                    turn ->
                        new Projections.Entry(
                            turn, new KeptLayout(turn, counts, "UTC"), slices, false, turn))
                .flatMap(projection -> GroupKeepers.of(cluster, projection))
                .map(List::getFirst)
                .distinct())
        .hasSize(firsts);
  }

  @Test
  void noNodeGetsASecondSliceBeforeEachHasOne() {
    Cluster cluster = Clusters.inZones("a".repeat(8)).cluster();
    for (long table = 1; table <= TABLES; table++) {
      assertThat(keepers(cluster, table, 4).stream().flatMap(List::stream).distinct()).hasSize(8);
    }
  }

  @Test
  void fewNodesTakeTurnsAtBeingFirst() {
    Cluster cluster = Clusters.inZones("aaa").cluster();
    for (long table = 1; table <= TABLES; table++) {
      assertThat(keepers(cluster, table, 2).stream().map(List::getFirst))
          .doesNotHaveDuplicates()
          .doesNotContain(keepers(cluster, table, 1).getFirst().getFirst());
    }
  }

  @Test
  void aNodeThatIsDownMovesOnlyItsOwnSlicesAndItsStandInIsAskedLast() {
    LedgerState state = Clusters.inZones("abc".repeat(20));
    List<List<Integer>> before = keepers(state.cluster(), 1, 32);
    int lost = before.get(5).getFirst();
    List<List<Integer>> after =
        keepers(Clusters.after(state, new MemberCommand.SetUp(lost, false)), 1, 32);
    for (int slice = 0; slice < before.size(); slice++) {
      assertThat(after.get(slice))
          .hasSize(3)
          .doesNotContain(lost)
          .startsWith(before.get(slice).stream().filter(id -> id != lost).toArray(Integer[]::new));
    }
  }

  @Test
  void aNodeThatJoinsMovesFewCopiesAndNoWholeSlice() {
    Cluster before = Clusters.inZones("abc".repeat(20)).cluster();
    Cluster after = Clusters.inZones("abc".repeat(20) + "a").cluster();
    int moved = 0;
    for (long table = 1; table <= TABLES; table++) {
      for (int slice = 0; slice < 16; slice++) {
        List<Integer> old = GroupKeepers.of(before, table, slice, 16);
        long fresh =
            GroupKeepers.of(after, table, slice, 16).stream().filter(n -> !old.contains(n)).count();
        assertThat(fresh).isLessThanOrEqualTo(1);
        moved += (int) fresh;
      }
    }
    assertThat(moved).isLessThan(3 * TABLES);
  }
}
