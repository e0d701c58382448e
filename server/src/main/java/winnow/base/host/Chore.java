package winnow.base.host;

import java.util.function.Supplier;
import winnow.base.row.Effort;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/**
 * Work in the background that may meet a huge row. Before a large array it waits for {@link
 * HeapRoom}. It outwaits the queries in its way. If there is still no room, it fails with a {@link
 * Shortage}, which blames no file, and so lets go of what it holds. It is tried again later.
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
    if (!HeapRoom.await(() -> HeapRoom.admits(bytes), PATIENCE_MILLIS)) {
      throw new WinnowException(
          SqlState.OUT_OF_MEMORY,
          "out of memory: this node's heap is full",
          null,
          Shortage.ofHeap());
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
