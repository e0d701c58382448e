package winnow.rows.freeze;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.roaringbitmap.RoaringBitmap;
import winnow.base.host.Chore;
import winnow.base.host.DiskClaim;
import winnow.base.host.DiskFile;
import winnow.base.host.LocalDisk;
import winnow.base.host.Shortage;
import winnow.base.row.Batch;
import winnow.base.row.BytesColumn;
import winnow.base.row.Effort;
import winnow.base.row.SeqMap;
import winnow.rows.segment.Rows;
import winnow.rows.segment.Segment;
import winnow.rows.segment.SegmentWriter;
import winnow.rows.store.Copy;
import winnow.rows.store.LogBlock;
import winnow.rows.store.LogReader;

class HugeRowsTest {
  private static final int HUGE_BYTES = 8_000_000;

  private record Logged(Rows rows, SeqMap seqs, RoaringBitmap losers) implements Copy {
    @Override
    public void close() {}
  }

  /**
   * It is read from the log once, and from the segment twice. After a long value the segment has it
   * packed. After a short one it lies there as it is, and each read takes its chunk as well.
   */
  @ParameterizedTest
  @CsvSource({"200000, 3", "3000, 5"})
  void theCheckOfASegmentMakesNoNeedlessCopyOfAHugeValue(
      int bytesBefore, int copies, @TempDir Path folder) {
    List<byte[]> blocks = new ArrayList<>();
    for (int bytes : new int[] {HUGE_BYTES / 8, bytesBefore, HUGE_BYTES, 3000, 20, 3000}) {
      BytesColumn value = BytesColumn.of("some words".repeat(bytes / 10));
      blocks.addAll(LogBlock.encode(new Batch(1, List.of(value))));
    }
    LocalDisk disk = new LocalDisk(folder);
    try (DiskFile logFile = disk.create("log", DiskClaim.UNLIMITED)) {
      LogReader rows = LogReader.over(blocks, logFile);
      Logged log = new Logged(rows, SeqMap.EMPTY.plus(rows.rows(), 1), new RoaringBitmap());
      DiskFile file = disk.create("segment", DiskClaim.UNLIMITED);
      SegmentWriter.write(rows, rows.rows(), List.of(), List.of(), log.seqs, log.losers, file);
      try (Segment segment = Segment.open(file)) {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();

        assertThat(Comparison.agree(log, segment)).isTrue();

        assertThat(threads.getCurrentThreadAllocatedBytes() - before)
            .isLessThan((long) ((copies + 1.25) * HUGE_BYTES));
      }
    }
  }

  /** The interrupt spares the wait. */
  @Test
  void aChoreThatFindsNoRoomFailsWithoutBlamingAFile() {
    Thread.currentThread().interrupt();
    try {
      assertThatThrownBy(() -> Chore.run(() -> Effort.allocating(Runtime.getRuntime().maxMemory())))
          .hasMessageContaining("heap is full")
          .matches(Shortage::caused);
    } finally {
      Thread.interrupted();
    }
  }
}
