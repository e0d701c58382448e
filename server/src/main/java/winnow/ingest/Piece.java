package winnow.ingest;

import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import winnow.row.Batch;
import winnow.row.Joining;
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
    return new Piece(statements, LogBlock.encode(Joining.join(batches)), rows);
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
}
