package winnow.query.exec;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import winnow.base.host.LocalDisk;
import winnow.base.host.Settings;
import winnow.query.exec.memory.Reservation;
import winnow.query.exec.memory.Scratch;

class SpillableMemoryTest {
  private static final long STEP_BYTES = 64 << 10;

  @ParameterizedTest
  @CsvSource({"16, 3, 4", "18, 3, 4", "53, 18, 8", "256, 18, 8"})
  void aSortThatHoldsAllItMayLeavesRoomForItsScan(
      long shareMegabytes, long valueMegabytes, long pageMegabytes, @TempDir Path folder) {
    Workspace workspace =
        new Workspace(
            new LocalDisk(folder),
            new Settings(Map.of("exec.memoryBytes", "" + (shareMegabytes << 20))),
            new SimpleMeterRegistry(),
            1 << 30,
            2,
            System::currentTimeMillis);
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
}
