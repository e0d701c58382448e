package winnow.tools.backup;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.Column;
import winnow.base.row.LongColumn;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.base.row.WideNumerics;
import winnow.door.bucket.SavedItem.Piece;
import winnow.rows.segment.Segment;

/**
 * The rows {@code [from, to)} of some pieces, by {@code _seq}, which each gets with its verdict.
 */
final class PieceMerge implements Batches {
  private static final long READ_BYTES = 256 << 10;

  /** Goes through one piece a window at a time. */
  private final class Cursor {
    private final Piece piece;
    private final Segment segment;
    private final int end;
    private int read;
    private Batch window = new Batch(0, List.of());
    private long[] seqs = new long[0];
    private int taken;

    Cursor(Piece piece) {
      this.piece = piece;
      segment = files.open(piece);
      read = Math.max(piece.offset(), segment.seqs().rowsBelow(from));
      end = segment.seqs().rowsBelow(to);
    }

    long seq() {
      return seqs[taken];
    }

    boolean hasRows() {
      if (taken == seqs.length && read < end) {
        readWindow();
      }
      return taken < seqs.length;
    }

    /** At least one row, and all of this window that come before a number. */
    Batch takeBelow(long limit) {
      int first = taken++;
      while (taken < seqs.length && seqs[taken] < limit) {
        taken++;
      }
      return window.slice(first, taken);
    }

    private void readWindow() {
      int[] stored =
          IntStream.range(0, segment.columnCount())
              .filter(column -> !keysOnly || table.key().contains(column))
              .toArray();
      int first = read;
      int most = Math.min(end, (first / Segment.WINDOW_ROWS + 1) * Segment.WINDOW_ROWS);
      Batch values =
          files.reading(piece, () -> segment.readWithin(stored, first, most, READ_BYTES));
      read += values.rows();
      seqs = segment.seqs().seqs(first, read);
      List<Column> columns = new ArrayList<>();
      for (int column = 0, next = 0; column < table.fields().size(); column++) {
        Type type = table.fields().get(column).type();
        columns.add(
            next < stored.length && stored[next] == column
                ? WideNumerics.inFormOf(type, values.column(next++))
                : Column.allNull(type, values.rows()));
      }
      long[] excluded = new long[values.rows()];
      segment.losers().selectRange(first, read).forEach((int row) -> excluded[row - first] = 1);
      columns.addAll(List.of(LongColumn.of(seqs), LongColumn.of(excluded)));
      window = new Batch(values.rows(), columns);
      taken = 0;
    }
  }

  private final Table table;
  private final boolean keysOnly;
  private final Queue<Piece> unopened;
  private final PieceFiles files;
  private final long from;
  private final long to;
  private final Queue<Cursor> open = new PriorityQueue<>(Comparator.comparingLong(Cursor::seq));

  /**
   * Reads nothing yet.
   *
   * @param keysOnly whether all other columns are to be NULL
   * @param pieces in order of their first numbers
   */
  PieceMerge(
      Table table, boolean keysOnly, List<Piece> pieces, PieceFiles files, long from, long to) {
    this.table = table;
    this.keysOnly = keysOnly;
    this.files = files;
    this.from = from;
    this.to = to;
    unopened = new ArrayDeque<>(pieces);
  }

  @Override
  public @Nullable Batch next() {
    while (!unopened.isEmpty() && unopened.element().firstSeq() <= leastOpen()) {
      offer(new Cursor(unopened.remove()));
    }
    Cursor first = open.poll();
    if (first == null) {
      return null;
    }
    long nextPiece = unopened.isEmpty() ? Long.MAX_VALUE : unopened.element().firstSeq();
    Batch run = first.takeBelow(Math.min(leastOpen(), nextPiece));
    offer(first);
    return run;
  }

  private long leastOpen() {
    return open.isEmpty() ? Long.MAX_VALUE : open.element().seq();
  }

  private void offer(Cursor cursor) {
    if (cursor.hasRows()) {
      open.add(cursor);
    }
  }
}
