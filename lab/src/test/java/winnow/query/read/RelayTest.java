package winnow.query.read;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.query.plan.Plan.Mode.WINNERS;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import winnow.base.row.Batch;
import winnow.base.row.Type;
import winnow.query.exec.Typing;
import winnow.query.plan.Bindings;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;

/**
 * 25 nodes in a grid of 5, each the home of one extent. Node 1 reads, and node 2 relays 2, 7, ...
 */
class RelayTest {
  private static final int NODES = 25;
  private static final int ROWS = 1000;

  private final Stage stage = new Stage(1, NODES);

  RelayTest() {
    for (int home = 0; home < NODES; home++) {
      int first = home;
      List<Integer> holders =
          List.of(0, 1, 2, 3, 4).stream().map(step -> 1 + (first + step) % NODES).toList();
      stage.number(stage.open(holders), ROWS);
    }
    stage.cover();
    stage.world.runFor(100);
  }

  @Test
  void aHolderThatItsRelayLeftBehindIsNotWaitedForAgain() {
    stage.world.member(7).pause(10_000);
    assertThat(millisToCount()).isBetween(600L, 650L);
  }

  @Test
  void aRelayDoesNotWaitForHalfOfItsHoldersIfTheyAreDown() {
    List.of(7, 12, 17).forEach(id -> stage.world.member(id).pause(10_000));
    assertThat(millisToCount()).isLessThan(1000);
  }

  @Test
  void aReadOfTheNewestRowsLeavesASlowHolderSooner() {
    stage.world.member(7).pause(10_000);
    assertThat(millisToCount(0)).isBetween(250L, 300L);
  }

  private long millisToCount() {
    return millisToCount(Pushdown.UNBOUNDED);
  }

  private long millisToCount(long firstSeq) {
    long start = stage.world.nowMillis();
    Plan.Scan scan = stage.scan(WINNERS);
    List<Expr> id = List.of(new Expr.Ref(0, Type.INT8));
    Plan partial =
        new Plan.Aggregate(
            scan,
            List.of(),
            List.of(Typing.aggregate("count", id, false, Expr.Literal.TRUE, List.of())),
            Plan.Phase.PARTIAL);
    ReadPlan all = stage.plan(NODES * ROWS, scan);
    ReadPlan plan =
        new ReadPlan(all.ledgerIndex(), firstSeq, all.watermark(), all.table(), all.parts());
    Read read =
        stage.readsOf(stage.world.member(1)).open(plan, Fragment.of(partial, Bindings.NONE));
    long count = 0;
    Optional<List<Batch>> page = stage.world.await(read.next());
    for (; page.isPresent(); page = stage.world.await(read.next())) {
      count += Arrays.stream(Stage.sortedIds(page.get())).sum();
    }
    assertThat(count).isEqualTo(stage.expected(WINNERS, NODES * ROWS).length);
    return stage.world.nowMillis() - start;
  }
}
