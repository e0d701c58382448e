package winnow.verdict.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
import winnow.cluster.ledger.ShardCommand;

class PlacementTest {
  private LedgerState state = LedgerState.EMPTY;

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

  /** Plans until nothing changes, with every learner ready at once. Returns the steps taken. */
  private int replan() {
    int steps = 0;
    for (ShardCommand.Remap remap;
        (remap =
                RangePlacement.next(
                    state, Set.copyOf(state.keyMap().learners()), Set.of(), Set.of()))
            != null; ) {
      apply(remap);
      assertThat(++steps).isLessThan(200);
    }
    assertThat(RangePlacement.isSettled(state)).isTrue();
    return steps;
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
    double mean = (double) KeyMap.HASH_SPACE * cluster.copies() / cluster.members().size();
    assertThat(loads).hasSameSizeAs(cluster.members());
    assertThat(loads.values()).allMatch(load -> load < mean * mostOverMean);
  }

  private void found() {
    apply(new MemberCommand.Found(1, 1, Cluster.AUTOMATIC, 0, place(0, 1)));
  }

  private void join(int nodes, int zones) {
    for (int node = 1; node < nodes; node++) {
      apply(new MemberCommand.Join(node, place(node, zones)));
    }
  }

  private void addRow() {
    apply(
        new CatalogCommand.CreateTable("t", List.of(new Field("id", Type.TEXT, true)), List.of(0)));
    apply(new ExtentCommand.Open(state.index(), 1, state.keyMap().ranges().getFirst().copies()));
    apply(new OrderCommand.Advance(List.of(), List.of(new OrderCommand.Length(state.index(), 1))));
  }

  private void apply(Command command) {
    state = command.apply(state.at(state.index() + 1));
  }

  private static Member.Place place(int node, int zones) {
    String host = "n" + node;
    return new Member.Place(host + ":1", host + ":2", host + ":3", "z" + node % zones);
  }
}
