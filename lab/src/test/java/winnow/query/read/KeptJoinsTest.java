package winnow.query.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import winnow.base.host.Host;
import winnow.base.host.Settings;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.LongColumn;
import winnow.base.row.Type;
import winnow.query.exec.Execution;
import winnow.query.exec.Typing;
import winnow.query.exec.Workspace;
import winnow.query.exec.vector.Streams;
import winnow.query.plan.Bindings;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.sim.World;

class KeptJoinsTest {
  private static final int ROWS = 20_000;
  private static final Batch KEYS = Batch.of(LongColumn.of(LongStream.range(0, ROWS).toArray()));
  private static final Expr KEY = new Expr.Ref(0, Type.INT8);

  private final World world = new World(1, Settings.DEFAULTS, (_, _) -> {});
  private final Host host = world.addNodes(1).getFirst().host();
  private final Workspace workspace = new Workspace(host);
  private final KeptJoins kept = new KeptJoins(workspace, host.loop("read"));
  private int builds;

  @BeforeEach
  void recordMeters() {
    ((CompositeMeterRegistry) host.meters()).add(new SimpleMeterRegistry());
  }

  @Test
  void aTableIsBuiltOnceForAllPagesAndGoesWithTheLast() {
    page(1, 0, true);
    page(1, 0, true);
    assertThat(heldBytes()).isPositive();
    page(1, 0, false);

    assertThat(builds).isOne();
    assertThat(heldBytes()).isZero();
  }

  @Test
  void aRestartedCoordinatorsReadOfTheSameNumberGetsItsOwnTable() {
    page(1, 0, true);
    page(1, 1, true);

    assertThat(builds).isEqualTo(2);
  }

  @Test
  void aCancelledReadFreesItsTable() {
    page(1, 0, true);
    kept.cancel(1);

    assertThat(heldBytes()).isZero();
  }

  @Test
  void aReadThatPausesFreesItsTableAndGoesOnWithANewOne() {
    page(1, 0, true);
    world.runFor(3000);
    assertThat(heldBytes()).isZero();

    page(1, 0, false);
    assertThat(builds).isEqualTo(2);
  }

  private void page(long read, long statementMicros, boolean unfinished) {
    Plan join =
        new Plan.Join(
            Plan.JoinKind.INNER,
            new Plan.Input(-1, List.of(Type.INT8)),
            new Plan.Input(0, List.of(Type.INT8)),
            List.of(Typing.joinKey(KEY, KEY, false)),
            Expr.Literal.TRUE);
    Bindings bindings =
        new Bindings(Bindings.NONE.arguments(), 0, "UTC", 0, statementMicros, Map.of());
    Fragment fragment = new Fragment(join, bindings, List.of(List.of(KEYS)));
    KeptJoins.OfRead joins =
        kept.borrow(new ScanRequest(read, 0, 0, 0, 0, fragment, List.of(), 0, 0, 0));
    try (Execution turn = joins.openTurn(workspace)) {
      List<Batch> pairs = new ArrayList<>();
      Streams.drain(turn.run(joins.fragment().plan(), this::open), pairs::add);
      assertThat(pairs.stream().mapToInt(Batch::rows).sum()).isEqualTo(ROWS);
    }
    kept.giveBack(joins, unfinished);
  }

  private Batches open(Plan.Leaf leaf) {
    builds += ((Plan.Input) leaf).id() == 0 ? 1 : 0;
    return Batches.of(List.of(KEYS));
  }

  private double heldBytes() {
    return host.meters().get("winnow.exec.memory.bytes").gauge().value();
  }
}
