package winnow.query.projection;

import java.util.stream.IntStream;
import java.util.stream.LongStream;
import winnow.base.row.LongColumn;
import winnow.query.exec.memory.QueryTask;

/**
 * What a keeper holds in memory to find a run's rows.
 *
 * @param firsts each block's first position
 * @param ends the bytes of all blocks up to each one's end
 * @param days those on which the run has groups, ascending
 */
record RunIndex(long groups, long[] firsts, long[] ends, int[] days) {
  private static final int BYTES_PER_BLOCK = 2 * Long.BYTES;
  private static final int BYTES_PER_RUN = 512;

  long heapBytes() {
    return BYTES_PER_RUN
        + (long) BYTES_PER_BLOCK * firsts.length
        + (long) Integer.BYTES * days.length;
  }

  long startOf(int block) {
    return block == 0 ? 0 : ends[block - 1];
  }

  long firstOf(int block) {
    return block < firsts.length ? firsts[block] : GroupPositions.END;
  }

  int blocksBelow(long position) {
    return GroupPositions.countBelow(firsts, firsts.length, position);
  }

  /** Takes a run's blocks in order. */
  static final class Builder {
    private final LongStream.Builder firsts = LongStream.builder();
    private final LongStream.Builder ends = LongStream.builder();
    private final IntStream.Builder days = IntStream.builder();
    private long groups;
    private long bytes;
    private int day = -1;

    void add(LongColumn ofBlock, long sizeBytes) {
      long[] positions = ofBlock.values();
      int lastDay = GroupPositions.dayOf(positions[ofBlock.size() - 1]);
      for (int row = 0; day < lastDay; row++) {
        if (GroupPositions.dayOf(positions[row]) > day) {
          day = GroupPositions.dayOf(positions[row]);
          days.add(day);
        }
      }
      groups += ofBlock.size();
      bytes += sizeBytes;
      firsts.add(positions[0]);
      ends.add(bytes);
      QueryTask.footprint().keep(2 * BYTES_PER_BLOCK);
    }

    RunIndex build() {
      return new RunIndex(
          groups, firsts.build().toArray(), ends.build().toArray(), days.build().toArray());
    }
  }
}
