package winnow.query.read;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.query.plan.Plan.Mode.WINNERS;

import com.google.common.reflect.Reflection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.row.Batch;
import winnow.base.row.Type;
import winnow.query.plan.Bindings;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.schedule.Priority;

/** No holder's scan threads get any time here. */
class FollowerThreadsTest {
  private final Stage stage = new Stage(1, 5, Map.of(), FollowerThreadsTest::withoutScans);

  private static Host withoutScans(Host real) {
    Loop stalled = Reflection.newProxy(Loop.class, (_, _, _) -> null);
    return Reflection.newProxy(
        Host.class,
        (_, method, arguments) ->
            method.getName().equals("loop") && arguments[0].toString().startsWith("scan")
                ? stalled
                : method.invoke(real, arguments));
  }

  @ParameterizedTest
  @CsvSource({
    "true, >=, NORMAL, true",
    "false, >=, NORMAL, false",
    "true, <>, NORMAL, false",
    "true, >=, LOW, false"
  })
  void onlyALargeClustersFollowersHaveThreadsOfTheirOwn(
      boolean large, String operator, Priority priority, boolean answered) {
    stage.number(stage.open(), 1000);
    stage.cover();
    stage.world.runFor(100);
    stage.nodes.forEach(node -> node.host().patience().setLargeCluster(large));
    List<Expr> operands = List.of(new Expr.Ref(0, Type.INT8), Expr.Literal.of(0, Type.INT8));
    Plan.Scan scan =
        new Plan.Scan(
            stage.table,
            WINNERS,
            List.of(Plan.Scan.SEQ),
            new Expr.Call(operator, operands, Type.BOOL));

    CompletableFuture<Optional<List<Batch>>> page =
        stage
            .readsOf(stage.nodes.getFirst())
            .open(
                stage.plan(stage.state().watermark(), scan),
                Fragment.of(scan, Bindings.NONE.withSettings(priority.asSettings())))
            .next();
    stage.world.runFor(1000);

    assertThat(page.isDone()).isEqualTo(answered);
    assertThat(page.isCompletedExceptionally()).isFalse();
  }
}
