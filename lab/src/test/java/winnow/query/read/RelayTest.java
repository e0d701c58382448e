package winnow.query.read;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.query.plan.Plan.Mode.WINNERS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;
import winnow.base.host.HeapShare;
import winnow.base.host.Patience;
import winnow.base.row.Batch;
import winnow.base.row.Type;
import winnow.cluster.ledger.OrderCommand;
import winnow.cluster.ledger.Round;
import winnow.query.exec.Typing;
import winnow.query.plan.AggregateCall;
import winnow.query.plan.Bindings;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.sim.SimNode;

/** 25 nodes in a grid of 5, each the home of one extent. Node 1 reads, and 6 to 10 are a column. */
class RelayTest {
  private static final int NODES = 25;
  private static final int ROWS = 1000;

  private final Stage stage = new Stage(1, NODES);

  RelayTest() {
    for (int home = 1; home <= NODES; home++) {
      stage.number(openAt(home), ROWS);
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

  @Test
  void aRelaysPageOfGroupsFitsTheCoordinatorsMemoryForPages() {
    int rows = 60_000;
    for (int home = 6; home <= 10; home++) {
      stage.number(openAt(home), rows);
    }
    stage.cover();
    stage.world.runFor(100);
    long watermark = stage.state().watermark();
    Plan.Scan scan = stage.scan(WINNERS);
    List<Expr> id = List.of(new Expr.Ref(0, Type.INT8));
    Plan groups = new Plan.Aggregate(scan, id, List.of(countOf(id)), Plan.Phase.PARTIAL);
    SimNode reader = stage.world.member(1);
    ScanCoordinator read =
        stage.readsOf(reader).open(stage.plan(watermark, scan), Fragment.of(groups, Bindings.NONE));

    List<Batch> all = new ArrayList<>();
    Optional<List<Batch>> page = stage.world.await(read.next());
    for (; page.isPresent(); page = stage.world.await(read.next())) {
      assertThat(page.get().stream().mapToLong(Batch::sizeBytes).sum())
          .isLessThanOrEqualTo(HeapShare.READ_PAGES.of(reader.host()) / 2);
      all.addAll(page.get());
    }
    assertThat(Stage.sortedIds(all)).isEqualTo(stage.expected(WINNERS, watermark));
  }

  @Test
  void aReaderThatIsFarBehindWithTheNewestRowsDoesNotQueueBehindReports() {
    int rows = 4 << 20;
    for (int home = 6; home <= 10; home++) {
      var length = new OrderCommand.Length(openAt(home), rows);
      stage.world.consensus().commit(new OrderCommand.Advance(List.of(), List.of(length)));
    }
    for (Round round : stage.state().order().uncovered()) {
      var coverage = new OrderCommand.Coverage(round.number(), new RoaringBitmap());
      stage.world.consensus().commit(new OrderCommand.Advance(List.of(coverage), List.of()));
    }
    stage.world.runFor(100);
    Patience patience = stage.world.member(1).host().patience();
    patience.setLargeCluster(true);
    patience.noteRound(1_500);
    open(Pushdown.UNBOUNDED, NODES * ROWS).next();
    stage.world.runFor(10);

    long start = stage.world.nowMillis();
    assertThat(count(open(0, stage.state().watermark())))
        .isEqualTo(stage.expected(WINNERS, NODES * ROWS).length + 5L * rows);
    assertThat(stage.world.nowMillis() - start).isLessThan(1_000);
  }

  private long openAt(int home) {
    return stage.open(Stream.of(0, 1, 2, 3, 4).map(step -> 1 + (home - 1 + step) % NODES).toList());
  }

  static AggregateCall countOf(List<Expr> id) {
    return Typing.aggregate("count", id, false, Expr.Literal.TRUE, List.of());
  }

  private long millisToCount() {
    return millisToCount(Pushdown.UNBOUNDED);
  }

  private long millisToCount(long firstSeq) {
    long start = stage.world.nowMillis();
    assertThat(count(open(firstSeq, NODES * ROWS)))
        .isEqualTo(stage.expected(WINNERS, NODES * ROWS).length);
    return stage.world.nowMillis() - start;
  }

  private ScanCoordinator open(long firstSeq, long watermark) {
    Plan.Scan scan = stage.scan(WINNERS);
    List<Expr> id = List.of(new Expr.Ref(0, Type.INT8));
    Plan partial = new Plan.Aggregate(scan, List.of(), List.of(countOf(id)), Plan.Phase.PARTIAL);
    ReadPlan all = stage.plan(watermark, scan);
    ReadPlan plan =
        new ReadPlan(all.ledgerIndex(), firstSeq, 0, all.watermark(), all.table(), all.parts());
    return stage.readsOf(stage.world.member(1)).open(plan, Fragment.of(partial, Bindings.NONE));
  }

  private long count(ScanCoordinator read) {
    long count = 0;
    Optional<List<Batch>> page = stage.world.await(read.next());
    for (; page.isPresent(); page = stage.world.await(read.next())) {
      count += Arrays.stream(Stage.sortedIds(page.get())).sum();
    }
    return count;
  }
}
