package winnow.rows.freeze;

import org.jspecify.annotations.Nullable;
import org.roaringbitmap.PeekableIntIterator;
import winnow.base.row.LongColumn;
import winnow.base.row.Table;
import winnow.base.wire.ClusterLevel;
import winnow.cluster.ledger.catalog.TimeSpan;
import winnow.rows.segment.OnePass;
import winnow.rows.segment.Rows;
import winnow.rows.segment.Segment;
import winnow.rows.store.Copy;
import winnow.rows.store.FileId;

/** A new segment, and what the ledger is to know of its winners' times. */
public record Built(FileId file, TimeSpan times) {
  /** Reads the times from a segment, as queries will read them. */
  static Built of(FileId file, Copy segment, @Nullable Table table) {
    int column = table == null ? -1 : TimeSpan.columnOf(table);
    TimeSpan times = timesOf(segment, column);
    return new Built(
        file, ClusterLevel.current() < TimeSpan.LEVEL_OF_GAPS ? times.withoutGap() : times);
  }

  boolean describes(Copy segment) {
    TimeSpan found = timesOf(segment, times.column());
    return times.equals(found) || times.equals(found.withoutGap());
  }

  static TimeSpan timesOf(Copy segment, int column) {
    if (column < 0) {
      return TimeSpan.UNKNOWN;
    }
    TimeClusters clusters = new TimeClusters();
    // A column that was added after these rows is NULL in all of them.
    int rows = column < segment.rows().columnCount() ? segment.rows().rows() : 0;
    Rows source = OnePass.over(segment.rows());
    PeekableIntIterator losers = segment.losers().getIntIterator();
    for (int from = 0; from < rows; from += Segment.WINDOW_ROWS) {
      int to = Math.min(rows, from + Segment.WINDOW_ROWS);
      LongColumn times = (LongColumn) source.read(new int[] {column}, from, to).column(0);
      for (int start = from, end; start < to; start = end + 1) {
        end = losers.hasNext() && losers.peekNext() < to ? losers.next() : to;
        clusters.addAll(times, start - from, end - from);
      }
    }
    return clusters.span(column);
  }
}
