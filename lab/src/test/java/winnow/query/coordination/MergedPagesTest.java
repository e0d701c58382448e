package winnow.query.coordination;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import winnow.base.host.Settings;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.Field;
import winnow.base.row.LongColumn;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.query.exec.Execution;
import winnow.query.exec.Typing;
import winnow.query.exec.Workspace;
import winnow.query.exec.memory.QueryTask;
import winnow.query.exec.vector.Streams;
import winnow.query.plan.Bindings;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.read.Fragment;
import winnow.sim.World;

/** The known version and each relay's page count every group once. */
class MergedPagesTest {
  private final World world =
      new World(1, new Settings(Map.of("exec.memoryBytes", "" + (256 << 20))), (_, _) -> {});
  private final Workspace workspace = new Workspace(world.addNodes(1).getFirst().host());

  @ParameterizedTest
  @CsvSource({
    "10, 0, true",
    "10, 3, true",
    "40000, 200, true",
    "200000, 10, false",
    "600000, 3, false"
  })
  void eachPageCountsOnceAndEarlierMergesHoldNoMemory(int groups, int pages, boolean cached) {
    Table table = new Table(1, "t", List.of(new Field("id", Type.INT8, true)), List.of(0));
    Plan scan = new Plan.Scan(table, Plan.Mode.RAW, List.of(0), Expr.Literal.TRUE);
    List<Expr> id = List.of(new Expr.Ref(0, Type.INT8));
    var count = List.of(Typing.aggregate("count", id, false, Expr.Literal.TRUE, List.of()));
    Fragment fragment =
        Fragment.of(new Plan.Aggregate(scan, id, count, Plan.Phase.PARTIAL), Bindings.NONE);
    List<Batch> page = pageOf(groups);
    long[] counts = new long[groups];

    try (Execution execution = workspace.open(Bindings.NONE);
        QueryTask task = new QueryTask(execution.scratch())) {
      task.run(
          () -> {
            Batches later = Streams.concat(pages, _ -> Batches.of(page));
            MergedPages merged = new MergedPages(execution, fragment, page, later);
            merged.pullWhileSmall();
            assertThat(merged.isWhole()).isEqualTo(cached);
            assertThat(merged.isUnchanged()).isEqualTo(pages == 0);
            Batches all = cached ? Batches.of(merged.merge()) : merged.stream();
            Streams.drain(all, batch -> add(batch, counts));
          });
      assertThat(LongStream.of(counts).distinct()).containsExactly(1L + pages);
      assertThat(execution.scratch().heldBytes())
          .isLessThan(2 * page.stream().mapToLong(Batch::sizeBytes).sum());
    }
  }

  private static List<Batch> pageOf(int groups) {
    long[] ids = LongStream.range(0, groups).toArray();
    long[] ones = LongStream.of(ids).map(_ -> 1).toArray();
    List<Batch> page = new ArrayList<>();
    Streams.drain(Streams.of(Batch.of(LongColumn.of(ids), LongColumn.of(ones))), page::add);
    return page;
  }

  private static void add(Batch batch, long[] counts) {
    long[] ids = ((LongColumn) batch.column(0)).values();
    long[] values = ((LongColumn) batch.column(1)).values();
    for (int row = 0; row < batch.rows(); row++) {
      counts[(int) ids[row]] += values[row];
    }
  }
}
