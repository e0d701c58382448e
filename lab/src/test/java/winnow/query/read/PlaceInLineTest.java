package winnow.query.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;
import winnow.base.row.Batch;
import winnow.base.row.Type;
import winnow.cluster.ledger.OrderCommand;
import winnow.cluster.ledger.Round;
import winnow.cluster.overlay.Routes;
import winnow.query.plan.Bindings;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.schedule.WorkKind;
import winnow.sim.SimNode;

/** A wide read of 36 nodes stands behind others that would hold its line for ten minutes. */
class PlaceInLineTest {
  private static final int NODES = 36;
  private static final int ROWS = 4 << 20;
  private static final int AHEAD = 90;

  private final Stage stage = new Stage(1, NODES);
  private final WorkKind kind;
  private final SimNode keeper;
  private final SimNode reader;
  private final ScanCoordinator read;
  private final CompletableFuture<Optional<List<Batch>>> firstPage;

  PlaceInLineTest() {
    for (int extent = 0; extent < NODES; extent++) {
      var length = new OrderCommand.Length(stage.open(), ROWS);
      stage.world.consensus().commit(new OrderCommand.Advance(List.of(), List.of(length)));
      for (Round round : stage.state().order().uncovered()) {
        var coverage = new OrderCommand.Coverage(round.number(), new RoaringBitmap());
        stage.world.consensus().commit(new OrderCommand.Advance(List.of(coverage), List.of()));
      }
    }
    stage.world.runFor(100);
    Plan.Scan scan = stage.scan(Plan.Mode.WINNERS);
    var calls = List.of(RelayTest.countOf(List.of(new Expr.Ref(0, Type.INT8))));
    Fragment count =
        Fragment.of(new Plan.Aggregate(scan, List.of(), calls, Plan.Phase.PARTIAL), Bindings.NONE);
    kind = new WorkKind(count.kind().priority(), 2 * WorkKind.shapeOf(count.plan()));
    var network = stage.nodes.getFirst().host().network();
    int id = Routes.keeperOf(kind.shape(), stage.state().cluster(), network).orElseThrow();
    keeper = stage.world.member(id);
    reader = stage.world.member(1 + id % NODES);
    reader.host().patience().setLargeCluster(true);
    for (int other = 0; other < AHEAD; other++) {
      reader.host().network().call(id, new WideReads.Enter(kind, other), 1_000_000);
    }
    stage.world.runFor(100);
    read = stage.readsOf(reader).open(stage.plan(stage.state().watermark(), scan), count);
    firstPage = read.next();
    stage.world.runFor(1_000);
  }

  @Test
  void aReadKeepsItsPlaceUntilThoseAheadHaveLeft() {
    stage.world.runFor(60_000);
    assertThat(firstPage).isNotDone();
    othersLeave();
    assertThat(millisToCount()).isLessThan(1_000);
  }

  @Test
  void aReadThatHasWaitedTwoMinutesStartsAndDoesNotBlameTheKeeper() {
    var network = reader.host().network();
    stage.world.runUntil(() -> firstPage.isDone() || network.suspects(keeper.id()), 130_000);
    assertThat(network.suspects(keeper.id())).isFalse();
    assertThat(millisToCount()).isLessThan(1_000);
  }

  @Test
  void aPausedKeeperIsSoonLeft() {
    keeper.pause(600_000);
    assertThat(millisToCount()).isLessThan(15_000);
  }

  @Test
  void aKeeperThatIsCutOffIsSoonLeft() {
    stage.world.wires().isolate(keeper);
    assertThat(millisToCount()).isLessThan(15_000);
  }

  @Test
  void aKeeperThatLostPowerAndIsBackIsAskedAgain() {
    keeper.crash();
    keeper.start();
    assertThat(millisToCount()).isLessThan(15_000);
  }

  @Test
  void aReadThatIsClosedEndsAtOnceAndHoldsNoPlace() {
    read.close();
    stage.world.runFor(10);
    assertThat(firstPage).isCompletedExceptionally();

    stage.world.runFor(15_000);
    othersLeave();
    for (int other = 0; other < 3; other++) {
      var entered =
          reader.host().network().call(keeper.id(), new WideReads.Enter(kind, other), 100);
      assertThat(stage.world.await(entered)).isTrue();
    }
  }

  /** The last first, so that none seems quick and widens the line. */
  private void othersLeave() {
    for (int other = AHEAD - 1; other >= 0; other--) {
      reader.host().network().send(keeper.id(), new WideReads.Leave(kind, other));
    }
  }

  private long millisToCount() {
    long start = stage.world.nowMillis();
    stage.world.runUntil(firstPage::isDone, 200_000);
    long count = 0;
    for (var page = firstPage.join(); page.isPresent(); page = stage.world.await(read.next())) {
      count += Arrays.stream(Stage.sortedIds(page.get())).sum();
    }
    assertThat(count).isEqualTo((long) NODES * ROWS);
    return stage.world.nowMillis() - start;
  }
}
