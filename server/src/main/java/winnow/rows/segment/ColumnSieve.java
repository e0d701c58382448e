package winnow.rows.segment;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.BytesColumn;
import winnow.rows.segment.ColumnIndex.Block;

/** One condition, prepared for one column of a segment. A test of bytes becomes one of codes. */
final class ColumnSieve {
  private static final int MAX_FILTER_PROBES = 64;

  private static final int[] NONE = {};

  private final ColumnReader column;
  private final ColumnIndex index;
  private final Condition condition;
  private final Condition.OnLongs onPacked;
  private final boolean filterAllows;
  private int[] passingOutliers = NONE;
  private int[] failingOutliers = NONE;

  private ColumnSieve(ColumnReader column, Condition condition, Condition.OnLongs onPacked) {
    this.column = column;
    this.index = column.index();
    this.condition = condition;
    this.onPacked = onPacked;
    long[] hashes = index.filter().isEmpty() ? new long[0] : ValueFilter.hashesOf(condition);
    this.filterAllows =
        hashes.length == 0
            || hashes.length > MAX_FILTER_PROBES
            || LongStream.of(hashes)
                .anyMatch(hash -> ValueFilter.mayHold(column.chunks(), index.filter(), hash));
  }

  static ColumnSieve ofLongs(ColumnReader column, Condition.OnLongs condition) {
    ColumnSieve sieve = new ColumnSieve(column, condition, condition);
    sieve.testOutliers();
    return sieve;
  }

  static ColumnSieve ofBytes(ColumnReader column, Condition.AnyBytes condition) {
    BytesColumn entries = column.dictionary();
    int[] places = new int[entries.size()];
    long[] codes =
        Arrays.stream(places, 0, condition.test(entries, places)).asLongStream().toArray();
    return new ColumnSieve(column, condition, Condition.anyOf(condition.column(), codes));
  }

  /** The rows that fail, if the summaries show that only outliers do; otherwise null. */
  static int @Nullable [] fewFailing(ColumnReader column, Condition.Between range) {
    for (Block block : column.index().blocks()) {
      if (block.hasNulls() || !range.passesAll(block.min(), block.max())) {
        return null;
      }
    }
    return ofLongs(column, range).failingOutliers;
  }

  boolean mayPass(int window) {
    int end = window + Segment.WINDOW_ROWS;
    if (!index.isBytes() && !filterAllows) {
      return false;
    }
    List<Block> blocks = index.blocks();
    for (int i = index.blockAt(window); i < blocks.size() && blocks.get(i).first() < end; i++) {
      Block block = blocks.get(i);
      if (isPacked(i) ? onPacked.passesAny(block.min(), block.max()) : filterAllows) {
        return true;
      }
    }
    return before(passingOutliers, window) < before(passingOutliers, end);
  }

  Selection select(Selection rows) {
    int position = index.blockAt(rows.first());
    Block block = index.blocks().get(position);
    if (rows.end() > block.end()) {
      return rows.passing(condition, column.read(rows, Supply.FRESH));
    }
    if (!isPacked(position)) {
      Selection likely = rows;
      if (condition instanceof Condition.AnyBytes(_, List<byte[]> values) && values.size() == 1) {
        byte[] bytes = column.chunks().borrow(block.chunk());
        likely =
            BytesBlock.candidates(
                bytes,
                block.first(),
                block.rows(),
                values.getFirst(),
                rows,
                Selection.PLACES.get());
      }
      return likely.passing(condition, column.read(likely, Supply.FRESH));
    }
    if (!onPacked.passesAny(block.min(), block.max())) {
      int[] listed = passingOutliers;
      return rows.only(listed, before(listed, block.first()), before(listed, block.end()));
    }
    if (!block.hasNulls() && onPacked.passesAll(block.min(), block.max())) {
      int[] listed = failingOutliers;
      return rows.without(listed, before(listed, block.first()), before(listed, block.end()));
    }
    if (!block.hasNulls() && onPacked instanceof Condition.Between(_, long low, long high)) {
      long[] marks =
          column
              .load(block)
              .markBetween(low, high, rows.first() - block.first(), rows.end() - block.first());
      return rows.marked(marks, block.first());
    }
    return rows.passing(onPacked, column.readLongs(rows, Supply.FRESH));
  }

  private boolean isPacked(int block) {
    return !index.isBytes() || block < index.codedBlocks();
  }

  private void testOutliers() {
    ByteBuffer listed = column.chunks().borrowBuffer(index.outliers());
    int count = listed.remaining() / ColumnIndex.OUTLIER_BYTES;
    int[] passing = new int[count];
    int[] failing = new int[count];
    int passed = 0;
    for (int i = 0; i < count; i++) {
      int offset = listed.getInt();
      if (onPacked.passes(listed.getLong())) {
        passing[passed++] = offset;
      } else {
        failing[i - passed] = offset;
      }
    }
    passingOutliers = Arrays.copyOf(passing, passed);
    failingOutliers = Arrays.copyOf(failing, count - passed);
  }

  private static int before(int[] offsets, int offset) {
    return Selection.lowerBound(offsets, 0, offsets.length, offset);
  }
}
