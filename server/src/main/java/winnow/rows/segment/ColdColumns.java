package winnow.rows.segment;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.LongStream;

/**
 * Those of a scan's columns that a stub has left out. It asks for their bytes before the scan needs
 * them, in two waves: the indexes, and then the dictionaries and the blocks.
 */
public final class ColdColumns {
  private final ColdBytes cold;
  private final Columns columns;
  private final List<Chunk> indexes;
  private final int[] wanted;

  ColdColumns(ColdBytes cold, Columns columns, List<Chunk> indexes, int[] wanted) {
    this.cold = cold;
    this.columns = columns;
    this.indexes = indexes;
    this.wanted = wanted;
  }

  public boolean isEmpty() {
    return wanted.length == 0;
  }

  /**
   * How far rows {@code [from, to)} can be read now: to their end, or to the start of a later
   * window. If not even the first can, it raises {@link ColdBytes#NOT_FETCHED}.
   *
   * @param rowsIn gives, by a window's first row, those of its rows that the scan may read
   */
  public int readyUntil(int from, int to, IntFunction<Selection> rowsIn) {
    require(Arrays.stream(wanted).mapToObj(indexes::get).toList());
    List<Chunk> needed = new ArrayList<>();
    Arrays.stream(wanted).forEach(at -> needed.addAll(columns.get(at).index().dictionary()));
    boolean isReady = has(needed);
    long bytes = 0;
    int first = from - from % Segment.WINDOW_ROWS;
    for (int window = first;
        window < to && bytes < cold.aheadBytes();
        window += Segment.WINDOW_ROWS) {
      List<Chunk> blocks = blocksOf(rowsIn.apply(window));
      if (isReady && has(blocks)) {
        continue;
      } else if (isReady && window > first) {
        return window;
      }
      isReady = false;
      needed.addAll(blocks);
      bytes += blocks.stream().mapToLong(Chunk::length).sum();
    }
    if (isReady) {
      return to;
    }
    require(needed);
    // They have come meanwhile.
    return Math.min(to, first + Segment.WINDOW_ROWS);
  }

  private List<Chunk> blocksOf(Selection rows) {
    List<Chunk> found = new ArrayList<>();
    for (int i = 0; i < wanted.length && rows.count() > 0; i++) {
      ColumnIndex index = columns.get(wanted[i]).index();
      int last = index.blockAt(rows.end() - 1);
      index
          .blocks()
          .subList(index.blockAt(rows.first()), last + 1)
          .forEach(block -> found.add(block.chunk()));
    }
    return found;
  }

  private boolean has(List<Chunk> chunks) {
    return chunks.stream().allMatch(chunk -> cold.has(chunk.position(), chunk.end()));
  }

  private void require(List<Chunk> chunks) {
    cold.require(
        chunks.stream()
            .flatMapToLong(chunk -> LongStream.of(chunk.position(), chunk.end()))
            .toArray());
  }
}
