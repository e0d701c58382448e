package winnow.query.engine.kept;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.LongStream;

/**
 * For every position, a score that no group there exceeds in some runs. A cell is a range of
 * positions with one bound. In one run each block is a cell, and so is each of the highest groups,
 * which would otherwise raise the bound of its whole block.
 */
final class ScoreBounds {
  private static final int LEADERS_PER_BLOCK = 2;
  private static final int LEAST_LEADERS = 32;
  private static final int MOST_LEADERS = 4096;

  /** The first cell starts at 0, and each ends where the next starts. */
  private long[] starts;

  private long[] bounds;
  private int cells = 1;

  /** Of no groups. */
  ScoreBounds(int expectedCells) {
    starts = new long[expectedCells + 1];
    bounds = new long[expectedCells + 1];
    bounds[0] = TopOrder.NO_GROUP;
  }

  /** Of a run's groups at positions {@code [from, to)}, all of which it reads. */
  static ScoreBounds of(GroupRun run, long from, long to, TopOrder order) {
    int blocks = run.blocksWithin(from, to);
    Survey survey =
        new Survey(
            order,
            blocks,
            Math.clamp((long) LEADERS_PER_BLOCK * blocks, LEAST_LEADERS, MOST_LEADERS));
    run.visit(new long[] {from, to}, survey);
    return survey.ofBlocks().with(survey.ofLeaders(), false).trimmed();
  }

  /** Takes a run's blocks in order. */
  private static final class Survey implements GroupRun.Visitor {
    private record Leader(long score, long position, int block) {}

    private final TopOrder order;
    private final int mostLeaders;
    private final PriorityQueue<Leader> leaders =
        new PriorityQueue<>((a, b) -> Long.compare(a.score, b.score));
    private final long[] firsts;
    private final long[] lasts;

    /** Each block's highest score, but for its leaders. */
    private final long[] others;

    private int blocks;

    Survey(TopOrder order, int mostBlocks, int mostLeaders) {
      this.order = order;
      this.mostLeaders = mostLeaders;
      firsts = new long[mostBlocks];
      lasts = new long[mostBlocks];
      others = new long[mostBlocks];
    }

    @Override
    public void visit(RunBlock block, long[] positions, int from, int to) {
      int own = blocks++;
      firsts[own] = positions[from];
      lasts[own] = positions[to - 1];
      long[] shares = order.shares(block::column);
      others[own] = shares == null ? Long.MAX_VALUE : TopOrder.NO_GROUP;
      long least = leastLeader();
      long highest = TopOrder.NO_GROUP;
      for (int row = from; shares != null && row < to; row++) {
        if (shares[row] <= least) {
          highest = Math.max(highest, shares[row]);
          continue;
        }
        leaders.add(new Leader(shares[row], positions[row], own));
        if (leaders.size() > mostLeaders) {
          Leader former = leaders.remove();
          others[former.block] = Math.max(others[former.block], former.score);
        }
        least = leastLeader();
      }
      others[own] = Math.max(others[own], highest);
    }

    private long leastLeader() {
      return leaders.size() < mostLeaders ? TopOrder.NO_GROUP : leaders.element().score;
    }

    ScoreBounds ofBlocks() {
      ScoreBounds all = new ScoreBounds(blocks + 1);
      for (int block = 0; block < blocks; block++) {
        if (block > 0 && lasts[block - 1] == firsts[block]) {
          others[block] = Math.max(others[block], others[block - 1]);
        }
        all.set(firsts[block], others[block]);
      }
      if (blocks > 0) {
        all.set(lasts[blocks - 1] + 1, TopOrder.NO_GROUP);
      }
      return all;
    }

    ScoreBounds ofLeaders() {
      List<Leader> sorted = new ArrayList<>(leaders);
      sorted.sort(Comparator.comparingLong(Leader::position).thenComparingLong(Leader::score));
      ScoreBounds all = new ScoreBounds(2 * sorted.size());
      for (int i = 0; i < sorted.size(); i++) {
        long position = sorted.get(i).position;
        if (i + 1 == sorted.size() || sorted.get(i + 1).position != position) {
          all.set(position, sorted.get(i).score);
          all.set(position + 1, TopOrder.NO_GROUP);
        }
      }
      return all;
    }
  }

  /** Sets the bound from a position on, which must not be before the last one given. */
  private void set(long start, long bound) {
    if (start == starts[cells - 1]) {
      bounds[cells - 1] = bound;
    } else if (bound != bounds[cells - 1]) {
      starts[cells] = start;
      bounds[cells++] = bound;
    }
  }

  private ScoreBounds trimmed() {
    starts = Arrays.copyOf(starts, cells);
    bounds = Arrays.copyOf(bounds, cells);
    return this;
  }

  private long endOf(int cell) {
    return cell + 1 < cells ? starts[cell + 1] : Long.MAX_VALUE;
  }

  /**
   * Of this one's runs and another's together. A group may be missing from either, so a negative
   * bound lowers no sum.
   */
  ScoreBounds with(ScoreBounds other, boolean adds) {
    ScoreBounds both = new ScoreBounds(cells + other.cells);
    int own = 0;
    int others = 0;
    for (long start = 0; start != Long.MAX_VALUE; ) {
      long a = bounds[own];
      long b = other.bounds[others];
      long sum = a + b < 0 ? Long.MAX_VALUE : a + b;
      both.set(start, adds && a > 0 && b > 0 ? sum : Math.max(a, b));
      long ownEnd = endOf(own);
      long othersEnd = other.endOf(others);
      start = Math.min(ownEnd, othersEnd);
      own += ownEnd == start ? 1 : 0;
      others += othersEnd == start ? 1 : 0;
    }
    return both;
  }

  /** The bound that so many cells reach, of those up to a bound. The lowest score if fewer do. */
  long reachedBy(int count, long most) {
    HighestScores highest = new HighestScores(count);
    for (int cell = 0; cell < cells; cell++) {
      if (bounds[cell] <= most) {
        highest.add(bounds[cell]);
      }
    }
    return highest.least();
  }

  /** The starts and ends of the cells with a bound from {@code least} to {@code most}. */
  long[] between(long least, long most) {
    LongStream.Builder ranges = LongStream.builder();
    for (int cell = 0; cell < cells; cell++) {
      int first = cell;
      while (cell < cells && bounds[cell] >= least && bounds[cell] <= most) {
        cell++;
      }
      if (cell > first) {
        ranges.add(starts[first]).add(endOf(cell - 1));
      }
    }
    return ranges.build().toArray();
  }

  long sizeBytes() {
    return 2L * Long.BYTES * starts.length;
  }
}
