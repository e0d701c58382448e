package winnow.verdict.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Settings;
import winnow.base.row.Batch;
import winnow.base.row.Field;
import winnow.base.row.LongColumn;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.cluster.ledger.CatalogCommand;
import winnow.node.DataPath;
import winnow.rows.ingest.Ingest;
import winnow.sim.SimNode;
import winnow.sim.World;

class JudgingThreadsTest {
  private final Set<String> loopsWithWork = new HashSet<>();

  @ParameterizedTest
  @CsvSource({"2,2", "4,4", "8,4"})
  void fourShardsUseAsManyThreadsAfterEachDropAsBefore(int threads, int used) {
    List<Ingest> writers = new ArrayList<>();
    World world =
        new World(
            1,
            new Settings(Map.of("judge.threads", Integer.toString(threads))),
            (host, ledger) -> writers.add(DataPath.start(watched(host), ledger).ingest()));
    SimNode node = world.addNodes(1).getFirst();
    for (int drops = 0; drops < 3; drops++) {
      var fields = List.of(new Field("id", Type.INT8, true));
      long id = world.consensus().commit(new CatalogCommand.CreateTable("t", fields, List.of(0)));
      Table table = world.consensus().state().catalog().table(id);
      world.runFor(1_000);
      loopsWithWork.clear();
      Batch rows = Batch.of(LongColumn.of(LongStream.range(0, 10_000).toArray()));
      long end = world.await(writers.getFirst().write(1, table, rows));
      world.runUntil(() -> world.consensus().state().watermark() == end, 1_000);
      assertThat(loopsWithWork).filteredOn(name -> name.matches("judge-\\d")).hasSize(used);

      world.runFor(10_000);
      List<String> files = Court.indexFiles(node);
      world.consensus().commit(new CatalogCommand.DropTable(id));
      world.runFor(10_000);
      assertThat(Court.indexFiles(node)).as("successors' files").doesNotContainAnyElementsOf(files);
    }
  }

  private Host watched(Host host) {
    return Reflection.newProxy(
        Host.class,
        (_, method, arguments) -> {
          Object result = method.invoke(host, arguments);
          return result instanceof Loop loop ? watched(loop, (String) arguments[0]) : result;
        });
  }

  private Loop watched(Loop loop, String name) {
    return new Loop() {
      @Override
      public void execute(Runnable task) {
        loopsWithWork.add(name);
        loop.execute(task);
      }

      @Override
      public Timer after(long delayMillis, Runnable task) {
        return loop.after(delayMillis, task);
      }
    };
  }
}
