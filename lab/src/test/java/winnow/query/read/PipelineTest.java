package winnow.query.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import winnow.base.host.Host;
import winnow.base.host.Settings;
import winnow.base.row.Batch;
import winnow.base.row.BytesColumn;
import winnow.base.row.Field;
import winnow.base.row.LongColumn;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.query.exec.Execution;
import winnow.query.exec.Typing;
import winnow.query.exec.Workspace;
import winnow.query.plan.AggregateCall;
import winnow.query.plan.Bindings;
import winnow.query.plan.Datum;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.plan.SortKey;
import winnow.rows.segment.Segment;
import winnow.sim.World;

/** How many rows a holder scans at once beside a small side that has one long text. */
class PipelineTest {
  private static final int NOTE_BYTES = 1_000_000;
  private static final long POOL_BYTES = 256 << 20;
  private static final int TWO_ROWS = 2;

  private static final Expr ID = new Expr.Ref(0, Type.INT8);
  private static final Expr TAG = new Expr.Ref(1, Type.TEXT);
  private static final Expr NAME = new Expr.Ref(3, Type.TEXT);
  private static final Expr NOTE = new Expr.Ref(4, Type.TEXT);
  private static final Plan JOINED = join(Plan.JoinKind.LEFT);

  @Test
  void aLongTextThatNeverReachesThePageLeavesBatchesWhole() {
    Expr length = Typing.call("length", List.of(NOTE));
    assertThat(
            List.of(
                join(Plan.JoinKind.ANTI),
                new Plan.Project(JOINED, List.of(TAG, NAME, length)),
                grouped(TAG, Typing.aggregate("count", NOTE)),
                grouped(NAME, Typing.aggregate("max", length))))
        .extracting(plan -> pipeline(plan).batchRows())
        .containsOnly(Segment.WINDOW_ROWS);
  }

  @Test
  void aLongTextThatMayReachThePageCutsBatchesShort() {
    Expr upper = Typing.call("upper", List.of(NOTE));
    assertThat(
            List.of(
                JOINED,
                new Plan.Project(new Plan.Filter(JOINED, Expr.Literal.TRUE), List.of(upper)),
                grouped(NOTE, Typing.aggregate("count", ID)),
                grouped(ID, Typing.aggregate("max", upper)),
                first(100)))
        .extracting(plan -> pipeline(plan).batchRows())
        .containsOnly(TWO_ROWS);
  }

  @Test
  void aFewFirstRowsAreCountedForEachWorkerInstead() {
    Pipeline pipeline = pipeline(first(5));
    assertThat(pipeline.batchRows()).isEqualTo(Segment.WINDOW_ROWS);
    assertThat(pipeline.bytesPerWorker()).isGreaterThanOrEqualTo(5L * NOTE_BYTES);
  }

  private static Plan join(Plan.JoinKind kind) {
    List<Field> fields =
        List.of(new Field("id", Type.INT8, true), new Field("tag", Type.TEXT, false));
    Table facts = new Table(1, "facts", fields, List.of(0));
    return new Plan.Join(
        kind,
        new Plan.Scan(facts, Plan.Mode.WINNERS, List.of(0, 1), Expr.Literal.TRUE),
        new Plan.Input(0, List.of(Type.INT8, Type.TEXT, Type.TEXT)),
        List.of(Typing.joinKey(ID, ID, false)),
        Expr.Literal.TRUE);
  }

  private static Plan grouped(Expr key, AggregateCall call) {
    return new Plan.Aggregate(JOINED, List.of(key), List.of(call), Plan.Phase.PARTIAL);
  }

  private static Plan first(long rows) {
    Plan sorted = new Plan.Sort(JOINED, List.of(SortKey.ascending(ID)));
    return new Plan.Limit(sorted, new Expr.Literal(new Datum.Word(rows), Type.INT8), null);
  }

  private static Pipeline pipeline(Plan plan) {
    Batch side =
        Batch.of(
            LongColumn.of(new long[] {1, 2}),
            BytesColumn.of("a", "b"),
            BytesColumn.of("short", "x".repeat(NOTE_BYTES)));
    Host host = new World(1, Settings.DEFAULTS, (_, _) -> {}).addNodes(1).getFirst().host();
    try (Execution execution = new Workspace(host).open(Bindings.NONE)) {
      return new Pipeline(
          new Fragment(plan, Bindings.NONE, List.of(List.of(side))), execution, POOL_BYTES);
    }
  }
}
