package winnow.query.engine;

import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Batches;

/** A stream whose start has been pulled already, to learn whether it is small. */
final class Pulled implements Batches {
  private final ArrayDeque<Batch> start = new ArrayDeque<>();
  private final Batches rest;
  private boolean whole;
  private long rows;
  private long bytes;

  /** Pulls until the stream ends or either limit is passed. */
  Pulled(Batches stream, long maxRows, long maxBytes) {
    rest = stream;
    pull(maxRows, maxBytes);
  }

  /** Pulls on, up to higher limits. Nothing must have been read yet. */
  void pull(long maxRows, long maxBytes) {
    while (!whole && rows <= maxRows && bytes <= maxBytes) {
      Batch batch = rest.next();
      whole = batch == null;
      if (batch != null) {
        start.add(batch);
        rows += batch.rows();
        bytes += batch.sizeBytes();
      }
    }
  }

  static List<Batch> all(Batches stream) {
    try (stream) {
      return new Pulled(stream, Long.MAX_VALUE, Long.MAX_VALUE).batches();
    }
  }

  /** Whether the start is all there is. */
  boolean isWhole() {
    return whole;
  }

  long rows() {
    return rows;
  }

  List<Batch> batches() {
    return List.copyOf(start);
  }

  @Override
  public @Nullable Batch next() {
    return start.isEmpty() && !whole ? rest.next() : start.poll();
  }

  @Override
  public void close() {
    start.clear();
    rest.close();
  }
}
