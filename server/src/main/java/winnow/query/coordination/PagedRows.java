package winnow.query.coordination;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.query.exec.memory.QueryTask;
import winnow.query.exec.memory.Reservation;
import winnow.query.exec.memory.Scratch;
import winnow.query.exec.vector.Vectors;
import winnow.query.read.ScanCoordinator;

/** The rows of a read, a reserved page at a time. */
public final class PagedRows implements Batches {

  private static final long UNCOUNTED_BYTES = 32 << 10;

  private final ScanCoordinator read;

  private final Runnable ended;
  private final Reservation memory;
  private final ArrayDeque<Batch> page = new ArrayDeque<>();
  private long pageBytes;
  private boolean hasEnded;

  /** {@code ended} runs once, when the rows end or are closed. */
  public PagedRows(ScanCoordinator read, Scratch scratch, Runnable ended) {
    this.read = read;
    this.memory = scratch.reserve();

    this.ended = ended;
  }

  ScanCoordinator read() {
    return read;
  }

  @Override
  public @Nullable Batch next() {
    while (page.isEmpty()) {
      if (!fetch()) {
        end();
        return null;
      }
    }
    return page.poll();
  }

  @Override
  public long heldBytes() {
    return pageBytes;
  }

  /** For a caller that keeps no batch of the page. False if the page has more of them. */
  boolean releasePageIfTaken() {
    if (page.isEmpty()) {
      memory.shrinkTo(0);
      pageBytes = 0;
    }
    return page.isEmpty();
  }

  /** False at the end. */
  private boolean fetch() {
    releasePageIfTaken();
    QueryTask.awaitsRows();
    boolean found =
        QueryTask.stalledIf(read::isStuck, () -> QueryTask.awaitScan(read.next()))
            .map(page::addAll)
            .isPresent();
    long bytes = page.stream().mapToLong(Vectors::heapBytes).sum();
    if (bytes > UNCOUNTED_BYTES) {
      memory.require(bytes, "a page of rows");
    }
    pageBytes = bytes;
    read.pageIsReserved();
    return found;
  }

  private void end() {
    if (!hasEnded) {
      hasEnded = true;
      ended.run();
    }
  }

  @Override
  public void close() {
    end();
    page.clear();
    memory.close();
    read.close();
  }
}
