package winnow.query.projection;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import winnow.base.row.Effort;
import winnow.base.row.LongColumn;
import winnow.query.exec.memory.QueryTask;

/**
 * Makes the {@link ScoreBounds} of some runs from two of their columns, without reading a key. Each
 * few hundred positions are a cell. So is each of the highest, the leaders, which would otherwise
 * raise the bound of all around it.
 */
final class BoundsSurvey {
  private static final int LEADERS_PER_BLOCK = 2;
  private static final int LEAST_LEADERS = 32;
  private static final int MOST_LEADERS = 4096;
  private static final int BYTES_PER_ROW = 64;

  private static final class Cell {
    final long start;

    /** Its highest bound, but for those of its leaders. */
    long others = TopOrder.NO_GROUP;

    Cell(long start) {
      this.start = start;
    }
  }

  private record Leader(long bound, long position, Cell cell) {}

  private final TopOrder order;
  private final int mostLeaders;
  private final PositionOrder sorter = new PositionOrder();
  private final List<Cell> cells = new ArrayList<>();
  private final PriorityQueue<Leader> leaders =
      new PriorityQueue<>((a, b) -> Long.compare(a.bound, b.bound));

  /** With {@code shares}, the rows of a page. */
  private long[] positions = {};

  private long[] shares = {};
  private int rows;
  private long leastLeader = TopOrder.NO_GROUP;
  private long last = -1;

  private BoundsSurvey(TopOrder order, long blocks) {
    this.order = order;
    mostLeaders = Math.clamp(LEADERS_PER_BLOCK * blocks, LEAST_LEADERS, MOST_LEADERS);
  }

  /** Of the groups at positions {@code [from, to)}. */
  static ScoreBounds of(List<GroupRun> runs, long from, long to, TopOrder order) {
    BoundsSurvey survey = new BoundsSurvey(order, GroupRun.blocksWithin(runs, from, to));
    long start = from;
    for (long end : GroupRun.pageEnds(runs, new long[] {from, to})) {
      Effort.check();
      long[] page = {start, Math.min(to, end)};
      runs.forEach(run -> run.visit(page, survey::add));
      survey.endPage();
      start = end;
    }
    return survey.ofCells().with(survey.ofLeaders(), false).trimmed();
  }

  private void add(RunBlock block, long[] ownPositions, int from, int to) {
    int end = rows + to - from;
    positions = Longs.ensureCapacity(positions, end, end / 2);
    shares = Longs.ensureCapacity(shares, end, end / 2);
    System.arraycopy(ownPositions, from, positions, rows, to - from);
    long[] known = order.shares(block::column);
    if (known == null) {
      Arrays.fill(shares, rows, end, Long.MAX_VALUE);
    } else {
      System.arraycopy(known, from, shares, rows, to - from);
    }
    rows = end;
  }

  private void endPage() {
    QueryTask.footprint().add((long) BYTES_PER_ROW * (rows + cells.size() + mostLeaders));
    sorter.sort(new LongColumn(positions, null, rows));
    long[] sorted = sorter.positions();
    int[] places = sorter.rows();
    for (int from = 0; from < rows; ) {
      Cell cell = new Cell(sorted[from]);
      cells.add(cell);
      from = fill(cell, sorted, places, from, Math.min(rows, from + GroupRun.BLOCK_ROWS));
      last = sorted[from - 1];
    }
    rows = 0;
  }

  /** Returns where it ended: it goes on to the last row of a position. */
  private int fill(Cell cell, long[] sorted, int[] places, int from, int to) {
    long highest = TopOrder.NO_GROUP;
    int at = from;
    while (at < to) {
      long position = sorted[at];
      long bound = shares[places[at++]];
      while (at < rows && sorted[at] == position) {
        bound = ScoreBounds.together(bound, shares[places[at++]], order.adds());
      }
      if (bound > leastLeader) {
        lead(new Leader(bound, position, cell));
      } else {
        highest = Math.max(highest, bound);
      }
    }
    cell.others = Math.max(cell.others, highest);
    return at;
  }

  private void lead(Leader leader) {
    leaders.add(leader);
    if (leaders.size() > mostLeaders) {
      Leader former = leaders.remove();
      former.cell.others = Math.max(former.cell.others, former.bound);
      leastLeader = leaders.element().bound;
    }
  }

  private ScoreBounds ofCells() {
    ScoreBounds all = new ScoreBounds(cells.size() + 1);
    cells.forEach(cell -> all.set(cell.start, cell.others));
    all.set(last + 1, TopOrder.NO_GROUP);
    return all;
  }

  private ScoreBounds ofLeaders() {
    ScoreBounds all = new ScoreBounds(2 * leaders.size());
    for (Leader leader :
        leaders.stream().sorted(Comparator.comparingLong(Leader::position)).toList()) {
      all.set(leader.position, leader.bound);
      all.set(leader.position + 1, TopOrder.NO_GROUP);
    }
    return all;
  }
}
