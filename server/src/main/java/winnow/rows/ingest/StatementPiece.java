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
record StatementPiece(List<WritePart> parts, List<byte[]> blocks, int rows) {
  /** Takes the next part that has its own blocks, or as many small ones as fill a block. */
  static StatementPiece take(Deque<WritePart> queue, int maxRows) {
    WritePart first = queue.removeFirst();
    if (first.small() == null) {
      return new StatementPiece(List.of(first), first.blocks(), first.rows());
    }
    List<WritePart> parts = new ArrayList<>(List.of(first));
    List<Batch> batches = new ArrayList<>(List.of(first.small()));
    int rows = first.rows();
    long cost = first.cost();
    for (WritePart next = queue.peekFirst(); next != null; next = queue.peekFirst()) {
      cost += next.cost();
      if (next.small() == null
          || next.columns() != first.columns()
          || rows + next.rows() > Math.min(maxRows, LogBlock.MAX_ROWS)
          || cost > LogBlock.TARGET_BYTES) {
        break;
      }
      parts.add(queue.removeFirst());
      batches.add(next.small());
      rows += next.rows();
    }
    return new StatementPiece(parts, LogBlock.encode(Joining.join(batches)), rows);
  }

  /** Whether it is a part of a whole write, which only {@link AtomicWrites} may report. */
  boolean isAtomicWrite() {
    return parts.getFirst().write().isWhole();
  }

  int eagerWrites() {
    int eager = 0;
    for (WritePart part : parts) {
      eager += part.write().isEager() ? 1 : 0;
    }
    return eager;
  }

  boolean hasRefused() {
    return parts.stream().anyMatch(part -> part.write().refusal() != null);
  }

  void addFeeds(Set<Long> feeds) {
    parts.forEach(part -> feeds.add(part.write().feed()));
    if (isAtomicWrite()) {
      feeds.add(WritePart.WHOLE_FEED);
    }
  }

  boolean isFromAny(Set<Long> feeds) {
    return !feeds.isEmpty()
        && ((isAtomicWrite() && feeds.contains(WritePart.WHOLE_FEED))
            || parts.stream().anyMatch(part -> feeds.contains(part.write().feed())));
  }

  int columns() {
    return parts.getFirst().columns();
  }

  /** A piece that can be placed elsewhere, while messages in flight still hold this one's bytes. */
  StatementPiece copy() {
    return new StatementPiece(parts, blocks.stream().map(byte[]::clone).toList(), rows);
  }
}
