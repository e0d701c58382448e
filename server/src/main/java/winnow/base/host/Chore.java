package winnow.base.host;

import java.util.function.Supplier;
import winnow.base.row.Effort;

/**
 * Work in the background that may meet a huge row. Before a large array it waits for {@link
 * HeapRoom}. It cannot be refused, so it outwaits the queries in its way, which can.
 */
public final class Chore extends Effort {
  private static final long PATIENCE_MILLIS = 15_000;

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
    var _ = HeapRoom.await(() -> HeapRoom.admits(bytes), PATIENCE_MILLIS);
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
