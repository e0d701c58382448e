package winnow.base.host;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import winnow.base.row.Effort;

/**
 * Work in the background that may meet a huge row. Before a large array it waits for {@link
 * HeapRoom}. It cannot be refused, so it outwaits the queries in its way, which can.
 */
public final class Chore extends Effort {
  private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(15);
  private static final long REST_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private Chore() {}

  public static <T> T get(Supplier<T> work) {
    return current() == null ? new Chore().asCurrent(work) : work.get();
  }

  public static void run(Runnable work) {
    get(
        () -> {
          work.run();
          return true;
        });
  }

  @Override
  protected void findHeap(long bytes) {
    long start = System.nanoTime();
    while (!HeapRoom.admits(bytes) && System.nanoTime() - start < PATIENCE_NANOS) {
      LockSupport.parkNanos(REST_NANOS);
    }
  }

  @Override
  protected void makeRoom(long bytes) {
    findHeap(bytes);
  }

  @Override
  protected void checkpoint() {}

  @Override
  protected void excuse(long nanos) {}
}
