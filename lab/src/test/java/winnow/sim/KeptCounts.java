package winnow.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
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

/** A large simulated cluster under its feeds, which keeps the counts of some groups of keys. */
final class KeptCounts {
  private static final int NODES = 36;
  private static final int READ_GAP_MILLIS = 50;
  private static final int PATIENCE_MILLIS = 15_000;

  /** A paused node is marked down after so long, as in a real cluster of this size. */
  private static final int SILENCE_MILLIS = 4000;

  record Answer(LedgerState state, CompletableFuture<List<Batch>> groups) {}

  final ScaleRun run;

  /** Those of each slice. */
  final List<List<Integer>> keepers;

  private final int divisor;
  final Projections.Entry projection;

  /** A key's group is its remainder. */
  KeptCounts(int divisor, int slices, int runRows) {
    this.divisor = divisor;
    run =
        new ScaleRun(
            1,
            NODES,
            Map.of(
                "sim.memoryBytes",
                String.valueOf(64 << 20),
                "projection.runRows",
                String.valueOf(runRows)));
    run.world.consensus().setSilenceMillis(SILENCE_MILLIS);
    projection = projection(slices);
    keepers = GroupKeepers.of(run.state().cluster(), projection).toList();
    Map<Long, List<Projections.Entry>> all = Map.of(run.table().id(), List.of(projection));
    for (SimNode node : run.world.nodes()) {
      Services on = run.servicesOf(node);
      ((CompositeMeterRegistry) node.host().meters()).add(new SimpleMeterRegistry());
      GroupServer.start(
          node.host(), node.ledger(), on.reads(), on.workspace(), () -> all, Stream::empty);
    }
    run.warmUp();
    readFor(1000);
  }

  private Projections.Entry projection(int slices) {
    Expr key =
        Typing.call("%", List.of(new Expr.Ref(1, Type.INT8), Expr.Literal.of(divisor, Type.INT8)));
    KeptAggregate counts =
        new KeptAggregate(
            run.table().id(),
            Plan.Mode.WINNERS,
            List.of(),
            List.of(key),
            List.of(Typing.aggregate("count")));
    return new Projections.Entry(1, new KeptLayout(1, counts, "UTC"), slices);
  }

  SimNode node(int id) {
    return run.world.nodes().stream().filter(node -> node.id() == id).findFirst().orElseThrow();
  }

  /** One that keeps nothing, if there is such a node. */
  SimNode reader() {
    return run.world.nodes().stream()
        .filter(node -> keepers.stream().noneMatch(slice -> slice.contains(node.id())))
        .findFirst()
        .orElse(run.world.nodes().getFirst());
  }

  List<Answer> readFor(int millis) {
    List<Answer> answers = new ArrayList<>();
    for (int at = 0; at < millis; at += READ_GAP_MILLIS) {
      LedgerState state = reader().ledger().state();
      answers.add(new Answer(state, KeeperReader.readAll(reader().host(), state, projection)));
      run.world.runFor(READ_GAP_MILLIS);
    }
    return answers;
  }

  /** Those of the first keepers. */
  double steps(String... kinds) {
    return keepers.stream()
        .map(slice -> node(slice.getFirst()).host().meters())
        .flatMap(
            meters ->
                Stream.of(kinds)
                    .map(kind -> meters.counter("winnow.query.groups.steps", "kind", kind)))
        .mapToDouble(Counter::count)
        .sum();
  }

  /** How many sequence numbers all splitters have read the groups of. */
  double splitNumbers() {
    return run.world.nodes().stream()
        .mapToDouble(
            node -> node.host().meters().counter("winnow.query.groups.split.numbers").count())
        .sum();
  }

  /** The second and third keepers of all slices. */
  List<SimNode> splitters() {
    return keepers.stream().flatMap(slice -> slice.stream().skip(1)).map(this::node).toList();
  }

  /** Compares each with the rows that are numbered below its watermark. */
  void check(List<Answer> answers) {
    LedgerState last = answers.getLast().state;
    Plan.Scan scan =
        new Plan.Scan(run.table(), Plan.Mode.WINNERS, List.of(Plan.Scan.SEQ, 0), Expr.Literal.TRUE);
    CompletableFuture<List<Batch>> rows =
        run.servicesOf(reader()).reads().readAll(last, last.watermark(), scan);
    run.world.runUntil(
        () -> rows.isDone() && answers.stream().allMatch(answer -> answer.groups.isDone()),
        PATIENCE_MILLIS);
    for (Answer answer : answers) {
      Map<Long, Long> expected = new TreeMap<>();
      for (Batch batch : rows.resultNow()) {
        long[] seqs = Vectors.longs(batch.column(0));
        long[] keys = Vectors.longs(batch.column(1));
        for (int row = 0; row < batch.rows(); row++) {
          if (seqs[row] < answer.state.watermark()) {
            expected.merge(keys[row] % divisor, 1L, Long::sum);
          }
        }
      }
      Map<Long, Long> kept = new TreeMap<>();
      for (Batch batch : answer.groups.join()) {
        long[] keys = Vectors.longs(batch.column(1));
        long[] counts = Vectors.longs(batch.column(2));
        for (int row = 0; row < batch.rows(); row++) {
          assertThat(kept.put(keys[row], counts[row])).isNull();
        }
      }
      assertThat(kept).isNotEmpty().isEqualTo(expected);
    }
  }
}
