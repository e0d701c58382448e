package winnow.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import winnow.base.row.Batch;
import winnow.base.row.Type;
import winnow.cluster.ledger.LedgerState;
import winnow.query.engine.kept.GroupServer;
import winnow.query.engine.kept.KeptAggregate;
import winnow.query.engine.kept.KeptLayout;
import winnow.query.engine.kept.ViewLayouts;
import winnow.query.exec.Typing;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;

/** What projections that are being read add to the messages of a large cluster's feeds. */
class StepMessagesTest {
  private static final int NODES = 40;
  private static final int SECONDS = 4;
  private static final int READ_GAP_MILLIS = 20;

  @Test
  void severalProjectionsShareTheMessagesOfOneStep() {
    long bare = messagesPerSecond(0);
    long one = messagesPerSecond(1) - bare;
    long six = messagesPerSecond(6) - bare;
    assertThat(one).isBetween(1L, bare / 5);
    assertThat(six).isLessThan(2 * one);
  }

  private static long messagesPerSecond(int count) {
    ScaleRun run = new ScaleRun(1, NODES, Map.of("sim.memoryBytes", String.valueOf(64 << 20)));
    List<ViewLayouts.Entry> projections =
        IntStream.range(0, count).mapToObj(id -> projection(run, id)).toList();
    Map<Long, List<ViewLayouts.Entry>> all = Map.of(run.table().id(), projections);
    for (SimNode node : run.world.nodes()) {
      Services on = run.servicesOf(node);
      GroupServer.start(
          node.host(), node.ledger(), on.reads(), on.workspace(), () -> all, Stream::empty);
    }
    run.warmUp();
    long before = messages(run);
    List<Long> errors = new ArrayList<>();
    int asked = count == 0 ? 0 : SECONDS * 1000 / READ_GAP_MILLIS;
    for (int read = 0; read < asked; read++) {
      SimNode node = run.world.nodes().get(read % NODES);
      ViewLayouts.Entry projection = projections.get(read % count);
      run.world.after((long) read * READ_GAP_MILLIS, () -> count(run, node, projection, errors));
    }
    run.world.runFor(SECONDS * 1000L);
    long messages = (messages(run) - before) / SECONDS;
    run.world.runFor(500);
    assertThat(errors).hasSize(asked).allMatch(error -> error == 0);
    return messages;
  }

  /** All keys differ, so the table has a row for each number. */
  private static void count(
      ScaleRun run, SimNode node, ViewLayouts.Entry projection, List<Long> errors) {
    LedgerState state = run.state();
    var _ =
        ProjectingClients.ask(
                node.host(), state, state.watermark(), projection, 0, 0, new ArrayList<>())
            .thenAccept(groups -> errors.add(rowsOf(groups) - state.watermark()));
  }

  private static long rowsOf(List<Batch> groups) {
    return groups.stream()
        .flatMapToLong(
            batch -> Arrays.stream(Vectors.longs(batch.columns().getLast()), 0, batch.rows()))
        .sum();
  }

  private static ViewLayouts.Entry projection(ScaleRun run, int id) {
    Expr key =
        Typing.call("%", List.of(new Expr.Ref(1, Type.INT8), Expr.Literal.of(10 + id, Type.INT8)));
    KeptAggregate counts =
        new KeptAggregate(
            run.table().id(),
            Plan.Mode.WINNERS,
            List.of(),
            List.of(key),
            List.of(Typing.aggregate("count")));
    return new ViewLayouts.Entry(id, new KeptLayout(id, counts, "UTC"), 1);
  }

  /** Each counts where it is sent, and again where it arrives. */
  private static long messages(ScaleRun run) {
    return run.world.nodes().stream().mapToLong(node -> node.host().network().messages()).sum() / 2;
  }
}
