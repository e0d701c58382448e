package winnow.ingest;

import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import winnow.row.Batch;
import winnow.row.BytesColumn;
import winnow.row.Column;
import winnow.row.DictColumn;
import winnow.row.LongColumn;
import winnow.store.LogBlock;

/**
 * Whole statements as whole blocks. Rounds end only between pieces, so a piece is numbered in full
 * or not at all, and can move to another extent as it is.
 */
record Piece(List<Statement> statements, List<byte[]> blocks, int rows) {
  /** Takes the next big statement, or as many small ones as fill a block. */
  static Piece take(Deque<Statement> queue, int maxRows) {
    Statement first = queue.removeFirst();
    if (first.small() == null) {
      return new Piece(List.of(first), first.blocks(), first.rows());
    }
    List<Statement> statements = new ArrayList<>(List.of(first));
    List<Batch> batches = new ArrayList<>(List.of(first.small()));
    int rows = first.rows();
    long cost = first.cost();
    for (Statement next = queue.peekFirst(); next != null; next = queue.peekFirst()) {
      cost += next.cost();
      if (next.small() == null
          || next.columns() != first.columns()
          || rows + next.rows() > Math.min(maxRows, LogBlock.MAX_ROWS)
          || cost > LogBlock.TARGET_BYTES) {
        break;
      }
      statements.add(queue.removeFirst());
      batches.add(next.small());
      rows += next.rows();
    }
    return new Piece(statements, LogBlock.encode(join(batches, rows)), rows);
  }

  boolean isFromAny(Set<Long> feeds) {
    return !feeds.isEmpty() && statements.stream().anyMatch(one -> feeds.contains(one.feed()));
  }

  int columns() {
    return statements.getFirst().columns();
  }

  /** A piece that can be placed elsewhere, while messages in flight still hold this one's bytes. */
  Piece copy() {
    return new Piece(statements, blocks.stream().map(byte[]::clone).toList(), rows);
  }

  private static Batch join(List<Batch> batches, int rows) {
    Batch first = batches.getFirst();
    if (batches.size() == 1) {
      return first;
    }
    List<Column> columns = new ArrayList<>();
    for (int column = 0; column < first.columns().size(); column++) {
      columns.add(
          first.column(column) instanceof LongColumn
              ? joinLongs(batches, column, rows)
              : joinBytes(batches, column, rows));
    }
    return new Batch(rows, columns);
  }

  private static Column joinLongs(List<Batch> batches, int column, int rows) {
    long[] values = new long[rows];
    boolean[] nulls = null;
    int row = 0;
    for (Batch batch : batches) {
      LongColumn part = (LongColumn) batch.column(column);
      System.arraycopy(part.values(), 0, values, row, batch.rows());
      if (part.nulls() != null) {
        nulls = nulls == null ? new boolean[rows] : nulls;
        System.arraycopy(part.nulls(), 0, nulls, row, batch.rows());
      }
      row += batch.rows();
    }
    return new LongColumn(values, nulls, rows);
  }

  private static Column joinBytes(List<Batch> batches, int column, int rows) {
    List<BytesColumn> parts = new ArrayList<>(batches.size());
    int length = 0;
    for (Batch batch : batches) {
      BytesColumn part = DictColumn.plain(batch.column(column));
      parts.add(part);
      length += part.offsets()[part.size()] - part.offsets()[0];
    }
    byte[] data = new byte[length];
    int[] offsets = new int[rows + 1];
    boolean[] nulls = null;
    int row = 0;
    for (BytesColumn part : parts) {
      int[] from = part.offsets();
      System.arraycopy(part.data(), from[0], data, offsets[row], from[part.size()] - from[0]);
      int shift = offsets[row] - from[0];
      for (int i = 1; i <= part.size(); i++) {
        offsets[row + i] = from[i] + shift;
      }
      if (part.nulls() != null) {
        nulls = nulls == null ? new boolean[rows] : nulls;
        System.arraycopy(part.nulls(), 0, nulls, row, part.size());
      }
      row += part.size();
    }
    return new BytesColumn(data, offsets, nulls, rows);
  }
}
