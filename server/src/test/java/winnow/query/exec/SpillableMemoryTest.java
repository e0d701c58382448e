package winnow.query.exec;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import winnow.base.host.DiskRoom;
import winnow.base.host.LocalDisk;
import winnow.base.host.Settings;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.LongColumn;
import winnow.base.row.Type;
import winnow.query.exec.memory.QueryTask;
import winnow.query.exec.memory.Reservation;
import winnow.query.exec.memory.Scratch;
import winnow.query.exec.memory.SpillFolder;
import winnow.query.exec.vector.Streams;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Bindings;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.plan.SortKey;

class SpillableMemoryTest {
  private static final long STEP_BYTES = 64 << 10;

  @ParameterizedTest
  @CsvSource({"16, 3, 4", "18, 3, 4", "53, 18, 8", "256, 18, 8"})
  void aSortThatHoldsAllItMayLeavesRoomForItsScan(
      long shareMegabytes, long valueMegabytes, long pageMegabytes, @TempDir Path folder) {
    Workspace workspace = workspace(folder, shareMegabytes);
    try (Scratch coordinator = workspace.scratch()) {
      Reservation sort = coordinator.reserve();
      long bytes = 0;
      while (sort.tryResize(bytes + STEP_BYTES)) {
        bytes += STEP_BYTES;
      }
      try (Scratch holder = workspace.scratch()) {
        holder.reserve().require(valueMegabytes << 20, "computing values");
        holder.reserve().require(pageMegabytes << 20, "a page of rows");
      }
      assertThat(bytes).isGreaterThanOrEqualTo((shareMegabytes << 20) / 4);

      sort.shrinkTo(0);
      assertThat(coordinator.reserve().tryResize(bytes)).as("its room is free again").isTrue();
    }
  }

  @Test
  void aSortSpillsWhenItsScanWaitsForItsMemory(@TempDir Path folder) {
    Workspace workspace = workspace(folder, 64);
    Batch many = Batch.of(LongColumn.of(new long[500_000]));
    Runnable scan =
        () -> {
          try (Scratch holder = workspace.scratch()) {
            holder.reserve().require(45 << 20, "a page of rows");
          }
        };
    Batches last =
        Streams.lazy(
            () -> {
              QueryTask.awaitScan(CompletableFuture.runAsync(scan));
              return Batches.of(List.of(Batch.of(LongColumn.of(-1))));
            });
    Batches input = Streams.concat(2, part -> part == 0 ? Streams.of(many) : last);
    Plan sort =
        new Plan.Sort(
            new Plan.Input(0, List.of(Type.INT8)),
            List.of(SortKey.ascending(new Expr.Ref(0, Type.INT8))));
    List<Batch> sorted = new ArrayList<>();
    try (Execution execution = workspace.open(Bindings.NONE);
        QueryTask task = new QueryTask(execution.scratch())) {
      task.run(() -> Streams.drain(execution.run(sort, _ -> input), sorted::add));
    }
    assertThat(Vectors.longs(sorted.getFirst().column(0))).startsWith(-1, 0);
    assertThat(sorted.stream().mapToInt(Batch::rows).sum()).isEqualTo(500_001);
  }

  @Test
  void workThatTheFavouredQueryWaitsForSharesItsFavour(@TempDir Path folder) {
    Workspace workspace = workspace(folder, 64);
    try (Scratch coordinator = workspace.scratch();
        Scratch keeper = workspace.scratch()) {
      coordinator.reserve().require(38 << 20, "a join's table");
      keeper.workFor(coordinator.id());
      keeper.reserve().require(10 << 20, "computing values");
      assertThat(keeper.heldBytes()).isEqualTo(10 << 20);
    }
  }

  private static Workspace workspace(Path folder, long shareMegabytes) {
    return new Workspace(
        new SpillFolder(new LocalDisk(folder), DiskRoom.unlimited()),
        new Settings(Map.of("exec.memoryBytes", "" + (shareMegabytes << 20))),
        new SimpleMeterRegistry(),
        1 << 30,
        2,
        () -> 2,
        System::currentTimeMillis);
  }
}
