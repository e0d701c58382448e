package winnow.rows.ingest;

import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import winnow.base.row.Batch;
import winnow.base.row.Joining;
import winnow.rows.store.LogBlock;

/**
 * Whole statements as whole blocks. Rounds end only between pieces, so a piece is numbered in full
 * or not at all, and can move to another extent as it is.
 */
record StatementPiece(List<WriteStatement> statements, List<byte[]> blocks, int rows) {
  /** Takes the next big statement, or as many small ones as fill a block. */
  static StatementPiece take(Deque<WriteStatement> queue, int maxRows) {
    WriteStatement first = queue.removeFirst();
    if (first.small() == null) {
      return new StatementPiece(List.of(first), first.blocks(), first.rows());
    }
    List<WriteStatement> statements = new ArrayList<>(List.of(first));
    List<Batch> batches = new ArrayList<>(List.of(first.small()));
    int rows = first.rows();
    long cost = first.cost();
    for (WriteStatement next = queue.peekFirst(); next != null; next = queue.peekFirst()) {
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
    return new StatementPiece(statements, LogBlock.encode(Joining.join(batches)), rows);
  }

  boolean isFromAny(Set<Long> feeds) {
    return !feeds.isEmpty() && statements.stream().anyMatch(one -> feeds.contains(one.feed()));
  }

  int columns() {
    return statements.getFirst().columns();
  }

  /** A piece that can be placed elsewhere, while messages in flight still hold this one's bytes. */
  StatementPiece copy() {
    return new StatementPiece(statements, blocks.stream().map(byte[]::clone).toList(), rows);
  }
}
