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

  private static final long BRIEF_MILLIS = 300;

  private final boolean brief;

  private Chore(boolean brief) {
    this.brief = brief;
  }

  public static <T> T get(Supplier<T> work) {
    return current() == null ? new Chore(false).asCurrent(work) : work.get();
  }

  /**
   * For making a message or reading stored rows, on a thread that others may wait for and that has
   * no other {@link Effort}. It may use the room that is kept for messages, and soon gives up.
   */
  public static <T> T briefly(Supplier<T> work) {
    return current() == null ? new Chore(true).asCurrent(work) : work.get();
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
    boolean found =
        brief
            ? HeapRoom.await(() -> HeapRoom.admitsMessage(bytes), BRIEF_MILLIS)
            : HeapRoom.await(() -> HeapRoom.admits(bytes), PATIENCE_MILLIS);
    if (!found) {
      throw new WinnowException(
          brief ? SqlState.UNAVAILABLE : SqlState.OUT_OF_MEMORY,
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
