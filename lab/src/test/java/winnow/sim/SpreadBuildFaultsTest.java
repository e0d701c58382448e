package winnow.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import winnow.base.row.Batch;
import winnow.base.row.Type;
import winnow.cluster.ledger.LedgerState;
import winnow.query.exec.Typing;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.projection.GroupKeepers;
import winnow.query.projection.GroupServer;
import winnow.query.projection.KeptAggregate;
import winnow.query.projection.KeptLayout;
import winnow.query.projection.Projections;

/** Nodes that make runs for a keeper are lost or stand still, in a cluster with an overlay. */
class SpreadBuildFaultsTest {
  private static final int NODES = 36;

  /** Less than it takes to give up on a silent node. */
  private static final int PATIENCE_MILLIS = 15_000;

  private static ScaleRun withHistory(int runRows) {
    ScaleRun run =
        new ScaleRun(
            1,
            NODES,
            Map.of(
                "sim.memoryBytes",
                String.valueOf(64 << 20),
                "projection.runRows",
                String.valueOf(runRows)));
    run.warmUp();
    return run;
  }

  private static Projections.Entry keep(ScaleRun run, int slices) {
    KeptAggregate counts =
        new KeptAggregate(
            run.table().id(),
            Plan.Mode.WINNERS,
            List.of(),
            List.of(new Expr.Ref(1, Type.INT8)),
            List.of(Typing.aggregate("count")));
    Projections.Entry projection =
        new Projections.Entry(1, new KeptLayout(1, counts, "UTC"), slices);
    Map<Long, List<Projections.Entry>> all = Map.of(run.table().id(), List.of(projection));
    for (SimNode node : run.world.nodes()) {
      Services on = run.servicesOf(node);
      ((CompositeMeterRegistry) node.host().meters()).add(new SimpleMeterRegistry());
      GroupServer.start(
          node.host(), node.ledger(), on.reads(), on.workspace(), () -> all, Stream::empty);
    }
    return projection;
  }

  /** The nodes do not divide evenly among the slices, and some are keepers themselves. */
  @Test
  void everySliceGetsBuilders() {
    ScaleRun run = withHistory(128);
    List<MeterRegistry> firstKeepers =
        GroupKeepers.of(run.state().cluster(), keep(run, 16))
            .map(keepers -> run.world.member(keepers.getFirst()).host().meters())
            .toList();
    Predicate<MeterRegistry> hasSpread =
        meters -> meters.counter("winnow.query.groups.steps", "kind", "spread").count() > 0;
    run.world.runUntil(() -> firstKeepers.stream().allMatch(hasSpread), PATIENCE_MILLIS);
    assertThat(firstKeepers).doesNotHaveDuplicates().allMatch(hasSpread);
  }

  @Test
  void othersTakeOverAndEachRowCountsOnce() {
    ScaleRun run = withHistory(2048);
    Projections.Entry projection = keep(run, 2);
    List<Integer> keepers =
        GroupKeepers.of(run.state().cluster(), projection).flatMap(List::stream).toList();
    run.world.runUntil(() -> builders(run, keepers).size() >= 2, PATIENCE_MILLIS);
    List<SimNode> harmed = builders(run, keepers).subList(0, 2);
    run.keepOff(harmed);
    harmed.getFirst().kill();
    harmed.getLast().pause(10 * PATIENCE_MILLIS);

    SimNode reader =
        run.world.nodes().stream().filter(node -> !harmed.contains(node)).findFirst().orElseThrow();
    Plan.Scan scan = new Plan.Scan(run.table(), Plan.Mode.WINNERS, List.of(0), Expr.Literal.TRUE);
    long endMillis = run.world.nowMillis() + PATIENCE_MILLIS;
    LedgerState state;
    CompletableFuture<List<Batch>> groups;
    do {
      assertThat(run.world.nowMillis()).as("it is not made").isLessThan(endMillis);
      run.world.runFor(500);
      state = reader.ledger().state();
      groups = KeeperReader.readAll(reader.host(), state, projection);
      run.world.runUntil(groups::isDone, PATIENCE_MILLIS);
    } while (groups.isCompletedExceptionally());
    CompletableFuture<List<Batch>> rows =
        run.servicesOf(reader).reads().readAll(state, state.watermark(), scan);
    run.world.runUntil(rows::isDone, PATIENCE_MILLIS);

    assertThat(Arrays.equals(sorted(groups.resultNow(), 1), sorted(rows.resultNow(), 0))).isTrue();
    assertThat(sorted(groups.resultNow(), 2)).hasSizeGreaterThan(30_000).containsOnly(1);
  }

  /** Those that are sorting groups, and keep none. */
  private static List<SimNode> builders(ScaleRun run, List<Integer> keepers) {
    return run.world.nodes().stream()
        .filter(node -> !keepers.contains(node.ledger().self()))
        .filter(node -> node.disk().names().stream().anyMatch(name -> name.startsWith("groups/")))
        .toList();
  }

  private static long[] sorted(List<Batch> batches, int column) {
    return batches.stream()
        .flatMapToLong(batch -> Arrays.stream(Vectors.longs(batch.column(column)), 0, batch.rows()))
        .sorted()
        .toArray();
  }
}
