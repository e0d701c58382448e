package winnow.query.exec.window;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Effort;
import winnow.query.exec.aggregate.Calculator;
import winnow.query.exec.vector.Vectors;

/**
 * Adds up frames of floats strictly from their first row to their last, as PostgreSQL does, since
 * any other grouping rounds differently. A frame that only grows goes on from the one before. One
 * whose start moves is added up anew.
 */
final class RoundingFrames {
  /** The last frame of the page before. */
  private record Carried(Pages pages, long from, long to, Batch state) {}

  private final int[] read;
  private @Nullable Carried carried;

  RoundingFrames(int[] read) {
    this.read = read;
  }

  /**
   * Adds rows {@code [from[i], to[i])} to group {@code i}.
   *
   * @param fresh whether the groups are still empty, and so can start as copies
   */
  void add(Pages pages, long[] from, long[] to, boolean fresh, Calculator totals) {
    int frames = from.length;
    long[] firstNew = from.clone();
    boolean[] toCopy = new boolean[frames];
    if (fresh
        && carried != null
        && carried.pages == pages
        && carried.from == from[0]
        && carried.to <= to[0]) {
      totals.merge(carried.state, Vectors.zeros(1), Vectors.zeros(1), 1);
      firstNew[0] = carried.to;
    }
    for (int frame = 1; fresh && frame < frames; frame++) {
      toCopy[frame] = from[frame] == from[frame - 1] && to[frame] >= to[frame - 1];
      firstNew[frame] = toCopy[frame] ? to[frame - 1] : from[frame];
    }
    int last = pages.pageOf(Arrays.stream(to).max().orElseThrow());
    for (int page = pages.pageOf(Arrays.stream(firstNew).min().orElseThrow());
        page <= last;
        page++) {
      long start = pages.firstOf(page);
      long end = pages.firstOf(page + 1);
      Calculator.Runs runs = totals.runsOf(pages.page(page).rows().project(read));
      for (int frame = 0; frame < frames; frame++) {
        if (toCopy[frame] && firstNew[frame] <= end) {
          toCopy[frame] = false;
          totals.combine(frame, frame - 1);
        }
        long low = Math.max(start, firstNew[frame]);
        long high = Math.min(end, to[frame]);
        if (low < high) {
          Effort.tick();
          runs.add((int) (low - start), (int) (high - start), frame);
        }
      }
    }
    if (fresh) {
      Batch state = new Batch(1, totals.states(frames - 1, frames));
      carried = new Carried(pages, from[frames - 1], to[frames - 1], state);
    }
  }
}
