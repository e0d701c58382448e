package winnow.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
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
import winnow.query.projection.GroupMessages;
import winnow.query.projection.GroupServer;
import winnow.query.projection.KeptAggregate;
import winnow.query.projection.KeptLayout;
import winnow.query.projection.Projections;

/** A slice's first keeper comes back, after the other two have gone on without it. */
class ReturnedKeeperTest {
  private static final int NODES = 9;
  private static final long AWAY_MILLIS = 8_000;

  /** It refuses readers until it has asked both other keepers. */
  private static final long SETTLING_MILLIS = 1_000;

  private final ScaleRun run =
      new ScaleRun(1, NODES, Map.of("sim.memoryBytes", String.valueOf(64 << 20)));
  private final Projections.Entry projection;
  private final SimNode first;
  private final SimNode reader;

  ReturnedKeeperTest() {
    Expr key =
        Typing.call("%", List.of(new Expr.Ref(1, Type.INT8), Expr.Literal.of(100, Type.INT8)));
    KeptAggregate counts =
        new KeptAggregate(
            run.table().id(),
            Plan.Mode.WINNERS,
            List.of(),
            List.of(key),
            List.of(Typing.aggregate("count")));
    projection = new Projections.Entry(1, new KeptLayout(1, counts, "UTC"), 1);
    first = run.world.member(GroupKeepers.of(run.state().cluster(), projection, 0).getFirst());
    reader = run.world.nodes().stream().filter(node -> node != first).findFirst().orElseThrow();
    run.world.nodes().forEach(this::startKeeping);
    run.keepOff(List.of(first));
    run.warmUp();
    run.world.runFor(3_000);
  }

  @Test
  void oneThatWasCutOffCopiesWhatItHasMissed() {
    run.world.wires().isolate(first);
    long missed = goOnWithoutIt();
    run.world.wires().heal();

    copiesAndThenAnswers(missed);
  }

  @Test
  void oneThatWasKilledCopiesWhatItHasMissed() {
    first.kill();
    long missed = goOnWithoutIt();
    first.start();
    startKeeping(first);

    copiesAndThenAnswers(missed);
  }

  /** Gives a watermark that the other keepers have passed since. */
  private long goOnWithoutIt() {
    run.world.runFor(AWAY_MILLIS / 2);
    long watermark = run.state().watermark();
    run.world.runFor(AWAY_MILLIS / 2);
    return watermark;
  }

  private void copiesAndThenAnswers(long missed) {
    MeterRegistry meters = new SimpleMeterRegistry();
    ((CompositeMeterRegistry) first.host().meters()).add(meters);
    long endMillis = run.world.nowMillis() + AWAY_MILLIS;
    while (keptUpTo() < missed) {
      assertThat(run.world.nowMillis()).as("it does not catch up").isLessThan(endMillis);
    }

    assertThat(meters.get("winnow.query.groups.steps").counters().stream().map(Counter::count))
        .containsOnly(0.0);
    run.world.runUntil(() -> !run.state().cluster().isRestarting(first.id()), AWAY_MILLIS);
    run.world.runFor(SETTLING_MILLIS);
    LedgerState state = run.state();
    List<Batch> groups = run.world.await(KeeperReader.readAll(reader.host(), state, projection));
    assertThat(rowsOf(groups)).isEqualTo(state.watermark());
  }

  private long keptUpTo() {
    var asked = reader.host().network().call(first.id(), new GroupMessages.Measure(), AWAY_MILLIS);
    return run.world.await(asked).copies().stream()
        .mapToLong(GroupMessages.ViewCopy::watermark)
        .max()
        .orElse(0);
  }

  private void startKeeping(SimNode node) {
    Map<Long, List<Projections.Entry>> all = Map.of(run.table().id(), List.of(projection));
    Services on = run.servicesOf(node);
    GroupServer.start(
        node.host(), node.ledger(), on.reads(), on.workspace(), () -> all, Stream::empty);
  }

  /** All keys differ, so the table has a row for each number. */
  private static long rowsOf(List<Batch> groups) {
    return groups.stream()
        .flatMapToLong(
            batch -> Arrays.stream(Vectors.longs(batch.columns().getLast()), 0, batch.rows()))
        .sum();
  }
}
