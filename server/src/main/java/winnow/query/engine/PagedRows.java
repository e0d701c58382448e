package winnow.query.engine;

import java.util.ArrayDeque;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.query.exec.memory.QueryTask;
import winnow.query.exec.memory.Reservation;
import winnow.query.exec.memory.Scratch;
import winnow.query.exec.vector.Vectors;
import winnow.query.read.Read;

/** The rows of a read, a reserved page at a time. */
final class PagedRows implements Batches {
  private static final long SMALL_PAGE_BYTES = 512 << 10;
  private static final long UNCOUNTED_BYTES = 32 << 10;

  private final Supplier<Read> opener;
  private final Reservation memory;
  private final ArrayDeque<Batch> page = new ArrayDeque<>();
  private Read read;
  private int pages;

  PagedRows(Supplier<Read> opener, Scratch scratch) {
    this.opener = opener;
    this.memory = scratch.reserve();
    this.read = opener.get();
  }

  Read read() {
    return read;
  }

  @Override
  public @Nullable Batch next() {
    while (page.isEmpty()) {
      if (!fetch()) {
        return null;
      }
    }
    return page.poll();
  }

  /** False at the end. */
  private boolean fetch() {
    memory.shrinkTo(0);
    QueryTask.awaitsRows();
    boolean found = QueryTask.awaitScan(read.next()).map(page::addAll).isPresent();
    long bytes = page.stream().mapToLong(Vectors::heapBytes).sum();
    if (pages++ == 0 && bytes > SMALL_PAGE_BYTES && !QueryTask.tryNoteLarge()) {
      // A few rows turned out large. It must not hold them while it waits, so it reads them again.
      page.clear();
      read.close();
      QueryTask.noteLarge();
      read = opener.get();
    } else if (bytes > UNCOUNTED_BYTES) {
      memory.require(bytes, "a page of rows");
    }
    read.pageIsReserved();
    return found;
  }

  @Override
  public void close() {
    memory.close();
    read.close();
  }
}
