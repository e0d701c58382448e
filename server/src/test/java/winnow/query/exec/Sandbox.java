package winnow.query.exec;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import org.pcollections.TreePMap;
import winnow.base.host.DiskRoom;
import winnow.base.host.LocalDisk;
import winnow.base.host.Settings;
import winnow.base.row.Batches;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.base.value.ValueWriter;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.query.exec.memory.QueryTask;
import winnow.query.exec.memory.Scratch;
import winnow.query.exec.memory.SpillFolder;
import winnow.query.exec.vector.Streams;
import winnow.query.plan.Bindings;
import winnow.query.sql.Planned;
import winnow.query.sql.Planner;
import winnow.query.sql.Schemas;

/** The executor of one node, for queries that read no table. */
final class Sandbox {
  private final MeterRegistry meters = new SimpleMeterRegistry();
  private final Workspace workspace;

  Sandbox(Path folder, Map<String, String> settings) {
    workspace =
        new Workspace(
            new SpillFolder(new LocalDisk(folder), DiskRoom.unlimited()),
            new Settings(settings),
            meters,
            1 << 30,
            2,
            () -> 2,
            System::currentTimeMillis);
  }

  /** The answer in a {@link Transcript}'s form. The query must leave no memory reserved. */
  String answer(String sql, String zone) {
    String answer = compute(sql, zone);
    assertThat(reservedBytes()).as(sql).isZero();
    return answer;
  }

  /** As {@link #answer}, with checkpoints and with computed values counted, as on a node. */
  String answerAsTask(String sql) {
    String answer;
    try (Scratch scratch = workspace.scratch();
        QueryTask task = new QueryTask(scratch)) {
      answer = task.get(() -> compute(sql, "UTC"));
    }
    assertThat(reservedBytes()).as(sql).isZero();
    return answer;
  }

  private String compute(String sql, String zone) {
    try (Execution execution =
        workspace.open(new Bindings(Bindings.NONE.arguments(), 0, zone, 0, 0, Map.of()))) {
      Planned planned =
          Planner.plan(
              new Schemas(
                  new Catalog(0, TreePMap.empty(), TreePMap.empty()), (_, _) -> null, _ -> 0),
              sql,
              List.of());
      List<Type> types = planned.plan().types();
      List<ValueWriter> writers =
          types.stream().map(type -> ValueWriter.text(type, ZoneId.of(zone))).toList();
      List<List<String>> rows = new ArrayList<>();
      Streams.drain(
          execution.run(execution.bind(planned.plan()), _ -> Batches.of(List.of())),
          batch ->
              IntStream.range(0, batch.rows())
                  .forEach(
                      row ->
                          rows.add(
                              IntStream.range(0, types.size())
                                  .mapToObj(
                                      i ->
                                          batch.column(i).isNull(row)
                                              ? "null"
                                              : writers.get(i).string(batch.column(i), row))
                                  .toList())));
      assertThat(execution.scratch().heldBytes()).as(sql).isZero();
      return Transcript.answer(
          types.stream().map(type -> type.kind().name().toLowerCase(Locale.ROOT)).toList(), rows);
    } catch (WinnowException failure) {
      return "error " + failure.state().code();
    }
  }

  Scratch scratch() {
    return workspace.scratch();
  }

  double reservedBytes() {
    return meters.get("winnow.exec.memory.bytes").gauge().value();
  }

  double spilledBytes() {
    return meters.get("winnow.exec.spilled.bytes").gauge().value();
  }
}
