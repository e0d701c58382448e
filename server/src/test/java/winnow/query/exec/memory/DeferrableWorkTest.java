package winnow.query.exec.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.base.host.DiskRoom;
import winnow.base.host.LocalDisk;
import winnow.base.host.MemoryPool;

/** The smallest node, on which one piece of work may overdraw the queries' share. */
@Timeout(60)
class DeferrableWorkTest {
  private static final long MB = 1 << 20;

  /** The small query waits first, so it would also be refused first. */
  @Test
  void itGivesUpItsWaitForAQueryThatLacksALittle(@TempDir Path folder) {
    SpillFolder spills = new SpillFolder(new LocalDisk(folder), DiskRoom.unlimited());
    QueryResources resources =
        new QueryResources(new MemoryPool(40 * MB), 18 * MB, spills, MB, 2, () -> 2, () -> 0);
    try (Scratch other = new Scratch(resources);
        Scratch small = new Scratch(resources)) {
      other.reserve().require(8 * MB, "other work");
      CompletableFuture<Void> report;
      try (Scratch build = new Scratch(resources)) {
        build.markDeferrable();
        Reservation values = build.reserve();
        values.require(20 * MB, "values");
        report = CompletableFuture.runAsync(() -> small.reserve().require(4096, "a report"));
        while (!resources.isShort()) {
          Thread.onSpinWait();
        }
        assertThatThrownBy(() -> values.require(35 * MB, "values")).hasMessageContaining("35 MB");
        assertThat(report).isNotDone();
      }
      report.join();
    }
  }
}
