package winnow.query.read;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.PeekableIntIterator;
import org.roaringbitmap.RoaringBitmap;
import winnow.base.row.Batch;
import winnow.base.row.Column;
import winnow.base.row.DictColumn;
import winnow.base.row.LongColumn;
import winnow.base.row.RowMarks;
import winnow.rows.segment.Selection;

/** Applies an exclusion set to ever later rows of one extent. For one thread. */
final class Losers {
  private static final int SPARSE_GAP = 512;

  private final RoaringBitmap set;
  private final @Nullable OutdatedRows outdated;
  private final PeekableIntIterator rest;
  private int[] listed = new int[64];

  /** If there are outdated rows, it applies those, which include the set. */
  Losers(RoaringBitmap set, @Nullable OutdatedRows outdated) {
    this.outdated = outdated;
    this.set = set;
    this.rest = set.getIntIterator();
  }

  Selection among(Selection rows) {
    int count = list(rows);
    return rows.only(listed, 0, count);
  }

  Selection dropFrom(Selection rows) {
    int count = list(rows);
    return rows.without(listed, 0, count);
  }

  /**
   * Drops the losers from a batch of consecutive rows by moving its last rows into their places,
   * which costs nothing for the other rows. It changes the batch's arrays.
   */
  Batch dropFrom(Batch batch, Selection rows) {
    int count = list(rows);
    if (count == 0) {
      return batch;
    }
    int left = batch.rows() - count;
    int first = rows.first();
    List<Column> columns = new ArrayList<>(batch.columns().size());
    for (Column column : batch.columns()) {
      // From the last loser down, so that what is moved is never a loser.
      if (column instanceof LongColumn(long[] values, boolean[] nulls, _) && nulls == null) {
        for (int i = count - 1; i >= 0; i--) {
          values[listed[i] - first] = values[left + i];
        }
        columns.add(new LongColumn(values, null, left));
      } else if (column instanceof DictColumn coded && coded.nulls() == null) {
        columns.add(
            new DictColumn(
                fill(coded.codes(), count, first, left), coded.dictionary(), null, left));
      } else {
        int[] places = new int[batch.rows()];
        Arrays.setAll(places, place -> place);
        columns.add(column.gather(fill(places, count, first, left), left));
      }
    }
    return new Batch(left, columns);
  }

  private int[] fill(int[] values, int count, int first, int left) {
    for (int i = count - 1; i >= 0; i--) {
      values[listed[i] - first] = values[left + i];
    }
    return values;
  }

  /** Lists at least the losers among the rows, and no others if the rows are consecutive. */
  private int list(Selection rows) {
    if (outdated != null && rows.count() > 0) {
      return list(rows, outdated);
    }
    int count = 0;
    if (rows.count() > 0 && (rows.end() - rows.first()) / SPARSE_GAP > rows.count()) {
      for (int i = 0; i < rows.count(); i++) {
        count = set.contains(rows.offsets()[i]) ? append(count, rows.offsets()[i]) : count;
      }
    } else if (rows.count() > 0) {
      rest.advanceIfNeeded(rows.first());
      for (int end = rows.end(); rest.hasNext() && rest.peekNext() < end; ) {
        count = append(count, rest.next());
      }
    }
    return count;
  }

  private int list(Selection rows, OutdatedRows all) {
    int count = 0;
    if ((rows.end() - rows.first()) / SPARSE_GAP > rows.count() || rows.count() == 1) {
      for (int i = 0; i < rows.count(); i++) {
        count = all.contains(rows.offsets()[i]) ? append(count, rows.offsets()[i]) : count;
      }
    } else {
      int base = rows.first() & -Long.SIZE;
      count = listMarked(rows, all.marks(base, rows.first(), rows.end()), base);
    }
    return count;
  }

  private int listMarked(Selection rows, long[] marks, int base) {
    int marked = 0;
    for (long word : marks) {
      marked += Long.bitCount(word);
    }
    if (marked <= rows.count()) {
      listed = RowMarks.places(marks, base, marked);
      return marked;
    }
    int count = 0;
    int[] offsets = rows.offsets();
    for (int i = 0; i < rows.count(); i++) {
      if ((marks[(offsets[i] - base) >>> 6] & (1L << offsets[i])) != 0) {
        count = append(count, offsets[i]);
      }
    }
    return count;
  }

  private int append(int count, int offset) {
    if (count == listed.length) {
      listed = Arrays.copyOf(listed, 2 * count);
    }
    listed[count] = offset;
    return count + 1;
  }
}
