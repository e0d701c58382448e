package winnow.query.exec.window;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.base.host.DiskRoom;
import winnow.base.host.LocalDisk;
import winnow.base.host.MemoryPool;
import winnow.base.row.Batch;
import winnow.base.row.LongColumn;
import winnow.base.row.Type;
import winnow.query.exec.memory.QueryResources;
import winnow.query.exec.memory.Scratch;
import winnow.query.exec.memory.SpillFolder;
import winnow.query.exec.vector.Sorter;
import winnow.query.exec.vector.Vectors;

class PagesTest {
  private static final long SHARE_BYTES = 64 << 20;
  private static final int ROWS = Vectors.BATCH_ROWS;

  /** A wait for memory that nobody frees takes 10 s, and there would be four. */
  @Test
  @Timeout(30)
  void pagesDoNotWaitForMemoryThatAnEarlierStageHolds(@TempDir Path folder) {
    SpillFolder spills = new SpillFolder(new LocalDisk(folder), DiskRoom.unlimited());
    QueryResources resources =
        new QueryResources(
            new MemoryPool(SHARE_BYTES), SHARE_BYTES, spills, SHARE_BYTES, 2, () -> 2, () -> 0);
    Batch batch = Batch.of(LongColumn.of(LongStream.range(0, ROWS).toArray()));
    long[] likeness = new long[ROWS];
    Arrays.fill(likeness, 1, ROWS, Sorter.Partitions.ALL_KEYS);
    try (Scratch earlier = new Scratch(resources);
        Scratch window = new Scratch(resources)) {
      assertThat(window.reserve().tryRequire(1 << 20)).isTrue();
      assertThat(earlier.reserve().tryRequire(SHARE_BYTES * 15 / 16 - (1 << 20))).isTrue();
      for (int release = 0; release < 2; release++) {
        try (Pages pages = new Pages(List.of(Type.INT8), window)) {
          pages.add(batch, 0, ROWS, likeness);
          pages.add(batch, 0, ROWS, likeness);
          pages.seal();
          assertThat(Vectors.longs(pages.page(1).rows().column(0))).startsWith(0, 1, 2);
        }
      }
    }
    assertThat(spills.writtenBytes()).isPositive();
  }
}
