package winnow.query.exec.memory;

import winnow.base.host.HeapRoom;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/** Refuses the long queries that run while the heap {@link HeapRoom#isFull is full}. */
final class HeapGuard {
  private HeapGuard() {}

  static void requireRoom() {
    if (HeapRoom.isFull()) {
      throw refusal();
    }
  }

  static WinnowException refusal() {
    return new WinnowException(
        SqlState.OUT_OF_MEMORY, "out of memory: this node's heap is full", QueryResources.ADVICE);
  }
}
