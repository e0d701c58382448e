package winnow.query.coordination;

import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.query.exec.memory.QueryTask;
import winnow.query.exec.memory.Reservation;
import winnow.query.exec.vector.Vectors;

/** A stream whose start has been pulled already, to learn whether it is small. */
public final class Pulled implements Batches {
  private final ArrayDeque<Batch> start = new ArrayDeque<>();
  private final Batches rest;
  private final Reservation memory = QueryTask.scratch().reserve();
  private boolean whole;
  private long rows;
  private long bytes;

  /** Pulls until the stream ends or either limit is passed, or memory is short. */
  public Pulled(Batches stream, long maxRows, long maxBytes) {
    rest = stream;
    pull(maxRows, maxBytes);
  }

  /** Pulls on, up to higher limits. Nothing must have been read yet. */
  public void pull(long maxRows, long maxBytes) {
    while (!whole && rows <= maxRows && bytes <= maxBytes && memory.tryHold(bytes)) {
      Batch batch = rest.next();
      whole = batch == null;
      if (batch != null) {
        start.add(batch);
        rows += batch.rows();
        bytes += Vectors.heapBytes(batch);
      }
    }
  }

  /** Whether the start is all there is. */
  public boolean isWhole() {
    return whole;
  }

  public long rows() {
    return rows;
  }

  /** Whether the rows so far are wide on average. Nothing must have been read yet. */
  public boolean areWide() {
    return Vectors.isWide(rowBytes());
  }

  /** Their average size, likewise. */
  public long rowBytes() {
    return bytes / Math.max(1, rows);
  }

  /** Gives up the start and its memory, and leaves the stream open. */
  public List<Batch> takeStart() {
    List<Batch> taken = batches();
    start.clear();
    memory.close();
    return taken;
  }

  public List<Batch> batches() {
    return List.copyOf(start);
  }

  @Override
  public @Nullable Batch next() {
    if (!start.isEmpty()) {
      bytes -= Vectors.heapBytes(start.getFirst());
      memory.shrinkTo(bytes);
      return start.poll();
    }
    memory.close();
    return whole ? null : rest.next();
  }

  @Override
  public void close() {
    start.clear();
    memory.close();
    rest.close();
  }
}
