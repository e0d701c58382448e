package winnow.query.projection.learn;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;
import winnow.base.host.Settings;
import winnow.base.row.Field;
import winnow.base.row.Type;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.ExtentCommand;
import winnow.cluster.ledger.LearntProjection;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.OrderCommand;
import winnow.cluster.ledger.ProjectionCommand;
import winnow.query.exec.Typing;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.projection.GroupMessages.ViewCopy;
import winnow.query.projection.KeptAggregate;
import winnow.query.projection.Projections;
import winnow.sim.SimNode;
import winnow.sim.World;

/** A leader's view of one projection, on 30 machines with 60 cores. */
class ReviewTest {
  private static final int NANOS_PER_ROW = 1800;

  private final World world = new World(1, new Settings(Map.of()), (_, _) -> {});
  private final SimNode leader = world.addNodes(30).getFirst();
  private final long table;
  private final long extent;
  private final TableRates rates;
  private final LearningBudget budget;
  private final Review review;
  private long rows;
  private long now;
  private int numbered;

  ReviewTest() {
    List<Field> fields = List.of(new Field("id", Type.INT8, true));
    world.consensus().commit(new CatalogCommand.CreateTable("t", fields, List.of(0)));
    world.runFor(1000);
    table = requireNonNull(state().catalog().tables().get("t")).id();
    List<Integer> holders =
        world.nodes().stream().map(SimNode::id).limit(state().cluster().copies()).toList();
    extent = world.consensus().commit(new ExtentCommand.Open(table, holders.getFirst(), holders));
    Projections projections = new Projections(leader.ledger());
    rates = new TableRates(_ -> rows, () -> rows);
    budget = new LearningBudget(leader.host(), new DiskWatch(leader.host(), projections));
    review = new Review(projections, budget, rates, Long.MAX_VALUE);
    raiseWatermark(1);
  }

  private LedgerState state() {
    return leader.ledger().state();
  }

  private void raiseWatermark(int by) {
    numbered += by;
    world
        .consensus()
        .commit(
            new OrderCommand.Advance(
                List.of(), List.of(new OrderCommand.Length(extent, numbered))));
    world.runFor(1000);
    List<OrderCommand.Coverage> all =
        state().order().uncovered().stream()
            .map(round -> new OrderCommand.Coverage(round.number(), new RoaringBitmap()))
            .toList();
    world.consensus().commit(new OrderCommand.Advance(all, List.of()));
    world.runFor(1000);
  }

  private LearntProjection candidate() {
    KeptAggregate counts =
        new KeptAggregate(
            table,
            Plan.Mode.WINNERS,
            List.of(),
            List.of(new Expr.Ref(1, Type.INT8)),
            List.of(Typing.aggregate("count")));
    return new LearntProjection(
        0, table, new Candidate(counts, 0, "UTC").definition(), 1, "", 1000, NANOS_PER_ROW);
  }

  private long learn(LearntProjection projection) {
    long id = world.consensus().commit(new ProjectionCommand.Learn(projection));
    world.runFor(1000);
    return id;
  }

  private void report(long id, long bytes, long cpuMicros) {
    report(id, 1, bytes, cpuMicros);
  }

  private void report(long id, long reached, long bytes, long cpuMicros) {
    ViewCopy copy = new ViewCopy(-id, leader.id(), reached, bytes / 18, bytes, "", 0, cpuMicros, 0);
    review.noteCopies(Map.of(-id, List.of(copy)), now);
  }

  private void feed(int seconds, long rowsPerSecond) {
    for (int second = 0; second < seconds; second++) {
      rates.tick(now);
      var _ = rates.rowsPerSecond(table, now);
      now += 1000;
      rows += rowsPerSecond;
    }
  }

  @Test
  void whatIsTooDearDuringALoadFitsSoonAfterIt() {
    feed(600, 5_000_000);
    assertThat(review.roomFor(candidate(), state(), now)).isNull();
    feed(20, 150_000);
    assertThat(review.roomFor(candidate(), state(), now)).isEmpty();
  }

  @Test
  void upkeepCountsAgainstAProjectionOnlyWhileItIsRead() {
    long id = learn(candidate());
    long cores = 30;
    for (; now < 1_000_000; now += 2000) {
      report(id, 1000, cores * 1000 * now);
      assertThat(review.toForget(state(), now)).isEmpty();
    }
    for (; now < 1_400_000; now += 2000) {
      review.noteUses(-id, 1, now);
      report(id, 1000, cores * 1000 * now);
    }
    assertThat(review.toForget(state(), now)).containsOnlyKeys(id);
  }

  @Test
  void oneWithManyGroupsIsSlicedForTheTrafficOfAGrownCluster() {
    long id = learn(candidate());
    report(id, state().watermark(), 1 << 20, 0);
    assertThat(review.successor(state(), now)).isNull();

    world.addNodes(20);
    world.runFor(5000);
    assertThat(requireNonNull(review.successor(state(), now)).slices()).isEqualTo(4);
    report(id, state().watermark(), 1000, 0);
    assertThat(review.successor(state(), now)).as("with few groups").isNull();
  }

  @Test
  void oneThatGrowsWithItsTableIsNotMadeAnewInALargeCluster() {
    Estimate growing = new Estimate(1 << 20, 130_000, 130_000, 90_000, 78_000, 6000, 60, List.of());
    Estimate bounded = new Estimate(1 << 20, 130_000, 130_000, 24_000, 13_000, 4000, 48, List.of());
    assertThat(budget.slicesFor(Plan.Mode.WINNERS, growing, 0, state().cluster())).isEqualTo(1);

    world.addNodes(30);
    world.runFor(5000);
    assertThat(budget.slicesFor(Plan.Mode.WINNERS, growing, 0, state().cluster()))
        .isEqualTo(budget.slicesFor(Plan.Mode.WINNERS, 1L << 40, 0, state().cluster()))
        .isEqualTo(16);
    assertThat(budget.slicesFor(Plan.Mode.WINNERS, bounded, 0, state().cluster())).isEqualTo(4);
    assertThat(budget.slicesFor(Plan.Mode.LATEST, growing, 0, state().cluster())).isEqualTo(1);
  }

  @Test
  void oneThatALoadHasLeftBehindIsSlicedForItsComingSizeAndGoesAtOnce() {
    long id = learn(candidate());
    feed(180, 150_000);
    raiseWatermark(Math.toIntExact(rows - numbered));
    report(id, 27_000_000, 200 << 20, 0);
    assertThat(review.successor(state(), now)).isNull();

    feed(400, 5_000_000);
    raiseWatermark(Math.toIntExact(rows - numbered));
    assertThat(state().watermark()).as("each row has a number").isEqualTo(rows);
    report(id, 40_000_000, 300 << 20, 0);
    assertThat(review.successor(state(), now)).as("during the load").isNull();

    feed(20, 0);
    LearntProjection next = requireNonNull(review.successor(state(), now));
    assertThat(next.slices()).isEqualTo(8);
    assertThat(review.toForget(state(), now)).isEmpty();
    learn(next);
    assertThat(review.toForget(state(), now)).containsOnlyKeys(id);
  }
}
