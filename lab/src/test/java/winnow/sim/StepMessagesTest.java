package winnow.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import winnow.base.row.Batch;
import winnow.base.row.Type;
import winnow.cluster.ledger.LedgerState;
import winnow.query.exec.Typing;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.projection.GroupServer;
import winnow.query.projection.KeptAggregate;
import winnow.query.projection.KeptLayout;
import winnow.query.projection.Projections;

/** What projections that are being read add to the messages of a large cluster's feeds. */
class StepMessagesTest {
  private static final int NODES = 40;
  private static final int SLICES = 16;
  private static final int SECONDS = 4;
  private static final int READ_GAP_MILLIS = 20;

  private static long bare;
  private static long one;
  private static long oneInSlices;

  @BeforeAll
  static void measure() {
    bare = messagesPerSecond(0);
    one = messagesPerSecond(1) - bare;
    oneInSlices = messagesPerSecond(1, SLICES, 33) - bare;
  }

  @Test
  void severalProjectionsShareTheMessagesOfOneStep() {
    long six = messagesPerSecond(6) - bare;
    assertThat(one).isBetween(1L, bare / 5);
    assertThat(six).isLessThan(2 * one);
  }

  @Test
  void slicesThatAreSeldomReadStepSeldom() {
    long seldom = messagesPerSecond(1, SLICES, 500) - bare;
    assertThat(seldom).isBetween(1L, 3 * one).isLessThan(oneInSlices * 2 / 3);
  }

  /** The readers' own calls to all slices take under half of what this allows. */
  @Test
  void slicesThatAreOftenReadShareTheMessagesOfOneStep() {
    assertThat(oneInSlices).isLessThan(4 * one);
  }

  private static long messagesPerSecond(int count) {
    return messagesPerSecond(count, 1, READ_GAP_MILLIS);
  }

  private static long messagesPerSecond(int count, int slices, int gapMillis) {
    ScaleRun run = new ScaleRun(1, NODES, Map.of("sim.memoryBytes", String.valueOf(64 << 20)));
    List<Projections.Entry> projections =
        IntStream.range(0, count).mapToObj(id -> projection(run, id, slices)).toList();
    Map<Long, List<Projections.Entry>> all = Map.of(run.table().id(), projections);
    for (SimNode node : run.world.nodes()) {
      Services on = run.servicesOf(node);
      GroupServer.start(
          node.host(), node.ledger(), on.reads(), on.workspace(), () -> all, Stream::empty);
    }
    run.warmUp();
    long before = messages(run);
    List<Long> errors = new ArrayList<>();
    int asked = count == 0 ? 0 : SECONDS * 1000 / gapMillis;
    for (int read = 0; read < asked; read++) {
      SimNode node = run.world.nodes().get(read % NODES);
      Projections.Entry projection = projections.get(read % count);
      run.world.after((long) read * gapMillis, () -> count(run, node, projection, errors));
    }
    run.world.runFor(SECONDS * 1000L);
    long messages = (messages(run) - before) / SECONDS;
    run.world.runFor(3000);
    assertThat(errors).hasSize(asked).allMatch(error -> error == 0);
    return messages;
  }

  /** All keys differ, so the table has a row for each number. */
  private static void count(
      ScaleRun run, SimNode node, Projections.Entry projection, List<Long> errors) {
    LedgerState state = run.state();
    var _ =
        KeeperReader.readAll(node.host(), state, projection)
            .thenAccept(groups -> errors.add(rowsOf(groups) - state.watermark()));
  }

  private static long rowsOf(List<Batch> groups) {
    return groups.stream()
        .flatMapToLong(
            batch -> Arrays.stream(Vectors.longs(batch.columns().getLast()), 0, batch.rows()))
        .sum();
  }

  private static Projections.Entry projection(ScaleRun run, int id, int slices) {
    Expr key =
        Typing.call("%", List.of(new Expr.Ref(1, Type.INT8), Expr.Literal.of(10 + id, Type.INT8)));
    KeptAggregate counts =
        new KeptAggregate(
            run.table().id(),
            Plan.Mode.WINNERS,
            List.of(),
            List.of(key),
            List.of(Typing.aggregate("count")));
    return new Projections.Entry(id, new KeptLayout(id, counts, "UTC"), slices);
  }

  /** Each counts where it is sent, and again where it arrives. */
  private static long messages(ScaleRun run) {
    return run.world.nodes().stream().mapToLong(node -> node.host().network().messages()).sum() / 2;
  }
}
